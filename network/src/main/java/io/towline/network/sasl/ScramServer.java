package io.towline.network.sasl;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.towline.protocol.Principal;
import java.security.MessageDigest;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The server's side of SCRAM (RFC 5802), with Kafka's extension for delegation tokens. */
final class ScramServer implements SaslServerExchange {
  private static final Pattern CLIENT_FIRST =
      Pattern.compile(
          "(?<header>[ny],(?:a=(?<authorizationId>[^,]+))?,)(?<bare>n=(?<user>[^,]+),r=(?<nonce>[^,]+)(?<extensions>,.*)?)");
  private static final Pattern CLIENT_FINAL =
      Pattern.compile(
          "(?<withoutProof>c=(?<binding>[^,]+),r=(?<nonce>[^,]+)(?:,.*)?),p=(?<proof>[^,]+)");
  private static final int MAX_MESSAGE_BYTES = 8192;

  private final ScramMechanism mechanism;
  private final Scram scram;
  private final CredentialStore credentials;
  private @Nullable Challenge challenge;

  /** What the first round leaves for the second. */
  private record Challenge(
      Login login, String header, String clientNonce, String nonce, String transcript) {}

  private record Login(Principal principal, CredentialStore.ScramKeys keys, long expiryTimeMs) {}

  ScramServer(ScramMechanism mechanism, CredentialStore credentials) {
    this.mechanism = mechanism;
    this.credentials = credentials;
    scram = mechanism.scram();
  }

  @Override
  public CompletableFuture<Step> evaluate(byte[] token) {
    if (token.length > MAX_MESSAGE_BYTES) {
      throw new SaslFailure(
          "a SCRAM message has %d bytes, above %d".formatted(token.length, MAX_MESSAGE_BYTES));
    }
    return CompletableFuture.completedFuture(
        challenge == null ? evaluateFirst(token) : evaluateFinal(challenge, token));
  }

  private Step evaluateFirst(byte[] token) {
    Matcher message = Scram.parse(CLIENT_FIRST, token, "client-first");
    String name = message.group("user").replace("=2C", ",").replace("=3D", "=");
    if (message.group("authorizationId") != null
        && !message.group("authorizationId").equals(message.group("user"))) {
      throw new SaslFailure("SCRAM user '%.200s' asked to act as another user".formatted(name));
    }
    boolean isToken = (message.group("extensions") + ",").contains(",tokenauth=true,");
    Login login = isToken ? findTokenLogin(name) : findUserLogin(name);
    String nonce = message.group("nonce") + Scram.createNonce();
    String reply =
        "r=%s,s=%s,i=%s"
            .formatted(nonce, Scram.encode(login.keys().salt()), login.keys().iterations());
    challenge =
        new Challenge(
            login,
            message.group("header"),
            message.group("nonce"),
            nonce,
            message.group("bare") + "," + reply);
    return new Step(reply.getBytes(UTF_8), null, login.expiryTimeMs());
  }

  private Step evaluateFinal(Challenge sent, byte[] token) {
    Matcher message = Scram.parse(CLIENT_FINAL, token, "client-final");
    Login login = sent.login();
    // librdkafka before 2.6.1 repeats its own nonce in front of the combined one.
    boolean hasNonce =
        message.group("nonce").equals(sent.nonce())
            || message.group("nonce").equals(sent.clientNonce() + sent.nonce());
    if (!hasNonce
        || !message.group("binding").equals(Scram.encode(sent.header().getBytes(UTF_8)))) {
      throw new SaslFailure(
          "the SCRAM nonce or channel binding of %s differs from its first message"
              .formatted(login.principal()));
    }
    String transcript = sent.transcript() + "," + message.group("withoutProof");
    byte[] clientKey =
        Scram.xor(
            Scram.decode(message.group("proof")), scram.sign(login.keys().storedKey(), transcript));
    if (!MessageDigest.isEqual(scram.hash(clientKey), login.keys().storedKey())) {
      throw new SaslFailure(
          "wrong %s password for %s".formatted(mechanism.saslName(), login.principal()));
    }
    String reply = "v=" + Scram.encode(scram.sign(login.keys().serverKey(), transcript));
    return new Step(reply.getBytes(UTF_8), login.principal(), login.expiryTimeMs());
  }

  private Login findUserLogin(String userName) {
    CredentialStore.ScramKeys keys =
        credentials
            .findScramKeys(userName, mechanism)
            .orElseThrow(() ->
                new SaslFailure(
                    "unknown %s user '%.200s'".formatted(mechanism.saslName(), userName)));
    return new Login(Principal.ofUser(userName, false), keys, Long.MAX_VALUE);
  }

  private Login findTokenLogin(String tokenId) {
    CredentialStore.Token token =
        credentials
            .findToken(tokenId)
            .filter(found -> found.expiryTimeMs() > System.currentTimeMillis())
            .orElseThrow(() ->
                new SaslFailure("unknown or expired delegation token '%.200s'".formatted(tokenId)));
    // The password has 512 random bits, so a salt that is merely unique to the token is enough.
    byte[] salt = tokenId.getBytes(UTF_8);
    byte[] salted = scram.saltPassword(Scram.encode(token.hmac()), salt, Scram.MIN_ITERATIONS);
    CredentialStore.ScramKeys keys = scram.deriveKeys(salted, salt, Scram.MIN_ITERATIONS);
    return new Login(Principal.ofUser(token.ownerName(), true), keys, token.expiryTimeMs());
  }
}
