package io.towline.controller.engine;

import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Priority;
import io.towline.protocol.ErrorCode;

/**
 * One unit of work for the engine, which ends it with either {@link #complete} or {@link #fail}.
 */
public interface Operation {
  Priority getPriority();

  /** Returns how long the operation may wait in its queue, or 0 for no limit. */
  int getTimeoutMs();

  void execute(ChangeSet changes);

  /** Reports the end of the committed batch on which the result depends, just before the result. */
  default void recordCommit(long endOffset) {}

  /** Reports that the records have committed in {@code epoch}. */
  void complete(int epoch);

  /** Returns whether the operation may execute while this node leads {@code epoch}. */
  default boolean acceptsEpoch(int epoch) {
    return true;
  }

  /** Reports that a step's records begin in the epoch's batch with {@code batchIndex}. */
  default void recordWrite(long batchIndex) {}

  /**
   * Returns the index of the first batch after whose commit a repetition of the operation would be
   * a second change, or {@code Long.MAX_VALUE} if there is none.
   */
  default long getFirstBatchIndex() {
    return Long.MAX_VALUE;
  }

  /**
   * Reports a failure. After NOT_CONTROLLER, the batch of {@link #getFirstBatchIndex} never
   * commits.
   */
  void fail(ErrorCode error, String message);
}
