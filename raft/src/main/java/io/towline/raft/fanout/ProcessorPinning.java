package io.towline.raft.fanout;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Keeps one fan-out thread on its own processor while its replies are small.
 *
 * <p>Linux may queue threads that wake together on one processor although others are idle, so that
 * their rounds run in sequence. It may also queue a thread of the commit path behind a round, so a
 * pinned thread yields before each fetch. Slow yields show that other work needs the processor, and
 * suspend both measures. See journal/commit-latency.md.
 */
final class ProcessorPinning {
  private static final int MIN_THREAD_COUNT = 2;

  /** Yields may take one part in this many of the time, plus {@link #MAX_EXCESS_WAIT_NANOS}. */
  private static final int WAIT_SHARE_DIVISOR = 10;

  private static final long MAX_EXCESS_WAIT_NANOS = 1_500_000;
  private static final long MIN_SUSPENSION_NANOS = 50_000_000;
  private static final long MAX_SUSPENSION_NANOS = 10_000_000_000L;

  /** A suspension that begins this soon after the previous one lasts twice as long. */
  private static final long BACKOFF_WINDOW_NANOS = 200_000_000;

  private final LongSupplier nanoClock;
  private final Runnable yieldAction;
  private final Consumer<Boolean> pinAction;
  private boolean isPinned;
  private long resumeNanos;
  private long suspensionNanos;
  private long lastYieldNanos;
  private long excessWaitNanos;

  ProcessorPinning(LongSupplier nanoClock, Runnable yieldAction, Consumer<Boolean> pinAction) {
    this.nanoClock = nanoClock;
    this.yieldAction = yieldAction;
    this.pinAction = pinAction;
    resumeNanos = nanoClock.getAsLong();
    lastYieldNanos = resumeNanos;
  }

  /**
   * Gives each loop one of the last processors, and the JIT compiler the others. It does nothing if
   * fewer than half would remain, or under a CPU quota, which means that the processors are shared.
   */
  @SuppressWarnings("ThreadPriorityCheck") // The yield affects latency only, never correctness.
  static void assignProcessors(List<ObserverLoop> loops) {
    List<Integer> processors = ProcessorAffinity.getProcessors();
    int remainingCount = processors.size() - loops.size();
    if (loops.size() < MIN_THREAD_COUNT
        || remainingCount < loops.size()
        || processors.size() != Runtime.getRuntime().availableProcessors()) {
      return;
    }
    ProcessorAffinity.setCompilerProcessors(processors.subList(0, remainingCount));
    for (int index = 0; index < loops.size(); index++) {
      List<Integer> own = List.of(processors.get(remainingCount + index));
      Consumer<Boolean> pinAction =
          isPinned -> ProcessorAffinity.setCurrentThreadProcessors(isPinned ? own : processors);
      loops.get(index).setPinning(new ProcessorPinning(System::nanoTime, Thread::yield, pinAction));
    }
  }

  /** Pins or unpins the calling thread, and yields if it is pinned. */
  void prepareForFetch(boolean areRepliesSmall) {
    long nowNanos = nanoClock.getAsLong();
    if (nowNanos - resumeNanos < 0) {
      return;
    }
    if (!areRepliesSmall) {
      suspendUntil(nowNanos + MIN_SUSPENSION_NANOS);
      return;
    }
    setPinned(true);
    yieldAction.run();
    long allowanceNanos = (nowNanos - lastYieldNanos) / WAIT_SHARE_DIVISOR;
    lastYieldNanos = nanoClock.getAsLong();
    excessWaitNanos = Math.max(0, excessWaitNanos - allowanceNanos) + lastYieldNanos - nowNanos;
    if (excessWaitNanos > MAX_EXCESS_WAIT_NANOS) {
      long backoffNanos = nowNanos - resumeNanos < BACKOFF_WINDOW_NANOS ? 2 * suspensionNanos : 0;
      suspensionNanos = Math.clamp(backoffNanos, MIN_SUSPENSION_NANOS, MAX_SUSPENSION_NANOS);
      suspendUntil(lastYieldNanos + suspensionNanos);
    }
  }

  private void suspendUntil(long deadlineNanos) {
    resumeNanos = deadlineNanos;
    excessWaitNanos = 0;
    setPinned(false);
  }

  private void setPinned(boolean shouldPin) {
    if (isPinned != shouldPin) {
      isPinned = shouldPin;
      pinAction.accept(shouldPin);
    }
  }
}
