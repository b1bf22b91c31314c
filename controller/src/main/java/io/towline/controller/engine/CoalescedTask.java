package io.towline.controller.engine;

import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Priority;
import java.util.function.Predicate;

/** A task that is queued at most once, however often it is requested. Its owner keeps the work. */
public final class CoalescedTask {
  private final ControllerEngine engine;
  private final Task task;
  private boolean isQueued;
  private long submissionCount;

  /** Takes a {@code step} that returns whether work remains. */
  public CoalescedTask(
      ControllerEngine engine, String name, Priority priority, Predicate<ChangeSet> step) {
    this.engine = engine;
    task =
        new Task(
            name,
            priority,
            changes -> {
              isQueued = step.test(changes);
              return isQueued;
            });
  }

  public boolean isQueued() {
    return isQueued;
  }

  /** Queues the task unless it is queued. Its own step must not call this. */
  public void submit() {
    if (!isQueued) {
      isQueued = true;
      long submission = ++submissionCount;
      // The last step commits after the next submission may have been made.
      engine.submit(task, () -> isQueued &= submission != submissionCount);
    }
  }
}
