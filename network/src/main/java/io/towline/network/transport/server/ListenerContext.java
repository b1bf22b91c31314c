package io.towline.network.transport.server;

import io.towline.config.NodeSettings.Role;
import io.towline.network.Authorizer;
import io.towline.network.Endpoint;
import io.towline.network.transport.channel.SocketOptions;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * What the connections of one listener share.
 *
 * @param isForPeers whether other nodes of {@code role} connect to this listener
 */
record ListenerContext(
    Endpoint endpoint,
    Role role,
    boolean isForPeers,
    Traffic traffic,
    ListenerSecurity security,
    SocketOptions options,
    Authorizer authorizer,
    IntFunction<@Nullable Route<?, ?>> routes,
    NetworkCounters counters) {}
