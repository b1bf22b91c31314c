package io.towline.node.upstream;

import io.towline.config.concurrent.Scheduler;
import io.towline.network.Futures;
import io.towline.node.ControllerChannel;
import io.towline.protocol.ControllerResponse;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.extension.RelayClientId.Lane;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One request that tries relays in turn and then the direct channel, until any copy succeeds. Only
 * the direct channel's errors are final. It belongs to the scheduler's thread.
 */
final class HedgedRequest<R extends Response> {
  /** The arguments of {@link ControllerChannel#send}, and its result. */
  record Call<R extends Response>(
      Request<R> request,
      Predicate<R> isNotController,
      int timeoutMs,
      Runnable retryListener,
      CompletableFuture<R> result) {}

  /** Learns of a success before the caller does. */
  interface SuccessListener<R> {
    /** Takes null for the direct channel. */
    void handleSuccess(R response, @Nullable RelayRoute route);
  }

  private final Scheduler scheduler;
  private final Lane lane;
  private final Call<R> call;
  private final ControllerChannel direct;
  private final SuccessListener<R> listener;
  private final ArrayDeque<RelayRoute> routes = new ArrayDeque<>();
  private long startMs;
  private int hedgeDelayMs;
  private long directDueMs;
  private int attemptCount;

  /** Cancels the timer or the retries of the latest attempt. */
  private Runnable cancelAttempt = () -> {};

  HedgedRequest(
      Scheduler scheduler,
      Lane lane,
      Call<R> call,
      ControllerChannel direct,
      SuccessListener<R> listener) {
    this.scheduler = scheduler;
    this.lane = lane;
    this.call = call;
    this.direct = direct;
    this.listener = listener;
  }

  /** Sends a copy through each of {@code relays}, {@code delayMs} apart, and then directly. */
  void start(List<RelayRoute> relays, int delayMs) {
    routes.addAll(relays);
    startMs = scheduler.getNowMs();
    hedgeDelayMs = delayMs;
    directDueMs = startMs + (long) delayMs * relays.size();
    sendNextCopy(0);
  }

  /** Does nothing if an attempt after number {@code previousAttempt} has started. */
  private void sendNextCopy(int previousAttempt) {
    if (previousAttempt != attemptCount || call.result().isDone()) {
      return;
    }
    cancelAttempt.run();
    int attempt = ++attemptCount;
    if (attempt > 1) {
      // The earlier copy may have executed, or may still do so.
      call.retryListener().run();
    }
    // All times count from the start, so that the late timers of a busy process do not add up.
    long nowMs = scheduler.getNowMs();
    RelayRoute route = nowMs < directDueMs ? routes.poll() : null;
    if (route == null) {
      sendDirectly();
      return;
    }
    Runnable hedge = () -> sendNextCopy(attempt);
    cancelAttempt =
        scheduler.schedule(hedge, Math.max(0, startMs + (long) attempt * hedgeDelayMs - nowMs));
    route.sendRequest(
        lane,
        call.request(),
        hedge,
        response -> {
          if (response != null && isSuccess(response)) {
            complete(response, route);
            return;
          }
          if (response != null) {
            // Another relay would be refused too.
            routes.clear();
          }
          hedge.run();
        });
  }

  private void sendDirectly() {
    CompletableFuture<R> sent =
        direct.send(call.request(), call.isNotController(), call.timeoutMs(), call.retryListener());
    cancelAttempt = () -> sent.cancel(false);
    Futures.handleResult(
        sent,
        (response, failure) ->
            scheduler.execute(() -> {
              if (response == null) {
                call.result().completeExceptionally(failure);
              } else if (isSuccess(response)) {
                complete(response, null);
              } else {
                call.result().complete(response);
              }
            }));
  }

  private void complete(R response, @Nullable RelayRoute route) {
    if (!call.result().isDone()) {
      cancelAttempt.run();
      // The listener reports stalls, which must not start another attempt.
      attemptCount++;
      listener.handleSuccess(response, route);
      call.result().complete(response);
    }
  }

  private boolean isSuccess(R response) {
    return response instanceof ControllerResponse result
        && result.errorCode() == ErrorCode.NONE.code()
        && !call.isNotController().test(response);
  }
}
