package io.towline.broker.produce;

import io.towline.network.Caller;
import io.towline.protocol.message.data.ProduceResponse;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * The origin of one Produce request.
 *
 * @param executor the thread of its connection, on which the request is handled
 * @param backpressure stops reading from the connection for a moment
 * @param responder called once, on {@code executor}
 */
public record Producer(
    Caller caller,
    short version,
    String listenerName,
    Executor executor,
    Runnable backpressure,
    Consumer<ProduceResponse> responder) {}
