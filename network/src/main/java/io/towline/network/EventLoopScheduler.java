package io.towline.network;

import io.netty.channel.EventLoop;
import io.towline.config.concurrent.Scheduler;
import java.util.concurrent.TimeUnit;

/** Runs tasks on an event loop, where an exception halts the process instead of being logged. */
public record EventLoopScheduler(EventLoop eventLoop) implements Scheduler {
  @Override
  public long getNowMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  @Override
  public long getWallClockMs() {
    return System.currentTimeMillis();
  }

  @Override
  public boolean tryExecute(Runnable task) {
    return Futures.tryExecute(eventLoop, () -> Futures.runOrHalt(task));
  }

  @Override
  public Runnable schedule(Runnable task, long delayMs) {
    if (eventLoop.isShuttingDown()) {
      return () -> {};
    }
    var timer = eventLoop.schedule(() -> Futures.runOrHalt(task), delayMs, TimeUnit.MILLISECONDS);
    return () -> timer.cancel(false);
  }
}
