package io.towline.broker.share;

import static java.util.Objects.requireNonNull;

import io.towline.broker.partition.PartitionReplica;
import io.towline.config.concurrent.Backoff;
import io.towline.coordinator.record.ShareKey;
import io.towline.coordinator.sharestate.StateBatches;
import io.towline.coordinator.sharestate.StoredLeaderEpochs;
import io.towline.network.Futures;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.extension.ShareLogEpochs;
import io.towline.protocol.message.share.StateBatch;
import io.towline.protocol.message.share.StateMessages;
import io.towline.protocol.message.share.WriteShareGroupStateRequest;
import io.towline.storage.EpochCache;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a share partition's state at its coordinator, in one round trip at a time. A round writes
 * all changes so far, or reads if there are none. Its success also proves that no later leader had
 * loaded the partition, and that nobody had reset it, when the round began.
 *
 * <p>A write can be repeated, so a change is never undone: it is sent until it is stored or fenced.
 */
final class StateSync {
  private static final Logger LOG = LoggerFactory.getLogger(StateSync.class);

  /** The default heartbeat interval, and so less than the pause after which a member expires. */
  private static final long VERIFICATION_INTERVAL_MS = 5_000;

  private static final int MIN_RETRY_DELAY_MS = 20;
  private static final int MAX_RETRY_DELAY_MS = 500;
  private static final int UNKNOWN_EPOCH = StoredLeaderEpochs.UNKNOWN;

  /** The share partition. */
  interface Listener {
    /** Takes the stored state. The listener calls {@link StateSync#start} once it is ready. */
    void handleLoad(long startOffset, List<StateBatch> batches);

    /** Follows a successful round, which has stored {@code letters} as waiting. */
    void handleRound(List<DeadLetter> letters);

    void handleFencing();

    /**
     * Returns the latest epoch in which this broker has led without interruption since the load.
     */
    int getLeaderEpoch();
  }

  /** What a summary has told about the log that the state of {@code stateEpoch} refers to. */
  private record Origin(int stateEpoch, int leaderEpoch, ShareLogEpochs logEpochs) {
    static final Origin UNKNOWN = new Origin(UNKNOWN_EPOCH, UNKNOWN_EPOCH, ShareLogEpochs.UNKNOWN);
  }

  private final ShareContext context;
  private final ShareKey key;
  private final PartitionReplica replica;
  private final Listener listener;
  private final List<DeadLetter> unstoredLetters = new ArrayList<>();
  private List<StateBatch> unstoredChanges = List.of();
  private @Nullable InFlightRecords records;
  private ShareLogEpochs loadedEpochs = ShareLogEpochs.UNKNOWN;
  private @Nullable RetainedEpochs retainedEpochs;
  private int leaderEpoch;
  private int stateEpoch;
  private long storedStartOffset;
  private long requestedSequence;
  private long confirmedSequence;
  private long latestRoundTimeMs;

  /** Whether the state lacks the log's epochs, and this leader has not sent them. */
  private boolean needsLogEpochs;

  private boolean isRoundActive = true;
  private final Backoff backoff = new Backoff(MIN_RETRY_DELAY_MS, MAX_RETRY_DELAY_MS);
  private boolean isClosed;

  StateSync(
      ShareContext context,
      ShareKey key,
      PartitionReplica replica,
      int leaderEpoch,
      Listener listener) {
    this.replica = replica;
    this.context = context;
    this.key = key;
    this.leaderEpoch = leaderEpoch;
    this.listener = listener;
  }

  /** A read replaces the stored leader epoch, so a summary precedes it if there was another. */
  void loadState() {
    if (leaderEpoch == 0) {
      readState(Origin.UNKNOWN, List.of());
      return;
    }
    awaitResult(
        context.states.inspectState(key),
        this::loadState,
        summary -> {
          var origin =
              new Origin(
                  summary.stateEpoch(),
                  summary.leaderEpoch(),
                  ShareLogEpochs.decodeMessage(summary.errorMessage()));
          if (!restartIfLost(summary.stateEpoch(), summary.startOffset(), List.of(), origin)) {
            readState(origin, List.of());
          }
        });
  }

  /**
   * {@code keptBatches} are those that a restart has discarded although the log has their records.
   */
  private void readState(Origin inspected, List<StateBatch> keptBatches) {
    long sequence = context.takeSequence();
    awaitResult(
        context.states.readState(key, leaderEpoch),
        () -> readState(inspected, keptBatches),
        state -> {
          Origin origin = state.stateEpoch() == inspected.stateEpoch() ? inspected : Origin.UNKNOWN;
          if (restartIfLost(
              state.stateEpoch(), state.startOffset(), state.stateBatches(), origin)) {
            return;
          }
          stateEpoch = state.stateEpoch();
          storedStartOffset = state.startOffset();
          // A start offset that this leader chooses must be stored before a record is delivered.
          confirmedSequence = storedStartOffset < 0 ? 0 : sequence;
          loadedEpochs = origin.logEpochs();
          needsLogEpochs = !loadedEpochs.isKnown();
          unstoredChanges = state.stateEpoch() == inspected.stateEpoch() ? keptBatches : List.of();
          listener.handleLoad(
              storedStartOffset,
              StateBatches.mergeBatches(state.stateBatches(), unstoredChanges, storedStartOffset));
        });
  }

  /** Returns whether the state describes records that the log has lost, and is being replaced. */
  private boolean restartIfLost(
      int lostStateEpoch, long startOffset, List<StateBatch> batches, Origin origin) {
    long endOffset = StateBatches.getEndOffset(startOffset, batches);
    OptionalLong validEndOffset =
        context.formerLogs.findValidEndOffset(
            replica, endOffset, origin.leaderEpoch(), origin.logEpochs());
    validEndOffset.ifPresent(offset ->
        restartState(
            lostStateEpoch,
            endOffset,
            Math.min(startOffset, offset),
            StateBatches.truncateBatches(batches, offset)));
    return validEndOffset.isPresent();
  }

  /** A deposed leader's log is merely behind, so each attempt confirms the leadership first. */
  private void restartState(
      int lostStateEpoch, long endOffset, long restartOffset, List<StateBatch> keptBatches) {
    context
        .replicas
        .getConfirmer()
        .confirm(
            Set.of(replica),
            context.scheduler,
            confirmed -> {
              if (isClosed || !confirmed.contains(replica, leaderEpoch)) {
                listener.handleFencing();
                return;
              }
              awaitResult(
                  context.states.restartState(key, lostStateEpoch, restartOffset),
                  () -> restartState(lostStateEpoch, endOffset, restartOffset, keptBatches),
                  _ -> {
                    LOG.warn(
                        "The state of {} reached offset {} in records that the log lacks. It restarts at offset {}.",
                        key,
                        endOffset,
                        restartOffset);
                    readState(
                        new Origin(lostStateEpoch, UNKNOWN_EPOCH, ShareLogEpochs.UNKNOWN),
                        keptBatches);
                  });
            });
  }

  void start(InFlightRecords loaded) {
    records = loaded;
    retainedEpochs = new RetainedEpochs(loadedEpochs, loaded.getEndOffset());
    isRoundActive = false;
    requestRoundAfter(context.takeSequence());
  }

  /** Makes sure that a round begins after {@code sequence}. Requests of one instant share it. */
  void requestRoundAfter(long sequence) {
    requestedSequence = Math.max(requestedSequence, sequence);
    if (!isRoundActive && !isConfirmedAfter(requestedSequence)) {
      isRoundActive = true;
      context.scheduler.execute(this::runRound);
    }
  }

  /** Detects a reset or deletion in a partition that has nothing to deliver. */
  void requestRoundIfDue() {
    if (!isRoundActive
        && context.scheduler.getNowMs() - latestRoundTimeMs >= VERIFICATION_INTERVAL_MS) {
      requestRoundAfter(context.takeSequence());
    }
  }

  boolean isConfirmedAfter(long sequence) {
    return confirmedSequence > sequence;
  }

  boolean isFailing() {
    return backoff.getDelayMs() > 0;
  }

  /** Returns whether closing now would lose no change. */
  boolean isIdle() {
    return records == null || !isRoundActive;
  }

  void close() {
    isClosed = true;
  }

  private void runRound() {
    if (isClosed) {
      return;
    }
    // A write in doubt may have moved the start offset, so it is repeated first.
    int currentEpoch = listener.getLeaderEpoch();
    if (currentEpoch > leaderEpoch && !isFailing()) {
      leaderEpoch = currentEpoch;
      storeLeaderEpoch();
      return;
    }
    InFlightRecords current = requireNonNull(records);
    latestRoundTimeMs = context.scheduler.getNowMs();
    long sequence = context.takeSequence();
    long startOffset = current.getStartOffset();
    unstoredChanges =
        StateBatches.mergeBatches(unstoredChanges, current.takeChanges(), startOffset);
    unstoredLetters.addAll(current.takeDeadLetters());
    long logEndOffset = replica.getLog().getEndOffset();
    EpochCache history =
        requireNonNull(retainedEpochs)
            .mergeHistory(
                replica.getLog().getEpochHistory(), logEndOffset, replica.getLeaderEpoch());
    ShareLogEpochs logEpochs = FormerLogs.describeEpochs(history, current.getEndOffset());
    if (unstoredChanges.isEmpty()
        && startOffset == storedStartOffset
        && !(needsLogEpochs && logEpochs.isKnown())) {
      verifyStoredState(this::runRound, () -> completeRound(sequence, startOffset));
    } else {
      var change =
          new WriteShareGroupStateRequest.Partition(
              key.partition(),
              stateEpoch,
              leaderEpoch,
              startOffset,
              current.getCompleteCount(),
              logEpochs.prependTo(unstoredChanges));
      awaitResult(
          context.states.writeState(key, change),
          this::runRound,
          _ -> completeRound(sequence, startOffset));
    }
  }

  /** Only a read stores the epoch, from whose end a successor restarts after an unseen loss. */
  private void storeLeaderEpoch() {
    verifyStoredState(this::storeLeaderEpoch, this::runRound);
  }

  private void verifyStoredState(Runnable retry, Runnable successHandler) {
    awaitResult(
        context.states.readState(key, leaderEpoch),
        retry,
        state -> {
          if (state.stateEpoch() == stateEpoch && state.startOffset() == storedStartOffset) {
            successHandler.run();
          } else {
            listener.handleFencing();
          }
        });
  }

  private void completeRound(long sequence, long startOffset) {
    confirmedSequence = sequence;
    storedStartOffset = startOffset;
    needsLogEpochs = false;
    unstoredChanges = List.of();
    List<DeadLetter> letters = List.copyOf(unstoredLetters);
    unstoredLetters.clear();
    isRoundActive = false;
    requestRoundAfter(requestedSequence);
    listener.handleRound(letters);
  }

  private <O extends StateMessages.Result> void awaitResult(
      CompletableFuture<O> call, Runnable retry, Consumer<O> successHandler) {
    Futures.handleResult(
        call,
        (result, _) ->
            context.scheduler.execute(() -> {
              if (isClosed) {
                return;
              }
              ErrorCode error = ErrorCode.forCode(requireNonNull(result).errorCode());
              if (error == ErrorCode.NONE) {
                backoff.reset();
                successHandler.accept(result);
              } else if (isFencing(error)) {
                listener.handleFencing();
              } else {
                context.scheduler.schedule(
                    () -> {
                      if (!isClosed) {
                        retry.run();
                      }
                    },
                    backoff.recordFailure());
              }
            }));
  }

  /** INVALID_REQUEST means that the state is deleted or, before the load, not yet initialized. */
  private boolean isFencing(ErrorCode error) {
    return error == ErrorCode.FENCED_LEADER_EPOCH
        || error == ErrorCode.FENCED_STATE_EPOCH
        || (error == ErrorCode.INVALID_REQUEST && records != null);
  }
}
