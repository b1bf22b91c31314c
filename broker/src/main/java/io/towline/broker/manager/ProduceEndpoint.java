package io.towline.broker.manager;

import io.towline.broker.client.ClientRecognition;
import io.towline.broker.produce.ProduceHandler;
import io.towline.broker.produce.ProduceOrigin;
import io.towline.network.Exchange;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.data.ProduceResponse;

/** Connects Produce requests to their handler, with the flow control of their connections. */
final class ProduceEndpoint {
  private static final int PAUSE_MS = 5;

  /** Shorter than the pause, so that no later request of the connection is handled first. */
  private static final int ELECTION_POLL_MS = 2;

  /** A refusal would cost a Java client this much, as its default retry backoff. */
  private static final int MAX_ELECTION_WAIT_MS = 100;

  private final ProduceHandler handler;

  ProduceEndpoint(ProduceHandler handler) {
    this.handler = handler;
  }

  void handle(Exchange<ProduceRequest, ProduceResponse> exchange) {
    handleOnceElected(exchange, 0);
  }

  /** A former leader can redirect a client before its successor has applied the same election. */
  private void handleOnceElected(Exchange<ProduceRequest, ProduceResponse> exchange, int waitedMs) {
    if (waitedMs < MAX_ELECTION_WAIT_MS && handler.mayPrecedeElection(exchange.request())) {
      exchange
          .scheduler()
          .schedule(
              () -> handleOnceElected(exchange, waitedMs + ELECTION_POLL_MS), ELECTION_POLL_MS);
      exchange.connection().throttle(PAUSE_MS);
      return;
    }
    handler.handle(exchange.request(), createOrigin(exchange));
  }

  private static ProduceOrigin createOrigin(Exchange<ProduceRequest, ProduceResponse> exchange) {
    return new ProduceOrigin(
        exchange.caller(),
        exchange.version(),
        exchange.listenerName(),
        exchange.scheduler(),
        () -> exchange.connection().throttle(PAUSE_MS),
        exchange.memory(),
        task -> exchange.continueOnBulkLoop(() -> task.accept(exchange.scheduler())),
        response -> respond(exchange, response),
        ClientRecognition.getProfile(exchange, exchange.request()));
  }

  private static void respond(
      Exchange<ProduceRequest, ProduceResponse> exchange, ProduceResponse response) {
    if (exchange.request().acks() != 0) {
      exchange.sendResponse(response);
    } else if (hasError(response)) {
      // This is the only way to make a client without responses refresh its metadata.
      exchange.closeConnection();
    } else {
      exchange.sendNoResponse();
    }
  }

  private static boolean hasError(ProduceResponse response) {
    return response.responses().stream()
        .flatMap(topic -> topic.partitionResponses().stream())
        .anyMatch(partition -> partition.errorCode() != ErrorCode.NONE.code());
  }
}
