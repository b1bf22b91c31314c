package io.towline.controller.engine;

import io.towline.config.Config;
import io.towline.config.resource.ResourceBudget;
import io.towline.controller.operation.ChangeSet;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataView;
import io.towline.metadata.TopicNames;
import io.towline.network.Envelopes;
import io.towline.protocol.ApiException;
import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Principal;
import java.util.EnumSet;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refuses the requests of clients that would grow the metadata, together with the replicas of any
 * one broker, beyond their share of the heap. Every node replays what is committed, so it would
 * otherwise run out of heap again at every start.
 */
final class MetadataLimit {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataLimit.class);

  /** Any user can create tokens, so they must not be able to use up the whole limit. */
  private static final int TOKEN_SHARE_DIVISOR = 4;

  private static final int REQUESTER_SHARE_DIVISOR = 16;

  /** The heap that a broker needs for an idle replica, beside the metadata of its partition. */
  private static final int REPLICA_BYTES = 4_200;

  private static final Set<ApiKey> CREATION_APIS =
      EnumSet.of(ApiKey.CREATE_TOPICS, ApiKey.CREATE_PARTITIONS, ApiKey.CREATE_DELEGATION_TOKEN);

  private final long limitBytes;

  MetadataLimit(Config config) {
    limitBytes =
        config
            .find(EngineSettings.METADATA_MEMORY_BYTES)
            .orElse(Runtime.getRuntime().maxMemory() / ResourceBudget.METADATA_SHARE_DIVISOR);
  }

  /** Throws POLICY_VIOLATION if a request of {@code api} must not make {@code changes}. */
  void checkGrowth(ApiKey api, Principal requester, long previousBytes, ChangeSet changes) {
    if (!Envelopes.isForwardable(api)) {
      return;
    }
    MetadataView next = changes.getImage();
    MetadataView committed = changes.getCommittedImage();
    if (api == ApiKey.CREATE_TOPICS && addsOnlyCoordinatorTopics(committed, next)) {
      return;
    }
    // The reserve lets an operator move replicas, and change configs and ACLs, in a full cluster.
    long reserveBytes =
        CREATION_APIS.contains(api) ? 0 : Math.min(limitBytes / 4, Long.MAX_VALUE - limitBytes);
    if (next.estimateSizeBytes() > previousBytes) {
      requireAtMost("The cluster's metadata", next.estimateSizeBytes(), limitBytes + reserveBytes);
      checkReplicaCounts(committed, next, limitBytes + reserveBytes);
    }
    if (api == ApiKey.CREATE_DELEGATION_TOKEN) {
      requireAtMost(
          "All delegation tokens", next.size().tokenBytes(), limitBytes / TOKEN_SHARE_DIVISOR);
      requireAtMost(
          "This user's delegation tokens",
          next.size().tokenBytesByRequester().getOrDefault(requester.toString(), 0L),
          limitBytes / REQUESTER_SHARE_DIVISOR);
    }
  }

  private static boolean addsOnlyCoordinatorTopics(MetadataView committed, MetadataView next) {
    long addedCount =
        Stream.of(
                TopicNames.CONSUMER_OFFSETS,
                TopicNames.TRANSACTION_STATE,
                TopicNames.SHARE_GROUP_STATE)
            .filter(name -> committed.getTopic(name) == null && next.getTopic(name) != null)
            .count();
    return addedCount > 0 && addedCount == next.topicCount() - committed.topicCount();
  }

  /**
   * A broker that is already above the limit, as after an upgrade, only gets no further replica.
   */
  private static void checkReplicaCounts(MetadataView committed, MetadataView next, long maxBytes) {
    long maxCount = (maxBytes - next.estimateSizeBytes()) / REPLICA_BYTES;
    if (next.partitionCount() <= maxCount) {
      return;
    }
    long committedMaxCount = (maxBytes - committed.estimateSizeBytes()) / REPLICA_BYTES;
    for (Broker broker : next.cluster().brokers()) {
      int count = next.countPartitionsOfBroker(broker.id());
      if (count <= maxCount) {
        continue;
      }
      int committedCount = committed.countPartitionsOfBroker(broker.id());
      if (count > committedCount || committedCount <= committedMaxCount) {
        throw createRefusal(
            "Broker %d would have %d replicas beside %d bytes of metadata"
                .formatted(broker.id(), count, next.estimateSizeBytes()),
            maxCount);
      }
    }
  }

  private static void requireAtMost(String subject, long sizeBytes, long maxBytes) {
    if (sizeBytes > maxBytes) {
      throw createRefusal("%s would need %d bytes of heap".formatted(subject, sizeBytes), maxBytes);
    }
  }

  private static ApiException createRefusal(String demand, long limit) {
    String message =
        "%s, but the limit is %d. Delete some, or raise the heap of every node and %s."
            .formatted(demand, limit, EngineSettings.METADATA_MEMORY_BYTES.name());
    LOG.warn("Refused a request: {}", message);
    return new ApiException(ErrorCode.POLICY_VIOLATION, message);
  }
}
