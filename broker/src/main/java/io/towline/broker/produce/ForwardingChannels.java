package io.towline.broker.produce;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.broker.partition.Scheduler;
import io.towline.broker.replication.Peers;
import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.metadata.Broker;
import io.towline.network.NetworkSettings;
import io.towline.network.RequestSender;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A connection to each leader for each owner, such as a client's connection. Responses are ordered,
 * so on a shared one, a partition that waits would delay all other clients. Thread-safe.
 */
final class ForwardingChannels {
  private static final int MAX_COUNT = 1_024;

  /** The connections take at most one in this many of those that a leader admits. */
  private static final int LIMIT_DIVISOR = 8;

  /** Longer than any request's timeout. */
  private static final int MAX_IDLE_MS = 3 * ProduceForwarder.TIMEOUT_MS;

  private record Key(Object owner, int brokerId, long brokerEpoch) {}

  /** Without a {@code sender}, the owner uses the leader's shared connection. */
  private record Channel(@Nullable RequestSender sender, long useTimeMs) {}

  private final Peers peers;
  private final Scheduler clock;
  private final Supplier<Config> connectionLimits;

  @GuardedBy("this")
  private final Map<Key, Channel> channels = new HashMap<>();

  @GuardedBy("this")
  private int connectionCount;

  /** This broker's {@code connectionLimits} stand for those of the leaders. */
  ForwardingChannels(Peers peers, Scheduler clock, Supplier<Config> connectionLimits) {
    this.connectionLimits = connectionLimits;
    this.peers = peers;
    this.clock = clock;
    clock.repeat(this::closeIdle, ProduceForwarder.TIMEOUT_MS);
  }

  /** Returns null if {@code leader} has no inter-broker listener. */
  synchronized @Nullable RequestSender getSender(Object owner, Broker leader) {
    var key = new Key(owner, leader.id(), leader.epoch());
    Channel channel = channels.get(key);
    // An owner stays on the shared connection, since a change would reorder its batches.
    if (channel == null ? connectionCount >= computeMaxCount() : channel.sender == null) {
      channels.put(key, new Channel(null, clock.getNowMs()));
      key = new Key(this, leader.id(), leader.epoch());
      channel = channels.get(key);
    }
    RequestSender sender = channel == null ? peers.connect(leader) : channel.sender;
    if (sender != null && channels.put(key, new Channel(sender, clock.getNowMs())) == null) {
      connectionCount++;
    }
    return sender;
  }

  /** Returns the count beyond which further owners share one connection for each leader. */
  private int computeMaxCount() {
    try {
      Config config = connectionLimits.get();
      int limit =
          Math.min(
              config.get(NetworkSettings.MAX_CONNECTIONS),
              config.get(NetworkSettings.MAX_CONNECTIONS_PER_IP));
      return Math.min(MAX_COUNT, limit / LIMIT_DIVISOR);
    } catch (ConfigException _) {
      // A dynamic limit has an unresolved reference.
      return 0;
    }
  }

  private synchronized void closeIdle() {
    for (var iterator = channels.values().iterator(); iterator.hasNext(); ) {
      Channel channel = iterator.next();
      if (clock.getNowMs() - channel.useTimeMs > MAX_IDLE_MS) {
        iterator.remove();
        if (channel.sender != null) {
          connectionCount--;
          channel.sender.close();
        }
      }
    }
  }
}
