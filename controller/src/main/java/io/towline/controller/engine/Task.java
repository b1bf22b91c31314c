package io.towline.controller.engine;

import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Priority;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Work that the controller starts by itself.
 *
 * @param step appends some records, and returns whether work remains for a further step
 */
public record Task(String name, Priority priority, Predicate<ChangeSet> step) {
  /** Creates a task that needs only one step. */
  public static Task ofSingleStep(String name, Priority priority, Consumer<ChangeSet> step) {
    return new Task(
        name,
        priority,
        changes -> {
          step.accept(changes);
          return false;
        });
  }
}
