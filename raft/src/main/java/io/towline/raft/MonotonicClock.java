package io.towline.raft;

import java.util.concurrent.TimeUnit;

/** The time source of the quorum's timers, which a change of the wall clock does not affect. */
public final class MonotonicClock {
  private MonotonicClock() {}

  /** Returns milliseconds from an arbitrary origin. */
  public static long getMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
