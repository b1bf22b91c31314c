package io.towline.network.transport.server;

import io.towline.protocol.MemoryMeter;

/**
 * Meters the decoding of one request or the encoding of one response. The time for either follows
 * the memory that it needs, so the meter also ends work that is too long for a shared event loop.
 */
final class CodecMeter implements MemoryMeter {
  /** About 4,000 list elements, or two batches of the default maximum size. */
  static final int MAX_INLINE_REQUEST_BYTES = 2 << 20;

  /** A small request can cause such a response, so thousands of them can be due at once. */
  static final int MAX_INLINE_RESPONSE_BYTES = 512 << 10;

  /** The work must start again on a bulk event loop. */
  static final class BulkWorkException extends RuntimeException {
    private BulkWorkException() {
      super(null, null, false, false);
    }
  }

  private final MemoryMeter reservation;
  private final LoopAssignment loops;
  private final int maxInlineBytes;
  private long workBytes;
  private long reservedBytes;

  CodecMeter(MemoryMeter reservation, LoopAssignment loops, int maxInlineBytes) {
    this.maxInlineBytes = maxInlineBytes;
    this.reservation = reservation;
    this.loops = loops;
  }

  @Override
  public void reserve(long sizeBytes) {
    reservation.reserve(sizeBytes);
    reservedBytes += sizeBytes;
    countWork(sizeBytes);
  }

  /** Returns the sum of all reservations, including one that has thrown BulkWorkException. */
  long getReservedBytes() {
    return reservedBytes;
  }

  /** Counts the work on {@code sizeBytes} that are already reserved. */
  void countWork(long sizeBytes) {
    workBytes += sizeBytes;
    if (workBytes > maxInlineBytes && !loops.tryStartBulkWork()) {
      throw new BulkWorkException();
    }
  }
}
