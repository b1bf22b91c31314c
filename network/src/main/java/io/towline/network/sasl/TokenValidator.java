package io.towline.network.sasl;

import static java.util.Objects.requireNonNullElse;

import io.towline.config.Config;
import io.towline.network.VerifiedToken;
import java.security.Key;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jose4j.jwa.AlgorithmConstraints;
import org.jose4j.jws.AlgorithmIdentifiers;
import org.jose4j.jws.JsonWebSignature;
import org.jose4j.jwt.JwtClaims;
import org.jose4j.jwt.MalformedClaimException;
import org.jose4j.jwt.consumer.ErrorCodes;
import org.jose4j.jwt.consumer.InvalidJwtException;
import org.jose4j.jwt.consumer.JwtConsumer;
import org.jose4j.jwt.consumer.JwtConsumerBuilder;
import org.jose4j.jwx.JsonWebStructure;
import org.jose4j.keys.resolvers.JwksVerificationKeyResolver;
import org.jose4j.lang.UnresolvableKeyException;
import org.jspecify.annotations.Nullable;

/** Verifies the signature and the claims of a JWT. Thread-safe. */
final class TokenValidator {
  private final SigningKeys keys;
  private final JwtConsumer consumer;
  private final String subjectClaim;
  private final String scopeClaim;

  /** The token names a key that {@link SigningKeys} does not have. */
  static final class UnknownKeyException extends RuntimeException {
    UnknownKeyException() {
      super("no key of the JWKS endpoint matches the token", null, false, false);
    }
  }

  TokenValidator(Config config, SigningKeys keys) {
    this.keys = keys;
    subjectClaim = config.get(OAuthSettings.SUBJECT_CLAIM);
    scopeClaim = config.get(OAuthSettings.SCOPE_CLAIM);
    var builder =
        new JwtConsumerBuilder()
            .setJwsAlgorithmConstraints(AlgorithmConstraints.DISALLOW_NONE)
            .setRequireExpirationTime()
            .setRequireIssuedAt()
            .setAllowedClockSkewInSeconds(config.get(OAuthSettings.CLOCK_SKEW_SECONDS))
            .setVerificationKeyResolver(this::resolveKey);
    findIssuer(config).ifPresent(builder::setExpectedIssuer);
    List<String> audiences = config.get(OAuthSettings.EXPECTED_AUDIENCES);
    if (!audiences.isEmpty()) {
      builder.setExpectedAudience(audiences.toArray(String[]::new));
    } else if (config.get(OAuthSettings.ALLOWS_ANY_AUDIENCE)) {
      builder.setSkipDefaultAudienceValidation();
    }
    consumer = builder.build();
  }

  /** An identity provider may sign the tokens of all its tenants with the same keys. */
  static void requireIssuer(Config config) {
    if (findIssuer(config).isEmpty() && !config.get(OAuthSettings.ALLOWS_ANY_ISSUER)) {
      throw config.createError(
          OAuthSettings.EXPECTED_ISSUER,
          "set it to the claim iss of valid tokens, or set %s=true to accept any issuer"
              .formatted(OAuthSettings.ALLOWS_ANY_ISSUER.name()));
    }
  }

  /** Throws {@link UnknownKeyException}, or a {@link SaslFailure} whose message omits the token. */
  VerifiedToken validateToken(String token) {
    try {
      JwtClaims claims = consumer.processToClaims(token);
      // Removing Unicode whitespace too, which stock keeps, would merge different users.
      String userName = requireNonNullElse(claims.getStringClaimValue(subjectClaim), "").trim();
      long expiryTimeMs = claims.getExpirationTime().getValueInMillis();
      Set<String> scopes = parseScopes(claims.getClaimValue(scopeClaim));
      if (userName.isEmpty() || claims.getIssuedAt().getValue() < 0 || scopes == null) {
        throw new SaslFailure(
            "the token's claim %s, iat or %s is invalid".formatted(subjectClaim, scopeClaim));
      }
      return new VerifiedToken(
          token, userName, scopes, claims.getIssuedAt().getValueInMillis(), expiryTimeMs);
    } catch (MalformedClaimException _) {
      throw new SaslFailure("the token's claim %s is not a string".formatted(subjectClaim));
    } catch (InvalidJwtException e) {
      if (e.getCause() instanceof UnresolvableKeyException) {
        throw new UnknownKeyException();
      }
      throw new SaslFailure("the token " + describeErrors(e));
    }
  }

  private static Optional<String> findIssuer(Config config) {
    return config.find(OAuthSettings.EXPECTED_ISSUER).filter(issuer -> !issuer.isEmpty());
  }

  private Key resolveKey(JsonWebSignature signature, List<JsonWebStructure> nesting)
      throws UnresolvableKeyException {
    if (AlgorithmIdentifiers.NONE.equals(signature.getAlgorithmHeaderValue())) {
      throw new SaslFailure("the token is unsigned");
    }
    return new JwksVerificationKeyResolver(keys.getKeys()).resolveKey(signature, nesting);
  }

  /** Returns null if a scope is blank or repeated, which stock refuses too. */
  private static @Nullable Set<String> parseScopes(@Nullable Object claim) {
    Collection<?> scopes =
        claim instanceof String text
            ? List.of(text)
            : claim instanceof Collection<?> list ? list : List.of();
    var seen = new HashSet<String>();
    return scopes.stream()
            .allMatch(scope ->
                scope instanceof String text && !text.trim().isEmpty() && seen.add(text.trim()))
        ? Set.copyOf(seen)
        : null;
  }

  /** The library's own messages quote the token. */
  private static String describeErrors(InvalidJwtException failure) {
    return failure.getErrorDetails().stream()
        .map(detail ->
            switch (detail.getErrorCode()) {
              case ErrorCodes.EXPIRED -> "has expired";
              case ErrorCodes.NOT_YET_VALID -> "is not valid yet";
              case ErrorCodes.SIGNATURE_INVALID -> "has a wrong signature";
              case ErrorCodes.AUDIENCE_INVALID, ErrorCodes.AUDIENCE_MISSING ->
                  "lacks the expected audience";
              case ErrorCodes.ISSUER_INVALID, ErrorCodes.ISSUER_MISSING ->
                  "lacks the expected issuer";
              case ErrorCodes.EXPIRATION_MISSING, ErrorCodes.ISSUED_AT_MISSING ->
                  "lacks the claim exp or iat";
              default -> "is unsigned or malformed";
            })
        .collect(Collectors.joining(" and "));
  }
}
