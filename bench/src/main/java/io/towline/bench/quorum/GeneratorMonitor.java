package io.towline.bench.quorum;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.List;
import org.HdrHistogram.Histogram;

/** Measures the generator's own CPU use and event-loop lag, to show whether it limits a figure. */
final class GeneratorMonitor {
  private static final int SAMPLE_INTERVAL_MS = 5;
  private static final int SAMPLES_PER_WINDOW = 20;

  private final Simulation simulation;
  private final List<EventLoop> loops;

  @GuardedBy("this")
  private long startNanos;

  @GuardedBy("this")
  private long startCpuNanos;

  @GuardedBy("this")
  private long[] startLoopCpuNanos = {};

  @GuardedBy("this")
  private int windowCount;

  @GuardedBy("this")
  private int saturatedWindowCount;

  GeneratorMonitor(Simulation simulation) {
    this.simulation = simulation;
    loops = simulation.getLoops();
    Thread.ofPlatform()
        .name("monitor")
        .daemon()
        .start(() -> {
          while (true) {
            sampleWindow();
          }
        });
  }

  synchronized void beginInterval() {
    loops.forEach(loop -> loop.lagMicros.reset());
    startNanos = System.nanoTime();
    startCpuNanos = getProcessCpuNanos();
    startLoopCpuNanos = simulation.getLoopCpuNanos();
    windowCount = 0;
    saturatedWindowCount = 0;
  }

  synchronized void putFigures(Figures figures) {
    figures.put(
        "generator_cpu_cores",
        (double) (getProcessCpuNanos() - startCpuNanos) / (System.nanoTime() - startNanos));
    figures.put(
        "generator_busiest_thread_percent",
        100.0
            * simulation.getBusiestLoopCpuNanos(startLoopCpuNanos)
            / (System.nanoTime() - startNanos));
    figures.put("generator_saturated_percent", 100.0 * saturatedWindowCount / windowCount);
    putLag(figures, "control", List.of(simulation.controlLoop));
    putLag(figures, "request", simulation.requestLoops);
    putLag(figures, "observer", simulation.observerLoops);
    putLag(figures, "replay", List.of(simulation.replayLoop));
    putLag(figures, "decoder", List.of(simulation.decoderLoop));
  }

  private static void putLag(Figures figures, String name, List<EventLoop> group) {
    var lagMicros = new Histogram(2);
    group.forEach(loop -> lagMicros.add(loop.lagMicros.getIntervalHistogram()));
    figures.put("generator_" + name + "_lag_p99_ms", lagMicros.getValueAtPercentile(99) / 1e3);
  }

  private static long getProcessCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private void sampleWindow() {
    long windowStartNanos = System.nanoTime();
    long[] cpuNanos = simulation.getLoopCpuNanos();
    for (int sample = 0; sample < SAMPLES_PER_WINDOW; sample++) {
      loops.forEach(EventLoop::sampleLag);
      Simulation.sleepMillis(SAMPLE_INTERVAL_MS);
    }
    long maxCpuNanos = simulation.getBusiestLoopCpuNanos(cpuNanos);
    synchronized (this) {
      windowCount++;
      if (maxCpuNanos > 0.9 * (System.nanoTime() - windowStartNanos)) {
        saturatedWindowCount++;
      }
    }
  }
}
