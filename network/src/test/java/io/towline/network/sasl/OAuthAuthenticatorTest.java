package io.towline.network.sasl;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.config.ProviderException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jose4j.jwk.EcJwkGenerator;
import org.jose4j.jwk.EllipticCurveJsonWebKey;
import org.jose4j.jwk.JsonWebKey;
import org.jose4j.jwk.JsonWebKeySet;
import org.jose4j.jws.JsonWebSignature;
import org.jose4j.jwt.JwtClaims;
import org.jose4j.keys.EllipticCurves;
import org.jose4j.lang.JoseException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OAuthAuthenticatorTest {
  private final EllipticCurveJsonWebKey oldKey = EcJwkGenerator.generateJwk(EllipticCurves.P256);
  private final EllipticCurveJsonWebKey newKey = EcJwkGenerator.generateJwk(EllipticCurves.P256);
  private final HttpServer endpoint =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final AtomicInteger requestCount = new AtomicInteger();
  private volatile JsonWebKey publishedKey = oldKey;
  private final OAuthAuthenticator authenticator;

  OAuthAuthenticatorTest() throws IOException, JoseException {
    oldKey.setKeyId("old");
    newKey.setKeyId("new");
    endpoint.createContext(
        "/",
        exchange -> {
          try (exchange) {
            requestCount.incrementAndGet();
            exchange.sendResponseHeaders(200, 0);
            exchange
                .getResponseBody()
                .write(new JsonWebKeySet(publishedKey).toJson().getBytes(UTF_8));
          }
        });
    endpoint.start();
    authenticator = createAuthenticator();
  }

  @AfterEach
  void stopServers() {
    authenticator.close();
    endpoint.stop(0);
  }

  @Test
  void followsARotationOfTheKeys() throws JoseException {
    assertThat(logIn(oldKey).join().principal()).hasToString("User:alice");

    publishedKey = newKey;

    assertThat(logIn(newKey).join().principal()).hasToString("User:alice");
    assertThatThrownBy(logIn(oldKey)::join).hasCauseInstanceOf(SaslFailure.class);
  }

  @Test
  void keepsItsKeysAndAdmitsNoOtherWhileTheEndpointIsUnavailable() throws JoseException {
    endpoint.stop(0);

    assertThatThrownBy(logIn(newKey)::join).hasCauseInstanceOf(RetriableSaslFailure.class);
    assertThat(logIn(oldKey).join().principal()).hasToString("User:alice");
    assertThatThrownBy(this::createAuthenticator)
        .isInstanceOf(ProviderException.class)
        .hasMessageContaining(OAuthSettings.JWKS_URL.name());
  }

  @Test
  void sharesARefreshAmongTokensWithUnknownKeys() throws JoseException {
    var logins = new ArrayList<CompletableFuture<SaslServerExchange.Step>>();
    byte[] message = createMessage(newKey, "");
    for (int index = 0; index < 200; index++) {
      logins.add(authenticator.startExchange().evaluate(message));
    }

    assertThat(logins).allMatch(login -> login.join().principal() == null);
    assertThat(requestCount).hasValueLessThan(100);
  }

  // journal/bugs/network/N-140-token-subject-with-unicode-space.md
  @ParameterizedTest
  @ValueSource(strings = {"\u2003admin", "admin\u3000"})
  void keepsUnicodeWhitespaceInTheUserName(String subject) throws JoseException {
    byte[] message = createMessage(oldKey, "", " " + subject + " ");

    assertThat(authenticator.startExchange().evaluate(message).join().principal())
        .hasToString("User:" + subject);
  }

  @Test
  void refusesATokenThatIsSentForAnotherUser() throws JoseException {
    assertThat(
            authenticator
                .startExchange()
                .evaluate(createMessage(oldKey, "a=alice"))
                .join()
                .principal())
        .isNotNull();
    assertThat(
            authenticator
                .startExchange()
                .evaluate(createMessage(oldKey, "a=bob"))
                .join()
                .principal())
        .isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "\u0001\u0001",
        "n,,\u0001\u0001",
        "n,,\u0001auth=Basic a\u0001\u0001",
        "n,,\u0001auth=Bearer a"
      })
  void refusesAMalformedMessage(String message) {
    assertThatThrownBy(() -> authenticator.startExchange().evaluate(message.getBytes(UTF_8)))
        .isInstanceOf(SaslFailure.class);
  }

  // journal/bugs/network/N-424-oauth-accepts-any-issuer.md
  @Test
  void acceptsAnyIssuerOnlyIfConfiguredTo() throws JoseException {
    String key = "sasl.oauthbearer.allow.unverified.issuer";
    assertThatThrownBy(() -> createAuthenticator(key, "false"))
        .isInstanceOf(ConfigException.class)
        .hasMessageContainingAll(OAuthSettings.EXPECTED_ISSUER.name(), key + "=true");

    assertThatThrownBy(() -> createAuthenticator(OAuthSettings.EXPECTED_ISSUER.name(), ""))
        .hasMessageContaining(key + "=true");

    byte[] message = createMessage(oldKey, "");
    var lenient = createAuthenticator(key, "true");
    var other = createAuthenticator(OAuthSettings.EXPECTED_ISSUER.name(), "other");
    try {
      assertThat(lenient.startExchange().evaluate(message).join().principal()).isNotNull();
      assertThat(other.startExchange().evaluate(message).join().principal()).isNull();
    } finally {
      lenient.close();
      other.close();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"traceId", "trace-id=1", "traceId=", "traceId=\u00e9"})
  void refusesAMalformedExtension(String extension) throws JoseException {
    String prefix = new String(createMessage(oldKey, ""), UTF_8).replace("\u0001\u0001", "\u0001");
    Function<String, CompletableFuture<SaslServerExchange.Step>> login =
        text ->
            authenticator
                .startExchange()
                .evaluate((prefix + text + "\u0001\u0001").getBytes(UTF_8));

    assertThat(login.apply("traceId=a b=1").join().principal()).isNotNull();
    assertThatThrownBy(() -> login.apply(extension).join()).isInstanceOf(SaslFailure.class);
  }

  private OAuthAuthenticator createAuthenticator() {
    return createAuthenticator(OAuthSettings.EXPECTED_ISSUER.name(), "provider");
  }

  private OAuthAuthenticator createAuthenticator(String key, String value) {
    String url = "http://127.0.0.1:" + endpoint.getAddress().getPort();
    return new OAuthAuthenticator(
        new Config("test", Map.of(OAuthSettings.JWKS_URL.name(), url, key, value)), Map.of());
  }

  /** Acknowledges a refusal, as a client does. */
  private CompletableFuture<SaslServerExchange.Step> logIn(EllipticCurveJsonWebKey key)
      throws JoseException {
    SaslServerExchange exchange = authenticator.startExchange();
    return exchange
        .evaluate(createMessage(key, ""))
        .thenCompose(step ->
            step.principal() == null
                ? exchange.evaluate(new byte[] {1})
                : CompletableFuture.completedFuture(step));
  }

  private static byte[] createMessage(EllipticCurveJsonWebKey key, String authorizationId)
      throws JoseException {
    return createMessage(key, authorizationId, "alice");
  }

  private static byte[] createMessage(
      EllipticCurveJsonWebKey key, String authorizationId, String subject) throws JoseException {
    var claims = new JwtClaims();
    claims.setSubject(subject);
    claims.setIssuer("provider");
    claims.setIssuedAtToNow();
    claims.setExpirationTimeMinutesInTheFuture(60);
    var signature = new JsonWebSignature();
    signature.setPayload(claims.toJson());
    signature.setKeyIdHeaderValue(key.getKeyId());
    signature.setAlgorithmHeaderValue("ES256");
    signature.setKey(key.getPrivateKey());
    return "n,%s,\u0001auth=Bearer %s\u0001\u0001"
        .formatted(authorizationId, signature.getCompactSerialization())
        .getBytes(UTF_8);
  }
}
