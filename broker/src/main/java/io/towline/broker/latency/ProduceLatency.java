package io.towline.broker.latency;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.LongStream;

/**
 * Samples the latency of a broker's Produce requests, and compares each interval with the usual
 * one. Any thread may call {@link #recordRequest}; the caller serializes the other methods.
 */
public final class ProduceLatency {
  public static final long NO_SAMPLE = -1;

  /** The maximum of this many samples approximates the p99, whatever the request rate. */
  private static final int SLOT_COUNT = 128;

  private static final int SLOT_MS = 2;
  private static final int BASELINE_INTERVAL_COUNT = 240;
  private static final int MIN_BASELINE_INTERVAL_COUNT = 8;

  /** A smaller increase is within the clock's resolution. */
  private static final long MIN_INCREASE_MS = 2;

  /** The latency of one request for each start time, plus 1 so that 0 marks an empty slot. */
  private final AtomicLongArray slots = new AtomicLongArray(SLOT_COUNT);

  private final long[] baselinePeaksMs = new long[BASELINE_INTERVAL_COUNT];
  private long baselineCount;

  public void recordRequest(long startMs, long endMs) {
    slots.setOpaque(Math.floorMod(startMs / SLOT_MS, SLOT_COUNT), endMs - startMs + 1);
  }

  /** Returns the highest sample since the previous call, or {@link #NO_SAMPLE}. */
  public long takePeakMs() {
    long peakMs = NO_SAMPLE;
    for (int index = 0; index < SLOT_COUNT; index++) {
      peakMs = Math.max(peakMs, slots.getAndSet(index, 0) - 1);
    }
    return peakMs;
  }

  public boolean hasBaseline() {
    return baselineCount >= MIN_BASELINE_INTERVAL_COUNT;
  }

  public void addToBaseline(long peakMs) {
    baselinePeaksMs[(int) (baselineCount++ % BASELINE_INTERVAL_COUNT)] = peakMs;
  }

  /** Returns whether {@code peakMs} is over twice the median of the baseline's intervals. */
  public boolean exceedsBaseline(long peakMs) {
    return hasBaseline() && peakMs > computeThresholdMs();
  }

  /** Returns the fraction of the baseline's own intervals that exceed it, which is below 0.5. */
  public double computeOutlierFraction() {
    long thresholdMs = computeThresholdMs();
    return streamBaseline().mapToInt(peakMs -> peakMs > thresholdMs ? 1 : 0).average().orElse(0);
  }

  private long computeThresholdMs() {
    long[] sorted = streamBaseline().sorted().toArray();
    long medianMs = sorted.length == 0 ? 0 : sorted[sorted.length / 2];
    return medianMs + Math.max(medianMs, MIN_INCREASE_MS);
  }

  private LongStream streamBaseline() {
    return Arrays.stream(baselinePeaksMs).limit(baselineCount);
  }
}
