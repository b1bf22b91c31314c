package io.towline.controller.partition;

import static io.towline.controller.ControllerFixture.getDirectoryId;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.controller.ControllerFixture;
import io.towline.metadata.DirectoryIds;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.cluster.AssignReplicasToDirsRequest;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LogDirectoryTest {
  private static final Uuid FIRST = getDirectoryId(1, 0);
  private static final Uuid SECOND = getDirectoryId(1, 1);

  private final ControllerFixture controller = new ControllerFixture().startBrokers(2);

  @BeforeEach
  void createTopics() {
    controller.startBroker(
        controller.beginRegistration(1).setLogDirs(List.of(FIRST, SECOND)).build());
    controller.createTopic("a", 1, 2);
    controller.createTopic("b", 1, 2);
  }

  private ErrorCode assign(Uuid topicId, int index, Uuid directoryId) {
    var topic =
        new AssignReplicasToDirsRequest.Topic(
            topicId, List.of(new AssignReplicasToDirsRequest.Partition(index)));
    var request =
        new AssignReplicasToDirsRequest(
            1,
            controller.getBroker(1).epoch(),
            List.of(new AssignReplicasToDirsRequest.Directory(directoryId, List.of(topic))));
    return ErrorCode.forCode(
        controller
            .call(request)
            .directories()
            .getFirst()
            .topics()
            .getFirst()
            .partitions()
            .getFirst()
            .errorCode());
  }

  @Test
  void offlineDirectoryMovesOnlyItsOwnPartitions() {
    assertThat(controller.getPartition("a").directories())
        .containsExactly(DirectoryIds.UNASSIGNED, getDirectoryId(2, 0));
    assign(controller.getTopic("a").id(), 0, FIRST);
    assign(controller.getTopic("b").id(), 0, SECOND);
    controller.call(controller.beginHeartbeat(1).setOfflineLogDirs(List.of(FIRST)).build());
    assertThat(controller.getPartition("a").leader()).isEqualTo(2);
    assertThat(controller.getPartition("b").leader()).isEqualTo(1);
    assertThat(controller.getBroker(1).logDirs()).containsExactly(SECOND);
    controller.takeRecords();
    controller.call(controller.beginHeartbeat(1).setOfflineLogDirs(List.of(FIRST)).build());
    assertThat(controller.takeRecords()).isEmpty();
  }

  @Test
  void replicaInALostDirectoryLeavesTheIsrAndIsNeverElected() {
    assign(controller.getTopic("a").id(), 0, DirectoryIds.LOST);
    assertThat(controller.getPartition("a").isr()).containsExactly(2);
    controller.killBrokers(2);
    assertThat(controller.getPartition("a").hasLeader()).isFalse();
  }

  @Test
  void refusesUnknownReplicas() {
    controller.createTopic("c", 2);
    assertThat(assign(new Uuid(9, 9), 0, FIRST)).isEqualTo(ErrorCode.UNKNOWN_TOPIC_ID);
    assertThat(assign(controller.getTopic("a").id(), 1, FIRST))
        .isEqualTo(ErrorCode.UNKNOWN_TOPIC_OR_PARTITION);
    assertThat(assign(controller.getTopic("c").id(), 0, FIRST))
        .isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void fullyCordonedBrokerGetsNoNewReplicasButKeepsItsLeadership() {
    controller.call(
        controller.beginHeartbeat(1).setCordonedLogDirs(List.of(FIRST, SECOND)).build());
    controller.call(ControllerFixture.buildCreation("c", 10, 1));
    assertThat(controller.getImage().getPartitionsOfBroker(1))
        .hasSize(2)
        .allMatch(entry -> entry.partition().leader() == 1);
  }

  @Test
  void defaultReplicationFactorDoesNotCountAFullyCordonedBroker() {
    controller.call(
        controller.beginHeartbeat(1).setCordonedLogDirs(List.of(FIRST, SECOND)).build());

    var response = controller.call(ControllerFixture.buildCreation("c", 1, -1));

    assertThat(response.topics().getFirst().errorCode()).isZero();
    assertThat(controller.getPartition("c").replicas()).containsExactly(2);
  }
}
