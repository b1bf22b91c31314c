package io.towline.bench.fleet;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * How far a remote clock was ahead of the local one when it read {@code remoteMicros}. The error is
 * at most half of {@code roundTripMicros}.
 */
record ClockOffset(long remoteMicros, long offsetMicros, long roundTripMicros) {
  static long getEpochMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  /**
   * Converts a remote time, assuming a constant drift between this measurement and {@code later}.
   */
  long toLocalMicros(long timeMicros, ClockOffset later) {
    double fraction = (double) (timeMicros - remoteMicros) / (later.remoteMicros - remoteMicros);
    return timeMicros
        - offsetMicros
        - Math.round(Math.clamp(fraction, 0, 1) * (later.offsetMicros - offsetMicros));
  }
}
