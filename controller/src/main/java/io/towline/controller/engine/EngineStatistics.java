package io.towline.controller.engine;

import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Recorder;

/** Counters that the controller thread writes and any thread reads. */
public final class EngineStatistics {
  private static final int SIGNIFICANT_DIGITS = 2;

  /** Operations that have started. */
  public final LongAdder startedCount = new LongAdder();

  /** Operations that timed out in a queue, or found it full. */
  public final LongAdder timedOutCount = new LongAdder();

  /** Those among {@link #timedOutCount} that were heartbeats or registrations. */
  public final LongAdder timedOutUrgentCount = new LongAdder();

  /** Operations that failed unexpectedly, such as with a record that the replay refused. */
  public final LongAdder errorCount = new LongAdder();

  /** How long operations waited in a queue, in milliseconds. */
  public final Recorder queueTimeMs = new Recorder(SIGNIFICANT_DIGITS);
}
