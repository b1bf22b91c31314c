package io.towline.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.ScheduledFuture;
import io.towline.config.NodeSettings.Role;
import io.towline.network.Client;
import io.towline.network.ConnectionException;
import io.towline.network.ConnectionException.Reason;
import io.towline.network.Futures;
import io.towline.network.Network;
import io.towline.network.RequestSender;
import io.towline.protocol.Api;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.raft.RaftNode;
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

  private final Client client;
  private final EventLoop eventLoop;
  private final RaftNode raft;
  private final int attemptTimeoutMs;

  // The fields below belong to the event loop.
  private final Set<PendingRequest<?>> pending = new LinkedHashSet<>();
  private @Nullable InetSocketAddress address;
  private @Nullable RequestSender sender;
  private @Nullable ScheduledFuture<?> retryTimer;
  private int backoffMs = MIN_BACKOFF_MS;
  private boolean isClosed;

  public ActiveControllerChannel(Network network, RaftNode raft, String clientId) {
    this(network, raft, clientId, DEFAULT_ATTEMPT_TIMEOUT_MS);
  }

  /** Creates a channel that reconnects when a controller is silent for {@code attemptTimeoutMs}. */
  public ActiveControllerChannel(
      Network network, RaftNode raft, String clientId, int attemptTimeoutMs) {
    this.raft = raft;
    this.attemptTimeoutMs = attemptTimeoutMs;
    client = network.createClient(Role.CONTROLLER, clientId);
    eventLoop = network.eventLoops().next();
    raft.addLeaderListener(() -> Futures.tryExecute(eventLoop, this::handleLeaderChange));
  }

  @Override
  public <R extends Response> CompletableFuture<R> send(
      Request<R> request, Predicate<R> isNotController, int timeoutMs) {
    var entry = new PendingRequest<>(request, isNotController);
    if (!Futures.tryExecute(eventLoop, () -> add(entry, timeoutMs))) {
      entry.fail(Reason.CLOSED, "the network has stopped");
    }
    return entry.result;
  }

  @Override
  public void close() {
    Futures.tryExecute(
        eventLoop,
        () -> {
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
    ScheduledFuture<?> timer =
        eventLoop.schedule(
            () ->
                entry.fail(
                    Reason.TIMED_OUT,
                    "timed out after %d ms; %s".formatted(timeoutMs, entry.lastProblem)),
            timeoutMs,
            MILLISECONDS);
    // This also covers a caller who cancels, from any thread.
    entry.result.whenCompleteAsync(
        (_, _) -> {
          timer.cancel(false);
          pending.remove(entry);
        },
        task -> Futures.tryExecute(eventLoop, task));
    if (retryTimer == null) {
      sendWaiting();
    }
  }

  private void handleLeaderChange() {
    backoffMs = MIN_BACKOFF_MS;
    sendWaiting();
  }

  private void sendWaiting() {
    if (retryTimer != null) {
      retryTimer.cancel(false);
      retryTimer = null;
    }
    // While no leader is known the last one is tried, since it may be elected again.
    InetSocketAddress leader = raft.getLeaderAddress().orElse(address);
    if (isClosed || leader == null) {
      return;
    }
    if (sender == null || !leader.equals(address)) {
      RequestSender previous = sender;
      address = leader;
      sender = client.createSender(leader.getHostString(), leader.getPort(), eventLoop, _ -> {});
      if (previous != null) {
        previous.close();
      }
    }
    for (PendingRequest<?> entry : List.copyOf(pending)) {
      entry.sendIfWaiting(sender);
    }
  }

  private void scheduleRetry() {
    if (retryTimer == null && !isClosed) {
      retryTimer = eventLoop.schedule(this::sendWaiting, backoffMs, MILLISECONDS);
      backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS);
    }
  }

  private final class PendingRequest<R extends Response> {
    private final Request<R> request;
    private final Predicate<R> isNotController;
    private final CompletableFuture<R> result = new CompletableFuture<>();
    private boolean isInFlight;
    private String lastProblem = "no active controller is known";

    PendingRequest(Request<R> request, Predicate<R> isNotController) {
      this.request = request;
      this.isNotController = isNotController;
    }

    void sendIfWaiting(RequestSender destination) {
      if (!isInFlight && !result.isDone()) {
        isInFlight = true;
        lastProblem = "the controller has not answered";
        destination.send(request, attemptTimeoutMs).whenComplete(this::handleOutcome);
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
        scheduleRetry();
      } else {
        backoffMs = MIN_BACKOFF_MS;
        result.complete(response);
      }
    }
  }
}
