package io.towline.storage.log;

import io.towline.storage.batch.AbortedTransactions;
import io.towline.storage.batch.SequenceRun;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The owner of the state that follows from a log's records, such as that of its producers. The
 * store calls it from its own threads, without its locks. The defaults describe a log without
 * producers, transactions and followers.
 */
public interface LogStateProvider {
  /** Applies until a log has an owner. */
  LogStateProvider NONE = new LogStateProvider() {};

  /** Returns the state at the end of the log for a checkpoint, or null if there is none to save. */
  default @Nullable StateSnapshot createSnapshot() {
    return null;
  }

  /** Durably saves what the state needs of the committed records, before a pass removes them. */
  default void prepareCompaction() throws IOException {}

  /** Returns the bytes that a compaction pass may add to the aborted transactions. */
  default long reserveAbortMemory() {
    return Long.MAX_VALUE;
  }

  /** Ends the reservation of {@link #reserveAbortMemory}, if any, after the pass. */
  default void releaseAbortMemory() {}

  /** Called when an {@link AbortScan} has added aborted transactions. */
  default void handleAbortScan() {}

  /** Returns the known producers, by id. */
  default Map<Long, SequenceRun> getSequenceRuns() {
    return Map.of();
  }

  default FollowerOffsets getFollowerOffsets() {
    return FollowerOffsets.NONE;
  }

  /** Whether this follower is copying the log from its start, and so accepts its leader's gaps. */
  default boolean isCopyRunning() {
    return false;
  }

  default TransactionOutcomes getTransactionOutcomes() {
    return new TransactionOutcomes(Long.MAX_VALUE, new AbortedTransactions());
  }

  /** Called when {@link Log#getDurableEndOffset} has advanced. */
  default void handleDurableOffset() {}
}
