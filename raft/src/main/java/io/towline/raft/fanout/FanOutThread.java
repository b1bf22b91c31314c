package io.towline.raft.fanout;

import io.towline.config.concurrent.Scheduler;
import io.towline.network.Connection;
import io.towline.network.Exchange;

/** A scheduler that can also read and write observers' connections. */
public interface FanOutThread extends Scheduler {
  boolean isCurrentThread();

  /** Moves {@code connection} here after its current request. Call it from a handler. */
  void adoptConnection(Connection connection);

  /** Returns whether this thread writes the response to {@code exchange}. */
  boolean isWriterOf(Exchange<?, ?> exchange);
}
