package io.towline.network.transport.server;

import io.towline.network.Exchange;
import io.towline.protocol.Api;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.message.fetch.FetchRequest;
import java.util.function.Consumer;

/** An API and its handler. */
record Route<Q extends Request<R>, R extends Response>(
    Api<Q, R> api,
    Consumer<Exchange<Q, R>> handler,
    RequestCounters counters,
    RequestCounters followerCounters) {
  RequestCounters selectCounters(Q request) {
    return request instanceof FetchRequest fetch && fetch.getSenderId() >= 0
        ? followerCounters
        : counters;
  }
}
