package io.towline.coordinator.shard;

import io.towline.metadata.MetadataView;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** All that the coordinator takes from outside. It runs every task on one thread, in order. */
public interface CoordinatorEnvironment extends Executor {
  /** Returns a monotonic time. */
  long getNowMs();

  long getWallClockMs();

  /** Returns a lower bound of the active controller's wall clock. */
  long getControllerClockMs();

  void schedule(long delayMs, Runnable task);

  RandomGenerator getRandom();

  MetadataView getMetadata();
}
