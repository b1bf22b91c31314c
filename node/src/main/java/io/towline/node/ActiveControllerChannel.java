package io.towline.node;

import io.towline.config.concurrent.Backoff;
import io.towline.network.ConnectionException;
import io.towline.network.ConnectionException.Reason;
import io.towline.network.RequestSender;
import io.towline.protocol.Api;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A {@link ControllerChannel} that follows the leader of a Raft node. */
@SuppressWarnings("FutureReturnValueIgnored") // Each outcome reaches the caller's future.
public final class ActiveControllerChannel implements ControllerChannel {
  private static final int DEFAULT_ATTEMPT_TIMEOUT_MS = 30_000;
  private static final int MIN_BACKOFF_MS = 5;
  private static final int MAX_BACKOFF_MS = 250;
  private static final int MAX_PENDING_REQUESTS = 4096;

  /**
   * Each timeout of a request doubles its next one, up to this many times. An abandoned attempt
   * stays in the controller's queue, so retries at a fixed rate could keep that queue longer than
   * the timeout forever.
   */
  private static final int MAX_TIMEOUT_DOUBLINGS = 3;

  private final QuorumLink link;
  private final String clientId;
  private final int attemptTimeoutMs;

  // The fields below belong to the event loop.
  private final Set<PendingRequest<?>> pending = new LinkedHashSet<>();
  private @Nullable InetSocketAddress address;
  private @Nullable RequestSender sender;
  private @Nullable Runnable cancelRetry;
  private final Backoff backoff = new Backoff(MIN_BACKOFF_MS, MAX_BACKOFF_MS);
  private boolean isClosed;

  public ActiveControllerChannel(QuorumLink link, String clientId) {
    this(link, clientId, DEFAULT_ATTEMPT_TIMEOUT_MS);
  }

  /** Creates a channel that reconnects when a controller is silent for {@code attemptTimeoutMs}. */
  public ActiveControllerChannel(QuorumLink link, String clientId, int attemptTimeoutMs) {
    this.link = link;
    this.clientId = clientId;
    this.attemptTimeoutMs = attemptTimeoutMs;
    link.addLeaderListener(this::handleLeaderChange);
  }

  @Override
  public <R extends Response> CompletableFuture<R> send(
      Request<R> request, Predicate<R> isNotController, int timeoutMs, Runnable retryListener) {
    var entry = new PendingRequest<>(request, isNotController, retryListener);
    if (!link.tryExecute(() -> add(entry, timeoutMs))) {
      entry.fail(Reason.CLOSED, "the network has stopped");
    }
    return entry.result;
  }

  @Override
  public void close() {
    link.tryExecute(() -> {
      isClosed = true;
      List.copyOf(pending).forEach(entry -> entry.fail(Reason.CLOSED, "the channel is closed"));
      if (sender != null) {
        sender.close();
      }
    });
  }

  private void add(PendingRequest<?> entry, int timeoutMs) {
    if (isClosed || pending.size() >= MAX_PENDING_REQUESTS) {
      entry.fail(Reason.CLOSED, "the channel is closed or full");
      return;
    }
    pending.add(entry);
    Runnable cancelTimeout =
        link.schedule(
            () ->
                entry.fail(
                    Reason.TIMED_OUT,
                    "timed out after %d ms; %s".formatted(timeoutMs, entry.lastProblem)),
            timeoutMs);
    // This also covers a caller who cancels, from any thread.
    entry.result.whenCompleteAsync(
        (_, _) -> {
          cancelTimeout.run();
          pending.remove(entry);
        },
        link::tryExecute);
    if (cancelRetry == null) {
      sendWaiting();
    }
  }

  private void handleLeaderChange() {
    backoff.reset();
    sendWaiting();
  }

  private void sendWaiting() {
    if (cancelRetry != null) {
      cancelRetry.run();
      cancelRetry = null;
    }
    // While no leader is known the last one is tried, since it may be elected again.
    InetSocketAddress leader = link.findLeader().map(QuorumLink.Leader::address).orElse(address);
    if (isClosed || leader == null) {
      return;
    }
    if (sender == null || !leader.equals(address)) {
      RequestSender previous = sender;
      address = leader;
      sender = link.connect(leader, clientId);
      if (previous != null) {
        previous.close();
      }
    }
    for (PendingRequest<?> entry : List.copyOf(pending)) {
      entry.sendIfWaiting(sender);
    }
  }

  private void scheduleRetry() {
    if (cancelRetry == null && !isClosed) {
      cancelRetry = link.schedule(this::sendWaiting, backoff.recordFailure());
    }
  }

  private final class PendingRequest<R extends Response> {
    private final Request<R> request;
    private final Predicate<R> isNotController;
    private final Runnable retryListener;
    private final CompletableFuture<R> result = new CompletableFuture<>();
    private boolean isInFlight;
    private int doublingCount;
    private String lastProblem = "no active controller is known";

    PendingRequest(Request<R> request, Predicate<R> isNotController, Runnable retryListener) {
      this.request = request;
      this.isNotController = isNotController;
      this.retryListener = retryListener;
    }

    void sendIfWaiting(RequestSender destination) {
      if (!isInFlight && !result.isDone()) {
        isInFlight = true;
        lastProblem = "the controller has not answered";
        destination
            .send(
                request, Math.clamp((long) attemptTimeoutMs << doublingCount, 0, Integer.MAX_VALUE))
            .whenComplete(this::handleOutcome);
      }
    }

    void fail(Reason reason, String problem) {
      result.completeExceptionally(
          new ConnectionException(
              reason,
              "%s to the active controller: %s".formatted(Api.forRequest(request).key(), problem)));
    }

    private void handleOutcome(R response, @Nullable Throwable failure) {
      isInFlight = false;
      if (failure instanceof ConnectionException e && e.getReason() == Reason.UNSUPPORTED_VERSION) {
        result.completeExceptionally(e);
      } else if (failure != null || isNotController.test(response)) {
        lastProblem =
            failure == null
                ? "the last answer was NOT_CONTROLLER"
                : String.valueOf(failure.getMessage());
        if (failure instanceof ConnectionException e && e.getReason() == Reason.TIMED_OUT) {
          doublingCount = Math.min(doublingCount + 1, MAX_TIMEOUT_DOUBLINGS);
        }
        retryListener.run();
        scheduleRetry();
      } else {
        backoff.reset();
        result.complete(response);
      }
    }
  }
}
