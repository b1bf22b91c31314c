package io.towline.broker.lifecycle;

import io.towline.node.follower.MetadataListener;
import io.towline.node.follower.MetadataUpdate;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * A lower bound of the active controller's wall clock, from the timestamps of its batches. While
 * this node is the active controller, it continues the predecessor's clock, which is independent of
 * the local one. Thread-safe.
 */
public final class ControllerClock implements MetadataListener {
  private final LongSupplier monotonicClockMs;
  private final BooleanSupplier followsOtherNode;

  // These two belong to the listener's thread.
  private long lastTimestampMs;
  private boolean hasRemoteTime;

  private volatile long offsetMs;

  public ControllerClock(LongSupplier monotonicClockMs, BooleanSupplier followsOtherNode) {
    this.followsOtherNode = followsOtherNode;
    this.monotonicClockMs = monotonicClockMs;
    offsetMs = -monotonicClockMs.getAsLong();
  }

  @Override
  public void handleUpdate(MetadataUpdate update) {
    boolean isRemote = followsOtherNode.getAsBoolean();
    hasRemoteTime |= isRemote && update.isCaughtUp();
    if ((isRemote || !hasRemoteTime) && update.timestampMs() != lastTimestampMs) {
      lastTimestampMs = update.timestampMs();
      offsetMs = lastTimestampMs - monotonicClockMs.getAsLong();
    }
  }

  public long getTimeMs() {
    return monotonicClockMs.getAsLong() + offsetMs;
  }
}
