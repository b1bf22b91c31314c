package io.towline.server.cli;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Starts G1's concurrent marking when the old generation has grown by a third, so that the heap's
 * size follows the live data.
 *
 * <p>G1 alone starts marking when the heap is nearly full, and then sizes the heap for an occupancy
 * that still includes the garbage. Under steady load every cycle therefore enlarges the heap, up to
 * its limit. See journal/decisions/platform/jvm-options.md.
 */
final class MarkingTrigger {
  private static final long MIN_GROWTH_BYTES = 32 << 20;
  private static final long POLL_INTERVAL_MS = 250;

  /** The lowest occupancy since the last marking, which is close to the live data. */
  private long lowestUsedBytes = Long.MAX_VALUE;

  /** Watches the old generation until the process ends. Other collectors size their own heaps. */
  static void start() {
    ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getName().equals("G1 Old Gen"))
        .forEach(new MarkingTrigger()::schedulePolling);
  }

  /** Records the old generation's occupancy, and returns whether marking should start now. */
  boolean recordUsage(long usedBytes) {
    lowestUsedBytes = Math.min(lowestUsedBytes, usedBytes);
    if (usedBytes - lowestUsedBytes < Math.max(MIN_GROWTH_BYTES, lowestUsedBytes / 3)) {
      return false;
    }
    lowestUsedBytes = usedBytes;
    return true;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task ends with the process.
  private void schedulePolling(MemoryPoolMXBean oldGeneration) {
    Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("marking-trigger").factory())
        .scheduleWithFixedDelay(
            () -> {
              if (recordUsage(oldGeneration.getUsage().getUsed())) {
                // Not a full collection: the launcher sets ExplicitGCInvokesConcurrent.
                System.gc();
              }
            },
            POLL_INTERVAL_MS,
            POLL_INTERVAL_MS,
            TimeUnit.MILLISECONDS);
  }
}
