package io.towline.controller.engine;

import java.util.Arrays;

/** The lowest of the latest {@value #SAMPLE_COUNT} values. */
final class SlidingMinimum {
  private static final int SAMPLE_COUNT = 16;

  private final long[] samples = new long[SAMPLE_COUNT];
  private int nextIndex;

  SlidingMinimum() {
    Arrays.fill(samples, Long.MAX_VALUE);
  }

  void addSample(long value) {
    samples[nextIndex] = value;
    nextIndex = (nextIndex + 1) % SAMPLE_COUNT;
  }

  /** Returns {@link Long#MAX_VALUE} before the first sample. */
  long getMinimum() {
    return Arrays.stream(samples).min().orElseThrow();
  }
}
