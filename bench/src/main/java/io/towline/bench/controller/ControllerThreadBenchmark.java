package io.towline.bench.controller;

import static java.util.Objects.requireNonNull;

import io.towline.metadata.Broker;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionCondition;
import io.towline.metadata.PartitionEntry;
import io.towline.metadata.Topic;
import io.towline.metadata.feature.Feature;
import io.towline.protocol.Request;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.cluster.AlterPartitionRequest;
import io.towline.protocol.message.cluster.BrokerHeartbeatRequest;
import io.towline.protocol.message.cluster.BrokerRegistrationRequest;
import io.towline.protocol.message.topic.AlterPartitionReassignmentsRequest;
import io.towline.protocol.message.topic.CreatePartitionsRequest;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.message.topic.DeleteTopicsRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Prints the controller thread's cost per record for the shapes of change that large clusters see.
 * The arguments are the broker count, the partition count and any {@code KEY=VALUE} settings.
 */
public final class ControllerThreadBenchmark {
  private static final int ROUND_COUNT = 3;
  private static final int RACK_COUNT = 3;
  private static final int PARTITIONS_PER_TOPIC = 30;
  private static final int ITEMS_PER_REQUEST = 1_000;
  private static final int MOVE_COUNT = 25_000;

  private final InstantController controller;
  private final RandomGenerator random = new SplittableRandom(2);
  private final int brokerCount;

  private ControllerThreadBenchmark(int brokerCount, Map<String, String> settings) {
    this.brokerCount = brokerCount;
    controller = new InstantController(settings);
  }

  public static void main(String[] arguments) {
    Map<String, String> settings =
        Arrays.stream(arguments)
            .skip(2)
            .map(text -> text.split("=", 2))
            .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]));
    for (int round = 1; round <= ROUND_COUNT; round++) {
      System.out.printf(
          "%nRound %d%-27s %9s %9s %10s %13s %16s%n",
          round, "", "records", "ms", "ns/record", "bytes/record", "longest step ms");
      new ControllerThreadBenchmark(Integer.parseInt(arguments[0]), settings)
          .runShapes(Integer.parseInt(arguments[1]));
    }
  }

  private void runShapes(int partitionCount) {
    IntStream.range(0, brokerCount).forEach(this::startBroker);
    measureRequests(
        "create topics",
        buildCreations("topic-", partitionCount / PARTITIONS_PER_TOPIC, PARTITIONS_PER_TOPIC));
    List<PartitionEntry> moved = pickPartitions();
    measureRequests(
        "start reassignments", splitIntoRequests(moved).map(this::buildReassignment).toList());
    measureRequests(
        "complete reassignments singly",
        controller.getImage().getPartitions(PartitionCondition.REASSIGNING).stream()
            .map(this::buildCompletion)
            .toList());
    measureOperation(
        "fence one broker",
        () -> controller.fenceBrokers(controller.getImage().getBrokers().subList(0, 1)));
    List<Broker> zone =
        controller.getImage().getBrokers().stream()
            .filter(broker -> broker.id() % RACK_COUNT == 0)
            .toList();
    measureOperation("fence one zone", () -> controller.fenceBrokers(zone));
    measureOperation("restart the zone", () -> zone.forEach(broker -> startBroker(broker.id())));
    measureRequests("create 100,000 tiny topics", buildCreations("tiny-", 100_000, 1));
    measureRequests("create one huge topic", buildCreations("huge-", 1, 9_999));
    measureRequests(
        "grow it to 100,000 partitions",
        IntStream.rangeClosed(2, 10)
            .mapToObj(step ->
                new CreatePartitionsRequest(
                    List.of(new CreatePartitionsRequest.Topic("huge-0", step * 10_000 - 1, null)),
                    0,
                    false))
            .toList());
    measureRequests("delete it", List.of(new DeleteTopicsRequest(List.of(), List.of("huge-0"), 0)));
  }

  private void startBroker(int brokerId) {
    var features = Feature.getSupportedRanges();
    controller.execute(
        new BrokerRegistrationRequest(
            brokerId,
            InstantController.CLUSTER_ID,
            Uuid.generate(random),
            List.of(),
            features,
            "rack-" + brokerId % RACK_COUNT,
            false,
            List.of(Uuid.generate(random)),
            -1));
    controller.execute(
        new BrokerHeartbeatRequest(
            brokerId, getBrokerEpoch(brokerId), Long.MAX_VALUE, false, false, List.of(), null));
  }

  private static List<CreateTopicsRequest> buildCreations(
      String prefix, int topicCount, int partitionCount) {
    var topics =
        IntStream.range(0, topicCount)
            .mapToObj(index ->
                new CreateTopicsRequest.Topic(
                    prefix + index, partitionCount, (short) 3, List.of(), List.of()));
    return topics
        .gather(Gatherers.windowFixed(Math.max(1, ITEMS_PER_REQUEST / partitionCount)))
        .map(group -> new CreateTopicsRequest(group, 0, false))
        .toList();
  }

  private List<PartitionEntry> pickPartitions() {
    var entries = new ArrayList<PartitionEntry>();
    double share = (double) MOVE_COUNT / controller.getImage().partitionCount();
    for (Topic topic : controller.getImage().getTopics()) {
      IntStream.range(0, topic.partitionCount())
          .filter(_ -> random.nextDouble() < share)
          .forEach(index ->
              entries.add(new PartitionEntry(topic, index, topic.requirePartition(index))));
    }
    return entries;
  }

  private static Stream<List<PartitionEntry>> splitIntoRequests(List<PartitionEntry> entries) {
    return entries.stream().gather(Gatherers.windowFixed(ITEMS_PER_REQUEST));
  }

  private AlterPartitionReassignmentsRequest buildReassignment(List<PartitionEntry> entries) {
    var topics = new ArrayList<AlterPartitionReassignmentsRequest.Topic>();
    for (PartitionEntry entry : entries) {
      int[] target = entry.partition().replicas().clone();
      target[random.nextInt(target.length)] =
          random
              .ints(0, brokerCount)
              .filter(brokerId -> !entry.partition().hasReplica(brokerId))
              .findFirst()
              .orElseThrow();
      topics.add(
          new AlterPartitionReassignmentsRequest.Topic(
              entry.topic().name(),
              List.of(new AlterPartitionReassignmentsRequest.Partition(entry.index(), target))));
    }
    return new AlterPartitionReassignmentsRequest(0, true, topics);
  }

  private AlterPartitionRequest buildCompletion(PartitionEntry entry) {
    Partition partition = entry.partition();
    var proposal =
        new AlterPartitionRequest.Partition(
            entry.index(),
            partition.leaderEpoch(),
            partition.replicas(),
            List.of(),
            Partition.RECOVERED,
            partition.partitionEpoch());
    return new AlterPartitionRequest(
        partition.leader(),
        getBrokerEpoch(partition.leader()),
        List.of(new AlterPartitionRequest.Topic(entry.topic().id(), List.of(proposal))));
  }

  private long getBrokerEpoch(int brokerId) {
    return requireNonNull(controller.getImage().getBroker(brokerId)).epoch();
  }

  private void measureRequests(String name, List<? extends Request<?>> requests) {
    measureOperation(name, () -> requests.forEach(controller::execute));
  }

  private void measureOperation(String name, Runnable work) {
    long startRecordCount = controller.getRecordCount();
    long startBytes = controller.getSizeBytes();
    controller.takeLongestPollNanos();
    long startNanos = System.nanoTime();
    work.run();
    long durationNanos = System.nanoTime() - startNanos;
    long recordCount = controller.getRecordCount() - startRecordCount;
    System.out.printf(
        "%-34s %,9d %9.1f %,10d %13.1f %16.1f%n",
        name,
        recordCount,
        durationNanos / 1e6,
        durationNanos / recordCount,
        (double) (controller.getSizeBytes() - startBytes) / recordCount,
        controller.takeLongestPollNanos() / 1e6);
  }
}
