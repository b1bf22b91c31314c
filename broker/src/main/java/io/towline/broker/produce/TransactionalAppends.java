package io.towline.broker.produce;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.TransactionWatch;
import io.towline.broker.partition.leader.VerificationGuard;
import io.towline.config.concurrent.Scheduler;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.record.RecordBatch;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Delays the batch that opens a transaction in a partition until the coordinator has confirmed that
 * it will send a marker there. The producer's later batches wait behind it. Thread-safe.
 */
final class TransactionalAppends {
  private static final int FIRST_ABORTABLE_ERROR_VERSION = 11;
  private static final int FIRST_IMPLICIT_ADD_VERSION = 12;

  /**
   * How long a batch waits for the previous transaction to end: a client's default retry backoff.
   */
  private static final long MAX_RETRY_MS = 100;

  /** kafkajs can lose records in its own retry, so its batches wait for a coordinator's move. */
  private static final int EXTENDED_MAX_RETRY_MS = 10_000;

  private static final int EXTENDED_RETRY_BACKOFF_MS = 20;

  private static final long RETRY_BACKOFF_MS = 2;

  /**
   * A validated transactional batch of a Produce request of {@code version}.
   *
   * @param appender appends it, or throws {@link ApiException}. Both callbacks run on {@code
   *     executor}
   */
  record Submission(
      PartitionReplica replica,
      RecordBatch batch,
      String transactionalId,
      short version,
      boolean losesRecordsInRetries,
      TransactionWatch watch,
      Executor executor,
      Consumer<@Nullable VerificationGuard> appender,
      Consumer<ApiException> failureHandler) {
    boolean sharesEpoch() {
      return version < FIRST_IMPLICIT_ADD_VERSION;
    }

    boolean mayHaveEnded() {
      return sharesEpoch() && watch.mayHaveEnded();
    }
  }

  private record Key(PartitionId partitionId, long producerId, short producerEpoch) {
    Key(Submission submission) {
      this(
          submission.replica.getId(),
          submission.batch.producerId(),
          submission.batch.producerEpoch());
    }
  }

  private final Scheduler scheduler;

  /**
   * The submissions behind each one in progress. Each belongs to a request whose memory is counted.
   */
  @GuardedBy("this")
  private final Map<Key, ArrayDeque<Submission>> queues = new HashMap<>();

  private volatile TransactionVerifier verifier =
      (_, executor, callback) ->
          executor.execute(() -> callback.accept(ErrorCode.COORDINATOR_NOT_AVAILABLE));

  TransactionalAppends(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void setVerifier(TransactionVerifier verifier) {
    this.verifier = verifier;
  }

  /** Must be called on the executor of {@code submission}. */
  void submit(Submission submission) {
    synchronized (this) {
      ArrayDeque<Submission> queue = queues.putIfAbsent(new Key(submission), new ArrayDeque<>(0));
      if (queue != null) {
        queue.add(submission);
        return;
      }
    }
    attemptAppend(submission, computeDeadlineMs(submission));
  }

  private long computeDeadlineMs(Submission submission) {
    return scheduler.getNowMs()
        + (submission.losesRecordsInRetries ? EXTENDED_MAX_RETRY_MS : MAX_RETRY_MS);
  }

  private void attemptAppend(Submission submission, long deadlineMs) {
    RecordBatch batch = submission.batch;
    PartitionReplica replica = submission.replica;
    VerificationGuard guard;
    try {
      guard =
          replica.startVerification(
              batch.producerId(), batch.producerEpoch(), !submission.sharesEpoch());
    } catch (ApiException e) {
      complete(submission, e);
      return;
    }
    if (guard == null) {
      appendVerified(submission, null, ErrorCode.NONE, deadlineMs);
      return;
    }
    verifier.verifyPartition(
        new TransactionVerifier.Query(
            submission.transactionalId,
            batch.producerId(),
            batch.producerEpoch(),
            submission.sharesEpoch(),
            replica.getTopic(),
            replica.getId().index()),
        submission.executor,
        error -> appendVerified(submission, guard, error, deadlineMs));
  }

  private void appendVerified(
      Submission submission,
      @Nullable VerificationGuard guard,
      ErrorCode verificationError,
      long deadlineMs) {
    ApiException failure = null;
    submission.watch.recordVerification(verificationError);
    try {
      if (verificationError != ErrorCode.NONE) {
        throw new ApiException(
            verificationError,
            "The coordinator did not confirm that the transaction includes the partition: "
                + verificationError);
      }
      if (submission.sharesEpoch()) {
        submission.watch.requireOpenTransaction();
      }
      // With implicit additions, each transaction has an epoch of its own and starts at sequence 0.
      if (guard != null
          && guard.addsPartition()
          && guard.opensTransaction()
          && submission.replica.lacksPredecessor(submission.batch)) {
        throw new ApiException(
            ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER,
            "Producer %d sent sequence %d, expected 0"
                .formatted(submission.batch.producerId(), submission.batch.baseSequence()));
      }
      submission.appender.accept(guard);
    } catch (ApiException e) {
      failure = convertForClient(e, submission.version);
      // kafkajs can lose records in a retry, so its batch also waits for a coordinator's move.
      boolean isRetried =
          e.error() == ErrorCode.CONCURRENT_TRANSACTIONS
              || (submission.losesRecordsInRetries
                  && verificationError != ErrorCode.NONE
                  && failure.error().isRetriable());
      if (isRetried && scheduler.getNowMs() < deadlineMs && !submission.mayHaveEnded()) {
        scheduler.schedule(
            () -> submission.executor.execute(() -> attemptAppend(submission, deadlineMs)),
            submission.losesRecordsInRetries ? EXTENDED_RETRY_BACKOFF_MS : RETRY_BACKOFF_MS);
        return;
      }
    }
    complete(submission, failure);
  }

  /**
   * Starts the next submission. If the client will resend this one, the later ones fail with it.
   * They may belong to the next transaction if this one's has ended.
   */
  private void complete(Submission submission, @Nullable ApiException failure) {
    if (failure != null) {
      submission.failureHandler.accept(failure);
    }
    boolean isResent =
        failure != null && failure.error().isRetriable() && !submission.mayHaveEnded();
    var key = new Key(submission);
    synchronized (this) {
      ArrayDeque<Submission> queue = requireNonNull(queues.get(key));
      if (failure != null && isResent) {
        queue.forEach(later -> later.executor.execute(() -> later.failureHandler.accept(failure)));
        queue.clear();
      }
      Submission next = queue.poll();
      if (next == null) {
        queues.remove(key);
      } else {
        next.executor.execute(() -> attemptAppend(next, computeDeadlineMs(next)));
      }
    }
  }

  /** Every client retries NOT_ENOUGH_REPLICAS, and none refreshes its metadata for it. */
  private static ApiException convertForClient(ApiException failure, short version) {
    ErrorCode error =
        switch (failure.error()) {
          case COORDINATOR_NOT_AVAILABLE,
              COORDINATOR_LOAD_IN_PROGRESS,
              NOT_COORDINATOR,
              NETWORK_EXCEPTION ->
              ErrorCode.NOT_ENOUGH_REPLICAS;
          case CONCURRENT_TRANSACTIONS ->
              version < FIRST_IMPLICIT_ADD_VERSION
                  ? ErrorCode.NOT_ENOUGH_REPLICAS
                  : failure.error();
          case TRANSACTION_ABORTABLE ->
              version < FIRST_ABORTABLE_ERROR_VERSION
                  ? ErrorCode.INVALID_TXN_STATE
                  : failure.error();
          default -> failure.error();
        };
    return error == failure.error()
        ? failure
        : new ApiException(error, String.valueOf(failure.getMessage()));
  }
}
