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

  /** Reports that the records have committed in {@code epoch}. */
  void complete(int epoch);

  /** Reports a failure. After NOT_CONTROLLER, the records may still commit. */
  void fail(ErrorCode error, String message);
}
