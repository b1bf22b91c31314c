package io.towline.broker.group;

import io.towline.broker.admin.TopicCreator;
import io.towline.config.Config;
import io.towline.coordinator.GroupCoordinator;
import io.towline.coordinator.GroupSettings;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Topic;
import io.towline.network.Exchange;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import io.towline.protocol.message.group.FindCoordinatorRequest;
import io.towline.protocol.message.group.FindCoordinatorResponse;
import io.towline.protocol.message.group.FindCoordinatorResponse.Coordinator;
import io.towline.protocol.message.group.FindCoordinatorResponseBuilder;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.metadata.RegisteredEndpoint;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves FindCoordinator, and creates {@code __consumer_offsets} when a group first needs it. */
final class CoordinatorLookup {

  private static final byte GROUP = 0;
  private static final byte TRANSACTION = 1;
  private static final int BATCHED_VERSION = 4;

  private final Config config;
  private final Supplier<MetadataImage> images;
  private final TopicCreator topicCreator;

  CoordinatorLookup(Config config, Supplier<MetadataImage> images, TopicCreator topicCreator) {
    this.config = config;
    this.images = images;
    this.topicCreator = topicCreator;
  }

  void handle(Exchange<FindCoordinatorRequest, FindCoordinatorResponse> exchange) {
    if (exchange.version() >= BATCHED_VERSION) {
      List<Coordinator> found =
          exchange.request().coordinatorKeys().stream()
              .map(key -> findCoordinator(exchange, key))
              .toList();
      exchange.sendResponse(new FindCoordinatorResponseBuilder().setCoordinators(found).build());
    } else {
      Coordinator found = findCoordinator(exchange, exchange.request().key());
      exchange.sendResponse(
          new FindCoordinatorResponse(
              0,
              found.errorCode(),
              found.errorMessage(),
              found.nodeId(),
              found.host(),
              found.port(),
              List.of()));
    }
  }

  private Coordinator findCoordinator(Exchange<FindCoordinatorRequest, ?> exchange, String key) {
    byte keyType = exchange.request().keyType();
    if (keyType == TRANSACTION) {
      // The Java client, which batches its lookups, shows the message of any final error.
      // librdkafka, which does not, retries after all errors but the authorization failure.
      ErrorCode error =
          exchange.version() >= BATCHED_VERSION
              ? ErrorCode.UNSUPPORTED_VERSION
              : ErrorCode.TRANSACTIONAL_ID_AUTHORIZATION_FAILED;
      return createRefusal(
          key, error, "Towline does not support transactions. Remove transactional.id.");
    }
    if (keyType != GROUP) {
      return createRefusal(
          key, ErrorCode.INVALID_REQUEST, "Towline has no coordinator for keyType=" + keyType);
    }
    if (!exchange.caller().authorize(AclOperation.DESCRIBE, ResourceType.GROUP, key)) {
      return createRefusal(key, ErrorCode.GROUP_AUTHORIZATION_FAILED, null);
    }
    MetadataImage image = images.get();
    Topic topic = image.getTopic(GroupCoordinator.TOPIC);
    if (topic == null) {
      createTopic(image);
      return createRefusal(key, ErrorCode.COORDINATOR_NOT_AVAILABLE, null);
    }
    Broker leader =
        image.getBroker(
            topic
                .requirePartition(GroupCoordinator.getPartitionIndex(key, topic.partitionCount()))
                .leader());
    RegisteredEndpoint endpoint =
        leader == null || leader.isFenced() ? null : leader.getEndpoint(exchange.listenerName());
    return leader == null || endpoint == null
        ? createRefusal(key, ErrorCode.COORDINATOR_NOT_AVAILABLE, null)
        : new Coordinator(
            key, leader.id(), endpoint.host(), endpoint.port(), ErrorCode.NONE.code(), null);
  }

  private void createTopic(MetadataImage image) {
    int replicaCount =
        config
            .find(GroupSettings.TOPIC_REPLICATION_FACTOR)
            .orElse(image.cluster().getSafeReplicationFactor());
    topicCreator.createInternal(
        new CreateTopicsRequest.Topic(
            GroupCoordinator.TOPIC,
            config.get(GroupSettings.TOPIC_PARTITION_COUNT),
            (short) Math.min(replicaCount, Short.MAX_VALUE),
            List.of(),
            List.of(
                new CreateTopicsRequest.ConfigEntry("cleanup.policy", "compact"),
                new CreateTopicsRequest.ConfigEntry("compression.type", "producer"),
                new CreateTopicsRequest.ConfigEntry(
                    "segment.bytes", config.get(GroupSettings.TOPIC_SEGMENT_BYTES).toString()))));
  }

  private static Coordinator createRefusal(String key, ErrorCode error, @Nullable String message) {
    return new Coordinator(key, -1, "", -1, error.code(), message);
  }
}
