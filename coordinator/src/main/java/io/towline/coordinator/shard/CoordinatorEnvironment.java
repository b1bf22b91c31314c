package io.towline.coordinator.shard;

import io.towline.config.concurrent.Scheduler;
import io.towline.metadata.MetadataView;
import java.util.random.RandomGenerator;

/** All that the coordinator takes from outside. It runs every task on one thread, in order. */
public interface CoordinatorEnvironment extends Scheduler {
  RemoteClocks getRemoteClocks();

  RandomGenerator getRandom();

  MetadataView getMetadata();

  default long getHeapBytes() {
    return Runtime.getRuntime().maxMemory();
  }
}
