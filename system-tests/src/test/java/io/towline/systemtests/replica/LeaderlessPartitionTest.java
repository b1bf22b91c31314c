package io.towline.systemtests.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.Waits;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every broker stops at once. No case uses an unclean election. */
class LeaderlessPartitionTest {
  @TempDir Path directory;

  @Test
  void towlineBrokersKeepEveryRecordAfterAVolumeRollbackARestartAndAPowerLoss() throws Exception {
    try (Cluster cluster = describeCluster(Distribution.TOWLINE).enableSecurity().start()) {
      Node first = cluster.getNode(101);
      Node second = cluster.getNode(102);
      Node third = cluster.getNode(103);
      var topic = TopicFixture.create(cluster, "events");
      rollBackLastLeader(cluster, topic);

      // A restarted process finds its witness, so it needs no other broker.
      killInOrder(topic, second, first);
      second.start();
      topic.waitForIsrSize(1);
      third.start();
      topic.waitForIsrSize(2);
      topic.sendRecords(1);

      // The first broker is behind, so the absent one may have the only intact copy.
      killInOrder(topic, third, second);
      for (Node broker : cluster.getBrokers()) {
        broker.deleteMemoryWitnesses();
      }
      first.start();
      second.start();
      assertLeaderless(cluster, topic);
      third.start();
      topic.waitForIsrSize(3);
      topic.assertRecords();
    }
  }

  @Test
  void partitionReturnsAfterARestartAndAPowerLossOfEverythingWithOneBrokerAbsent()
      throws Exception {
    try (Cluster cluster = describeCluster(Distribution.TOWLINE).start()) {
      var topic = TopicFixture.create(cluster, "events");
      for (boolean losesPower : List.of(false, true)) {
        topic.waitForIsrSize(3);
        topic.sendRecords(10);
        Node absent = cluster.getNode(topic.describePartition().leader().id());
        // The controller is first, so it fences no broker.
        cluster.getNodes().forEach(Node::kill);
        for (Node node : cluster.getNodes()) {
          if (losesPower) {
            node.deleteMemoryWitnesses();
          }
          if (!node.equals(absent)) {
            node.start();
          }
        }
        cluster.waitUntilServing();
        topic.waitForIsrSize(2);
        topic.sendRecords(10);
        topic.assertRecords();
        absent.start();
      }
    }
  }

  @Test
  void partitionReturnsAfterACrashAndARebootOfAllBrokersUnderARunningController() throws Exception {
    try (Cluster cluster = describeCluster(Distribution.TOWLINE).start()) {
      var topic = TopicFixture.create(cluster, "events");
      for (Node absent : cluster.getBrokers()) {
        topic.waitForIsrSize(3);
        topic.sendRecords(10);
        killTogether(cluster.getBrokers());
        for (Node broker : cluster.getBrokers()) {
          broker.deleteMemoryWitnesses();
          if (!broker.equals(absent)) {
            broker.start();
          }
        }
        cluster.waitUntilServing();
        topic.waitForIsrSize(2);
        topic.assertRecords();
        absent.start();
      }
    }
  }

  @Test
  void partitionReturnsOnStockAfterEveryNodeWasShutDownInTurn() throws Exception {
    try (Cluster cluster = describeCluster(Distribution.TOWLINE).start()) {
      var topic = TopicFixture.create(cluster, "events");
      topic.sendRecords(10);
      topic.waitForIsrSize(3);
      for (Node broker : cluster.getBrokers()) {
        broker.terminate();
        ChildProcess.run(
                Distribution.TOWLINE.createCommand("checkpoint", broker.getConfigFile().toString()),
                directory)
            .requireSuccess();
      }
      cluster.getControllers().forEach(Node::terminate);

      cluster.getNodes().forEach(node -> node.start(Distribution.STOCK_4_4));

      cluster.waitUntilServing();
      topic.waitForIsrSize(3);
      topic.assertRecords();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"STOCK_4_4", "STOCK_4_0"})
  void stockBrokersKeepEveryRecordAfterACrashOfAllAndAVolumeRollback(Distribution distribution)
      throws Exception {
    try (Cluster cluster =
        describeCluster(distribution)
            .addFormatArguments(
                "--release-version", "4.0-IV3", "--feature", "eligible.leader.replicas.version=1")
            .start()) {
      var emptyTopic = TopicFixture.create(cluster, "empty");
      rollBackLastLeader(cluster, TopicFixture.create(cluster, "events"));
      emptyTopic.waitForIsrSize(2);
      assertThat(cluster.findStockFaults()).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"STOCK_4_4", "STOCK_3_9"})
  void stockBrokersWithoutElrKeepEveryRecordIfTheLastLeaderGetsAnEmptyDisk(
      Distribution distribution) throws Exception {
    try (Cluster cluster =
        describeCluster(distribution).addFormatArguments("--release-version", "3.9-IV0").start()) {
      var topic = TopicFixture.create(cluster, "events");
      topic.sendRecords(10);
      Node wiped = cluster.getNode(101);
      killInOrder(topic, cluster.getNode(103), cluster.getNode(102), wiped);
      replaceDisk(wiped);
      cluster.getBrokers().forEach(Node::start);
      topic.waitForIsrSize(3);
      topic.assertRecords();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void topicIsCreatedBesideStoppedBrokersAndSurvivesAWipeOfItsOnlyInSyncReplica(
      boolean isControlledShutdown) throws Exception {
    try (Cluster cluster = describeCluster(Distribution.TOWLINE).start()) {
      // Only a broker that leads a partition is marked as in controlled shutdown.
      TopicFixture.create(cluster, "events").sendRecords(1);
      List<Node> stopped = cluster.getBrokers().subList(0, 2);
      stopped.forEach(isControlledShutdown ? Node::terminate : Node::kill);
      cluster.waitUntilServing();
      var topic =
          new TopicFixture(cluster, new NewTopic("empty", Optional.of(1), Optional.empty()));
      topic.waitForIsrSize(1);
      assertThat(topic.describePartition().replicas()).hasSize(3);

      Node wiped = cluster.getNode(103);
      wiped.kill();
      replaceDisk(wiped);
      cluster.getBrokers().forEach(Node::start);
      topic.waitForIsrSize(3);
      topic.sendRecords(1);
      topic.assertRecords();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"TOWLINE", "STOCK_3_9"})
  void comparisonSkipsAListenerAtWhichAnotherBrokerAnswers(Distribution distribution)
      throws Exception {
    try (Cluster cluster =
        describeCluster(distribution).addFormatArguments("--release-version", "3.9-IV0").start()) {
      var topic = TopicFixture.create(cluster, "events");
      Node lagging = cluster.getNode(101);
      lagging.terminate();
      topic.sendRecords(10);
      killInOrder(topic, cluster.getNode(103), cluster.getNode(102));
      for (Node broker : cluster.getBrokers()) {
        broker.deleteMemoryWitnesses();
      }
      // The controller tries the listener with this name first.
      String listeners = "BROKER://%s,PLAINTEXT://".formatted(lagging.getAddress());
      lagging.setProperty(
          "listener.security.protocol.map",
          "CONTROLLER:PLAINTEXT,BROKER:PLAINTEXT,PLAINTEXT:PLAINTEXT");
      lagging.setProperty("listeners", listeners + "127.0.0.1:0");
      lagging.setProperty("advertised.listeners", listeners + cluster.getNode(102).getAddress());

      cluster.getNode(102).start();
      cluster.getNode(103).start();
      cluster.waitUntilServing();
      lagging.start();

      topic.waitForIsrSize(3);
      topic.assertRecords();
    }
  }

  private ClusterBuilder describeCluster(Distribution brokerDistribution) {
    return new ClusterBuilder(directory)
        .addControllers(1, Distribution.TOWLINE)
        .addBrokers(3, brokerDistribution);
  }

  /** Restores the last leader from an old snapshot and starts it first. Broker 103 stays absent. */
  private static void rollBackLastLeader(Cluster cluster, TopicFixture topic) throws Exception {
    Node leader = cluster.getNode(101);
    topic.sendRecords(10);
    leader.pause();
    VolumeSnapshot snapshot = VolumeSnapshot.create(leader);
    leader.resume();
    topic.sendRecords(90);
    topic.waitForIsrSize(3);
    killInOrder(topic, cluster.getNode(103), cluster.getNode(102), leader);
    snapshot.restore();

    leader.start();
    cluster.waitUntilServing();
    cluster.getNode(102).start();
    topic.waitForIsrSize(2);
    topic.assertRecords();
  }

  /** Kills every member of the ISR, so that the last two of {@code brokers} stay eligible. */
  private static void killInOrder(TopicFixture topic, Node... brokers) {
    for (int index = 0; index < brokers.length; index++) {
      topic.waitForIsrSize(brokers.length - index);
      brokers[index].kill();
    }
  }

  /** Sends every SIGKILL before it waits for the first exit. */
  private static void killTogether(List<Node> brokers) {
    var handles =
        brokers.stream().map(node -> ProcessHandle.of(node.getPid()).orElseThrow()).toList();
    var processes = brokers.stream().map(Node::detachProcess).toList();
    handles.forEach(ProcessHandle::destroyForcibly);
    processes.forEach(ChildProcess::close);
  }

  private static void replaceDisk(Node broker) throws Exception {
    Files.move(broker.getDataDirectory(), broker.getDirectory().resolve("lost"));
    broker.formatStorage();
  }

  private static void assertLeaderless(Cluster cluster, TopicFixture topic) throws Exception {
    cluster.waitUntilServing();
    Waits.sleep(Duration.ofSeconds(1));
    assertThat(topic.describePartition().leader()).isNull();
  }
}
