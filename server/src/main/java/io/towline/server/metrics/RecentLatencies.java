package io.towline.server.metrics;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Durations in nanoseconds over the last few intervals. Recording never blocks. */
final class RecentLatencies {
  private static final int SIGNIFICANT_DIGITS = 2;
  private static final int INTERVAL_COUNT = 12;

  private final Recorder recorder = new Recorder(SIGNIFICANT_DIGITS);

  @GuardedBy("this")
  private final ArrayDeque<Histogram> intervals =
      new ArrayDeque<>(List.of(new Histogram(SIGNIFICANT_DIGITS)));

  void record(long nanos) {
    recorder.recordValue(Math.max(0, nanos));
  }

  synchronized void startInterval() {
    intervals.add(recorder.getIntervalHistogram().copy());
    if (intervals.size() > INTERVAL_COUNT) {
      intervals.removeFirst();
    }
  }

  synchronized Histogram getHistogram() {
    intervals.add(
        mergeHistograms(List.of(intervals.removeLast(), recorder.getIntervalHistogram())));
    return mergeHistograms(intervals);
  }

  private static Histogram mergeHistograms(Collection<Histogram> histograms) {
    var total = new Histogram(SIGNIFICANT_DIGITS);
    histograms.forEach(total::add);
    return total;
  }
}
