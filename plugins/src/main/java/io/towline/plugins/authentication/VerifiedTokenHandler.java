package io.towline.plugins.authentication;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.towline.network.VerifiedToken;
import io.towline.network.sasl.SaslFailure;
import java.util.List;
import java.util.Map;
import javax.security.auth.callback.Callback;
import javax.security.auth.login.AppConfigurationEntry;
import javax.security.sasl.SaslException;
import javax.security.sasl.SaslServer;
import org.apache.kafka.common.security.auth.AuthenticateCallbackHandler;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerExtensionsValidatorCallback;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerValidatorCallback;
import org.apache.kafka.common.security.oauthbearer.internals.OAuthBearerSaslServer;
import org.apache.kafka.common.security.oauthbearer.internals.secured.BasicOAuthBearerToken;

/** Gives Kafka's OAUTHBEARER server a token that Towline has verified. */
record VerifiedTokenHandler(VerifiedToken token) implements AuthenticateCallbackHandler {
  /** Principal builders cast the server to Kafka's class before they read the token. */
  static SaslServer createCompletedServer(VerifiedToken.Login login) {
    var server = new OAuthBearerSaslServer(new VerifiedTokenHandler(login.token()));
    try {
      server.evaluateResponse(login.message().getBytes(UTF_8));
    } catch (SaslException _) {
      // The exception's message may contain the token.
      throw new SaslFailure("the OAUTHBEARER message is malformed");
    }
    return server;
  }

  @Override
  public void handle(Callback[] callbacks) {
    for (Callback callback : callbacks) {
      if (callback instanceof OAuthBearerValidatorCallback validation) {
        validation.token(
            new BasicOAuthBearerToken(
                token.value(),
                token.scopes(),
                token.expiryTimeMs(),
                token.userName(),
                token.issueTimeMs()));
      } else if (callback instanceof OAuthBearerExtensionsValidatorCallback extensions) {
        // Stock's validator accepts every extension too.
        extensions.inputExtensions().map().keySet().forEach(extensions::valid);
      }
    }
  }

  @Override
  public void configure(
      Map<String, ?> properties, String mechanism, List<AppConfigurationEntry> entries) {}

  @Override
  public void close() {}
}
