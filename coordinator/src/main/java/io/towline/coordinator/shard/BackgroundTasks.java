package io.towline.coordinator.shard;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;

/**
 * Runs the long computations of all shards on their coordinator's thread, round-robin and one step
 * at a time, so that a request waits for at most one step. Each task belongs to state whose memory
 * is counted.
 */
public final class BackgroundTasks {
  /** Lets the thread run its other tasks between two steps. */
  private static final long STEP_DELAY_MS = 1;

  private final CoordinatorEnvironment environment;
  private final Deque<BooleanSupplier> steps = new ArrayDeque<>();

  BackgroundTasks(CoordinatorEnvironment environment) {
    this.environment = environment;
  }

  /** Repeats {@code step} until it returns false. It must not write records. */
  public void addTask(BooleanSupplier step) {
    steps.add(step);
    if (steps.size() == 1) {
      environment.schedule(this::runStep, STEP_DELAY_MS);
    }
  }

  private void runStep() {
    BooleanSupplier step = steps.removeFirst();
    if (step.getAsBoolean()) {
      steps.add(step);
    }
    if (!steps.isEmpty()) {
      environment.schedule(this::runStep, STEP_DELAY_MS);
    }
  }
}
