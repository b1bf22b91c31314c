package io.towline.raft.fanout;

import io.netty.channel.EventLoop;
import io.towline.network.Connection;
import io.towline.network.Exchange;
import io.towline.network.Futures;
import io.towline.raft.MonotonicClock;
import java.util.concurrent.TimeUnit;

/** A {@link FanOutThread} whose failed task is only logged, so that no observer halts the node. */
record EventLoopThread(EventLoop eventLoop) implements FanOutThread {
  @Override
  public long getNowMs() {
    return MonotonicClock.getMs();
  }

  @Override
  public long getWallClockMs() {
    return System.currentTimeMillis();
  }

  @Override
  public boolean tryExecute(Runnable task) {
    return Futures.tryExecute(eventLoop, task);
  }

  @Override
  public Runnable schedule(Runnable task, long delayMs) {
    if (eventLoop.isShuttingDown()) {
      return () -> {};
    }
    var timer = eventLoop.schedule(task, delayMs, TimeUnit.MILLISECONDS);
    return () -> timer.cancel(false);
  }

  @Override
  public boolean isCurrentThread() {
    return eventLoop.inEventLoop();
  }

  @Override
  public void adoptConnection(Connection connection) {
    connection.moveTo(eventLoop);
  }

  @Override
  public boolean isWriterOf(Exchange<?, ?> exchange) {
    return exchange.eventLoop().equals(eventLoop);
  }
}
