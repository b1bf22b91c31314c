package io.towline.controller.balance;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.controller.ControllerFixture;
import io.towline.metadata.Broker;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionCondition;
import io.towline.metadata.PartitionEntry;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.extension.RegistrationOrder;
import io.towline.protocol.extension.balance.BalanceCommand;
import io.towline.protocol.extension.balance.BalanceRequests;
import io.towline.protocol.extension.balance.BalanceRequests.Query;
import io.towline.protocol.extension.balance.BalanceStatus;
import io.towline.protocol.message.admin.DescribeConfigsResponse;
import io.towline.protocol.message.cluster.AlterPartitionRequest;
import io.towline.protocol.message.data.DescribeLogDirsResponse;
import io.towline.protocol.metadata.PartitionChangeRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.ToLongFunction;

/** A controller with the balancer on, and brokers whose logs grow and catch up as a test says. */
final class BalancedCluster {
  static final long MIB = 1 << 20;
  static final long MINUTE_MS = 60_000;
  private static final long STEP_MS = 500;

  final ControllerFixture controller;
  final Set<Integer> liveIds = new TreeSet<>();
  final Set<Integer> cordonedIds = new TreeSet<>();
  final Map<Integer, Long> capacitiesBytes = new HashMap<>();

  /** The bytes per second that a partition receives now. */
  ToLongFunction<PartitionEntry> byteRates = _ -> 0;

  /** Whether a live replica joins its ISR within a step. */
  boolean isCatchingUp = true;

  long initialSizeBytes = 100 * MIB;
  boolean startsStockBrokers;
  boolean usesLeases;
  long elapsedMs;

  private final Map<String, Long> sizesBytes = new HashMap<>();
  private final SplittableRandom random = new SplittableRandom(1);

  BalancedCluster(Map<String, String> settings) {
    var allSettings = new HashMap<>(Map.of(BalanceSettings.ENABLE_AT_BOOTSTRAP.name(), "true"));
    allSettings.putAll(settings);
    controller = new ControllerFixture(MetadataVersion.LATEST, allSettings);
    controller.brokerLogs.setLogDirsSource(this::describeLogDirs);
  }

  /** Starts brokers in the rack {@code id % 3}. */
  BalancedCluster startBrokers(int firstId, int endId) {
    for (int brokerId = firstId; brokerId < endId; brokerId++) {
      controller.startBroker(
          controller
              .beginRegistration(brokerId)
              .setIncarnationId(generateIncarnationId())
              .setPreviousBrokerEpoch(
                  RegistrationOrder.encodeObservedEpoch(controller.getImage().endOffset()))
              .setRack("rack-" + brokerId % 3)
              .build());
      liveIds.add(brokerId);
    }
    return this;
  }

  private Uuid generateIncarnationId() {
    if (startsStockBrokers) {
      return Uuid.generate(random);
    }
    return usesLeases ? IncarnationIds.generateWithLeases(random) : IncarnationIds.generate(random);
  }

  void killBrokers(int... brokerIds) {
    controller.killBrokers(brokerIds);
    Arrays.stream(brokerIds).forEach(liveIds::remove);
  }

  /** Creates a topic whose partitions have {@link #initialSizeBytes} each. */
  BalancedCluster createTopic(String name, int partitionCount, int replicationFactor) {
    var response =
        controller.call(ControllerFixture.buildCreation(name, partitionCount, replicationFactor));
    assertThat(response.topics().getFirst().errorCode()).isZero();
    return this;
  }

  void runFor(long durationMs) {
    for (long endMs = elapsedMs + durationMs; elapsedMs < endMs; elapsedMs += STEP_MS) {
      controller.pause(STEP_MS);
      for (int brokerId : liveIds) {
        List<Uuid> cordons =
            cordonedIds.contains(brokerId) ? controller.getBroker(brokerId).logDirs() : List.of();
        var _ =
            controller.submit(
                controller.beginHeartbeat(brokerId).setCordonedLogDirs(cordons).build());
      }
      controller.runUntilIdle();
      for (PartitionEntry entry : listPartitions()) {
        sizesBytes.put(
            getName(entry), getSizeBytes(entry) + byteRates.applyAsLong(entry) * STEP_MS / 1000);
        expandIsr(entry);
      }
      controller.brokerLogs.deliverResponses();
    }
  }

  /** Returns how many records have changed a replica list since the last call. */
  int takeReassignmentCount() {
    return (int)
        controller.takeRecords().stream()
            .filter(record ->
                record instanceof PartitionChangeRecord change && change.replicas() != null)
            .count();
  }

  List<PartitionEntry> listPartitions() {
    var entries = new ArrayList<PartitionEntry>();
    controller
        .getImage()
        .getTopics()
        .forEach(topic -> {
          for (int index = 0; index < topic.partitionCount(); index++) {
            entries.add(new PartitionEntry(topic, index, topic.requirePartition(index)));
          }
        });
    return entries;
  }

  List<PartitionEntry> listReassignments() {
    return controller.getImage().getPartitions(PartitionCondition.REASSIGNING);
  }

  int countReplicas(int brokerId) {
    return controller.getImage().countPartitionsOfBroker(brokerId);
  }

  ErrorCode sendCommand(BalanceCommand command) {
    var future =
        controller.submit(
            new BalanceCommandHandler(controller.core.getBalancer()),
            BalanceRequests.encodeCommand(command),
            1);
    return ErrorCode.forCode(controller.awaitResponse(future).responses().getFirst().errorCode());
  }

  DescribeConfigsResponse.Result sendQuery(Query query) {
    var future =
        controller.submit(
            new BalanceQueryHandler(controller.core.getBalancer()),
            BalanceRequests.encodeQuery(query),
            4);
    return controller.awaitResponse(future).results().getFirst();
  }

  BalanceStatus getStatus() {
    return BalanceRequests.decodeReport(sendQuery(new Query.Status()), BalanceStatus.class);
  }

  private void expandIsr(PartitionEntry entry) {
    Partition partition = entry.partition();
    List<AlterPartitionRequest.BrokerState> members =
        Arrays.stream(partition.replicas())
            .filter(liveIds::contains)
            .mapToObj(
                id -> new AlterPartitionRequest.BrokerState(id, controller.getBroker(id).epoch()))
            .toList();
    if (isCatchingUp && partition.hasLeader() && members.size() > partition.isr().length) {
      var proposal =
          new AlterPartitionRequest.Partition(
              entry.index(),
              partition.leaderEpoch(),
              new int[0],
              members,
              Partition.RECOVERED,
              partition.partitionEpoch());
      var _ =
          controller.submit(
              new AlterPartitionRequest(
                  partition.leader(),
                  controller.getBroker(partition.leader()).epoch(),
                  List.of(new AlterPartitionRequest.Topic(entry.topic().id(), List.of(proposal)))));
    }
  }

  DescribeLogDirsResponse describeLogDirs(Broker broker) {
    var topics = new ArrayList<DescribeLogDirsResponse.Topic>();
    long usedBytes = 0;
    for (PartitionEntry entry : controller.getImage().getPartitionsOfBroker(broker.id())) {
      long sizeBytes = getSizeBytes(entry) / (entry.partition().isInIsr(broker.id()) ? 1 : 2);
      usedBytes += sizeBytes;
      topics.add(
          new DescribeLogDirsResponse.Topic(
              entry.topic().name(),
              List.of(new DescribeLogDirsResponse.Partition(entry.index(), sizeBytes, 0, false))));
    }
    long totalBytes = capacitiesBytes.getOrDefault(broker.id(), 1L << 50);
    return new DescribeLogDirsResponse(
        0,
        (short) 0,
        List.of(
            new DescribeLogDirsResponse.Directory(
                (short) 0, "/data", topics, totalBytes, totalBytes - usedBytes, false)));
  }

  private long getSizeBytes(PartitionEntry entry) {
    return sizesBytes.getOrDefault(getName(entry), initialSizeBytes);
  }

  private static String getName(PartitionEntry entry) {
    return entry.topic().name() + "-" + entry.index();
  }
}
