package io.towline.broker.transaction;

import io.towline.broker.manager.DataPlane;
import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.Replicas;
import io.towline.broker.peer.PeerClient;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.network.VersionRange;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.client.MetadataRequest;
import io.towline.protocol.message.client.MetadataResponse;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads from the other replicas' brokers who has replaced an isolated leader on this broker. A Java
 * client refreshes its metadata on an open connection, so it may never ask another broker. The
 * leader redirects its producers once a successor is known. Thread-safe.
 */
public final class SuccessorLookup {
  private static final int TIMEOUT_MS = 2_000;
  private static final int TOPIC_ID_VERSION = 10;

  private final Replicas replicas;
  private final LocalBroker broker;
  private final PeerClient<MetadataRequest, MetadataResponse> channel;
  private final Set<Integer> pendingBrokerIds = ConcurrentHashMap.newKeySet();

  /** The reported state with the highest leader epoch, if that exceeds the image's. */
  private final Map<PartitionId, MetadataResponse.Partition> successors = new ConcurrentHashMap<>();

  public SuccessorLookup(DataPlane plane) {
    replicas = plane.getReplicas();
    broker = replicas.getBroker();
    channel =
        new PeerClient<>(
            plane.getPeers(),
            broker::getImage,
            List::getFirst,
            VersionRange.atLeast(TOPIC_ID_VERSION),
            TIMEOUT_MS);
  }

  /**
   * Returns a later state than {@code partition} if another broker has reported one while this
   * broker was its isolated leader, or else null. It holds until the image has its leader epoch, so
   * that no client sees that epoch decrease. It sends no query.
   */
  public MetadataResponse.@Nullable Partition findSuccessor(
      Uuid topicId, int index, Partition partition) {
    if (successors.isEmpty()) {
      return null;
    }
    var id = new PartitionId(topicId, index);
    MetadataResponse.Partition successor = successors.get(id);
    if (successor != null && successor.leaderEpoch() <= partition.leaderEpoch()) {
      successors.remove(id, successor);
      return null;
    }
    return successor;
  }

  /** Asks about each isolated leader. Call it after their periodic confirmation. */
  public void queryPeers() {
    if (broker.getLease().isValid(broker.getScheduler().getNowMs())) {
      return;
    }
    successors.entrySet().removeIf(entry -> !isLater(entry.getKey(), entry.getValue()));
    MetadataImage image = broker.getImage();
    var namesByBrokerId = new TreeMap<Integer, Set<String>>();
    for (PartitionReplica replica : replicas.getAll()) {
      Topic topic = image.getTopic(replica.getId().topicId());
      Partition partition = image.getPartition(replica.getId().topicId(), replica.getId().index());
      if (topic != null && partition != null && replica.getLeadership().isIsolatedLeader()) {
        for (int brokerId : partition.replicas()) {
          namesByBrokerId.computeIfAbsent(brokerId, _ -> new TreeSet<>()).add(topic.name());
        }
      }
    }
    namesByBrokerId.remove(broker.getId());
    namesByBrokerId.forEach(this::queryBroker);
  }

  private void queryBroker(int brokerId, Set<String> topicNames) {
    if (!pendingBrokerIds.add(brokerId)) {
      return;
    }
    List<MetadataRequest.Topic> topics =
        topicNames.stream().map(name -> new MetadataRequest.Topic(Uuid.ZERO, name)).toList();
    channel.sendCall(
        brokerId,
        new PeerClient.Call<>(
            brokerId,
            new MetadataRequest(topics, false, false, false),
            () -> false,
            response -> {
              pendingBrokerIds.remove(brokerId);
              if (response != null) {
                response.topics().forEach(this::recordTopic);
              }
            }));
  }

  private void recordTopic(MetadataResponse.Topic topic) {
    for (MetadataResponse.Partition reported : topic.partitions()) {
      var id = new PartitionId(topic.topicId(), reported.partitionIndex());
      if (isLater(id, reported)) {
        successors.merge(
            id,
            reported,
            (known, next) -> next.leaderEpoch() >= known.leaderEpoch() ? next : known);
        PartitionReplica replica = replicas.find(id);
        if (replica != null && reported.leaderId() != broker.getId()) {
          replica.getLeadership().recordSuccessor(reported.leaderEpoch());
        }
      }
    }
  }

  private boolean isLater(PartitionId id, MetadataResponse.Partition reported) {
    Partition partition = broker.getImage().getPartition(id.topicId(), id.index());
    return partition != null && reported.leaderEpoch() > partition.leaderEpoch();
  }
}
