package io.towline.controller.engine;

import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/**
 * Decides when the next bulk operation may be appended.
 *
 * <p>The log is one queue, so a small change waits for every byte ahead of it. The pacer admits an
 * operation if the backlog will have drained within a target delay of that operation's commit. It
 * measures the drain rate, because that differs a hundredfold between a loopback and a saturated 1
 * Gbit/s link. See journal/controller-bulk-pacing.md.
 */
final class BulkPacer {
  /** Small changes alone keep about this much in flight, which must not block bulk work. */
  static final long MIN_WINDOW_BYTES = 16 << 10;

  /** Bulk work proceeds at least this often, even if the brokers never catch up. */
  static final long MAX_PAUSE_MS = 2_000;

  /**
   * If a round of replies to all brokers takes longer than this, the number of rounds decides the
   * cost of a burst. A part of the excess is then added to the target, so that a round carries
   * more.
   */
  private static final long FAST_ROUND_MS = 10;

  private static final long SLOW_ROUND_DIVISOR = 3;

  /**
   * The shortest round carries few bytes, so it hides their cost to loaded fan-out threads. Above
   * this load, each further {@link #FAN_OUT_LOAD_PER_MS} adds a millisecond to the target. See
   * journal/burst-fan-out-cost.md.
   */
  private static final int LIGHT_FAN_OUT_LOAD = 60;

  private static final int FAN_OUT_LOAD_PER_MS = 7;

  /** On a slow link the bytes decide, and a longer queue would gain nothing. */
  private static final long MAX_SLOW_ROUND_DELAY_MS = 30;

  /** The weight that the earlier deliveries keep in the drain rate when another one ends. */
  private static final double DECAY_FACTOR = 0.75;

  /** A commit needs two round trips at most, unless it waits for a processor or a disk. */
  private static final long MAX_COMMIT_ROUND_TRIPS = 3;

  /** An admitted operation, which ends at the log position {@code endBytes}. */
  private record Admission(long timeMs, long endBytes, boolean isBehindUncommitted) {}

  /** The brokers' mean log position at one time. */
  private record Sample(long timeMs, long positionBytes) {}

  /**
   * A committed operation on its way to the brokers.
   *
   * @param start the last sample before the commit
   * @param transitMs the part of the time until the commit that was not queueing
   */
  private record Delivery(Sample start, long endBytes, long transitMs) {}

  private final long targetDelayMs;
  private final long voterFetchBytes;
  private final ArrayDeque<Admission> uncommittedAdmissions = new ArrayDeque<>();
  private final ArrayDeque<Delivery> deliveries = new ArrayDeque<>();
  private Sample sample = new Sample(0, 0);
  private long nextSampleMs = Long.MIN_VALUE;
  private long windowBytes = MIN_WINDOW_BYTES;

  /** The brokers' position when the window was last adjusted. */
  private long adjustedAtBytes;

  private long committedBytes;
  private long minCommitMs = Long.MAX_VALUE;

  /** The latest times to execute and commit an operation that had no other one ahead of it. */
  private final SlidingMinimum unqueuedCommitMs = new SlidingMinimum();

  private final SlidingMinimum roundMs = new SlidingMinimum();
  private long loadDelayMs;
  private double drainedBytes;
  private double drainMs;
  private long lastAdmissionMs = Long.MIN_VALUE;

  /**
   * Creates a pacer without measurements.
   *
   * @param voterFetchBytes what a voter fetches at once. A small change behind more uncommitted
   *     bytes would need another round trip
   */
  BulkPacer(long targetDelayMs, long voterFetchBytes) {
    this.targetDelayMs = targetDelayMs;
    this.voterFetchBytes = voterFetchBytes;
  }

  /** Adopts a value of {@code ReplicatedLog.getFanOutLoad}. */
  void setFanOutLoad(int load) {
    loadDelayMs = Math.max(0, load - LIGHT_FAN_OUT_LOAD) / FAN_OUT_LOAD_PER_MS;
  }

  /** Returns whether a recently admitted operation has not reached the brokers yet. */
  boolean hasOperationInFlight(long nowMs) {
    return !(uncommittedAdmissions.isEmpty() && deliveries.isEmpty())
        && nowMs < lastAdmissionMs + MAX_PAUSE_MS;
  }

  /**
   * Measures the drain rate. It must precede {@link #canAdmit}, and should be called every
   * millisecond while an operation is in flight.
   *
   * @param deliveredBytes returns the brokers' mean log position. It inspects every broker, so it
   *     is called only once a millisecond, and after a commit
   */
  void sampleDelivery(long nowMs, LongSupplier deliveredBytes) {
    if (nowMs < nextSampleMs) {
      return;
    }
    nextSampleMs = nowMs + 1;
    // A delivery that may have ended while nothing was sampled would understate the rate.
    if (nowMs - sample.timeMs() > MAX_PAUSE_MS) {
      deliveries.clear();
    }
    long positionBytes = deliveredBytes.getAsLong();
    // A faster increase would admit the whole difference at once.
    long maxWindowBytes = windowBytes + Math.max(0, positionBytes - adjustedAtBytes);
    sample = new Sample(nowMs, positionBytes);
    while (!deliveries.isEmpty() && deliveries.element().endBytes() <= sample.positionBytes()) {
      adjustWindow(deliveries.remove(), maxWindowBytes);
    }
  }

  /**
   * Returns whether an operation that has waited since {@code arrivalMs} may execute.
   *
   * @param appendedBytes the size of all batches so far
   */
  boolean canAdmit(long nowMs, long arrivalMs, long appendedBytes) {
    boolean hasCapacity =
        appendedBytes - sample.positionBytes() <= windowBytes
            && appendedBytes - committedBytes <= voterFetchBytes
            && !isCommitOverdue(nowMs);
    return hasCapacity || nowMs - Math.max(lastAdmissionMs, arrivalMs) >= MAX_PAUSE_MS;
  }

  /** Notes an admitted operation; {@code appendedBytes} includes its records. */
  void recordAdmission(long nowMs, long appendedBytes) {
    lastAdmissionMs = nowMs;
    // A backlog this small says nothing about the rate: its delay is all latency.
    if (appendedBytes - sample.positionBytes() > MIN_WINDOW_BYTES / 2) {
      uncommittedAdmissions.add(
          new Admission(nowMs, appendedBytes, !uncommittedAdmissions.isEmpty()));
    }
  }

  /** Notes the commit of a batch that took {@code latencyMs} and ends at {@code committedBytes}. */
  void recordCommit(long nowMs, long latencyMs, long committedBytes) {
    this.committedBytes = committedBytes;
    nextSampleMs = nowMs;
    minCommitMs = Math.min(minCommitMs, latencyMs);
    while (!uncommittedAdmissions.isEmpty()
        && uncommittedAdmissions.element().endBytes() <= committedBytes) {
      Admission committed = uncommittedAdmissions.remove();
      long durationMs = nowMs - committed.timeMs();
      if (!committed.isBehindUncommitted()) {
        unqueuedCommitMs.addSample(durationMs);
      }
      // With more than the lowest time, a slow commit would widen the window that slows commits.
      // Behind another batch, one also waits up to a round trip for the voters' next Fetch.
      long transitMs = Math.min(durationMs, unqueuedCommitMs.getMinimum() + minCommitMs);
      deliveries.add(new Delivery(sample, committed.endBytes(), transitMs));
    }
  }

  /**
   * Returns whether the voters, not their distance, delay a commit. More work would queue there.
   */
  private boolean isCommitOverdue(long nowMs) {
    Admission oldest = uncommittedAdmissions.peek();
    return oldest != null && (nowMs - oldest.timeMs()) / MAX_COMMIT_ROUND_TRIPS >= minCommitMs;
  }

  private void adjustWindow(Delivery finished, long maxWindowBytes) {
    long durationMs = sample.timeMs() - finished.start().timeMs();
    if (durationMs == 0) {
      return;
    }
    long progressBytes = sample.positionBytes() - finished.start().positionBytes();
    drainedBytes = drainedBytes * DECAY_FACTOR + (double) progressBytes;
    drainMs = drainMs * DECAY_FACTOR + (double) durationMs;
    roundMs.addSample(durationMs);
    long slowRoundDelayMs =
        Math.min(
            Math.max(0, roundMs.getMinimum() - FAST_ROUND_MS) / SLOW_ROUND_DIVISOR + loadDelayMs,
            MAX_SLOW_ROUND_DELAY_MS);
    long budgetMs = finished.transitMs() + targetDelayMs + slowRoundDelayMs;
    long budgetBytes = (long) (drainedBytes / drainMs * (double) budgetMs);
    windowBytes = Math.clamp(budgetBytes, MIN_WINDOW_BYTES, maxWindowBytes);
    adjustedAtBytes = sample.positionBytes();
  }
}
