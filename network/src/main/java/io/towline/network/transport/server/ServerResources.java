package io.towline.network.transport.server;

import io.towline.network.transport.channel.SocketOptions;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * What the servers of one process share.
 *
 * @param security the TLS and SASL settings, by listener name
 */
public record ServerResources(
    Traffic traffic,
    SocketOptions options,
    NetworkCounters counters,
    Executor blockingExecutor,
    Function<String, ListenerSecurity> security) {}
