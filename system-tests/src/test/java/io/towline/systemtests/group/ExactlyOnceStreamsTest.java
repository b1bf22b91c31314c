package io.towline.systemtests.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.StreamsGroupDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.GroupState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Brokers and the application fail or change while Kafka Streams counts with {@code
 * exactly_once_v2}.
 */
class ExactlyOnceStreamsTest {
  @TempDir Path directory;
  private final Map<String, List<String>> expectedCounts = new HashMap<>();

  @Test
  void emitsEachCountOnceThroughKills() throws Exception {
    try (Cluster cluster = GroupFixture.describeCluster(directory).start()) {
      var input = GroupFixture.create(cluster, CountingApplication.INPUT_TOPIC);
      var output = GroupFixture.create(cluster, CountingApplication.OUTPUT_TOPIC);
      try (ChildProcess application = startApplication(cluster, "first")) {
        for (Node broker : cluster.getBrokers()) {
          sendUntilCommit(input, application);
          broker.kill();
          sendUntilCommit(input, application);
          broker.start();
          cluster.waitUntil(
              "full ISRs",
              () ->
                  cluster
                      .getAdmin()
                      .describeTopics(
                          cluster
                              .getAdmin()
                              .listTopics(new ListTopicsOptions().listInternal(true))
                              .names()
                              .get())
                      .allTopicNames()
                      .get()
                      .values()
                      .stream()
                      .flatMap(topic -> topic.partitions().stream())
                      .allMatch(partition -> partition.isr().size() == 3));
        }
        sendUntilCommit(input, application);
        application.sendSignal("KILL");
      }
      try (ChildProcess application = startApplication(cluster, "second")) {
        sendUntilCommit(input, application);
        assertEachCountOnce(input, output);
      }
    }
  }

  /** The coordinator and a task's standby copy move from stock to Towline and back. */
  @Test
  void emitsEachCountOnceInAStreamsGroupThroughASwapAndARollback() throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.STOCK_4_4)
            .addBrokers(1, Distribution.STOCK_4_4)
            .setProperty("offsets.topic.num.partitions", "1")
            .setProperty("offsets.topic.replication.factor", "1")
            .setProperty("transaction.state.log.num.partitions", "1")
            .setProperty("transaction.state.log.replication.factor", "1")
            .setProperty("transaction.state.log.min.isr", "1")
            .setProperty("group.streams.min.heartbeat.interval.ms", "500")
            .setProperty("group.streams.heartbeat.interval.ms", "500")
            .setProperty("group.streams.initial.rebalance.delay.ms", "0")
            .setProperty("group.streams.num.standby.replicas", "1")
            .start()) {
      Node broker = cluster.getBrokers().getFirst();
      var input = new GroupFixture(cluster, CountingApplication.INPUT_TOPIC);
      var output = new GroupFixture(cluster, CountingApplication.OUTPUT_TOPIC);
      cluster.createTopics(
          new NewTopic(input.name(), GroupFixture.PARTITION_COUNT, (short) 1),
          new NewTopic(output.name(), GroupFixture.PARTITION_COUNT, (short) 1));
      try (ChildProcess first = startApplication(cluster, "first", "group.protocol=streams")) {
        sendUntilCommit(input, first);
        broker.swap(Distribution.TOWLINE);
        try (ChildProcess second = startApplication(cluster, "second", "group.protocol=streams")) {
          waitUntilShared(cluster);
          sendUntilCommit(input, second);

          broker.swap(Distribution.STOCK_4_4);
          waitUntilShared(cluster);
          sendUntilCommit(input, second);
          assertEachCountOnce(input, output);
        }
      }
      assertThat(cluster.findStockFaults()).isEmpty();
    }
  }

  /** Also checks that the tool shows the assignment. */
  private void waitUntilShared(Cluster cluster) {
    String groupId = CountingApplication.INPUT_TOPIC;
    cluster.waitUntil(
        "two members with active and standby tasks",
        () -> {
          StreamsGroupDescription group =
              cluster.getAdmin().describeStreamsGroups(List.of(groupId)).all().get().get(groupId);
          return group.groupState() == GroupState.STABLE
              && group.members().stream()
                      .filter(member ->
                          !member.assignment().activeTasks().isEmpty()
                              && !member.assignment().standbyTasks().isEmpty())
                      .count()
                  == 2;
        });
    ProcessBuilder tool =
        Distribution.STOCK_4_4.createCommand(
            "streams-groups",
            "--bootstrap-server",
            cluster.getBootstrapServers(),
            "--describe",
            "--members",
            "--group",
            groupId);
    assertThat(ChildProcess.run(tool, directory).requireSuccess()).contains("ACTIVE", "STANDBY");
  }

  private void assertEachCountOnce(GroupFixture input, GroupFixture output) {
    input.waitUntilCommitted();
    int expectedSize = expectedCounts.values().stream().mapToInt(List::size).sum();
    input
        .cluster()
        .waitUntil("all counts", () -> output.readCommittedRecords().size() >= expectedSize);
    assertThat(
            output.readCommittedRecords().stream()
                .collect(
                    Collectors.groupingBy(
                        ConsumerRecord::key,
                        Collectors.mapping(ConsumerRecord::value, Collectors.toList()))))
        .isEqualTo(expectedCounts);
  }

  /**
   * Keeps sending until the application has committed input of this call, so that it is busy on
   * return.
   */
  private void sendUntilCommit(GroupFixture input, ChildProcess application) {
    long sentCount = expectedCounts.values().stream().mapToLong(List::size).sum();
    input
        .cluster()
        .waitUntil(
            "a commit of the application",
            () -> {
              assertThat(application.isAlive()).as(application::readOutput).isTrue();
              for (String word : input.sendValues("word")) {
                List<String> counts = expectedCounts.computeIfAbsent(word, _ -> new ArrayList<>());
                counts.add(Integer.toString(counts.size() + 1));
              }
              return input.readCommittedOffsets().values().stream().mapToLong(Long::longValue).sum()
                  > sentCount;
            });
  }

  private ChildProcess startApplication(Cluster cluster, String label, String... configs) {
    var command =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx256m",
            "-cp",
            System.getProperty("java.class.path"),
            CountingApplication.class.getName(),
            cluster.getBootstrapServers(),
            directory.resolve(label).toString());
    command.command().addAll(List.of(configs));
    return ChildProcess.start(command, directory.resolve(label + ".log"));
  }
}
