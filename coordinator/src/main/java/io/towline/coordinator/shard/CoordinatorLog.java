package io.towline.coordinator.shard;

import io.towline.coordinator.record.LatestRecords;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.record.RecordBatch;
import java.util.function.Consumer;

/**
 * One partition of a coordinator's topic in one leader epoch. Callbacks run on the coordinator's
 * thread.
 */
public interface CoordinatorLog {
  /**
   * The committed records of a partition.
   *
   * @param isComplete false if the log has further records, which cannot be committed now
   */
  record Contents(LatestRecords records, boolean isComplete) {}

  /**
   * Reads the partition in the background, and calls back with at least every acknowledged record.
   * Never calls back if the leadership ends first.
   */
  void load(Consumer<Contents> callback);

  /** The epoch with which partition leaders tell this coordinator from its predecessors. */
  int leaderEpoch();

  long getEndOffset();

  /** Returns the size above which {@link #append} refuses a batch. */
  default long getMaxBatchBytes() {
    return Integer.MAX_VALUE;
  }

  /** Deletes the records below the committed {@code offset}, if this broker still leads. */
  void deleteRecordsBefore(long offset);

  /** Whether the partition has too few in-sync replicas for an append. */
  boolean isBelowMinIsr();

  /**
   * Calls back with whether it is proven that no successor had served the partition before this
   * call.
   */
  void confirmLeadership(Consumer<Boolean> callback);

  /**
   * Appends {@code batch} and calls back, in order, once it is committed or may never be.
   *
   * @throws ApiException if the append is refused
   */
  void append(RecordBatch batch, Consumer<ErrorCode> callback);
}
