package io.towline.broker.forward;

import static java.util.Objects.requireNonNull;

import io.towline.config.concurrent.Backoff;
import io.towline.network.ConnectionException;
import io.towline.network.Futures;
import io.towline.node.ControllerChannel;
import io.towline.node.QuorumLink;
import io.towline.protocol.Api;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Response;
import io.towline.protocol.extension.EnvelopeSignals;
import io.towline.protocol.message.common.EnvelopeRequest;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends changes to the active controller, and resends one only after its last {@link Attempt}
 * provably had no effect. Thread-safe. See journal/decisions/controller/forwarding-at-most-once.md.
 */
final class ChangeChannel {
  static final int TIMEOUT_MS = 60_000;
  private static final int MIN_BACKOFF_MS = 5;
  private static final int MAX_BACKOFF_MS = 250;
  private static final int MAX_PENDING_CHANGES = 65_536;

  private final QuorumLink link;
  private final ControllerChannel queries;
  private final RecentCommits commits;

  // The fields below belong to the link's thread.
  private final ConnectionPool pool;
  private final Set<PendingChange<?>> smallQueue = new LinkedHashSet<>();
  private final Set<PendingChange<?>> bulkQueue = new LinkedHashSet<>();
  private final Set<Attempt<?>> attempts = new LinkedHashSet<>();
  private @Nullable Runnable cancelBackoff;
  private final Backoff backoff = new Backoff(MIN_BACKOFF_MS, MAX_BACKOFF_MS);
  private boolean isClosed;

  ChangeChannel(QuorumLink link, int brokerId, ControllerChannel queries, RecentCommits commits) {
    this.link = link;
    this.queries = queries;
    this.commits = commits;
    pool = new ConnectionPool(link, brokerId);
    link.addLeaderListener(this::handleLeaderChange);
  }

  /**
   * Sends {@code change}, until the future completes or is cancelled. It fails with an {@link
   * ApiException} of REQUEST_TIMED_OUT if nobody may resend the change automatically, and otherwise
   * with a {@link ConnectionException}.
   */
  <R extends Response> CompletableFuture<R> send(Change<R> change) {
    var pending = new PendingChange<>(change);
    // The first check starts on the client's own event loop, which spares two thread hand-offs.
    pending.checkClient(link.findLeader(), /* hasConflict= */ false, pending::start);
    return pending.result;
  }

  void close() {
    link.tryExecute(() -> {
      isClosed = true;
      Stream.concat(smallQueue.stream(), bulkQueue.stream())
          .toList()
          .forEach(pending ->
              pending.failWithoutEffect(
                  ConnectionException.Reason.CLOSED, "the channel is closed"));
      List.copyOf(attempts)
          .forEach(attempt -> attempt.getOutcome().complete(Attempt.Outcome.MAYBE_APPLIED));
      pool.reset();
    });
  }

  private void handleLeaderChange() {
    backoff.reset();
    link.findLeader()
        .ifPresent(
            leader -> List.copyOf(attempts).forEach(attempt -> attempt.handleLeader(leader)));
    endBackoff();
  }

  private void startBackoff() {
    if (cancelBackoff == null) {
      cancelBackoff = link.schedule(this::endBackoff, backoff.recordFailure());
    }
  }

  private void endBackoff() {
    if (cancelBackoff != null) {
      cancelBackoff.run();
      cancelBackoff = null;
    }
    sendQueued();
  }

  private void sendQueued() {
    if (cancelBackoff == null && !isClosed && smallQueue.size() + bulkQueue.size() > 0) {
      link.findLeader()
          .ifPresent(leader -> {
            drainQueue(smallQueue, leader);
            drainQueue(bulkQueue, leader);
          });
    }
  }

  private void drainQueue(Set<PendingChange<?>> queue, QuorumLink.Leader leader) {
    while (!queue.isEmpty() && cancelBackoff == null) {
      PendingChange<?> pending = queue.iterator().next();
      ConnectionPool.Lease lease = pool.tryAcquire(leader, pending.change.cost());
      if (lease == null) {
        return;
      }
      queue.remove(pending);
      pending.sendOnLease(lease);
    }
  }

  /** A client's state after this broker knew {@code leader} and had reached {@code endOffset}. */
  private record ClientState(
      Optional<QuorumLink.Leader> leader, long endOffset, boolean isConnected) {}

  private final class PendingChange<R extends Response> {
    private final Change<R> change;
    private final Set<PendingChange<?>> queue;
    private final CompletableFuture<R> result = new CompletableFuture<>();
    private @Nullable Attempt<R> currentAttempt;
    private boolean wasDisconnected;

    /** Set only during {@link #start}, so that a change that has waited is checked again. */
    private @Nullable ClientState initialState;

    PendingChange(Change<R> change) {
      this.change = change;
      queue = change.cost() == RequestCost.SMALL ? smallQueue : bulkQueue;
    }

    void start(ClientState client) {
      if (isClosed || smallQueue.size() + bulkQueue.size() >= MAX_PENDING_CHANGES) {
        failWithoutEffect(
            ConnectionException.Reason.CLOSED,
            isClosed
                ? "the channel is closed"
                : "%d changes are already queued".formatted(MAX_PENDING_CHANGES));
        return;
      }
      Runnable cancelTimeout = link.schedule(this::handleTimeout, TIMEOUT_MS);
      // This also covers a caller who cancels, from any thread.
      Futures.handleResult(
          result,
          (_, _) ->
              link.tryExecute(() -> {
                cancelTimeout.run();
                queue.remove(this);
                if (currentAttempt != null) {
                  // This resets its connection, so that TCP retransmits nothing.
                  currentAttempt.getOutcome().complete(Attempt.Outcome.MAYBE_APPLIED);
                }
              }));
      queue.add(this);
      initialState = client;
      sendQueued();
      initialState = null;
    }

    void sendOnLease(ConnectionPool.Lease lease) {
      ClientState client = initialState;
      initialState = null;
      if (client != null && client.leader().equals(Optional.of(lease.leader()))) {
        sendIfConnected(lease, client);
      } else {
        confirmClient(lease, /* hasConflict= */ false);
      }
    }

    /**
     * Passes the client's state to {@code handler} on the link's thread. The offset is read first,
     * so that the client has not abandoned the change before any record below it was written. Any
     * thread may call it.
     */
    void checkClient(
        Optional<QuorumLink.Leader> leader, boolean hasConflict, Consumer<ClientState> handler) {
      long endOffset = commits.getImage().endOffset();
      Futures.handleResult(
          change.clientCheck().confirmClient(hasConflict),
          (isConnected, _) -> {
            var client = new ClientState(leader, endOffset, requireNonNull(isConnected));
            if (!link.tryExecute(() -> handler.accept(client))) {
              failWithoutEffect(ConnectionException.Reason.CLOSED, "the network has stopped");
            }
          });
    }

    private void confirmClient(ConnectionPool.Lease lease, boolean hasConflict) {
      checkClient(
          Optional.of(lease.leader()),
          hasConflict,
          client -> {
            sendIfConnected(lease, client);
            sendQueued();
          });
    }

    private void sendIfConnected(ConnectionPool.Lease lease, ClientState client) {
      if (isClosed || !client.isConnected()) {
        failWithoutEffect(
            ConnectionException.Reason.CLOSED,
            isClosed ? "the channel is closed" : "the client has disconnected");
      }
      startAttempt(lease, client.endOffset());
    }

    private void startAttempt(ConnectionPool.Lease lease, long endOffset) {
      if (result.isDone()) {
        pool.release(lease, true);
        return;
      }
      if (change.request() instanceof EnvelopeRequest envelope) {
        EnvelopeSignals.writeBrokerOffset(envelope, endOffset);
      }
      var check = new OutcomeCheck(link, queries, commits, lease, change.content());
      if (change.isReplicaExpansion() && !check.isRegisteredAsTowline()) {
        check.close();
        pool.release(lease, true);
        result.completeExceptionally(
            new ApiException(
                ErrorCode.UNSUPPORTED_VERSION,
                "Controller %d could replace a concurrent reassignment. Reassign the topic manually, or let a current Towline controller lead."
                    .formatted(lease.leader().nodeId())));
        return;
      }
      var attempt = new Attempt<>(link, change, lease, check, TIMEOUT_MS);
      currentAttempt = attempt;
      attempts.add(attempt);
      Futures.handleResult(
          attempt.getOutcome(),
          (outcome, _) -> {
            currentAttempt = null;
            attempts.remove(attempt);
            check.close();
            if (outcome != Attempt.Outcome.CONFLICT) {
              pool.release(lease, attempt.getResponse().isDone());
            }
            handleOutcome(requireNonNull(outcome), attempt.getResponse(), lease);
            sendQueued();
          });
      // The leader may have changed since the lease began.
      link.findLeader().ifPresent(attempt::handleLeader);
    }

    void failWithoutEffect(ConnectionException.Reason reason, String problem) {
      result.completeExceptionally(
          new ConnectionException(
              reason,
              "%s to the active controller: %s"
                  .formatted(Api.forRequest(change.content()).key(), problem)));
    }

    private void handleOutcome(
        Attempt.Outcome outcome, CompletableFuture<R> response, ConnectionPool.Lease lease) {
      switch (outcome) {
        case ANSWERED -> {
          backoff.reset();
          if (response.isCompletedExceptionally()) {
            result.completeExceptionally(response.exceptionNow());
          } else {
            result.complete(response.resultNow());
          }
        }
        case CONFLICT -> confirmClient(lease, /* hasConflict= */ true);
        case NOT_APPLIED -> scheduleResend();
        case UNANSWERED, DISCONNECTED -> {
          boolean isDisconnected = outcome == Attempt.Outcome.DISCONNECTED;
          if (change.cost() == RequestCost.UNBOUNDED || (isDisconnected && wasDisconnected)) {
            failWithTimeout(
                "The controller failed while it had this request, which was not applied. It is not resent, because it may be the cause.");
          } else {
            wasDisconnected |= isDisconnected;
            scheduleResend();
          }
        }
        case MAYBE_APPLIED ->
            failWithTimeout(
                "The controller did not confirm the change, which may have been applied.");
      }
    }

    private void scheduleResend() {
      if (!result.isDone()) {
        queue.add(this);
        startBackoff();
      }
    }

    private void handleTimeout() {
      if (currentAttempt != null) {
        currentAttempt.getOutcome().complete(Attempt.Outcome.MAYBE_APPLIED);
      } else {
        failWithoutEffect(
            ConnectionException.Reason.TIMED_OUT,
            "no controller accepted it within %d ms".formatted(TIMEOUT_MS));
      }
    }

    private void failWithTimeout(String message) {
      result.completeExceptionally(new ApiException(ErrorCode.REQUEST_TIMED_OUT, message));
    }
  }
}
