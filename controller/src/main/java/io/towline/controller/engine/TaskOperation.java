package io.towline.controller.engine;

import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Priority;
import io.towline.protocol.ErrorCode;

/** The steps of a {@link Task}. {@code endListener} runs when they end, however they do. */
record TaskOperation(Task task, Runnable endListener) implements Operation {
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
    if (task.step().test(changes)) {
      changes.continueWith(this::execute);
    }
  }

  @Override
  public void complete(int epoch) {
    endListener.run();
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
