package io.towline.controller.engine;

import static java.util.Objects.requireNonNull;

import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Priority;
import io.towline.controller.operation.RequestContext;
import io.towline.controller.operation.RequestHandler;
import io.towline.network.Envelopes;
import io.towline.protocol.Api;
import io.towline.protocol.ApiException;
import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.extension.EpochFence;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A request on its way through the engine.
 *
 * @param <Q> the request type
 * @param <R> the response type
 */
public final class RequestOperation<Q extends Request<R>, R extends Response> implements Operation {
  private final RequestHandler<Q, R> handler;
  private final Q request;
  private final RequestContext context;
  private final Responder<R> responder;
  private final Priority priority;
  private int requiredEpoch = EpochFence.ANY_EPOCH;
  private LongConsumer commitListener = _ -> {};
  private BooleanSupplier executionCheck = () -> true;
  private long firstBatchIndex = Long.MAX_VALUE;
  private long firstExecutionMs = Long.MAX_VALUE;
  private @Nullable R response;

  public RequestOperation(
      RequestHandler<Q, R> handler, Q request, RequestContext context, Responder<R> responder) {
    this.handler = handler;
    this.request = request;
    this.context = context;
    this.responder = responder;
    priority = handler.getPriority(request);
  }

  /** Applies the {@link EpochFence} in {@code peerClientId}, if it has one. */
  public void limitEpoch(@Nullable String peerClientId) {
    requiredEpoch = EpochFence.parseEpoch(peerClientId);
  }

  /** Refuses the request if {@code check} is false when it executes, also after a deferral. */
  public void setExecutionCheck(BooleanSupplier check) {
    executionCheck = check;
  }

  /** Passes the end offset of the result's batch to {@code listener}, if a Towline broker asks. */
  public void setCommitListener(LongConsumer listener) {
    commitListener = listener;
  }

  @Override
  public boolean acceptsEpoch(int epoch) {
    return requiredEpoch == EpochFence.ANY_EPOCH || requiredEpoch == epoch;
  }

  @Override
  public void recordWrite(long batchIndex) {
    ApiKey api = Api.forRequest(request).key();
    // The requests of nodes are safe to repeat, and must reach the next leader without delay.
    if (Envelopes.isForwardable(api) && api != ApiKey.ALLOCATE_PRODUCER_IDS) {
      firstBatchIndex = Math.min(firstBatchIndex, batchIndex);
    }
  }

  @Override
  public void recordCommit(long endOffset) {
    // Only Towline brokers set an epoch fence.
    if (requiredEpoch != EpochFence.ANY_EPOCH) {
      commitListener.accept(endOffset);
    }
  }

  @Override
  public long getFirstBatchIndex() {
    return firstBatchIndex;
  }

  @Override
  public Priority getPriority() {
    return priority;
  }

  @Override
  public int getTimeoutMs() {
    return handler.getTimeoutMs(request);
  }

  @Override
  public void execute(ChangeSet changes) {
    if (!executionCheck.getAsBoolean()) {
      throw new ApiException(
          ErrorCode.NOT_CONTROLLER, "The broker has superseded the connection of this request.");
    }
    long nowMs = changes.getMonotonicMs();
    firstExecutionMs = Math.min(firstExecutionMs, nowMs);
    if (handler.shouldDefer(request, context, changes, nowMs - firstExecutionMs)) {
      changes.continueAfterDelay(this::execute);
    } else {
      response = handler.handle(request, context, changes);
      if (ItemDenials.areAllDenied(response)) {
        // An unauthorized client must not be able to make the controller write.
        changes.skipConfirmation();
      }
    }
  }

  /** Throws {@code ApiException} if this request must not grow the metadata by {@code changes}. */
  void checkGrowth(MetadataLimit limit, long previousBytes, ChangeSet changes) {
    limit.checkGrowth(
        Api.forRequest(request).key(), context.caller().principal(), previousBytes, changes);
  }

  @Override
  public void complete(int epoch) {
    var _ =
        handler
            .finishRequest(request, requireNonNull(response), epoch)
            .thenAccept(result -> responder.sendResponse(result, ErrorCode.NONE));
  }

  @Override
  public void fail(ErrorCode error, String message) {
    responder.sendResponse(handler.createErrorResponse(request, error, message), error);
  }

  @Override
  public String toString() {
    return "%s from %s".formatted(request.getClass().getSimpleName(), context.caller().principal());
  }
}
