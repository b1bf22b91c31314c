package io.towline.broker.replication;

import io.towline.config.concurrent.Backoff;
import io.towline.metadata.Broker;
import io.towline.network.RequestSender;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the {@link CatchUpFetcher} keeps for one leader, while it has partitions of that leader. */
final class CatchUpSource {
  final int leaderId;
  final ResponseSizer sizer;
  final Backoff reconnectBackoff = FetchRequestParts.createBackoff();

  /** Returns a partition to its {@link LeaderFetcher}. */
  final Consumer<FollowedPartition> completionHandler;

  /** Counts the partitions that are ready, delayed or being fetched. */
  int partitionCount;

  int requestCount;

  /** The ready replicas whose absence from the ISR lowers the redundancy. They go first. */
  private final ArrayDeque<FollowedPartition> returning = new ArrayDeque<>();

  private final ArrayDeque<FollowedPartition> added = new ArrayDeque<>();
  private final ArrayDeque<RequestSender> idleSenders = new ArrayDeque<>();
  private final ArrayDeque<RequestSender> busySenders = new ArrayDeque<>();
  private long connectedBrokerEpoch;

  CatchUpSource(int leaderId, int maxBytes, Consumer<FollowedPartition> completionHandler) {
    this.leaderId = leaderId;
    this.completionHandler = completionHandler;
    sizer = new ResponseSizer(maxBytes);
  }

  void addReady(FollowedPartition partition) {
    (partition.isAddedByReassignment() ? added : returning).add(partition);
  }

  boolean hasReady() {
    return !returning.isEmpty() || !added.isEmpty();
  }

  FollowedPartition takeReady() {
    return (returning.isEmpty() ? added : returning).remove();
  }

  /** A machine that lost power never closed its connections, so their requests would time out. */
  void closeOutdatedSenders(@Nullable Broker leader) {
    if (leader != null && leader.epoch() != connectedBrokerEpoch) {
      connectedBrokerEpoch = leader.epoch();
      closeIdleSenders();
      busySenders.forEach(RequestSender::close);
      busySenders.clear();
    }
  }

  /** Returns an idle or a new connection, or null if {@code leader} has no listener for it. */
  @Nullable RequestSender takeSender(Peers peers, Broker leader) {
    RequestSender sender = idleSenders.isEmpty() ? peers.connect(leader) : idleSenders.removeLast();
    if (sender != null) {
      busySenders.add(sender);
    }
    return sender;
  }

  void releaseSender(RequestSender sender) {
    if (busySenders.remove(sender)) {
      idleSenders.add(sender);
    }
  }

  void closeIdleSenders() {
    idleSenders.forEach(RequestSender::close);
    idleSenders.clear();
  }
}
