package io.towline.broker.produce;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.broker.partition.Scheduler;
import io.towline.broker.replication.Peers;
import io.towline.metadata.Broker;
import io.towline.network.RequestSender;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A connection to each leader for each owner, such as a client's connection. Responses are ordered,
 * so on a shared one, a partition that waits would delay all other clients. Thread-safe.
 */
final class ForwardingChannels {
  /** Beyond this count, further owners share one connection for each leader. */
  private static final int MAX_COUNT = 1_024;

  /** Longer than any request's timeout. */
  private static final int MAX_IDLE_MS = 3 * ProduceForwarder.TIMEOUT_MS;

  private record Key(Object owner, int brokerId, long brokerEpoch) {}

  private record Channel(RequestSender sender, long useTimeMs) {}

  private final Peers peers;
  private final Scheduler clock;

  @GuardedBy("this")
  private final Map<Key, Channel> channels = new HashMap<>();

  ForwardingChannels(Peers peers, Scheduler clock) {
    this.peers = peers;
    this.clock = clock;
    clock.repeat(this::closeIdle, ProduceForwarder.TIMEOUT_MS);
  }

  /** Returns null if {@code leader} has no inter-broker listener. */
  synchronized @Nullable RequestSender getSender(Object owner, Broker leader) {
    var key = new Key(owner, leader.id(), leader.epoch());
    if (channels.size() >= MAX_COUNT && !channels.containsKey(key)) {
      key = new Key(this, leader.id(), leader.epoch());
    }
    Channel channel = channels.get(key);
    RequestSender sender = channel == null ? peers.connect(leader) : channel.sender;
    if (sender != null) {
      channels.put(key, new Channel(sender, clock.getNowMs()));
    }
    return sender;
  }

  private synchronized void closeIdle() {
    for (var iterator = channels.values().iterator(); iterator.hasNext(); ) {
      Channel channel = iterator.next();
      if (clock.getNowMs() - channel.useTimeMs > MAX_IDLE_MS) {
        iterator.remove();
        channel.sender.close();
      }
    }
  }
}
