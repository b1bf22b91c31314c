package io.towline.network.transport.server;

import io.towline.network.PrincipalBuilder;
import io.towline.network.sasl.SaslServerConfig;
import io.towline.network.tls.TlsContext;
import org.jspecify.annotations.Nullable;

/** The TLS and SASL state of one listener name. A part is null if the protocol does not use it. */
public record ListenerSecurity(
    @Nullable TlsContext tls,
    @Nullable SaslServerConfig sasl,
    @Nullable PrincipalBuilder principalBuilder) {}
