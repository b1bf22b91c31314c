package io.towline.plugins.authentication;

import io.towline.protocol.Principal;
import javax.security.sasl.SaslServer;
import org.apache.kafka.common.security.scram.ScramLoginModule;
import org.jspecify.annotations.Nullable;

/** What a principal builder sees of a SASL exchange that Towline has completed itself. */
record CompletedServer(String mechanism, Principal principal) implements SaslServer {
  @Override
  public String getMechanismName() {
    return mechanism;
  }

  @Override
  public String getAuthorizationID() {
    return principal.name();
  }

  @Override
  public boolean isComplete() {
    return true;
  }

  @Override
  public @Nullable Object getNegotiatedProperty(String name) {
    return name.equals(ScramLoginModule.TOKEN_AUTH_CONFIG) && principal.tokenAuthenticated()
        ? "true"
        : null;
  }

  @Override
  public byte[] evaluateResponse(byte[] response) {
    throw new IllegalStateException("The exchange is complete");
  }

  @Override
  public byte[] unwrap(byte[] incoming, int offset, int length) {
    throw new IllegalStateException(mechanism + " has no security layer");
  }

  @Override
  public byte[] wrap(byte[] outgoing, int offset, int length) {
    return unwrap(outgoing, offset, length);
  }

  @Override
  public void dispose() {}
}
