package io.towline.broker.forward;

import io.towline.network.ConnectionException;
import io.towline.network.Envelopes;
import io.towline.network.Futures;
import io.towline.node.QuorumLink;
import io.towline.protocol.Response;
import io.towline.protocol.extension.EnvelopeSignals;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One copy of a change, from its send until its outcome is decided. Confined to the link's thread.
 *
 * @param <R> the response type
 */
final class Attempt<R extends Response> {
  private static final int POLL_INTERVAL_MS = 5;

  /** Each poll of a check without the epoch fence may send a request. */
  private static final int UNFENCED_POLL_INTERVAL_MS = 100;

  /** Half of clients' default request timeout, after which they resend the request themselves. */
  static final int OUTCOME_TIMEOUT_MS = 15_000;

  /** A deposed leader learns the outcome from the same log, and its answer is more exact. */
  static final int ANSWER_TIMEOUT_MS = 1_000;

  /** How an attempt ends. */
  enum Outcome {
    /** {@link Attempt#getResponse} has the result. */
    ANSWERED,
    /** The copy has not taken effect and never will. */
    NOT_APPLIED,
    /** The same, because of a later change. The controller expects a resend on that connection. */
    CONFLICT,
    /** As NOT_APPLIED, but the controller may have received it and has not answered. */
    UNANSWERED,
    /** The same, and the controller's connection has ended. */
    DISCONNECTED,
    MAYBE_APPLIED
  }

  private final QuorumLink link;
  private final Change<R> change;
  private final ConnectionPool.Lease lease;
  private final OutcomeCheck check;
  private final CompletableFuture<R> response;
  private final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
  private Outcome outcomeWithoutEffect = Outcome.UNANSWERED;
  private boolean isOutcomeUnknown;
  private int remainingMs = OUTCOME_TIMEOUT_MS;

  /** Sends {@code change} on the connection of {@code lease}. */
  Attempt(
      QuorumLink link,
      Change<R> change,
      ConnectionPool.Lease lease,
      OutcomeCheck check,
      int timeoutMs) {
    this.link = link;
    this.change = change;
    this.lease = lease;
    this.check = check;
    response = lease.sender().send(change.request(), timeoutMs);
    Futures.handleResult(response, this::handleResponse);
  }

  CompletableFuture<R> getResponse() {
    return response;
  }

  /** Returns a future that never fails. Completing it abandons the attempt. */
  CompletableFuture<Outcome> getOutcome() {
    return outcome;
  }

  /**
   * Starts to consult the log if {@code leader} has replaced the target, which may never answer.
   */
  void handleLeader(QuorumLink.Leader leader) {
    if (leader.epoch() > lease.leader().epoch()) {
      beginCheck();
    }
  }

  private void handleResponse(@Nullable R answer, @Nullable Throwable failure) {
    if (answer != null && EnvelopeSignals.isConflictRefusal(answer)) {
      outcome.complete(Outcome.CONFLICT);
    } else if (answer != null && change.isNotController().test(answer)) {
      outcomeWithoutEffect = Outcome.NOT_APPLIED;
      check.handleAnswer();
      if (EnvelopeSignals.isFinalRefusal(answer)) {
        outcome.complete(Outcome.NOT_APPLIED);
      }
    } else if (!(failure instanceof ConnectionException e)
        || e.getReason() == ConnectionException.Reason.UNSUPPORTED_VERSION) {
      outcome.complete(Outcome.ANSWERED);
    } else if (e.isUnsent()) {
      outcome.complete(Outcome.NOT_APPLIED);
    } else {
      outcomeWithoutEffect = Outcome.DISCONNECTED;
      if (e.getReason() == ConnectionException.Reason.RESET) {
        check.handleReset();
      }
    }
    beginCheck();
  }

  private void beginCheck() {
    if (!isOutcomeUnknown) {
      isOutcomeUnknown = true;
      pollCheck();
    }
  }

  private void pollCheck() {
    if (outcome.isDone()) {
      return;
    }
    OutcomeCheck.Result result =
        Envelopes.isReadOnly(change.content())
            ? OutcomeCheck.Result.NOT_APPLIED
            : check.pollResult();
    boolean hasNoEffect = result == OutcomeCheck.Result.NOT_APPLIED;
    if (result != OutcomeCheck.Result.UNDECIDED) {
      boolean needsAnswer =
          !response.isDone() && (!hasNoEffect || change.cost() == RequestCost.UNBOUNDED);
      remainingMs = Math.min(remainingMs, needsAnswer ? ANSWER_TIMEOUT_MS : 0);
    }
    if (remainingMs <= 0) {
      outcome.complete(hasNoEffect ? outcomeWithoutEffect : Outcome.MAYBE_APPLIED);
      return;
    }
    int delayMs = check.isFenced() ? POLL_INTERVAL_MS : UNFENCED_POLL_INTERVAL_MS;
    remainingMs -= delayMs;
    link.schedule(this::pollCheck, delayMs);
  }
}
