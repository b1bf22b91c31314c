package io.towline.systemtests.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.Distribution;
import io.towline.testkit.WireConnection;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.SubscriptionPattern;
import org.apache.kafka.common.GroupType;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Group features as the Java client and stock's tools use them, on one shared cluster. */
@Execution(ExecutionMode.SAME_THREAD)
class GroupFeaturesTest {
  @TempDir static Path directory;
  private static Cluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = GroupFixture.describeCluster(directory).start();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"classic", "consumer"})
  void restartsAStaticMemberWithoutARebalance(String protocol) throws Exception {
    var group = GroupFixture.create(cluster, "static-" + protocol);
    try (var stayer =
        PollingConsumer.start(group, "group.protocol=" + protocol, "group.instance.id=stayer")) {
      try (var _ =
          PollingConsumer.start(
              group, "group.protocol=" + protocol, "group.instance.id=restarter")) {
        group.waitUntilBalanced(2);
      }
      List<String> values = group.sendValues("away");
      try (var restarted =
          PollingConsumer.start(
              group, "group.protocol=" + protocol, "group.instance.id=restarter")) {
        group.waitUntilCommitted();
        assertThat(stayer.values).hasSize(values.size() / 2);
        assertThat(restarted.values)
            .hasSize(values.size() / 2)
            .doesNotContainAnyElementsOf(stayer.values);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"RangeAssignor", "CooperativeStickyAssignor"})
  void changesProtocolInARollingRestartWithoutLossOrRepetition(String assignor) throws Exception {
    var group = GroupFixture.create(cluster, "migration-" + assignor);
    String strategy = "partition.assignment.strategy=org.apache.kafka.clients.consumer." + assignor;
    var expected = new ArrayList<>(group.sendValues("classic"));
    var consumed = new ArrayList<String>();
    try (var classic = PollingConsumer.start(group, strategy, "heartbeat.interval.ms=200")) {
      group.waitUntilCommitted();
      try (var modern = PollingConsumer.start(group, "group.protocol=consumer")) {
        group.waitUntilBalanced(2);
        assertThat(group.describeGroup().type()).isEqualTo(GroupType.CONSUMER);
        expected.addAll(group.sendValues("mixed"));
        group.waitUntilCommitted();
        consumed.addAll(modern.values);
      }
      assertThat(consumed).isNotEmpty();
      group.waitUntilBalanced(1);
      expected.addAll(group.sendValues("reverted"));
      group.waitUntilCommitted();
      consumed.addAll(classic.values);
    }
    assertThat(consumed).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void assignsNewTopicsAndPartitionsToARegularExpression() throws Exception {
    var group = GroupFixture.create(cluster, "regex-1");
    var consumer = group.createConsumer("group.protocol=consumer");
    consumer.subscribe(new SubscriptionPattern("regex-\\d"));
    try (var _ = new PollingConsumer(consumer)) {
      group.waitUntilBalanced(1);
      cluster.createTopics(
          new NewTopic("regex-2", 1, (short) 3), new NewTopic("regex-other", 5, (short) 3));
      cluster
          .getAdmin()
          .createPartitions(Map.of("regex-1", NewPartitions.increaseTo(8)))
          .all()
          .get();
      cluster.waitUntil(
          "9 partitions",
          () ->
              group
                      .describeGroup()
                      .members()
                      .iterator()
                      .next()
                      .assignment()
                      .topicPartitions()
                      .size()
                  == 9);
    }
  }

  @Test
  void survivesAGroupIdThatCannotBeEchoed() throws Exception {
    // DescribeGroups v0. Each invalid byte decodes to three, which overflows the string's length.
    var invalid = new byte[20_000];
    Arrays.fill(invalid, (byte) 0xff);
    ByteBuffer frame =
        ByteBuffer.allocate(21_000)
            .putShort((short) 15)
            .putShort((short) 0)
            .putInt(1)
            .putShort((short) -1)
            .putInt(1)
            .putShort((short) invalid.length)
            .put(invalid)
            .flip();
    try (var connection = new WireConnection(cluster.getBrokers().getFirst())) {
      connection.writeFrame(frame);
      assertThat(connection.waitForClose()).isTrue();
    }
    assertThat(GroupFixture.create(cluster, "after-invalid-id").readCommittedOffsets()).isEmpty();
    cluster.requireNoCrash();
  }

  @Test
  void worksWithStockPerformanceAndGroupTools() throws Exception {
    var group = GroupFixture.create(cluster, "tools");
    assertThat(
            runTool(
                "producer-perf-test",
                "--topic",
                "tools",
                "--num-records",
                "5000",
                "--record-size",
                "200",
                "--throughput",
                "-1"))
        .contains("5000 records sent");
    assertThat(
            runTool(
                "consumer-perf-test",
                "--topic",
                "tools",
                "--group",
                "tools",
                "--num-records",
                "5000"))
        .contains(", 5000,");
    assertThat(group.readCommittedOffsets()).isEqualTo(group.readEndOffsets());

    assertThat(runTool("consumer-groups", "--list", "--state", "empty"))
        .containsPattern("tools +Empty");
    assertThat(runTool("consumer-groups", "--describe", "--group", "tools"))
        .containsPattern("tools +tools +\\d +(\\d+) +\\1 +0 ");
    runTool(
        "consumer-groups",
        "--reset-offsets",
        "--group",
        "tools",
        "--topic",
        "tools",
        "--to-earliest",
        "--execute");
    assertThat(group.readCommittedOffsets()).isEmpty();
    assertThat(
            runTool("consumer-groups", "--delete-offsets", "--group", "tools", "--topic", "tools"))
        .contains("Successful");
    assertThat(runTool("consumer-groups", "--delete", "--group", "tools"))
        .contains("was successful");
    assertThat(runTool("consumer-groups", "--list").lines()).doesNotContain("tools");
  }

  private static String runTool(String tool, String... arguments) {
    ProcessBuilder command = Distribution.STOCK_4_4.createCommand(tool, arguments);
    command.command().addAll(List.of("--bootstrap-server", cluster.getBootstrapServers()));
    return ChildProcess.run(command, directory).requireSuccess();
  }
}
