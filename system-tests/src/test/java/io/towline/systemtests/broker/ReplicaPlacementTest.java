package io.towline.systemtests.broker;

import static io.towline.testkit.AdminOperations.setConfig;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.AdminOperations;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.ProducerWorkload;
import io.towline.testkit.Security;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.TopicPartitionReplica;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Moves and loses replicas under {@code acks=all} load, with the unmodified Java clients. */
class ReplicaPlacementTest {
  private static final String TOPIC = "shipments";
  private static final TopicPartition PARTITION = new TopicPartition(TOPIC, 0);
  private static final int RECORDS_PER_STEP = 500;

  @TempDir Path directory;

  @Test
  void keepsEveryRecordThroughMovesBetweenBrokersAndDirectoriesAndALostDirectory()
      throws Exception {
    try (Cluster cluster =
            new ClusterBuilder(directory)
                .addControllers(1, Distribution.TOWLINE)
                .addBrokers(3, Distribution.TOWLINE)
                .start();
        var producer =
            ProducerWorkload.start(
                cluster.buildClientProperties(Security.NODE_USER),
                new NewTopic(TOPIC, 1, (short) 2))) {
      Admin admin = cluster.getAdmin();
      admin
          .alterPartitionReassignments(
              Map.of(PARTITION, Optional.of(new NewPartitionReassignment(List.of(101, 102)))))
          .all()
          .get();
      cluster.waitUntil(
          "the first placement",
          () -> admin.listPartitionReassignments().reassignments().get().isEmpty());
      Node third = cluster.getNode(103);
      Path secondDirectory = third.getDirectory().resolve("second");
      third.terminate();
      addLogDirectory(third, secondDirectory);
      third.start();
      cluster.waitUntilServing();
      producer.waitForProgress(RECORDS_PER_STEP);

      setConfig(
          admin,
          new ConfigResource(ConfigResource.Type.TOPIC, TOPIC),
          "follower.replication.throttled.replicas",
          "0:103");
      var thirdBroker = new ConfigResource(ConfigResource.Type.BROKER, "103");
      setConfig(admin, thirdBroker, "follower.replication.throttled.rate", "1");
      admin
          .alterPartitionReassignments(
              Map.of(PARTITION, Optional.of(new NewPartitionReassignment(List.of(103, 101)))))
          .all()
          .get();
      producer.waitForProgress(RECORDS_PER_STEP);
      assertThat(admin.listPartitionReassignments().reassignments().get())
          .as("held back by the throttle")
          .containsKey(PARTITION);
      setConfig(admin, thirdBroker, "follower.replication.throttled.rate", "100000000");
      cluster.waitUntil(
          "the reassignment's end",
          () -> admin.listPartitionReassignments().reassignments().get().isEmpty());

      var replica = new TopicPartitionReplica(TOPIC, 0, 103);
      for (Path target : List.of(third.getDataDirectory(), secondDirectory)) {
        admin.alterReplicaLogDirs(Map.of(replica, target.toString())).all().get();
        cluster.waitUntil(
            "the move to " + target,
            () ->
                target
                    .toString()
                    .equals(
                        admin
                            .describeReplicaLogDirs(List.of(replica))
                            .all()
                            .get()
                            .get(replica)
                            .getCurrentReplicaLogDir()));
        producer.waitForProgress(RECORDS_PER_STEP);
      }

      third.kill();
      Utils.delete(secondDirectory.toFile());
      cluster.waitUntil(
          "the broker's removal from the ISR", () -> describePartition(admin).isr().size() == 1);
      third.formatStorage("--ignore-formatted");
      third.start();
      cluster.waitUntil("the replica's return", () -> describePartition(admin).isr().size() == 2);
      producer.waitForProgress(RECORDS_PER_STEP);
      producer.stop();
      cluster.getNode(101).kill();
      producer.verifyRecords();
    }
  }

  @Test
  void deletesOldSegmentsOnceATopicsRetentionIsLowered() throws Exception {
    var topic = new NewTopic(TOPIC, 1, (short) 2).configs(Map.of("segment.ms", "50"));
    try (Cluster cluster =
            new ClusterBuilder(directory)
                .addControllers(1, Distribution.TOWLINE)
                .addBrokers(2, Distribution.TOWLINE)
                .setProperty("log.retention.check.interval.ms", "100")
                .start();
        var producer =
            ProducerWorkload.start(cluster.buildClientProperties(Security.NODE_USER), topic)) {
      Admin admin = cluster.getAdmin();
      producer.waitForProgress(RECORDS_PER_STEP);
      assertThat(getStartOffset(admin)).isZero();
      setConfig(admin, new ConfigResource(ConfigResource.Type.TOPIC, TOPIC), "retention.ms", "1");
      cluster.waitUntil("retention", () -> getStartOffset(admin) >= RECORDS_PER_STEP);
      producer.waitForProgress(RECORDS_PER_STEP);
      producer.stop();
    }
  }

  static void addLogDirectory(Node node, Path added) throws IOException {
    node.setProperty("log.dirs", node.getDataDirectory() + "," + added);
    node.formatStorage("--ignore-formatted");
  }

  private static TopicPartitionInfo describePartition(Admin admin) throws Exception {
    return AdminOperations.describePartitions(admin, TOPIC).getFirst();
  }

  private static long getStartOffset(Admin admin) throws Exception {
    return admin
        .listOffsets(Map.of(PARTITION, OffsetSpec.earliest()))
        .partitionResult(PARTITION)
        .get()
        .offset();
  }
}
