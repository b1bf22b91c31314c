package io.towline.server.recover;

import io.towline.config.ConfigException;
import java.time.Duration;
import java.time.Instant;

/**
 * Derives epochs from the clock. A constant increment would repeat the epochs of an earlier
 * recovery from the same backup.
 */
final class ClockEpochs {
  private static final Instant EPOCH_ORIGIN = Instant.parse("2026-01-01T00:00:00Z");

  private ClockEpochs() {}

  /** Returns the seconds from {@link #EPOCH_ORIGIN} to {@code now}. */
  static int computeEpoch(Instant now) {
    long elapsedSeconds = Duration.between(EPOCH_ORIGIN, now).toSeconds();
    if (elapsedSeconds < 0 || elapsedSeconds > Integer.MAX_VALUE / 2) {
      throw new ConfigException(
          "Nothing was changed: the system clock shows %s, and the new epochs derive from it. Set the clock."
              .formatted(now));
    }
    return (int) elapsedSeconds;
  }
}
