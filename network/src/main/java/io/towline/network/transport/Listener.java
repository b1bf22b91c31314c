package io.towline.network.transport;

import io.towline.network.Authorizer;
import io.towline.network.Endpoint;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** What the connections of one listener share. */
record Listener(
    Endpoint endpoint,
    ListenerSecurity security,
    SocketOptions options,
    Authorizer authorizer,
    IntFunction<@Nullable Route<?, ?>> routes,
    NetworkCounters counters) {}
