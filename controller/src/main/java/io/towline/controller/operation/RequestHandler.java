package io.towline.controller.operation;

import io.towline.node.admin.ErrorResponses;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns one API's requests into records and a response. The engine calls it on the controller
 * thread of the active controller, and sends the response once the records have committed. A
 * response without records is sent once leadership has been confirmed.
 *
 * @param <Q> the request type
 * @param <R> the response type
 */
public interface RequestHandler<Q extends Request<R>, R extends Response> {
  Class<Q> getRequestType();

  /**
   * Validates {@code request} against the image of {@code changes} and appends its records there.
   *
   * @throws ApiException to discard every record and answer with {@link #createErrorResponse}
   */
  R handle(Q request, RequestContext context, ChangeSet changes);

  /**
   * Builds the response in which the whole request has failed. Called on any thread. The handler of
   * an API that clients cannot send overrides it.
   */
  default R createErrorResponse(Q request, ErrorCode error, @Nullable String message) {
    return ErrorResponses.createResponse(request, error, message);
  }

  /**
   * Returns the response to a request that concerns only this process, or null to queue it. Runs on
   * the receiving thread, also on a standby.
   */
  default @Nullable R answerLocally(Q request, RequestContext context) {
    return null;
  }

  /**
   * Returns a task that may block, and whose result handles {@code request} instead of this
   * handler, or null if none is needed. Runs on the receiving thread.
   */
  default @Nullable Supplier<RequestHandler<Q, R>> findPreparation(
      Q request, RequestContext context) {
    return null;
  }

  /** Runs on the receiving thread before {@code request} is queued, also on a standby. */
  default void handleArrival(Q request, RequestContext context, long nowMs) {}

  /**
   * Returns whether {@link #handle} must be deferred. The engine then asks again after a short
   * delay, so the result must be false from some {@code elapsedMs} on. It must append no record.
   */
  default boolean shouldDefer(
      Q request, RequestContext context, ChangeSet changes, long elapsedMs) {
    return false;
  }

  /** Returns the queue in which {@code request} waits. Called on any thread. */
  default Priority getPriority(Q request) {
    return Priority.NORMAL;
  }

  /** Returns how long {@code request} may wait in its queue, or 0 for no limit. */
  default int getTimeoutMs(Q request) {
    return 0;
  }

  /** Returns how long a quota delays the next request of the client that gets {@code response}. */
  default int getThrottleTimeMs(R response) {
    return 0;
  }

  /**
   * Continues with work outside the metadata records, after they have committed in {@code epoch}.
   * The result is the response that is sent; the future must not fail.
   */
  default CompletableFuture<R> finishRequest(Q request, R response, int epoch) {
    return CompletableFuture.completedFuture(response);
  }
}
