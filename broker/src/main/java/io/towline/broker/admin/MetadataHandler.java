package io.towline.broker.admin;

import static java.util.Objects.requireNonNull;

import io.towline.broker.client.BrokerLists;
import io.towline.broker.transaction.SuccessorLookup;
import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.metadata.TopicNames;
import io.towline.network.Caller;
import io.towline.network.Exchange;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import io.towline.protocol.message.client.MetadataRequest;
import io.towline.protocol.message.client.MetadataResponse;
import io.towline.protocol.message.client.MetadataResponseBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers Metadata, and starts the creation of requested topics that do not exist. */
final class MetadataHandler {
  /** A response with more topics or partitions is built on a bulk event loop. */
  static final int MAX_INLINE_ENTRY_COUNT = 2_000;

  /** The heap for one partition of a response, and for its topic if it is the only one. */
  private static final int PARTITION_BYTES = 160;

  /** Responses of this size share a quarter of the memory, and wait for it. */
  private static final long MIN_QUEUED_BYTES = 2 << 20;

  private static final int QUEUED_MEMORY_DIVISOR = 4;

  /** A client that reads its response more slowly no longer delays the others. */
  private static final long MAX_ADMISSION_MS = 5_000;

  private static final int FIRST_VERSION_WITH_LISTENER_ERROR = 6;
  private static final int FIRST_VERSION_WITH_TOPIC_IDS = 12;

  private final int brokerId;
  private final String clusterId;
  private final boolean createsTopics;
  private final Supplier<MetadataImage> images;
  private final TopicCreator topicCreator;
  private final SuccessorLookup successors;
  private final LargeResponseQueue largeResponses = new LargeResponseQueue();
  private final BrokerLists brokerLists = new BrokerLists();

  MetadataHandler(
      Config config,
      String clusterId,
      Supplier<MetadataImage> images,
      TopicCreator topicCreator,
      SuccessorLookup successors) {
    this.successors = successors;
    this.clusterId = clusterId;
    this.images = images;
    this.topicCreator = topicCreator;
    brokerId = config.get(NodeSettings.NODE_ID);
    createsTopics = config.get(AdminSettings.AUTO_CREATE_TOPICS);
  }

  void handle(Exchange<MetadataRequest, MetadataResponse> exchange) {
    var view = new ClusterView(images.get(), exchange.listenerName());
    List<MetadataRequest.Topic> requested = exchange.request().topics();
    List<MetadataRequest.Topic> selection =
        requested != null && requested.isEmpty() && exchange.version() == 0 ? null : requested;
    long partitionCount = estimatePartitionCount(view.getImage(), selection);
    if (partitionCount <= MAX_INLINE_ENTRY_COUNT) {
      exchange.sendResponse(createResponse(exchange, view, selection));
      return;
    }
    // A repeated topic is described once.
    long sizeBytes = Math.min(partitionCount, view.getImage().partitionCount()) * PARTITION_BYTES;
    if (sizeBytes < MIN_QUEUED_BYTES) {
      sendLargeResponse(exchange, selection, sizeBytes);
      return;
    }
    largeResponses.submit(
        sizeBytes,
        exchange.memory().getLimitBytes() / QUEUED_MEMORY_DIVISOR,
        release ->
            exchange
                .eventLoop()
                .execute(() -> {
                  exchange.setWriteListener(release);
                  var _ =
                      exchange
                          .eventLoop()
                          .schedule(release, MAX_ADMISSION_MS, TimeUnit.MILLISECONDS);
                  sendLargeResponse(exchange, selection, sizeBytes);
                }));
  }

  private void sendLargeResponse(
      Exchange<MetadataRequest, MetadataResponse> exchange,
      @Nullable List<MetadataRequest.Topic> selection,
      long sizeBytes) {
    exchange.continueOnBulkLoop(() -> {
      exchange.memory().reserve(sizeBytes);
      var view = new ClusterView(images.get(), exchange.listenerName());
      exchange.sendResponse(createResponse(exchange, view, selection));
    });
  }

  private static long estimatePartitionCount(
      MetadataImage image, @Nullable List<MetadataRequest.Topic> selection) {
    if (selection == null) {
      return image.partitionCount();
    }
    long count = 0;
    for (MetadataRequest.Topic requested : selection) {
      Topic topic =
          requested.name() == null
              ? image.getTopic(requested.topicId())
              : image.getTopic(requested.name());
      count += topic == null ? 1 : topic.partitionCount();
    }
    return count;
  }

  /** A null {@code selection} stands for every topic that the caller may describe. */
  private MetadataResponse createResponse(
      Exchange<MetadataRequest, MetadataResponse> exchange,
      ClusterView view,
      @Nullable List<MetadataRequest.Topic> selection) {
    if (selection != null
        && selection.stream().anyMatch(topic -> !isValid(topic, exchange.version()))) {
      List<MetadataResponse.Topic> errors =
          selection.stream()
              .map(topic ->
                  createError(
                      ErrorCode.INVALID_REQUEST,
                      Objects.toString(topic.name(), ""),
                      topic.topicId()))
              .toList();
      return new MetadataResponseBuilder()
          .setTopics(errors)
          .setErrorCode(ErrorCode.INVALID_REQUEST.code())
          .build();
    }
    brokerLists.recordResponse(exchange.connection(), view.getImage().cluster());
    return new MetadataResponse(
        0,
        view.listBrokers(
            false,
            (broker, endpoint) ->
                new MetadataResponse.Broker(
                    broker.id(), endpoint.host(), endpoint.port(), broker.rack())),
        clusterId,
        view.selectAdminBroker(brokerId),
        describeTopics(exchange, view, selection),
        ClusterView.getClusterOperations(
            exchange.caller(), exchange.request().includeClusterAuthorizedOperations()),
        ErrorCode.NONE.code());
  }

  private static boolean isValid(MetadataRequest.Topic topic, short version) {
    boolean hasId = !topic.topicId().equals(Uuid.ZERO);
    return hasId ? version >= FIRST_VERSION_WITH_TOPIC_IDS : topic.name() != null;
  }

  private List<MetadataResponse.Topic> describeTopics(
      Exchange<MetadataRequest, MetadataResponse> exchange,
      ClusterView view,
      @Nullable List<MetadataRequest.Topic> selection) {
    var topics = new ArrayList<MetadataResponse.Topic>();
    if (selection == null) {
      for (Topic topic : view.getImage().getTopics()) {
        if (exchange.caller().isAllowed(AclOperation.DESCRIBE, ResourceType.TOPIC, topic.name())) {
          topics.add(describeTopic(exchange, view, topic));
        }
      }
      return topics;
    }
    // If any topic is selected by id, names are ignored.
    List<Uuid> ids =
        selection.stream()
            .map(MetadataRequest.Topic::topicId)
            .filter(id -> !id.equals(Uuid.ZERO))
            .distinct()
            .toList();
    if (!ids.isEmpty()) {
      return ids.stream().map(id -> describeById(exchange, view, id)).toList();
    }
    var namesToCreate = new ArrayList<String>();
    selection.stream()
        .map(topic -> requireNonNull(topic.name()))
        .distinct()
        .forEach(name -> topics.add(describeByName(exchange, view, name, namesToCreate)));
    if (!namesToCreate.isEmpty()) {
      topicCreator.createForClient(namesToCreate, exchange);
    }
    return topics;
  }

  private MetadataResponse.Topic describeById(
      Exchange<MetadataRequest, MetadataResponse> exchange, ClusterView view, Uuid id) {
    Topic topic = view.getImage().getTopic(id);
    if (topic == null) {
      return createError(ErrorCode.UNKNOWN_TOPIC_ID, null, id);
    }
    return exchange.caller().authorize(AclOperation.DESCRIBE, ResourceType.TOPIC, topic.name())
        ? describeTopic(exchange, view, topic)
        : createError(ErrorCode.TOPIC_AUTHORIZATION_FAILED, null, id);
  }

  private MetadataResponse.Topic describeByName(
      Exchange<MetadataRequest, MetadataResponse> exchange,
      ClusterView view,
      String name,
      List<String> namesToCreate) {
    Caller caller = exchange.caller();
    if (!caller.authorize(AclOperation.DESCRIBE, ResourceType.TOPIC, name)) {
      return createError(ErrorCode.TOPIC_AUTHORIZATION_FAILED, name, Uuid.ZERO);
    }
    Topic topic = view.getImage().getTopic(name);
    if (topic != null) {
      return describeTopic(exchange, view, topic);
    }
    ErrorCode error = ClusterView.getMissingTopicError(name);
    if (createsTopics && exchange.request().allowAutoTopicCreation()) {
      if (!caller.isAllowedOnCluster(AclOperation.CREATE)
          && !caller.authorize(AclOperation.CREATE, ResourceType.TOPIC, name)) {
        return createError(ErrorCode.TOPIC_AUTHORIZATION_FAILED, name, Uuid.ZERO);
      }
      // An internal topic needs the settings that its coordinator creates it with.
      if (error == ErrorCode.UNKNOWN_TOPIC_OR_PARTITION && !TopicNames.isInternal(name)) {
        namesToCreate.add(name);
      }
    }
    return new MetadataResponse.Topic(
        error.code(),
        name,
        Uuid.ZERO,
        TopicNames.isInternal(name),
        List.of(),
        getOperations(exchange, name));
  }

  private MetadataResponse.Topic describeTopic(
      Exchange<MetadataRequest, MetadataResponse> exchange, ClusterView view, Topic topic) {
    var partitions = new ArrayList<MetadataResponse.Partition>(topic.partitionCount());
    for (int index = 0; index < topic.partitionCount(); index++) {
      Partition partition = topic.requirePartition(index);
      MetadataResponse.Partition successor = successors.findSuccessor(topic.id(), index, partition);
      partitions.add(
          successor == null
              ? describePartition(view, index, partition, exchange.version())
              : describeSuccessor(view, successor, exchange.version()));
    }
    return new MetadataResponse.Topic(
        ErrorCode.NONE.code(),
        topic.name(),
        topic.id(),
        TopicNames.isInternal(topic.name()),
        partitions,
        getOperations(exchange, topic.name()));
  }

  /** Omits a leader that the response does not list, and in version 0 such replicas. */
  private static MetadataResponse.Partition describeSuccessor(
      ClusterView view, MetadataResponse.Partition successor, short version) {
    boolean hasLeader = view.isLive(successor.leaderId());
    return new MetadataResponse.Partition(
        hasLeader ? successor.errorCode() : ErrorCode.LEADER_NOT_AVAILABLE.code(),
        successor.partitionIndex(),
        hasLeader ? successor.leaderId() : Partition.NO_LEADER,
        successor.leaderEpoch(),
        filterBrokers(view, successor.replicaNodes(), version),
        filterBrokers(view, successor.isrNodes(), version),
        successor.offlineReplicas());
  }

  /** Version 0 cannot name a broker that the response does not list. */
  private static int[] filterBrokers(ClusterView view, int[] brokerIds, short version) {
    return version == 0 ? Arrays.stream(brokerIds).filter(view::isLive).toArray() : brokerIds;
  }

  private static MetadataResponse.Partition describePartition(
      ClusterView view, int index, Partition partition, short version) {
    int[] replicas = filterBrokers(view, partition.replicas(), version);
    int[] isr = filterBrokers(view, partition.isr(), version);
    int leaderId = view.getLeaderId(partition);
    ErrorCode error =
        replicas.length < partition.replicas().length
            ? ErrorCode.REPLICA_NOT_AVAILABLE
            : ErrorCode.NONE;
    if (leaderId == Partition.NO_LEADER) {
      boolean lacksListener =
          partition.hasLeader() && view.getImage().getBroker(partition.leader()) != null;
      error =
          lacksListener && version >= FIRST_VERSION_WITH_LISTENER_ERROR
              ? ErrorCode.LISTENER_NOT_FOUND
              : ErrorCode.LEADER_NOT_AVAILABLE;
    }
    return new MetadataResponse.Partition(
        error.code(),
        index,
        leaderId,
        partition.leaderEpoch(),
        replicas,
        isr,
        view.getOfflineReplicas(partition));
  }

  private static int getOperations(
      Exchange<MetadataRequest, MetadataResponse> exchange, String topicName) {
    return exchange.request().includeTopicAuthorizedOperations()
        ? exchange.caller().getAuthorizedOperations(ResourceType.TOPIC, topicName)
        : ClusterView.OPERATIONS_OMITTED;
  }

  private static MetadataResponse.Topic createError(
      ErrorCode error, @Nullable String name, Uuid id) {
    return new MetadataResponse.Topic(
        error.code(), name, id, false, List.of(), ClusterView.OPERATIONS_OMITTED);
  }
}
