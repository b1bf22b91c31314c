package io.towline.server.training;

import io.towline.metadata.BrokerIds;
import io.towline.metadata.Partition;
import io.towline.metadata.feature.Feature;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.cluster.AlterPartitionRequest;
import io.towline.protocol.message.cluster.BrokerHeartbeatRequestBuilder;
import io.towline.protocol.message.cluster.BrokerRegistrationRequestBuilder;
import io.towline.protocol.message.topic.AlterPartitionReassignmentsRequest;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.server.client.ToolClient;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Creates, moves and fails over thousands of partitions, which makes the code for large changes hot
 * enough to be profiled. Their brokers are only registrations, so that no replica is stored.
 */
final class BulkChanges {
  private static final int FIRST_BROKER_ID = 1_000;
  private static final int BROKER_COUNT = 8;
  private static final int REPLICATION_FACTOR = 3;
  private static final int TOPIC_COUNT = 24;
  private static final int PARTITION_COUNT = 1_000;
  private static final int PARTITIONS_PER_ISR_CHANGE = 50;

  private final ToolClient client;
  private final InetSocketAddress controller;
  private final Uuid clusterId;
  private final RandomGenerator random = new SplittableRandom();
  private final long[] brokerEpochs = new long[BROKER_COUNT];

  BulkChanges(ToolClient client, InetSocketAddress controller, Uuid clusterId) {
    this.client = client;
    this.controller = controller;
    this.clusterId = clusterId;
  }

  void execute() throws IOException {
    for (int index = 0; index < BROKER_COUNT; index++) {
      registerBroker(index);
    }
    for (int index = 0; index < TOPIC_COUNT; index++) {
      sendHeartbeats(false);
      String name = "bulk-" + index;
      int leaderIndex = index % BROKER_COUNT;
      movePartitions(name, createTopic(name, leaderIndex), leaderIndex);
    }
    sendHeartbeats(true);
  }

  private void registerBroker(int index) throws IOException {

    var request =
        new BrokerRegistrationRequestBuilder()
            .setBrokerId(FIRST_BROKER_ID + index)
            .setClusterId(clusterId.toString())
            .setIncarnationId(Uuid.generate(random))
            .setLogDirs(List.of(Uuid.generate(random)))
            .setFeatures(Feature.getSupportedRanges())
            .build();
    brokerEpochs[index] = client.send(controller, request).brokerEpoch();
  }

  private void sendHeartbeats(boolean wantsFence) throws IOException {
    for (int index = 0; index < BROKER_COUNT; index++) {
      var request =
          new BrokerHeartbeatRequestBuilder()
              .setBrokerId(FIRST_BROKER_ID + index)
              .setBrokerEpoch(brokerEpochs[index])
              .setCurrentMetadataOffset(Long.MAX_VALUE)
              .setWantFence(wantsFence)
              .build();
      requireSuccess(client.send(controller, request).errorCode());
    }
  }

  private Uuid createTopic(String name, int leaderIndex) throws IOException {
    // Automatic placement would choose the real brokers too, so its result is not stored.
    var placed =
        new CreateTopicsRequest.Topic(
            name, PARTITION_COUNT, (short) REPLICATION_FACTOR, List.of(), List.of());
    client.send(controller, new CreateTopicsRequest(List.of(placed), 0, true));
    List<CreateTopicsRequest.Assignment> assignments =
        IntStream.range(0, PARTITION_COUNT)
            .mapToObj(index ->
                new CreateTopicsRequest.Assignment(index, selectBrokers(leaderIndex, 0, 1, 2)))
            .toList();
    var assigned = new CreateTopicsRequest.Topic(name, -1, (short) -1, assignments, List.of());
    var result =
        client
            .send(controller, new CreateTopicsRequest(List.of(assigned), 0, false))
            .topics()
            .getFirst();
    requireSuccess(result.errorCode());
    return result.topicId();
  }

  private void movePartitions(String name, Uuid topicId, int leaderIndex) throws IOException {
    int[] target = selectBrokers(leaderIndex, 0, 1, 3);
    List<AlterPartitionReassignmentsRequest.Partition> moves =
        IntStream.range(0, PARTITION_COUNT)
            .mapToObj(index -> new AlterPartitionReassignmentsRequest.Partition(index, target))
            .toList();
    client.send(
        controller,
        new AlterPartitionReassignmentsRequest(
            0, true, List.of(new AlterPartitionReassignmentsRequest.Topic(name, moves))));
    List<AlterPartitionRequest.BrokerState> isr =
        IntStream.of(selectBrokers(leaderIndex, 0, 1, 2, 3))
            .mapToObj(
                id -> new AlterPartitionRequest.BrokerState(id, brokerEpochs[id - FIRST_BROKER_ID]))
            .toList();
    for (int start = 0; start < PARTITION_COUNT; start += PARTITIONS_PER_ISR_CHANGE) {
      List<AlterPartitionRequest.Partition> proposals =
          IntStream.range(start, start + PARTITIONS_PER_ISR_CHANGE)
              .mapToObj(index ->
                  new AlterPartitionRequest.Partition(
                      index, 0, BrokerIds.NONE, isr, Partition.RECOVERED, 1))
              .toList();
      var request =
          new AlterPartitionRequest(
              FIRST_BROKER_ID + leaderIndex,
              brokerEpochs[leaderIndex],
              List.of(new AlterPartitionRequest.Topic(topicId, proposals)));
      var response = client.send(controller, request);
      requireSuccess(response.errorCode());
      requireSuccess(response.topics().getFirst().partitions().getFirst().errorCode());
    }
  }

  private static int[] selectBrokers(int firstIndex, int... distances) {
    return IntStream.of(distances)
        .map(distance -> FIRST_BROKER_ID + (firstIndex + distance) % BROKER_COUNT)
        .toArray();
  }

  private static void requireSuccess(short errorCode) throws IOException {
    if (errorCode != ErrorCode.NONE.code()) {
      throw new IOException("The controller answered " + ErrorCode.forCode(errorCode));
    }
  }
}
