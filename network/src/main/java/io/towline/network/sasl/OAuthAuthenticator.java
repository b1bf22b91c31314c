package io.towline.network.sasl;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.towline.config.Config;
import io.towline.config.plugin.PluginExecutor;
import io.towline.config.plugin.PluginSettings;
import io.towline.network.Futures;
import io.towline.network.VerifiedToken;
import io.towline.protocol.EmptyArrays;
import io.towline.protocol.Principal;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The server's side of OAUTHBEARER (RFC 7628), for tokens that the keys of a JWKS endpoint sign.
 */
final class OAuthAuthenticator implements SaslMechanism.Authenticator {
  private static final Pattern HEADER = Pattern.compile("n,(?:a=([^,]++))?,");
  private static final Pattern BEARER = Pattern.compile("auth=(?i:bearer) ++([\\w~+/.-]++=*+)");
  private static final Pattern KEY_VALUE_PAIR = Pattern.compile("[A-Za-z]++=[ -~\\t\\r\\n]++");
  private static final byte[] REFUSAL = "{\"status\":\"invalid_token\"}".getBytes(UTF_8);

  private final SigningKeys keys;
  private final TokenValidator validator;

  /** The wait of a login for new keys. The load itself continues afterwards. */
  private final int keyTimeoutMs;

  /**
   * A signature takes up to a millisecond to verify, which a storm would take from the event loops.
   */
  private final PluginExecutor executor;

  OAuthAuthenticator(Config config, Map<String, String> jaasOptions) {
    TokenValidator.requireIssuer(config);
    keyTimeoutMs = config.get(PluginSettings.TIMEOUT_MS);
    keys = new SigningKeys(config, jaasOptions);
    validator = new TokenValidator(config, keys);
    executor =
        new PluginExecutor("oauth-server", Runtime.getRuntime().availableProcessors(), config);
  }

  @Override
  public boolean isReady() {
    return true;
  }

  @Override
  public SaslServerExchange startExchange() {
    var refusal = new AtomicReference<SaslFailure>();
    // A refusal is a challenge, and the exchange fails once the client has acknowledged it.
    return message ->
        refusal.get() != null
            ? CompletableFuture.failedFuture(refusal.get())
            : evaluateMessage(message)
                .exceptionallyCompose(failure -> {
                  if (!(Futures.unwrapFailure(failure) instanceof SaslFailure reason)) {
                    return CompletableFuture.failedFuture(failure);
                  }
                  refusal.set(reason);
                  return CompletableFuture.completedFuture(
                      new SaslServerExchange.Step(REFUSAL, null, Long.MAX_VALUE));
                });
  }

  @Override
  public void close() {
    executor.close();
    keys.close();
  }

  private CompletableFuture<SaslServerExchange.Step> evaluateMessage(byte[] message) {
    String text = new String(message, UTF_8);
    String[] fields = text.split("\u0001", 0);
    Matcher header = HEADER.matcher(fields.length == 0 ? "" : fields[0]);
    List<Matcher> bearers =
        Stream.of(fields).map(BEARER::matcher).filter(Matcher::matches).toList();
    if (!header.matches()
        || !Stream.of(fields).skip(1).allMatch(KEY_VALUE_PAIR.asMatchPredicate())
        || bearers.size() != 1
        || !text.endsWith("\u0001\u0001")) {
      throw new SaslFailure("the OAUTHBEARER message is malformed");
    }
    String authorizationId = header.group(1);
    return validateToken(bearers.getFirst().group(1))
        .thenApply(identity -> {
          if (authorizationId != null && !authorizationId.equals(identity.userName())) {
            throw new SaslFailure(
                "the token of '%.200s' was sent for another user".formatted(identity.userName()));
          }
          return new SaslServerExchange.Step(
              EmptyArrays.BYTES,
              Principal.ofUser(identity.userName(), false),
              identity.expiryTimeMs(),
              null,
              new VerifiedToken.Login(identity, text));
        });
  }

  private CompletableFuture<VerifiedToken> validateToken(String token) {
    return executor
        .submit(() -> validator.validateToken(token))
        .exceptionallyCompose(failure ->
            failure instanceof TokenValidator.UnknownKeyException
                ? keys.refreshKeys()
                    .copy()
                    .completeOnTimeout(false, keyTimeoutMs, MILLISECONDS)
                    .thenCompose(isLoaded -> executor.submit(() -> validateAgain(token, isLoaded)))
                : CompletableFuture.failedFuture(failure));
  }

  private VerifiedToken validateAgain(String token, boolean hasCurrentKeys) {
    try {
      return validator.validateToken(token);
    } catch (TokenValidator.UnknownKeyException e) {
      if (hasCurrentKeys) {
        throw new SaslFailure(String.valueOf(e.getMessage()));
      }
      throw new RetriableSaslFailure(
          "the token's key is unknown, and the JWKS endpoint is unavailable");
    }
  }
}
