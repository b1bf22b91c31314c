package io.towline.broker.lifecycle;

import io.towline.node.follower.MetadataListener;
import io.towline.node.follower.MetadataUpdate;
import java.util.function.LongSupplier;

/**
 * A lower bound of the active controller's wall clock, from the timestamps of its batches.
 * Thread-safe.
 */
public final class ControllerClock implements MetadataListener {
  private final LongSupplier monotonicClockMs;

  /** Belongs to the listener's thread. */
  private long lastTimestampMs;

  private volatile long offsetMs;

  public ControllerClock(LongSupplier monotonicClockMs) {
    this.monotonicClockMs = monotonicClockMs;
    offsetMs = -monotonicClockMs.getAsLong();
  }

  @Override
  public void handleUpdate(MetadataUpdate update) {
    if (update.timestampMs() != lastTimestampMs) {
      lastTimestampMs = update.timestampMs();
      offsetMs = lastTimestampMs - monotonicClockMs.getAsLong();
    }
  }

  public long getTimeMs() {
    return monotonicClockMs.getAsLong() + offsetMs;
  }
}
