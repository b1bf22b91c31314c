package io.towline.systemtests.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.coordinator.record.CurrentAssignmentValue;
import io.towline.coordinator.record.RecordType;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.group.ConsumerGroupHeartbeatRequest;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Node;
import io.towline.testkit.TopicAccess;
import io.towline.testkit.WireConnection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/** 2^30 in an assignment epoch: a KIP-848 member has joined again after a refused heartbeat. */
final class RegainedPartitionExample implements FormatExample {
  private static final String GROUP = "group";
  private static final String MEMBER_ID = "member";
  private static final int REGAINED_FLAG = 1 << 30;

  @Override
  public ClusterBuilder describeCluster(Path directory) {
    return ReleasedData.describeCluster(directory)
        .disableBrokerTimeouts()
        .setProperty("group.consumer.max.session.timeout.ms", "600000")
        .setProperty("group.consumer.session.timeout.ms", "600000");
  }

  @Override
  public void writeData(Cluster cluster) throws Exception {
    cluster.createTopics(new NewTopic(TOPIC, 1, (short) 1));
    cluster.getAdmin().listConsumerGroupOffsets(GROUP).all().get();
    Node broker = cluster.getNode(101);
    try (var connection = new WireConnection(broker)) {
      int epoch = connection.send(createHeartbeat(0), 1).memberEpoch();
      connection.send(createHeartbeat(ConsumerGroupHeartbeatRequest.LEAVE_EPOCH), 1);
      assertThat(connection.send(createHeartbeat(epoch), 1).errorCode())
          .isEqualTo(ErrorCode.UNKNOWN_MEMBER_ID.code());
      cluster.waitUntil(
          "an assignment",
          () -> {
            var assignment = connection.send(createHeartbeat(0), 1).assignment();
            return assignment != null && !assignment.topicPartitions().isEmpty();
          });
    }
    broker.terminate();
  }

  @Override
  public void assertStoredFormat(Cluster cluster) throws Exception {
    CurrentAssignmentValue assignment = readAssignment(cluster);
    assertThat(assignment.assignedPartitions().getFirst().assignmentEpochs())
        .containsExactly(assignment.memberEpoch() + REGAINED_FLAG);
  }

  /** The mark refuses exactly one transaction. */
  @Override
  public void assertBehavior(Cluster cluster) throws Exception {
    var member = createGroupMetadata(readAssignment(cluster).memberEpoch());
    var offsets = Map.of(ExampleRecords.PARTITION, new OffsetAndMetadata(1));
    cluster.getNodes().forEach(Node::start);
    cluster.waitUntilServing();

    try (var producer = TopicAccess.createTransactionalProducer(cluster, GROUP)) {
      producer.beginTransaction();
      assertThatThrownBy(() -> producer.sendOffsetsToTransaction(offsets, member))
          .isInstanceOf(CommitFailedException.class);
      producer.abortTransaction();

      producer.beginTransaction();
      producer.sendOffsetsToTransaction(offsets, member);
      producer.commitTransaction();
    }
  }

  private static CurrentAssignmentValue readAssignment(Cluster cluster) throws IOException {
    return StoredData.readCoordinatorValues(
            cluster.getNode(101), "__consumer_offsets", RecordType.CURRENT_ASSIGNMENT)
        .getLast();
  }

  // Only a consumer can create this value otherwise, and the archive's member has none.
  @SuppressWarnings("removal")
  private static ConsumerGroupMetadata createGroupMetadata(int memberEpoch) {
    return new ConsumerGroupMetadata(GROUP, memberEpoch, MEMBER_ID, Optional.empty());
  }

  private static ConsumerGroupHeartbeatRequest createHeartbeat(int epoch) {
    return new ConsumerGroupHeartbeatRequest(
        GROUP, MEMBER_ID, epoch, null, null, 600_000, List.of(TOPIC), null, null, List.of());
  }
}
