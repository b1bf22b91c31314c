package io.towline.broker.share;

import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.PartitionReplica;
import io.towline.coordinator.record.ShareKey;
import io.towline.metadata.Topic;
import io.towline.network.Caller;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import java.util.HashMap;
import java.util.Map;

/** The share partitions that this broker has loaded. Refusals are {@link ApiException}s. */
final class SharePartitions {
  private final ShareContext context;
  private final DeadLetterWriter deadLetterWriter;
  private final Map<ShareKey, SharePartition> partitions = new HashMap<>();

  SharePartitions(ShareContext context, DeadLetterWriter deadLetterWriter) {
    this.context = context;
    this.deadLetterWriter = deadLetterWriter;
  }

  /** Returns a partition that {@code caller} may read, which stays loaded for {@code session}. */
  SharePartition attachPartition(ShareSession session, Caller caller, PartitionId id) {
    Topic topic = context.getImage().getTopic(id.topicId());
    if (topic == null) {
      throw new ApiException(ErrorCode.UNKNOWN_TOPIC_ID);
    }
    if (!caller.authorize(AclOperation.READ, ResourceType.TOPIC, topic.name())) {
      throw new ApiException(ErrorCode.TOPIC_AUTHORIZATION_FAILED);
    }
    var key = new ShareKey(session.groupId, id.topicId(), id.index());
    SharePartition partition = partitions.get(key);
    if (partition == null) {
      partition = loadPartition(key, context.replicas.require(topic, id.index()));
    }
    if (session.attached.add(partition)) {
      partition.sessions.add(session);
    }
    return partition;
  }

  private SharePartition loadPartition(ShareKey key, PartitionReplica replica) {
    int leaderEpoch = replica.getLeaderView(PartitionReplica.ANY_EPOCH).leaderEpoch();
    if (!context.pool.tryReserve(SharePartition.FIXED_BYTES)) {
      throw new ApiException(
          ErrorCode.REPLICA_NOT_AVAILABLE,
          "The broker's groups have reached towline.group.memory.bytes=%d."
              .formatted(context.pool.getLimitBytes()));
    }
    var partition =
        new SharePartition(
            context,
            deadLetterWriter,
            key,
            replica,
            leaderEpoch,
            closed -> partitions.remove(closed.getKey()));
    partitions.put(key, partition);
    partition.open();
    return partition;
  }
}
