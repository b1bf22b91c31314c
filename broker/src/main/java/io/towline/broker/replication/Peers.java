package io.towline.broker.replication;

import io.towline.config.concurrent.Scheduler;
import io.towline.metadata.Broker;
import io.towline.network.RequestSender;
import org.jspecify.annotations.Nullable;

/** The threads and connections on which a broker fetches from other brokers. */
public interface Peers {
  /** Returns the thread that handles all fetching from {@code brokerId}. */
  Scheduler getScheduler(int brokerId);

  /**
   * Returns a sender to {@code broker} whose futures complete on that broker's scheduler, or null
   * if it has no inter-broker listener.
   */
  @Nullable RequestSender connect(Broker broker);
}
