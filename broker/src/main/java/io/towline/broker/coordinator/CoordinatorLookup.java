package io.towline.broker.coordinator;

import static java.util.Objects.requireNonNull;

import io.towline.broker.manager.DataPlane;
import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.Replicas;
import io.towline.broker.partition.leader.LeadershipConfirmer;
import io.towline.config.concurrent.Scheduler;
import io.towline.coordinator.GroupCoordinator;
import io.towline.coordinator.record.ShareKey;
import io.towline.coordinator.sharestate.ShareCoordinator;
import io.towline.coordinator.transaction.TransactionCoordinator;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Topic;
import io.towline.network.Exchange;
import io.towline.network.Futures;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import io.towline.protocol.message.group.FindCoordinatorRequest;
import io.towline.protocol.message.group.FindCoordinatorResponse;
import io.towline.protocol.message.group.FindCoordinatorResponse.Coordinator;
import io.towline.protocol.message.group.FindCoordinatorResponseBuilder;
import io.towline.protocol.metadata.RegisteredEndpoint;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves FindCoordinator, and creates a coordinator's topic when a client first needs it. */
public final class CoordinatorLookup {

  private static final byte GROUP = 0;
  private static final byte TRANSACTION = 1;
  private static final byte SHARE = 2;
  private static final int BATCHED_VERSION = 4;
  private static final int SHARE_VERSION = 6;

  /** librdkafka's admin client waits for 60 s after a few failed lookups. */
  private static final int MAX_CREATION_POLL_COUNT = 60;

  private static final long CREATION_POLL_INTERVAL_MS = 50;

  /** How long after its lease a broker trusts its image. A controller failover takes less. */
  private static final long MAX_LEASE_GAP_MS = 9_000;

  private final Supplier<MetadataImage> images;
  private final Replicas replicas;

  /** Confined to the broker's scheduler. */
  private final PeerSenders senders;

  private final CoordinatorTopics topics;

  public CoordinatorLookup(CoordinatorTopics topics, DataPlane plane) {
    this.topics = topics;
    images = topics.images();
    replicas = plane.getReplicas();
    senders = new PeerSenders(replicas.getBroker(), plane.getPeers());
  }

  /**
   * Returns the topic of the group coordinators, after a brief wait for its creation if necessary.
   * The future fails only with {@link ApiException}.
   */
  public CompletableFuture<Topic> findOrCreateOffsetsTopic() {
    var result = new CompletableFuture<Topic>();
    topics.findOrCreateTopic(GroupCoordinator.TOPIC);
    waitForTopic(
        replicas.getBroker().getScheduler(),
        GroupCoordinator.TOPIC,
        MAX_CREATION_POLL_COUNT,
        () -> {
          Topic topic = images.get().getTopic(GroupCoordinator.TOPIC);
          if (topic == null) {
            result.completeExceptionally(new ApiException(ErrorCode.COORDINATOR_LOAD_IN_PROGRESS));
          } else {
            result.complete(topic);
          }
        });
    return result;
  }

  private static String getTopicName(byte keyType) {
    return switch (keyType) {
      case GROUP -> GroupCoordinator.TOPIC;
      case SHARE -> ShareCoordinator.TOPIC;
      default -> TransactionCoordinator.TOPIC;
    };
  }

  public void handle(Exchange<FindCoordinatorRequest, FindCoordinatorResponse> exchange) {
    String topic = getTopicName(exchange.request().keyType());
    boolean hasTopic = images.get().getTopic(topic) != null;
    List<Coordinator> found = findCoordinators(exchange);
    if (found.size() == 1
        && exchange.request().keyType() != SHARE
        && mayBeOutdated(found.getFirst())) {
      // A group member or producer looks up one key, and keeps asking the broker that answers.
      Futures.handleResult(
          probeCoordinator(topic, found.getFirst()),
          (isConfirmed, _) -> {
            if (requireNonNull(isConfirmed)) {
              sendCoordinators(exchange, found);
            } else {
              exchange.closeConnection();
            }
          });
    } else if (!hasTopic
        && found.stream()
            .anyMatch(entry -> entry.errorCode() == ErrorCode.COORDINATOR_NOT_AVAILABLE.code())) {
      waitForTopic(
          exchange.scheduler(),
          topic,
          MAX_CREATION_POLL_COUNT,
          () -> sendCoordinators(exchange, findCoordinators(exchange)));
    } else if (found.stream().anyMatch(entry -> namesIsolatedLeader(topic, entry))) {
      // After any response, the Java client repeats the lookup on this connection, its idlest.
      exchange.closeConnection();
    } else {
      sendCoordinators(exchange, found);
    }
  }

  /**
   * Whether {@code entry} names another broker or none, from an image that no controller keeps
   * current.
   */
  private boolean mayBeOutdated(Coordinator entry) {
    LocalBroker broker = replicas.getBroker();
    return (entry.errorCode() == ErrorCode.NONE.code()
            || entry.errorCode() == ErrorCode.COORDINATOR_NOT_AVAILABLE.code())
        && entry.nodeId() != broker.getId()
        && !broker.getLease().isValid(broker.getScheduler().getNowMs() - MAX_LEASE_GAP_MS);
  }

  /**
   * Returns whether {@code entry} names a broker that serves its key, as it does in a quorum
   * outage.
   */
  private CompletableFuture<Boolean> probeCoordinator(String topicName, Coordinator entry) {
    Topic topic = images.get().getTopic(topicName);
    if (topic == null) {
      return CompletableFuture.completedFuture(false);
    }
    int index = GroupCoordinator.getPartitionIndex(entry.key(), topic.partitionCount());
    return CompletableFuture.supplyAsync(
            () -> senders.findSender(entry.nodeId()), replicas.getBroker().getScheduler())
        .thenCompose(sender ->
            CoordinatorProbe.checkPartitions(
                sender, topic, List.of(index), LeadershipConfirmer.TIMEOUT_MS));
  }

  /** Whether {@code entry} names this broker, which may have a successor that it does not know. */
  private boolean namesIsolatedLeader(String topicName, Coordinator entry) {
    Topic topic = images.get().getTopic(topicName);
    if (topic == null || entry.nodeId() != replicas.getBroker().getId()) {
      return false;
    }
    PartitionReplica replica =
        replicas.find(
            new PartitionId(
                topic.id(),
                GroupCoordinator.getPartitionIndex(entry.key(), topic.partitionCount())));
    return replica != null && replica.getLeadership().isIsolatedLeader();
  }

  private void waitForTopic(
      Scheduler scheduler, String topic, int remainingCount, Runnable continuation) {
    if (remainingCount == 0 || images.get().getTopic(topic) != null) {
      continuation.run();
    } else {
      scheduler.schedule(
          () -> waitForTopic(scheduler, topic, remainingCount - 1, continuation),
          CREATION_POLL_INTERVAL_MS);
    }
  }

  private List<Coordinator> findCoordinators(Exchange<FindCoordinatorRequest, ?> exchange) {
    FindCoordinatorRequest request = exchange.request();
    List<String> keys =
        exchange.version() >= BATCHED_VERSION ? request.coordinatorKeys() : List.of(request.key());
    return keys.stream().map(key -> findCoordinator(exchange, key)).toList();
  }

  private static void sendCoordinators(
      Exchange<?, FindCoordinatorResponse> exchange, List<Coordinator> coordinators) {
    if (exchange.version() >= BATCHED_VERSION) {
      exchange.sendResponse(
          new FindCoordinatorResponseBuilder().setCoordinators(coordinators).build());
    } else {
      Coordinator found = coordinators.getFirst();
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
    boolean isGroup = keyType == GROUP;
    if (keyType == SHARE) {
      if (!exchange.caller().authorizeCluster(AclOperation.CLUSTER_ACTION)) {
        return createRefusal(key, ErrorCode.CLUSTER_AUTHORIZATION_FAILED, null);
      }
      return exchange.version() >= SHARE_VERSION && ShareKey.isCoordinatorKey(key)
          ? findLeader(exchange, key)
          : createRefusal(key, ErrorCode.INVALID_REQUEST, null);
    }
    if (!isGroup && keyType != TRANSACTION) {
      return createRefusal(
          key, ErrorCode.INVALID_REQUEST, "Towline has no coordinator for keyType=" + keyType);
    }
    if (!exchange
        .caller()
        .authorize(
            AclOperation.DESCRIBE,
            isGroup ? ResourceType.GROUP : ResourceType.TRANSACTIONAL_ID,
            key)) {
      return createRefusal(
          key,
          isGroup
              ? ErrorCode.GROUP_AUTHORIZATION_FAILED
              : ErrorCode.TRANSACTIONAL_ID_AUTHORIZATION_FAILED,
          null);
    }
    return findLeader(exchange, key);
  }

  private Coordinator findLeader(Exchange<FindCoordinatorRequest, ?> exchange, String key) {
    Topic topic = topics.findOrCreateTopic(getTopicName(exchange.request().keyType()));
    if (topic == null) {
      return createRefusal(key, ErrorCode.COORDINATOR_NOT_AVAILABLE, null);
    }
    Broker leader =
        images
            .get()
            .getBroker(
                topic
                    .requirePartition(
                        GroupCoordinator.getPartitionIndex(key, topic.partitionCount()))
                    .leader());
    RegisteredEndpoint endpoint =
        leader == null || leader.isFenced() ? null : leader.getEndpoint(exchange.listenerName());
    return leader == null || endpoint == null
        ? createRefusal(key, ErrorCode.COORDINATOR_NOT_AVAILABLE, null)
        : new Coordinator(
            key, leader.id(), endpoint.host(), endpoint.port(), ErrorCode.NONE.code(), null);
  }

  private static Coordinator createRefusal(String key, ErrorCode error, @Nullable String message) {
    return new Coordinator(key, -1, "", -1, error.code(), message);
  }
}
