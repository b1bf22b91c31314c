package io.towline.network.sasl;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.config.ProviderException;
import io.towline.config.Setting;
import io.towline.config.plugin.PluginExecutor;
import io.towline.network.Futures;
import java.net.URLEncoder;
import java.util.Base64;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jose4j.json.JsonUtil;
import org.jose4j.jwt.MalformedClaimException;
import org.jose4j.jwt.NumericDate;
import org.jose4j.jwt.consumer.InvalidJwtException;
import org.jose4j.jwt.consumer.JwtConsumerBuilder;
import org.jose4j.lang.JoseException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The client's side of OAUTHBEARER, with a token from a file or from the client credentials grant.
 */
final class OAuthLogin implements SaslMechanism.Login {
  private static final Logger LOG = LoggerFactory.getLogger(OAuthLogin.class);
  private static final String EXTENSION_PREFIX = "extension_";

  /** Below the fraction of a session after which a connection authenticates again. */
  private static final double REFRESH_FRACTION = 0.7;

  private static final int RETRY_INTERVAL_MS = 1000;

  private record Token(String value, long expiryTimeMs) {
    /** Omits the value. */
    @Override
    public String toString() {
      return "token until " + expiryTimeMs;
    }
  }

  private final OAuthEndpoint endpoint;
  private final OAuthEndpoint.@Nullable Form grant;
  private final String extensions;
  private volatile Token token;
  private volatile boolean isClosed;

  /** Obtains the first token, or throws {@link ConfigException}. */
  OAuthLogin(Config config, Map<String, String> jaasOptions) {
    endpoint = new OAuthEndpoint(config, OAuthSettings.TOKEN_URL, jaasOptions);
    grant = endpoint.isFile() ? null : createGrant(config, jaasOptions);
    extensions =
        jaasOptions.entrySet().stream()
            .filter(option -> option.getKey().startsWith(EXTENSION_PREFIX))
            .map(option ->
                option.getKey().substring(EXTENSION_PREFIX.length())
                    + "="
                    + option.getValue()
                    + "\u0001")
            .collect(Collectors.joining());
    try {
      token =
          fetchToken()
              .exceptionallyComposeAsync(
                  _ -> fetchToken(),
                  CompletableFuture.delayedExecutor(RETRY_INTERVAL_MS, MILLISECONDS))
              .join();
    } catch (CompletionException e) {
      endpoint.close();
      throw new ProviderException(
          config,
          OAuthSettings.TOKEN_URL,
          "cannot obtain a token: " + PluginExecutor.describeFailure(e));
    }
    scheduleRefresh(computeRefreshDelayMs());
  }

  @Override
  public SaslClientExchange startExchange(String host) {
    return new SaslClientExchange() {
      @Override
      public byte[] createFirstToken() {
        return "n,,\u0001auth=Bearer %s\u0001%s\u0001"
            .formatted(token.value(), extensions)
            .getBytes(UTF_8);
      }

      @Override
      public Optional<byte[]> evaluate(byte[] challenge) {
        // A challenge is a refusal, which the server repeats as an error after this reply.
        return challenge.length == 0 ? Optional.empty() : Optional.of(new byte[] {1});
      }
    };
  }

  @Override
  public void close() {
    isClosed = true;
    endpoint.close();
  }

  private static OAuthEndpoint.Form createGrant(Config config, Map<String, String> jaasOptions) {
    UnaryOperator<String> encoder =
        config.get(OAuthSettings.ENCODES_HEADER)
            ? text -> URLEncoder.encode(text, UTF_8)
            : UnaryOperator.identity();
    BiFunction<Setting<String>, String, String> reader =
        (setting, option) ->
            config.isSet(setting) || !jaasOptions.containsKey(option)
                ? config.get(setting)
                : jaasOptions.get(option).strip();
    String credentials =
        encoder.apply(reader.apply(OAuthSettings.CLIENT_ID, "clientId"))
            + ":"
            + encoder.apply(reader.apply(OAuthSettings.CLIENT_SECRET, "clientSecret"));
    String scope =
        config.find(OAuthSettings.SCOPE).orElse(jaasOptions.getOrDefault("scope", "")).strip();
    String body =
        "grant_type=client_credentials" + (scope.isEmpty() ? "" : "&scope=" + encoder.apply(scope));
    return new OAuthEndpoint.Form(
        "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8)), body);
  }

  private CompletableFuture<Token> fetchToken() {
    return endpoint
        .readText(grant)
        .thenApply(text -> {
          try {
            String value = text.strip();
            if (!endpoint.isFile()) {
              Map<String, Object> response = JsonUtil.parseJson(text);
              value =
                  String.valueOf(response.getOrDefault("access_token", response.get("id_token")))
                      .strip();
            }
            NumericDate expiry =
                new JwtConsumerBuilder()
                    .setSkipAllValidators()
                    .setDisableRequireSignature()
                    .setSkipSignatureVerification()
                    .build()
                    .processToClaims(value)
                    .getExpirationTime();
            if (expiry == null) {
              throw new SaslFailure("the token has no claim exp");
            }
            return new Token(value, expiry.getValueInMillis());
          } catch (JoseException | InvalidJwtException | MalformedClaimException _) {
            // These messages would quote the token.
            throw new SaslFailure("the content has no JWT");
          }
        });
  }

  private long computeRefreshDelayMs() {
    return Math.max(
        RETRY_INTERVAL_MS,
        (long) (REFRESH_FRACTION * (token.expiryTimeMs() - System.currentTimeMillis())));
  }

  private void scheduleRefresh(long delayMs) {
    CompletableFuture.delayedExecutor(delayMs, MILLISECONDS)
        .execute(() -> {
          if (!isClosed) {
            Futures.handleResult(fetchToken(), this::applyRefresh);
          }
        });
  }

  private void applyRefresh(@Nullable Token next, @Nullable Throwable failure) {
    if (next != null) {
      token = next;
      scheduleRefresh(computeRefreshDelayMs());
    } else if (!isClosed) {
      LOG.warn(
          "Cannot renew the token from {}: {}",
          endpoint,
          PluginExecutor.describeFailure(requireNonNull(failure)));
      scheduleRefresh(RETRY_INTERVAL_MS);
    }
  }
}
