package io.towline.broker.fetch;

import io.towline.config.concurrent.Scheduler;
import io.towline.network.Caller;
import io.towline.network.RequestMemory;
import io.towline.protocol.message.fetch.FetchResponse;
import java.util.function.Consumer;

/**
 * The origin of one Fetch request.
 *
 * @param scheduler the thread of its connection
 * @param confirmations shared by the requests of its connection
 * @param responder called once, from any thread
 */
public record FetchOrigin(
    Caller caller,
    short version,
    String listenerName,
    Scheduler scheduler,
    ConsumerConfirmations confirmations,
    RequestMemory memory,
    Consumer<FetchResponse> responder) {}
