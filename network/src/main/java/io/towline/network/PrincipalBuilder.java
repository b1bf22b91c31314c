package io.towline.network;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.protocol.Principal;
import java.net.InetAddress;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLSession;
import javax.security.sasl.SaslServer;
import org.jspecify.annotations.Nullable;

/** An operator's rule for the principals of one listener. Thread-safe; never blocks. */
public interface PrincipalBuilder {
  /** Implemented by the {@code plugins} module. */
  interface Adapter {
    /** Starts the plug-in that the listener's keys name, or throws {@link ConfigException}. */
    PrincipalBuilder createBuilder(Config config, Endpoint listener);
  }

  /**
   * A principal that a plug-in has built.
   *
   * @param serialized its form in an Envelope, or null if the plug-in cannot serialize it
   * @param original the plug-in's object, which its other plug-ins expect
   */
  record BuiltPrincipal(Principal principal, byte @Nullable [] serialized, Object original) {}

  /**
   * A completed SASL exchange.
   *
   * @param server null for a mechanism that Towline implements itself
   */
  record SaslResult(
      String mechanism,
      Principal principal,
      @Nullable SaslServer server,
      VerifiedToken.@Nullable Login token) {}

  CompletableFuture<BuiltPrincipal> buildPrincipal(
      InetAddress address, @Nullable SSLSession session, @Nullable SaslResult sasl);

  CompletableFuture<BuiltPrincipal> deserializePrincipal(byte[] serialized);

  void close();
}
