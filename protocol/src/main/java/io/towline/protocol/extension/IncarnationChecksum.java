package io.towline.protocol.extension;

import io.towline.protocol.Uuid;

/** The last 40 bits of a Towline process's incarnation id, which stock chooses at random. */
public final class IncarnationChecksum {
  public static final long MASK = (1L << 40) - 1;
  public static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private IncarnationChecksum() {}

  public static long computeChecksum(long high) {
    return ((high + 1) * MULTIPLIER) >>> Long.numberOfLeadingZeros(MASK);
  }

  public static boolean isValid(Uuid incarnationId) {
    return (incarnationId.low() & MASK) == computeChecksum(incarnationId.high());
  }
}
