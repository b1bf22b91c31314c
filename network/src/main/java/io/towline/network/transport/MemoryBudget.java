package io.towline.network.transport;

import io.towline.network.NetworkSettings;
import io.towline.protocol.MalformedInputException;
import java.util.concurrent.atomic.AtomicLong;

/** A thread-safe limit on the bytes that received frames, complete or not, may hold together. */
final class MemoryBudget {
  /** A connection holds this much outside the budget, so that large frames cannot starve votes. */
  static final int EXEMPT_BYTES = 8192;

  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  /** The complete frames of one connection. Used only on its event loop. */
  final class Account {
    private long heldBytes;

    /** Counts a frame, or throws as {@link #reserve} does. */
    void add(int sizeBytes) {
      long chargedBytes = Math.min(sizeBytes, heldBytes + sizeBytes - EXEMPT_BYTES);
      if (chargedBytes > 0) {
        reserve(chargedBytes);
      }
      heldBytes += sizeBytes;
    }

    /** Stops counting a frame. It has no effect after {@link #close}. */
    void subtract(long sizeBytes) {
      long chargedBytes = Math.min(sizeBytes, heldBytes - EXEMPT_BYTES);
      if (chargedBytes > 0) {
        release(chargedBytes);
      }
      heldBytes = Math.max(0, heldBytes - sizeBytes);
    }

    void close() {
      subtract(heldBytes);
    }
  }

  MemoryBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  Account openAccount() {
    return new Account();
  }

  boolean isHalfUsed() {
    return usedBytes.get() > limitBytes / 2;
  }

  /** Takes {@code sizeBytes}, or throws {@link MalformedInputException} if fewer remain. */
  void reserve(long sizeBytes) {
    if (usedBytes.addAndGet(sizeBytes) > limitBytes) {
      release(sizeBytes);
      throw new MalformedInputException(
          "no memory for %d more request bytes within %s=%d"
              .formatted(sizeBytes, NetworkSettings.REQUEST_MEMORY_BYTES.name(), limitBytes));
    }
  }

  void release(long sizeBytes) {
    usedBytes.addAndGet(-sizeBytes);
  }
}
