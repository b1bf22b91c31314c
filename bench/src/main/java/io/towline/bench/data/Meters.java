package io.towline.bench.data;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Recorder;

/** What all threads measure. Latencies count from the time at which a record was due. */
final class Meters {

  private static final int MAX_LOGGED_VIOLATIONS = 20;

  final Recorder produceMicros = new Recorder(3);
  final Recorder deliveryMicros = new Recorder(3);

  /** How late the generator itself issued records, which shows when it is the bottleneck. */
  final Recorder generatorDelayMicros = new Recorder(3);

  final LongAdder offeredCount = new LongAdder();
  final LongAdder acknowledgedCount = new LongAdder();
  final LongAdder consumedCount = new LongAdder();
  final LongAdder requestCount = new LongAdder();
  final LongAdder retryCount = new LongAdder();
  final LongAdder connectionCount = new LongAdder();
  final AtomicLong violationCount = new AtomicLong();

  static void recordSince(Recorder recorder, long startNanos, long nowNanos) {
    recorder.recordValue(Math.max(0, nowNanos - startNanos) / 1000);
  }

  void reportViolation(String description) {
    if (violationCount.incrementAndGet() <= MAX_LOGGED_VIOLATIONS) {
      System.err.println("Violation: " + description);
    }
  }
}
