package io.towline.broker.tiered;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.function.LongSupplier;

/**
 * An aligned part of a remote segment. After its eviction, another chunk may take its array, so a
 * reader pins it for each access. Thread-safe.
 */
final class Chunk {
  private final byte[] bytes;
  private final LongSupplier clock;

  @GuardedBy("this")
  private int pinCount;

  @GuardedBy("this")
  private long lastUseMs;

  @GuardedBy("this")
  private boolean isRecycled;

  /** {@code bytes} may be longer than the chunk. */
  Chunk(byte[] bytes, LongSupplier clock) {
    this.bytes = bytes;
    this.clock = clock;
    lastUseMs = clock.getAsLong();
  }

  /** The content is this chunk's only while it is pinned. */
  byte[] getBytes() {
    return bytes;
  }

  /** Returns false if another chunk has taken the array. */
  synchronized boolean tryPin() {
    pinCount += isRecycled ? 0 : 1;
    return !isRecycled;
  }

  synchronized void unpin() {
    pinCount--;
    lastUseMs = clock.getAsLong();
  }

  /** Gives up the array, and returns true, if no reader has used it for {@code minIdleMs}. */
  synchronized boolean tryRecycle(long minIdleMs) {
    if (isRecycled || pinCount > 0 || clock.getAsLong() - lastUseMs < minIdleMs) {
      return false;
    }
    isRecycled = true;
    return true;
  }
}
