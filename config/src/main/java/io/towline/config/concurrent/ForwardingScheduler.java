package io.towline.config.concurrent;

/** A scheduler with further capabilities, which takes its thread and clocks from another. */
public interface ForwardingScheduler extends Scheduler {
  Scheduler scheduler();

  @Override
  default long getNowMs() {
    return scheduler().getNowMs();
  }

  @Override
  default long getWallClockMs() {
    return scheduler().getWallClockMs();
  }

  @Override
  default boolean tryExecute(Runnable task) {
    return scheduler().tryExecute(task);
  }

  @Override
  default Runnable schedule(Runnable task, long delayMs) {
    return scheduler().schedule(task, delayMs);
  }
}
