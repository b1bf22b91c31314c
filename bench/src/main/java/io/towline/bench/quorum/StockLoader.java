package io.towline.bench.quorum;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * The timing of a stock broker's metadata loader. It merges all committed batches into one delta,
 * publishes their image, and then opens and closes replicas, during which later batches wait. It
 * uses timers instead of CPU time, and is confined to its event loop. The constants are explained
 * in journal/decisions/testing/stock-apply-model.md.
 */
final class StockLoader {
  /** CPU time to open or to delete a log. */
  private static final int LOG_COST_MICROS = 2000;

  private static final int RECORD_COST_MICROS = 6;

  /** CPU time to update the fetchers, for each delta that changes a local replica. */
  private static final int DELTA_COST_MICROS = 8000;

  // Standard deviations of the logarithms.
  private static final double MACHINE_SIGMA = 0.35;
  private static final double DELTA_SIGMA = 0.5;
  private static final double PAUSE_SIGMA = 1.0;

  private static final double MEDIAN_PAUSE_MS = 20;
  private static final double MEAN_PAUSE_INTERVAL_MS = 10_000;

  private final int brokerId;
  private final EventLoop loop;
  private final Consumer<List<Batch>> imageListener;
  private final LongConsumer appliedOffsetListener;
  private final Random random;
  private final double slowdown;
  private final ArrayDeque<Batch> backlog = new ArrayDeque<>();
  private long pauseEndNanos = System.nanoTime();
  private boolean isBusy;

  /** {@code medianSlowdown} is the wall time of the median broker for each unit of CPU time. */
  StockLoader(
      int brokerId,
      EventLoop loop,
      double medianSlowdown,
      Random random,
      Consumer<List<Batch>> imageListener,
      LongConsumer appliedOffsetListener) {
    this.brokerId = brokerId;
    this.loop = loop;
    this.random = random;
    this.imageListener = imageListener;
    this.appliedOffsetListener = appliedOffsetListener;
    slowdown = medianSlowdown * sampleLogNormal(MACHINE_SIGMA);
    loop.execute(this::schedulePause);
  }

  void addBatches(List<Batch> batches) {
    backlog.addAll(batches);
    if (!isBusy) {
      loadBacklog();
    }
  }

  /** Drops the batches that a snapshot replaces. */
  void clearBacklog() {
    backlog.clear();
  }

  private void loadBacklog() {
    isBusy = !backlog.isEmpty();
    if (!isBusy) {
      return;
    }
    long pauseMs = (pauseEndNanos - System.nanoTime()) / 1_000_000;
    // The costs of a batch are known once the control loop has applied it.
    if (pauseMs > 0 || !backlog.getLast().isInView) {
      loop.schedule(Math.max(1, pauseMs), this::loadBacklog);
      return;
    }
    List<Batch> delta = List.copyOf(backlog);
    backlog.clear();
    long endOffset = delta.getLast().endOffset;
    long replayMicros = RECORD_COST_MICROS * (endOffset - delta.getFirst().baseOffset);
    runAfterWork(
        replayMicros,
        () -> {
          imageListener.accept(delta);
          runAfterWork(
              computeApplyMicros(delta),
              () -> {
                appliedOffsetListener.accept(endOffset);
                loadBacklog();
              });
        });
  }

  private long computeApplyMicros(List<Batch> delta) {
    long costMicros = 0;
    boolean changesLocalReplica = false;
    for (Batch batch : delta) {
      int logCount = batch.getChangedLogCount(brokerId);
      changesLocalReplica |= logCount >= 0;
      costMicros += (long) LOG_COST_MICROS * Math.max(0, logCount);
    }
    return changesLocalReplica ? DELTA_COST_MICROS + costMicros : 0;
  }

  private void runAfterWork(long cpuMicros, Runnable task) {
    long delayMs = Math.round((double) cpuMicros / 1000 * slowdown * sampleLogNormal(DELTA_SIGMA));
    if (delayMs == 0) {
      task.run();
    } else {
      loop.schedule(delayMs, task);
    }
  }

  private void schedulePause() {
    loop.schedule(
        Math.round(random.nextExponential() * MEAN_PAUSE_INTERVAL_MS),
        () -> {
          long pauseNanos = Math.round(1e6 * MEDIAN_PAUSE_MS * sampleLogNormal(PAUSE_SIGMA));
          pauseEndNanos = Math.max(pauseEndNanos, System.nanoTime() + pauseNanos);
          schedulePause();
        });
  }

  private double sampleLogNormal(double sigma) {
    return Math.exp(sigma * random.nextGaussian());
  }
}
