package io.towline.controller.partition;

import static io.towline.controller.ControllerFixture.getDirectoryId;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.controller.ControllerFixture;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.Configs;
import io.towline.metadata.Partition;
import io.towline.metadata.feature.Feature;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.extension.PeerFeature;
import io.towline.protocol.message.topic.AlterPartitionReassignmentsRequest;
import io.towline.protocol.message.topic.ListPartitionReassignmentsRequest;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.PartitionChangeRecordBuilder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReassignmentTest {
  private final ControllerFixture controller = new ControllerFixture().startBrokers(1, 2, 3, 4, 5);

  @BeforeEach
  void createTopic() {
    controller.createTopic("a", 1, 2, 3);
  }

  private ErrorCode send(boolean allowsFactorChange, int @Nullable [] target) {
    var topic =
        new AlterPartitionReassignmentsRequest.Topic(
            "a", List.of(new AlterPartitionReassignmentsRequest.Partition(0, target)));
    return ErrorCode.forCode(
        controller
            .call(new AlterPartitionReassignmentsRequest(0, allowsFactorChange, List.of(topic)))
            .responses()
            .getFirst()
            .partitions()
            .getFirst()
            .errorCode());
  }

  private ErrorCode reassign(int... target) {
    return send(true, target);
  }

  private String describePartition() {
    Partition partition = controller.getPartition("a");
    assertThat(partition.directories())
        .isEqualTo(
            Arrays.stream(partition.replicas())
                .mapToObj(brokerId -> getDirectoryId(brokerId, 0))
                .toList());
    return "replicas=%s adding=%s removing=%s leader=%d"
        .formatted(
            Arrays.toString(partition.replicas()),
            Arrays.toString(partition.addingReplicas()),
            Arrays.toString(partition.removingReplicas()),
            partition.leader());
  }

  @Test
  void completesWhenTheNewReplicaJoinsAndReplacesTheLeader() {
    reassign(4, 2, 3);
    assertThat(describePartition())
        .isEqualTo("replicas=[4, 2, 3, 1] adding=[4] removing=[1] leader=1");
    assertThat(controller.call(new ListPartitionReassignmentsRequest(0, null)).topics())
        .singleElement()
        .satisfies(
            topic -> assertThat(topic.partitions().getFirst().addingReplicas()).containsExactly(4));
    assertThat(controller.alterIsr(controller.buildIsrChange("a", 1, 2, 3, 4)))
        .isEqualTo(ErrorCode.NEW_LEADER_ELECTED);
    assertThat(describePartition()).isEqualTo("replicas=[4, 2, 3] adding=[] removing=[] leader=4");
    assertThat(
            controller
                .call(
                    new ListPartitionReassignmentsRequest(
                        0,
                        List.of(
                            new ListPartitionReassignmentsRequest.Topic("a", new int[] {0, 9}))))
                .topics())
        .isEmpty();
  }

  @Test
  void removalOfAFollowerBumpsTheLeaderEpoch() {
    reassign(1, 2);
    assertThat(describePartition()).isEqualTo("replicas=[1, 2] adding=[] removing=[] leader=1");
    assertThat(controller.getPartition("a").leaderEpoch()).isOne();
  }

  @Test
  void reorderingMovesDirectoriesButNotTheLeader() {
    reassign(3, 2, 1);
    assertThat(describePartition()).isEqualTo("replicas=[3, 2, 1] adding=[] removing=[] leader=1");
  }

  // KAFKA-15665
  @Test
  void waitsForAKeptReplicaBeforeItDropsAnInSyncOne() {
    reassign(1, 2, 4);
    controller.alterIsr(controller.buildIsrChange("a", 1, 3, 4));
    assertThat(controller.getPartition("a").isReassigning()).isTrue();
    controller.alterIsr(controller.buildIsrChange("a", 1, 2, 3, 4));
    assertThat(controller.getPartition("a").isr()).containsExactly(1, 2, 4);
  }

  @Test
  void movesOffADeadBrokerWhileAKeptOneIsDown() {
    controller.killBrokers(2, 3);
    reassign(1, 2, 4);
    controller.alterIsr(controller.buildIsrChange("a", 1, 4));
    assertThat(describePartition()).isEqualTo("replicas=[1, 2, 4] adding=[] removing=[] leader=1");
  }

  @Test
  void newTargetStillWaitsForReplicasThatAreBeingAdded() {
    reassign(1, 2, 4);
    reassign(1, 4, 5);
    assertThat(describePartition())
        .isEqualTo("replicas=[1, 4, 5, 2, 3] adding=[4, 5] removing=[2, 3] leader=1");
    reassign(1, 2, 3);
    assertThat(describePartition()).isEqualTo("replicas=[1, 2, 3] adding=[] removing=[] leader=1");
  }

  @Test
  void cancelsUnlessOnlyNewReplicasAreInSync() {
    assertThat(send(true, null)).isEqualTo(ErrorCode.NO_REASSIGNMENT_IN_PROGRESS);
    reassign(4, 5, 3);
    assertThat(send(true, null)).isEqualTo(ErrorCode.NONE);
    assertThat(describePartition()).isEqualTo("replicas=[3, 1, 2] adding=[] removing=[] leader=1");
    reassign(4, 5);
    controller.alterIsr(controller.buildIsrChange("a", 1, 4));
    controller.killBrokers(1);
    assertThat(send(true, null)).isEqualTo(ErrorCode.INVALID_REPLICA_ASSIGNMENT);
  }

  @Test
  void refusesInvalidTargets() {
    assertThat(List.of(reassign(), reassign(1, 1), reassign(1, 9)))
        .containsOnly(ErrorCode.INVALID_REPLICA_ASSIGNMENT);
    assertThat(send(false, new int[] {1, 2})).isEqualTo(ErrorCode.INVALID_REPLICATION_FACTOR);
  }

  @Test
  void refusesACancellationThatDeletesTheSecondCopy() {
    reassign(1, 4, 5);
    controller.alterIsr(controller.buildIsrChange("a", 1, 4));
    assertThat(send(true, null)).isEqualTo(ErrorCode.INVALID_REPLICA_ASSIGNMENT);
    controller.killBrokers(4);
    assertThat(send(true, null)).isEqualTo(ErrorCode.INVALID_REPLICA_ASSIGNMENT);

    reassign(1, 2, 3);
    assertThat(controller.getPartition("a").replicas()).contains(4);
    controller.alterIsr(controller.buildIsrChange("a", 1, 2, 3));
    assertThat(describePartition()).isEqualTo("replicas=[1, 2, 3] adding=[] removing=[] leader=1");
  }

  @Test
  void formerReplicaInAnInheritedElrIsNotElectedOnceItIsAddedAgain() {
    controller.createTopic("b", 1);
    controller.commitRecords(
        new ConfigRecord(ConfigResource.TOPIC, "b", "min.insync.replicas", "2"),
        new PartitionChangeRecordBuilder()
            .setTopicId(controller.getTopic("b").id())
            .setPartitionId(0)
            .setEligibleLeaderReplicas(new int[] {2})
            .build());
    controller.reassignPartition("b", 2);
    controller.killBrokers(1);

    assertThat(controller.getPartition("b").hasLeader()).isFalse();
    assertThat(controller.getPartition("b").elr()).containsExactly(1);
  }

  @Test
  void replicaCountsChangeNoTopicConfig() {
    controller.createTopic("pair", 1, 2);
    controller.createTopic("single", 1);
    controller.reassignPartition("single", 2);
    controller.commitRecords(
        new ConfigRecord(ConfigResource.TOPIC, "a", "min.insync.replicas", "1"));
    reassign(1, 2);
    reassign(1, 2, 3);

    Configs configs = controller.getImage().configs();
    assertThat(configs.get(ConfigResource.ofTopic("pair"))).isEmpty();
    assertThat(configs.get(ConfigResource.ofTopic("single"))).isEmpty();
    assertThat(configs.get(ConfigResource.ofTopic("a"))).containsEntry("min.insync.replicas", "1");
  }

  @Test
  void singleReplicaStaysWritableAndEligibleWhileItMoves() {
    controller.createTopic("b", 1);
    controller.reassignPartition("b", 2);
    controller.reassignPartition("b", 3);
    assertThat(controller.getPartition("b").getLeaderMinIsr(2)).isOne();

    controller.killBrokers(1);
    controller.reassignPartition("b", 4);
    assertThat(controller.getPartition("b").elr()).containsExactly(1);
  }

  @Test
  void completesAnInheritedReassignmentThatAddsAndRemovesOneReplica() {
    reassign(1, 2, 3, 4);
    controller.startNewEpoch(
        new PartitionChangeRecordBuilder()
            .setTopicId(controller.getTopic("a").id())
            .setPartitionId(0)
            .setRemovingReplicas(new int[] {4})
            .build());

    assertThat(describePartition()).isEqualTo("replicas=[1, 2, 3] adding=[] removing=[] leader=1");
  }

  @Test
  void removesALeaderOnlyAtItsProposal() {
    registerHandover(1);
    reassign(2, 3);
    controller.startNewEpoch();
    controller.electLeader(0, "a");
    assertThat(describePartition()).isEqualTo("replicas=[2, 3, 1] adding=[] removing=[1] leader=1");

    assertThat(controller.alterIsr(controller.buildIsrChange("a", 1, 2, 3)))
        .isEqualTo(ErrorCode.NEW_LEADER_ELECTED);
    assertThat(describePartition()).isEqualTo("replicas=[2, 3] adding=[] removing=[] leader=2");
  }

  @Test
  void removesALeaderThatFailsBeforeItsProposal() {
    registerHandover(1);
    reassign(3);
    controller.alterIsr(controller.buildIsrChange("a", 1, 3));
    assertThat(controller.getPartition("a").leader()).isOne();

    controller.killBrokers(1);
    assertThat(describePartition()).isEqualTo("replicas=[3] adding=[] removing=[] leader=3");
  }

  @Test
  void removesALeaderWithoutTheHandoverFeatureAtOnce() {
    reassign(2, 3);
    assertThat(describePartition()).isEqualTo("replicas=[2, 3] adding=[] removing=[] leader=2");
  }

  @Test
  void cancellationRemovesAnAddedLeaderOnlyAtItsProposal() {
    registerHandover(4);
    reassign(4, 5, 3);
    controller.alterIsr(controller.buildIsrChange("a", 1, 2, 3, 4));
    controller.electLeader(0, "a");
    assertThat(send(true, null)).isEqualTo(ErrorCode.NONE);
    // A stock successor never completes while a replica is both adding and removing.
    String expectedState = "replicas=[3, 1, 2, 4] adding=[] removing=[4] leader=4";
    assertThat(describePartition()).isEqualTo(expectedState);
    assertThat(send(true, null)).isEqualTo(ErrorCode.NO_REASSIGNMENT_IN_PROGRESS);
    assertThat(describePartition()).isEqualTo(expectedState);

    controller.alterIsr(controller.buildIsrChange("a", 1, 2, 3, 4));
    assertThat(describePartition()).isEqualTo("replicas=[3, 1, 2] adding=[] removing=[] leader=3");
  }

  // Expected to fail: journal/bugs/replication/R-009-acks-one-backlog.md
  @Test
  void repeatedCancellationAfterAnOriginalReplicaHasFailedKeepsTheFirst() {
    registerHandover(4);
    reassign(4, 5, 3);
    controller.alterIsr(controller.buildIsrChange("a", 1, 2, 3, 4));
    controller.electLeader(0, "a");
    assertThat(send(true, null)).isEqualTo(ErrorCode.NONE);
    controller.killBrokers(1);

    send(true, null);
    int[] removingIds = controller.getPartition("a").removingReplicas();

    assertThatThrownBy(() -> assertThat(removingIds).containsExactly(4))
        .isInstanceOf(AssertionError.class);
  }

  // journal/bugs/migration/M-1141-inherited-removal-cannot-be-cancelled.md
  @Test
  void cancelsAnInheritedRemovalOfTheFirstReplica() {
    registerHandover(1);
    controller.killBrokers(3);
    // Stock's state after the targets [2, 3] and [1, 2, 3].
    controller.startNewEpoch(
        new PartitionChangeRecordBuilder()
            .setTopicId(controller.getTopic("a").id())
            .setPartitionId(0)
            .setRemovingReplicas(new int[] {1})
            .build());

    assertThat(send(true, null)).isEqualTo(ErrorCode.NONE);
    assertThat(describePartition()).isEqualTo("replicas=[1, 2, 3] adding=[] removing=[] leader=1");
  }

  @Test
  void cancelsARequestedRemovalOfTheLeaderAfterAReplicaHasFailed() {
    registerHandover(1);
    reassign(2, 3);
    controller.killBrokers(2);

    assertThat(send(true, null)).isEqualTo(ErrorCode.NONE);
    assertThat(describePartition()).isEqualTo("replicas=[2, 3, 1] adding=[] removing=[] leader=1");
  }

  @Test
  void retainsAReplicaThatAStockControllerStillListsAsRemoving() {
    reassign(4, 2, 3);
    // Stock's record for the new target [1, 2, 3, 4].
    controller.startNewEpoch(
        new PartitionChangeRecordBuilder()
            .setTopicId(controller.getTopic("a").id())
            .setPartitionId(0)
            .setReplicas(new int[] {1, 2, 3, 4})
            .setDirectories(Stream.of(1, 2, 3, 4).map(id -> getDirectoryId(id, 0)).toList())
            .build());

    assertThat(describePartition())
        .isEqualTo("replicas=[1, 2, 3, 4] adding=[4] removing=[] leader=1");
  }

  @Test
  void refusesACancellationThatRemovesTheLeaderWithoutAHandover() {
    registerHandover(4);
    reassign(4, 5, 3);
    controller.alterIsr(controller.buildIsrChange("a", 1, 2, 3, 4));
    controller.killBrokers(1);
    assertThat(send(true, null)).isEqualTo(ErrorCode.INVALID_REPLICA_ASSIGNMENT);

    reassign(2, 3);
    controller.alterIsr(controller.buildIsrChange("a", 2, 3, 4));
    assertThat(describePartition()).isEqualTo("replicas=[2, 3] adding=[] removing=[] leader=2");
  }

  @Test
  void thirdReplicaDeletesOnlyTheMinimumIsrThatAnEarlierReleaseHasSet() {
    List<String> names = List.of("automatic", "explicit", "grown-by-stock");
    names.forEach(name -> controller.createTopic(name, 1, 2));
    controller.startNewEpoch(
        new ConfigRecord(ConfigResource.BROKER, "", "towline.two.replica.min.isr.enable", "true"),
        createMinIsrRecord("a"),
        createMinIsrRecord("automatic"),
        createMinIsrRecord("explicit"),
        createMinIsrRecord("grown-by-stock"));
    controller.commitRecords(createMinIsrRecord("explicit"));
    controller.startNewEpoch(
        new PartitionChangeRecordBuilder()
            .setTopicId(controller.getTopic("grown-by-stock").id())
            .setPartitionId(0)
            .setReplicas(new int[] {1, 2, 3})
            .setDirectories(
                List.of(getDirectoryId(1, 0), getDirectoryId(2, 0), getDirectoryId(3, 0)))
            .build());
    controller.reassignPartition("automatic", 1, 3);
    assertThat(Integer.parseInt(findMinIsr("automatic"))).isOne();

    controller.reassignPartition("automatic", 1, 2, 3);
    controller.reassignPartition("explicit", 1, 2, 3);

    assertThat(names.stream().map(this::findMinIsr)).containsExactly(null, "1", null);
    assertThat(findMinIsr("a")).isEqualTo("1");
  }

  private static ConfigRecord createMinIsrRecord(String topicName) {
    return new ConfigRecord(ConfigResource.TOPIC, topicName, "min.insync.replicas", "1");
  }

  private @Nullable String findMinIsr(String topicName) {
    return controller
        .getImage()
        .configs()
        .get(ConfigResource.ofTopic(topicName))
        .get("min.insync.replicas");
  }

  private void registerHandover(int brokerId) {
    controller.startBroker(
        controller
            .beginRegistration(brokerId)
            .setIncarnationId(controller.getBroker(brokerId).incarnationId())
            .setFeatures(PeerFeature.LEADER_HANDOVER.appendTo(Feature.getSupportedRanges()))
            .build());
  }
}
