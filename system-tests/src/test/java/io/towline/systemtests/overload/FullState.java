package io.towline.systemtests.overload;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.data.InitProducerIdRequest;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.group.ConsumerGroupHeartbeatRequestBuilder;
import io.towline.protocol.message.group.DeleteGroupsRequest;
import io.towline.protocol.message.group.FindCoordinatorRequest;
import io.towline.protocol.message.group.ListGroupsRequest;
import io.towline.protocol.message.group.ListGroupsResponse;
import io.towline.protocol.message.group.OffsetCommitRequest;
import io.towline.protocol.message.share.AlterShareGroupOffsetsRequest;
import io.towline.protocol.message.topic.CreateTopicsRequestBuilder;
import io.towline.protocol.message.topic.CreateTopicsResponse;
import io.towline.protocol.record.Compression;
import io.towline.testkit.Cluster;
import io.towline.testkit.Node;
import io.towline.testkit.Waits;
import io.towline.testkit.WireConnection;
import io.towline.testkit.overload.HeavyRequests;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Fills a {@link SmallCluster} with replicas, groups and transactional ids until it refuses. */
final class FullState {
  static final String TOPIC = RequestShape.RESOURCE_NAME;
  static final int PARTITION_COUNT = 500;
  static final List<String> SHARE_GROUP_IDS = listIds("share", 8);
  static final List<String> CONSUMER_GROUP_IDS = listIds("consumer", 20);
  static final List<String> LARGE_GROUP_IDS = listIds("large", 100);

  private static final int BACKLOG_BATCH_BYTES = 500_000;
  private static final int BACKLOG_REQUEST_BATCH_COUNT = 10;
  private static final int FILLER_CONNECTION_COUNT = 64;
  private static final int TIMEOUT_MS = 60_000;

  /** Creates the state named {@code id}, and returns the error code. */
  private interface Creation {
    short sendRequest(WireConnection connection, String id) throws IOException;
  }

  final Uuid topicId;
  final List<String> topicNames = new ArrayList<>(List.of(TOPIC));
  final List<String> smallGroupIds;
  final List<String> transactionalIds;

  private final Cluster cluster;
  private final Node broker;

  /** The memory of the share groups and the large groups. */
  private final long retainedGroupBytes;

  FullState(Cluster cluster) throws Exception {
    this.cluster = cluster;
    broker = cluster.getBrokers().getFirst();
    try (var connection = new WireConnection(broker)) {
      topicId = createTopic(connection, TOPIC).topicId();
      cluster.waitUntilBrokersCaughtUp();
      // The first lookup of each type creates the coordinators' topic.
      connection.send(new FindCoordinatorRequest("", (byte) 0, List.of("key")), 4);
      connection.send(new FindCoordinatorRequest("", (byte) 1, List.of("key")), 4);
      createAll(
          connection,
          SHARE_GROUP_IDS,
          (target, id) -> createShareGroup(target, id, TOPIC, PARTITION_COUNT));
      createAll(
          connection, LARGE_GROUP_IDS, (target, id) -> commitOffsets(target, id, PARTITION_COUNT));
      retainedGroupBytes = SmallCluster.readMemoryBytes(broker, "group_state", "used");
      createAll(connection, CONSUMER_GROUP_IDS, FullState::joinConsumerGroup);
      writeBacklog(connection);
      while (createTopic(connection, "topic-" + topicNames.size()).errorCode()
          != ErrorCode.POLICY_VIOLATION.code()) {
        topicNames.add("topic-" + topicNames.size());
      }
    }
    smallGroupIds = fillPool("group_state", (target, id) -> commitOffsets(target, id, 1));
    transactionalIds = fillPool("transaction_state", FullState::initProducer);
    cluster.waitUntilBrokersCaughtUp();
  }

  /** Frees a third of the groups' memory, without which no share session is admitted. */
  void deleteSmallGroups() throws Exception {
    deleteGroups(smallGroupIds);
    long limitBytes = SmallCluster.readMemoryBytes(broker, "group_state", "limit");
    // The consumer groups' members expire, and only their empty groups remain.
    Waits.waitUntilAsserted(
        "the groups' memory to be released",
        () ->
            assertThat(SmallCluster.readMemoryBytes(broker, "group_state", "used"))
                .isLessThan(retainedGroupBytes + limitBytes / 100));
  }

  void deleteOtherGroups() throws IOException {
    try (var connection = new WireConnection(broker)) {
      for (String groupId : CONSUMER_GROUP_IDS) {
        connection.send(createHeartbeat(groupId).setMemberEpoch(-1).build(), 1);
      }
      // The requests of the other APIs have created groups too.
      deleteGroups(
          connection.send(new ListGroupsRequest(List.of(), List.of()), 4).groups().stream()
              .map(ListGroupsResponse.Group::groupId)
              .toList());
    }
  }

  private void deleteGroups(List<String> groupIds) throws IOException {
    try (var connection = new WireConnection(broker)) {
      cluster.waitUntil(
          "the groups to be deleted",
          () ->
              connection.send(new DeleteGroupsRequest(groupIds), 2).results().stream()
                  .allMatch(result -> result.errorCode() == ErrorCode.GROUP_ID_NOT_FOUND.code()));
    }
  }

  private void createAll(WireConnection connection, List<String> ids, Creation creation) {
    ids.forEach(id -> cluster.waitUntil(id, () -> creation.sendRequest(connection, id) == 0));
  }

  /** Returns the ids that it has created until a refusal with the pool of {@code owner} full. */
  private List<String> fillPool(String owner, Creation creation) throws Exception {
    var nextIndex = new AtomicInteger();
    var createdIds = new ConcurrentLinkedQueue<String>();
    Callable<Boolean> filler =
        () -> {
          try (var connection = new WireConnection(broker)) {
            while (true) {
              String id = "filler-" + nextIndex.getAndIncrement();
              if (creation.sendRequest(connection, id) != 0) {
                return true;
              }
              createdIds.add(id);
            }
          }
        };
    long limitBytes = SmallCluster.readMemoryBytes(broker, owner, "limit");
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      cluster.waitUntil(
          owner + " to be full",
          () -> {
            for (Future<Boolean> result :
                executor.invokeAll(Collections.nCopies(FILLER_CONNECTION_COUNT, filler))) {
              result.get();
            }
            return SmallCluster.readMemoryBytes(broker, owner, "used") > limitBytes * 0.99;
          });
    }
    return List.copyOf(createdIds);
  }

  private static short initProducer(WireConnection connection, String id) throws IOException {
    return connection
        .send(new InitProducerIdRequest(id, TIMEOUT_MS, -1, (short) -1), 4)
        .errorCode();
  }

  private static void writeBacklog(WireConnection connection) {
    var records =
        new Records.Memory(HeavyRequests.createBatch(Compression.NONE, BACKLOG_BATCH_BYTES));
    for (int firstIndex = 0;
        firstIndex < PARTITION_COUNT;
        firstIndex += BACKLOG_REQUEST_BATCH_COUNT) {
      writeBatches(connection, TOPIC, firstIndex, BACKLOG_REQUEST_BATCH_COUNT, records);
    }
  }

  /** Appends {@code records} to {@code partitionCount} partitions from {@code firstIndex} on. */
  static void writeBatches(
      WireConnection connection,
      String topicName,
      int firstIndex,
      int partitionCount,
      Records records) {
    List<ProduceRequest.Partition> partitions =
        IntStream.range(firstIndex, firstIndex + partitionCount)
            .mapToObj(index -> new ProduceRequest.Partition(index, records))
            .toList();
    var request =
        new ProduceRequest(
            null,
            (short) -1,
            TIMEOUT_MS,
            List.of(new ProduceRequest.Topic(topicName, Uuid.ZERO, partitions)));
    Waits.waitUntil(
        "the batches to be accepted",
        () ->
            connection
                .send(request, HeavyRequests.TOPIC_NAME_VERSION)
                .responses()
                .getFirst()
                .partitionResponses()
                .stream()
                .allMatch(result -> result.errorCode() == 0));
  }

  private static CreateTopicsResponse.Topic createTopic(WireConnection connection, String name)
      throws IOException {
    var topic =
        new CreateTopicsRequestBuilder.Topic()
            .setName(name)
            .setNumPartitions(PARTITION_COUNT)
            .setReplicationFactor((short) 1)
            .build();
    CreateTopicsResponse.Topic result =
        connection
            .send(new CreateTopicsRequestBuilder().setTopics(List.of(topic)).build(), 7)
            .topics()
            .getFirst();
    assertThat(ErrorCode.forCode(result.errorCode()))
        .isIn(ErrorCode.NONE, ErrorCode.POLICY_VIOLATION);
    return result;
  }

  /** Starts the group at offset 0 of each partition, and returns the first error code. */
  static short createShareGroup(
      WireConnection connection, String groupId, String topicName, int partitionCount)
      throws IOException {
    var topic =
        new AlterShareGroupOffsetsRequest.Topic(
            topicName,
            IntStream.range(0, partitionCount)
                .mapToObj(index -> new AlterShareGroupOffsetsRequest.Partition(index, 0))
                .toList());
    var response = connection.send(new AlterShareGroupOffsetsRequest(groupId, List.of(topic)), 0);
    return response.responses().stream()
        .flatMap(result -> result.partitions().stream())
        .map(result -> result.errorCode())
        .filter(errorCode -> errorCode != 0)
        .findFirst()
        .orElse(response.errorCode());
  }

  private static short joinConsumerGroup(WireConnection connection, String groupId)
      throws IOException {
    return connection.send(createHeartbeat(groupId).build(), 1).errorCode();
  }

  private static ConsumerGroupHeartbeatRequestBuilder createHeartbeat(String groupId) {
    return new ConsumerGroupHeartbeatRequestBuilder()
        .setGroupId(groupId)
        .setMemberId("member")
        .setRebalanceTimeoutMs(TIMEOUT_MS)
        .setSubscribedTopicNames(List.of(TOPIC))
        .setTopicPartitions(List.of());
  }

  private static short commitOffsets(WireConnection connection, String groupId, int partitionCount)
      throws IOException {
    var topic =
        new OffsetCommitRequest.Topic(
            TOPIC,
            Uuid.ZERO,
            IntStream.range(0, partitionCount)
                .mapToObj(index -> new OffsetCommitRequest.Partition(index, 0, -1, ""))
                .toList());
    return connection
        .send(new OffsetCommitRequest(groupId, -1, "", null, -1, List.of(topic)), 8)
        .topics()
        .getFirst()
        .partitions()
        .getFirst()
        .errorCode();
  }

  private static List<String> listIds(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> prefix + "-" + index).toList();
  }
}
