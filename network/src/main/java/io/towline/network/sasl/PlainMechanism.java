package io.towline.network.sasl;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.towline.config.Config;
import io.towline.protocol.Principal;
import java.security.MessageDigest;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** PLAIN, with the users in a listener's JAAS options. */
final class PlainMechanism implements SaslMechanism {
  private static final String USER_PREFIX = "user_";

  @Override
  public String saslName() {
    return "PLAIN";
  }

  @Override
  public String loginModule() {
    return "org.apache.kafka.common.security.plain.PlainLoginModule";
  }

  @Override
  public Authenticator createAuthenticator(
      Config config, String listenerName, CredentialStore credentials) {
    Map<String, String> jaasOptions = JaasOptions.loadForListener(config, listenerName, this);
    return new Authenticator() {
      @Override
      public boolean isReady() {
        return true;
      }

      @Override
      public SaslServerExchange startExchange() {
        return token -> CompletableFuture.completedFuture(evaluateToken(token, jaasOptions));
      }
    };
  }

  @Override
  public Login createLogin(Config config, Map<String, String> jaasOptions) {
    PasswordLogin login = PasswordLogin.parse(config, this, jaasOptions);
    return _ ->
        new SaslClientExchange() {
          @Override
          public byte[] createFirstToken() {
            return ("\0" + login.userName() + "\0" + login.password()).getBytes(UTF_8);
          }

          @Override
          public Optional<byte[]> evaluate(byte[] challenge) {
            return Optional.empty();
          }
        };
  }

  /** Checks the single token of RFC 4616: authorization id, user name and password. */
  private static SaslServerExchange.Step evaluateToken(
      byte[] token, Map<String, String> jaasOptions) {
    String[] fields = new String(token, UTF_8).split("\0", -1);
    if (fields.length != 3 || fields[1].isEmpty() || fields[2].isEmpty()) {
      throw new SaslFailure("the PLAIN token is malformed");
    }
    String userName = fields[1];
    String expectedPassword = jaasOptions.get(USER_PREFIX + userName);
    if (expectedPassword == null
        || !MessageDigest.isEqual(fields[2].getBytes(UTF_8), expectedPassword.getBytes(UTF_8))) {
      throw new SaslFailure("unknown PLAIN user '%.200s', or a wrong password".formatted(userName));
    }
    if (!fields[0].isEmpty() && !fields[0].equals(userName)) {
      throw new SaslFailure("PLAIN user '%.200s' asked to act as another user".formatted(userName));
    }
    return new SaslServerExchange.Step(
        new byte[0], Principal.ofUser(userName, false), Long.MAX_VALUE);
  }
}
