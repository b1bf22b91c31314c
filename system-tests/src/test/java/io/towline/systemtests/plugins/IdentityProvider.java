package io.towline.systemtests.plugins;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.towline.testkit.Cluster;
import io.towline.testkit.PortBlock;
import io.towline.testkit.Security;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.Key;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.UnsupportedCallbackException;
import javax.security.auth.login.AppConfigurationEntry;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.security.auth.AuthenticateCallbackHandler;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerToken;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerTokenCallback;
import org.jose4j.jwa.AlgorithmConstraints;
import org.jose4j.jwk.JsonWebKeySet;
import org.jose4j.jwk.RsaJsonWebKey;
import org.jose4j.jwk.RsaJwkGenerator;
import org.jose4j.jws.JsonWebSignature;
import org.jose4j.jwt.JwtClaims;
import org.jose4j.jwt.NumericDate;
import org.jose4j.keys.HmacKey;
import org.jose4j.lang.JoseException;

/** A JWKS endpoint and a token endpoint on the loopback interface. */
final class IdentityProvider implements AutoCloseable {
  static final String ISSUER = "https://issuer.example";
  static final String AUDIENCE = "kafka";
  static final String MODULE =
      "org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule required ";

  /** Short enough for the nodes to renew their tokens and sessions during a test. */
  private static final int NODE_TOKEN_LIFETIME_SECONDS = 15;

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral(PortBlock.HOST), 0), 0);
  private final RsaJsonWebKey key = RsaJwkGenerator.generateJwk(2048);
  private final RsaJsonWebKey otherKey = RsaJwkGenerator.generateJwk(2048);

  /** Presents the JAAS option {@code token}, which Kafka's own login handler would check first. */
  public static final class FixedTokenHandler implements AuthenticateCallbackHandler {
    private record Token(
        String value, Set<String> scope, long lifetimeMs, String principalName, Long startTimeMs)
        implements OAuthBearerToken {}

    private String value;

    @Override
    public void configure(
        Map<String, ?> properties, String mechanism, List<AppConfigurationEntry> entries) {
      value = (String) entries.getFirst().getOptions().get("token");
    }

    @Override
    public void handle(Callback[] callbacks) throws UnsupportedCallbackException {
      if (!(callbacks[0] instanceof OAuthBearerTokenCallback callback)) {
        throw new UnsupportedCallbackException(callbacks[0]);
      }
      callback.token(
          new Token(value, Set.of(), System.currentTimeMillis() + 3_600_000, "client", null));
    }

    @Override
    public void close() {}
  }

  IdentityProvider() throws IOException, JoseException {
    key.setKeyId("key-1");
    key.setUse("sig");
    server.createContext("/jwks", exchange -> sendJson(exchange, new JsonWebKeySet(key).toJson()));
    server.createContext(
        "/token",
        exchange -> {
          String expected =
              "Basic "
                  + Base64.getEncoder()
                      .encodeToString((Security.NODE_USER + ":secret").getBytes(UTF_8));
          if (expected.equals(exchange.getRequestHeaders().getFirst("Authorization"))) {
            String token =
                createToken(
                    Security.NODE_USER,
                    claims ->
                        claims.setClaim(
                            "exp", NumericDate.now().getValue() + NODE_TOKEN_LIFETIME_SECONDS));
            sendJson(
                exchange,
                "{\"access_token\":\"%s\",\"expires_in\":%d}"
                    .formatted(token, NODE_TOKEN_LIFETIME_SECONDS));
          } else {
            exchange.sendResponseHeaders(401, -1);
            exchange.close();
          }
        });
    server.start();
  }

  String getUrl(String path) {
    return "http://%s:%d/%s".formatted(PortBlock.HOST, server.getAddress().getPort(), path);
  }

  Map<String, String> buildLogin(String user) {
    return buildTokenLogin(createToken(user, _ -> {}));
  }

  /**
   * Returns the outcome of a login with each kind of token, which is {@link #getExpectedOutcomes}
   * on a correct cluster.
   */
  Map<String, String> tryTokens(Cluster cluster) {
    String user = Security.NODE_USER;
    var outcomes = new TreeMap<String, String>();
    Map.of(
            "valid", createToken(user, _ -> {}),
            "expired", createToken(user, claims -> claims.setExpirationTimeMinutesInTheFuture(-5)),
            "other audience", createToken(user, claims -> claims.setAudience("other")),
            "other issuer", createToken(user, claims -> claims.setIssuer("https://other.example")),
            "no subject", createToken(user, claims -> claims.unsetClaim("sub")),
            "unsigned", signClaims(createClaims(user), "none", null),
            "wrongly signed", signClaims(createClaims(user), "RS256", otherKey.getPrivateKey()),
            "signed with the public key",
                signClaims(
                    createClaims(user), "HS256", new HmacKey(key.getPublicKey().getEncoded())),
            "other user", createToken("guest", _ -> {}))
        .forEach((name, token) -> outcomes.put(name, tryLogin(cluster, buildTokenLogin(token))));
    return outcomes;
  }

  static Map<String, String> getExpectedOutcomes() {
    var outcomes = new TreeMap<>(Map.of("valid", "true", "other user", "false"));
    Stream.of(
            "expired",
            "other audience",
            "other issuer",
            "no subject",
            "unsigned",
            "wrongly signed",
            "signed with the public key")
        .forEach(name -> outcomes.put(name, "SaslAuthenticationException"));
    return outcomes;
  }

  /** Returns whether {@code login} sees the producer's topic, or its exception. */
  static String tryLogin(Cluster cluster, Map<String, String> login) {
    try (Admin admin = SwapScenario.createAdmin(cluster, login)) {
      return SwapScenario.describeOutcome(() -> admin.listTopics().names().get().contains("load"));
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private String createToken(String user, Consumer<JwtClaims> editor) {
    JwtClaims claims = createClaims(user);
    editor.accept(claims);
    return signClaims(claims, "RS256", key.getPrivateKey());
  }

  private static JwtClaims createClaims(String user) {
    var claims = new JwtClaims();
    claims.setSubject(user);
    claims.setIssuer(ISSUER);
    claims.setAudience(AUDIENCE);
    claims.setIssuedAtToNow();
    claims.setExpirationTimeMinutesInTheFuture(60);
    claims.setClaim("typ", "Bearer");
    return claims;
  }

  private String signClaims(JwtClaims claims, String algorithm, Key signingKey) {
    var signature = new JsonWebSignature();
    signature.setAlgorithmConstraints(AlgorithmConstraints.NO_CONSTRAINTS);
    signature.setPayload(claims.toJson());
    signature.setKeyIdHeaderValue(key.getKeyId());
    signature.setAlgorithmHeaderValue(algorithm);
    signature.setKey(signingKey);
    try {
      return signature.getCompactSerialization();
    } catch (JoseException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Map<String, String> buildTokenLogin(String token) {
    return Map.of(
        "security.protocol",
        "SASL_PLAINTEXT",
        "sasl.mechanism",
        "OAUTHBEARER",
        "sasl.jaas.config",
        MODULE + "token=\"%s\";".formatted(token),
        "sasl.login.callback.handler.class",
        FixedTokenHandler.class.getName());
  }

  private static void sendJson(HttpExchange exchange, String json) throws IOException {
    try (exchange) {
      byte[] body = json.getBytes(UTF_8);
      exchange.getResponseHeaders().set("Content-Type", "application/json");
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
