package io.towline.broker.produce;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.broker.partition.LocalBroker;
import io.towline.network.Caller;
import io.towline.network.Futures;
import io.towline.node.ControllerChannel;
import io.towline.protocol.ControllerResponse;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import io.towline.protocol.message.cluster.AllocateProducerIdsRequest;
import io.towline.protocol.message.cluster.AllocateProducerIdsResponse;
import io.towline.protocol.message.data.InitProducerIdRequest;
import io.towline.protocol.message.data.InitProducerIdResponse;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves InitProducerId from blocks of ids that the controller allocates. Thread-safe. */
public final class ProducerIdAllocator {
  private static final int TIMEOUT_MS = 10_000;
  private static final int MAX_WAITING_COUNT = 100_000;

  private final LocalBroker broker;
  private final ControllerChannel controller;

  @GuardedBy("this")
  private final ArrayDeque<Consumer<InitProducerIdResponse>> waiting = new ArrayDeque<>();

  @GuardedBy("this")
  private long nextId;

  @GuardedBy("this")
  private long endId;

  @GuardedBy("this")
  private boolean isAllocating;

  public ProducerIdAllocator(LocalBroker broker, ControllerChannel controller) {
    this.broker = broker;
    this.controller = controller;
  }

  /** Serves a {@code request} that has no transactional id. */
  public void handle(
      InitProducerIdRequest request, Caller caller, Consumer<InitProducerIdResponse> responder) {
    ErrorCode error = checkRequest(request, caller);
    if (error == ErrorCode.NONE) {
      allocateId(responder);
    } else {
      sendResponse(responder, createError(error));
    }
  }

  /** Responds with an unused id, or with -1 and a retriable error. */
  public synchronized void allocateId(Consumer<InitProducerIdResponse> responder) {
    if (waiting.size() < MAX_WAITING_COUNT) {
      waiting.add(responder);
      serveWaiting();
    } else {
      sendResponse(responder, createError(ErrorCode.COORDINATOR_LOAD_IN_PROGRESS));
    }
  }

  private static ErrorCode checkRequest(InitProducerIdRequest request, Caller caller) {

    if (!caller.isAllowedOnAny(AclOperation.WRITE, ResourceType.TOPIC)
        && !caller.authorizeCluster(AclOperation.IDEMPOTENT_WRITE)) {
      return ErrorCode.CLUSTER_AUTHORIZATION_FAILED;
    }
    return (request.producerId() == -1) == (request.producerEpoch() == -1)
        ? ErrorCode.NONE
        : ErrorCode.INVALID_REQUEST;
  }

  private static InitProducerIdResponse createError(ErrorCode error) {
    return new InitProducerIdResponse(0, error.code(), -1, (short) -1);
  }

  @GuardedBy("this")
  private void serveWaiting() {
    while (!waiting.isEmpty() && nextId < endId) {
      sendResponse(
          waiting.removeFirst(),
          new InitProducerIdResponse(0, ErrorCode.NONE.code(), nextId++, (short) 0));
    }
    if (!waiting.isEmpty() && !isAllocating) {
      isAllocating = true;
      Futures.handleResult(
          controller.send(
              new AllocateProducerIdsRequest(broker.getId(), broker.getEpoch()),
              ControllerResponse::isNotController,
              TIMEOUT_MS),
          (block, _) -> broker.getScheduler().execute(() -> acceptBlock(block)));
    }
  }

  private synchronized void acceptBlock(@Nullable AllocateProducerIdsResponse block) {
    isAllocating = false;
    if (block != null && block.errorCode() == ErrorCode.NONE.code()) {
      nextId = block.producerIdStart();
      endId = nextId + block.producerIdLen();
      serveWaiting();
      return;
    }
    while (!waiting.isEmpty()) {
      sendResponse(waiting.removeFirst(), createError(ErrorCode.COORDINATOR_LOAD_IN_PROGRESS));
    }
  }

  private void sendResponse(
      Consumer<InitProducerIdResponse> responder, InitProducerIdResponse response) {
    broker.getScheduler().execute(() -> responder.accept(response));
  }
}
