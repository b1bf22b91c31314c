package io.towline.coordinator.shard;

import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import java.util.function.Consumer;

/** What a shard needs from its runtime besides writing records. */
public interface ShardHost {
  /** An append of a batch that belongs to a producer, and so cannot hold other records. */
  interface ProducerAppend {
    /**
     * Behaves like {@link CoordinatorLog#append}.
     *
     * @throws ApiException if the append is refused
     */
    void append(int leaderEpoch, Consumer<ErrorCode> callback);
  }

  int getLeaderEpoch();

  RequestOrder getRequestOrder();

  /** Whether the partition accepts no record, so that only reads are served. */
  boolean isReadOnly();

  /** Returns whether a load may write. If not, the shard is read-only and loads again later. */
  boolean checkWritable();

  /**
   * Appends the records written so far, and then runs {@code append}. A refusal leaves the shard
   * loaded, so the caller changes its state only after this call.
   *
   * @throws ApiException if the append is refused
   */
  void appendForProducer(int sizeBytes, ProducerAppend append);

  /** Returns an offset at or below that of the next record that the shard writes. */
  long getLogEndOffset();

  /** Returns the size above which a record fails its append, and with it the whole shard's load. */
  long getMaxRecordBytes();

  /** See {@link CoordinatorLog#deleteRecordsBefore}. */
  void deleteRecordsBefore(long offset);

  /** Ends the batch if it is large. Call it between records that need not commit together. */
  void flushIfFull();

  /** Runs {@code task} once the record that was just written is committed, if it ever is. */
  void runAfterCommit(Runnable task);

  /**
   * Queues {@code task}, which may write records, unless the shard is closed by then. Any thread
   * may call it.
   */
  void submitTask(Runnable task);

  /**
   * Submits {@code callback} as a task, with the result of {@link
   * CoordinatorLog#confirmLeadership}.
   */
  void confirmLeadership(Consumer<Boolean> callback);

  /** Whether the shard's state is discarded. Any thread may call it. */
  boolean isClosed();
}
