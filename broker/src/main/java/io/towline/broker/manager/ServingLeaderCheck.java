package io.towline.broker.manager;

import static java.util.Objects.requireNonNull;

import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.replication.Peers;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.network.Futures;
import io.towline.network.RequestSender;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.data.OffsetForLeaderEpochRequest;
import io.towline.protocol.message.data.OffsetForLeaderEpochResponse;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;

/**
 * Polls the elected leaders of partitions until they serve them, since a broker can refuse the
 * role. Its state is confined to the broker's scheduler.
 */
final class ServingLeaderCheck {
  private static final int TIMEOUT_MS = 5_000;
  private static final long INTERVAL_MS = 250;

  private final LocalBroker broker;
  private final Peers peers;
  private final ObjIntConsumer<PartitionId> listener;
  private final Set<PartitionId> pendingIds = new LinkedHashSet<>();
  private final Set<Integer> awaitedLeaderIds = new HashSet<>();
  private boolean isScheduled;

  /** {@code listener} gets each partition with the leader epoch in which it is served. */
  ServingLeaderCheck(LocalBroker broker, Peers peers, ObjIntConsumer<PartitionId> listener) {
    this.broker = broker;
    this.peers = peers;
    this.listener = listener;
  }

  /** Polls for {@code id} while this broker is its follower. Thread-safe. */
  void addPartition(PartitionId id) {
    broker
        .getScheduler()
        .execute(() -> {
          pendingIds.add(id);
          if (!isScheduled) {
            sendRequests();
          }
        });
  }

  private void sendRequests() {
    MetadataImage image = broker.getImage();
    var idsByLeader = new TreeMap<Integer, List<PartitionId>>();
    for (PartitionId id : List.copyOf(pendingIds)) {
      Partition state = image.getPartition(id.topicId(), id.index());
      if (state == null
          || !state.hasLeader()
          || state.leader() == broker.getId()
          || !state.hasReplica(broker.getId())) {
        pendingIds.remove(id);
      } else if (!awaitedLeaderIds.contains(state.leader())) {
        idsByLeader.computeIfAbsent(state.leader(), _ -> new ArrayList<>()).add(id);
      }
    }
    isScheduled = !pendingIds.isEmpty();
    if (isScheduled) {
      broker.getScheduler().schedule(this::sendRequests, INTERVAL_MS);
    }
    idsByLeader.forEach((leaderId, ids) -> sendRequest(image, leaderId, ids));
  }

  private void sendRequest(MetadataImage image, int leaderId, List<PartitionId> ids) {
    Broker leader = image.getBroker(leaderId);
    RequestSender sender = leader == null ? null : peers.connect(leader);
    if (sender == null) {
      return;
    }
    awaitedLeaderIds.add(leaderId);
    Futures.handleResult(
        sender.send(buildRequest(image, ids), TIMEOUT_MS),
        (response, _) -> {
          sender.close();
          broker
              .getScheduler()
              .execute(() -> {
                awaitedLeaderIds.remove(leaderId);
                if (response != null) {
                  handleResponse(image, response);
                }
              });
        });
  }

  private OffsetForLeaderEpochRequest buildRequest(MetadataImage image, List<PartitionId> ids) {
    var topics = new LinkedHashMap<String, OffsetForLeaderEpochRequest.Topic>();
    for (PartitionId id : ids) {
      int epoch = getLeaderEpoch(image, id);
      topics
          .computeIfAbsent(
              requireNonNull(image.getTopic(id.topicId())).name(),
              name -> new OffsetForLeaderEpochRequest.Topic(name, new ArrayList<>()))
          .partitions()
          .add(new OffsetForLeaderEpochRequest.Partition(id.index(), epoch, epoch));
    }
    return new OffsetForLeaderEpochRequest(broker.getId(), List.copyOf(topics.values()));
  }

  private void handleResponse(MetadataImage image, OffsetForLeaderEpochResponse response) {
    for (OffsetForLeaderEpochResponse.Topic results : response.topics()) {
      Topic topic = image.getTopic(results.topic());
      for (OffsetForLeaderEpochResponse.Partition result : results.partitions()) {
        if (topic != null && result.errorCode() == ErrorCode.NONE.code()) {
          var id = new PartitionId(topic.id(), result.partition());
          if (pendingIds.remove(id)) {
            listener.accept(id, getLeaderEpoch(image, id));
          }
        }
      }
    }
  }

  private static int getLeaderEpoch(MetadataImage image, PartitionId id) {
    return requireNonNull(image.getPartition(id.topicId(), id.index())).leaderEpoch();
  }
}
