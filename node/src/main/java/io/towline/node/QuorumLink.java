package io.towline.node;

import io.towline.config.concurrent.Scheduler;
import io.towline.network.RequestSender;
import java.net.InetSocketAddress;
import java.util.Optional;

/**
 * What a channel to the active controller needs from its process: one thread, the current leader
 * and connections. The simulator has its own implementation.
 */
public interface QuorumLink extends Scheduler {
  /** The leader of {@code epoch}, and the unresolved address of its controller listener. */
  record Leader(int nodeId, int epoch, InetSocketAddress address) {}

  /** Any thread may call it. */
  Optional<Leader> findLeader();

  /** Returns whether the leader answers this node's own requests for the metadata log. */
  boolean hasLeaderContact();

  /** Runs {@code listener} on the link's thread whenever the leader or its address changes. */
  void addLeaderListener(Runnable listener);

  /** Returns a sender whose futures complete on the link's thread. */
  RequestSender connect(InetSocketAddress address, String clientId);

  /** Returns the name of the listener through which brokers connect to each other. */
  String getBrokerListenerName();

  /** Like {@link #connect} for a broker's listener. The sender may use the APIs of a relay. */
  RequestSender connectToBroker(InetSocketAddress address, String clientId);
}
