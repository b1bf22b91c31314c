package io.towline.controller.engine;

import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Priority;
import io.towline.protocol.ErrorCode;

/**
 * One step of a {@link Task}, which submits the next step behind whatever has arrived meanwhile.
 */
final class TaskOperation implements Operation {
  private final Task task;
  private final ControllerEngine engine;
  private final Runnable endListener;
  private boolean hasNextStep;

  TaskOperation(Task task, ControllerEngine engine, Runnable endListener) {
    this.task = task;
    this.engine = engine;
    this.endListener = endListener;
  }

  @Override
  public Priority getPriority() {
    return task.priority();
  }

  @Override
  public int getTimeoutMs() {
    return 0;
  }

  @Override
  public void execute(ChangeSet changes) {
    changes.allowSplit();
    changes.skipConfirmation();
    hasNextStep = task.step().test(changes);
    if (hasNextStep) {
      engine.submit(task, endListener);
    }
  }

  @Override
  public void complete(int epoch) {
    if (!hasNextStep) {
      endListener.run();
    }
  }

  @Override
  public void fail(ErrorCode error, String message) {
    endListener.run();
  }

  @Override
  public String toString() {
    return "task '" + task.name() + "'";
  }
}
