package io.towline.coordinator.shard;

/** The state machine of one partition of a coordinator's topic. */
public interface Shard {
  /** Returns the estimated heap use of the state. */
  long estimateBytes();
}
