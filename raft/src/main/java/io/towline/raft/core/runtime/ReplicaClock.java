package io.towline.raft.core.runtime;

/**
 * The time for which the replica has been running, and the earliest timer.
 *
 * <p>Time lost in a pause of the process does not count. Timers therefore do not fire on waking,
 * before the messages that arrived during the pause have been read.
 */
public final class ReplicaClock {
  /** The longest sleep, and so the most time that one pause can add to the clock. */
  private static final long MAX_SLEEP_MS = 200;

  private static final long PAUSE_THRESHOLD_MS = 50;

  private long monotonicMs;
  private long wallClockMs;
  private long nowMs;
  private long wakeupMs;
  private long dueMonotonicMs;

  public ReplicaClock(long monotonicMs, long wallClockMs) {
    this.monotonicMs = monotonicMs;
    this.wallClockMs = wallClockMs;
    dueMonotonicMs = monotonicMs;
  }

  public void setTime(long newMonotonicMs, long newWallClockMs) {
    long lateMs = newMonotonicMs - dueMonotonicMs;
    nowMs += newMonotonicMs - monotonicMs - (lateMs > PAUSE_THRESHOLD_MS ? lateMs : 0);
    monotonicMs = newMonotonicMs;
    wallClockMs = newWallClockMs;
    dueMonotonicMs = Math.max(dueMonotonicMs, newMonotonicMs);
  }

  /** Returns the running time, which starts at 0. */
  public long getNowMs() {
    return nowMs;
  }

  /** Returns the host's time, which includes pauses. */
  public long getMonotonicMs() {
    return monotonicMs;
  }

  public long getWallClockMs() {
    return wallClockMs;
  }

  /** Returns whether {@code deadlineMs} has passed; if not, schedules a poll for that time. */
  public boolean hasExpired(long deadlineMs) {
    if (deadlineMs <= nowMs) {
      return true;
    }
    schedulePoll(deadlineMs);
    return false;
  }

  public void schedulePoll(long deadlineMs) {
    wakeupMs = Math.min(wakeupMs, deadlineMs);
  }

  public void beginPoll() {
    wakeupMs = nowMs + MAX_SLEEP_MS;
  }

  /** Returns the monotonic time of the earliest deadline tested since {@link #beginPoll}. */
  public long endPoll() {
    dueMonotonicMs = monotonicMs + wakeupMs - nowMs;
    return dueMonotonicMs;
  }
}
