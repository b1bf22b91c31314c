package io.towline.controller.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.controller.ControllerFixture;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionCondition;
import io.towline.metadata.Topic;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.topic.ElectLeadersRequest;
import io.towline.protocol.message.topic.ElectLeadersResponse;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.metadata.PartitionChangeRecordBuilder;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaderElectionTest {
  private ControllerFixture controller = createController(MetadataVersion.LATEST, Map.of());

  private static ControllerFixture createController(
      MetadataVersion version, Map<String, String> settings) {
    var controller = new ControllerFixture(version, settings).startBrokers(1, 2, 3);
    controller.createTopic("a", 1, 2, 3);
    return controller;
  }

  private String describePartition() {
    Partition partition = controller.getPartition("a");
    return "leader=%d isr=%s elr=%s last=%s recovery=%d"
        .formatted(
            partition.leader(),
            Arrays.toString(partition.isr()),
            Arrays.toString(partition.elr()),
            Arrays.toString(partition.lastKnownElr()),
            partition.leaderRecoveryState());
  }

  @Test
  void replicasThatLeaveBelowTheMinimumIsrStayEligible() {
    controller.killBrokers(3, 2, 1);
    assertThat(describePartition()).isEqualTo("leader=-1 isr=[] elr=[2, 1] last=[1] recovery=0");
    controller.restartBrokerCleanly(3);
    assertThat(controller.getPartition("a").hasLeader()).isFalse();
    controller.restartBrokerCleanly(2);
    assertThat(describePartition()).isEqualTo("leader=2 isr=[2] elr=[1] last=[] recovery=0");
    controller.alterIsr(controller.buildIsrChange("a", 2, 3));
    assertThat(describePartition()).isEqualTo("leader=2 isr=[2, 3] elr=[] last=[] recovery=0");
  }

  @ParameterizedTest
  @CsvSource({"2, [2]", "3, '[3, 2]'"})
  void shutdownOfTheLastInSyncReplicaKeepsItsBacklog(String minIsr, String expectedElr) {
    controller.createTopic("committed", 1, 2, 3);
    controller.commitRecords(
        new ConfigRecord(ConfigResource.TOPIC, "a", "min.insync.replicas", minIsr));
    controller.killBrokers(3, 2);
    controller.restartBrokerCleanly(2);
    controller.restartBrokerCleanly(3);
    controller.brokerLogs.setLog(2, 0, 1, 0);
    controller.brokerLogs.setLog(3, 0, 1, 0);

    stopWithBacklog(1);

    assertThat(controller.getPartition("committed").leader()).isEqualTo(2);
    assertThat(controller.compareLogs("a")).isEqualTo(Partition.NO_LEADER);
    controller.killBrokers(1);
    controller.restartBrokerCleanly(1);
    assertThat(describePartition())
        .isEqualTo("leader=1 isr=[1] elr=%s last=[] recovery=1", expectedElr);

    // The restarted process does not know that it has a backlog.
    controller.call(controller.beginHeartbeat(1).setWantShutDown(true).build());
    assertThat(controller.getPartition("a").hasLeader()).isFalse();
  }

  @Test
  void crashOfALeaderThatHasReturnedWithItsBacklogElectsAnEligibleReplica() {
    controller.killBrokers(3, 2);
    stopWithBacklog(1);
    controller.killBrokers(1);
    controller.restartBrokerCleanly(1);

    controller.killBrokers(1);
    controller.restartBrokerCleanly(2);

    assertThat(describePartition()).isEqualTo("leader=2 isr=[2] elr=[1] last=[] recovery=0");
  }

  @Test
  void backlogKeepsTheOthersEligibleForTheLossOfItsDisk() {
    controller.killBrokers(3, 2);
    stopWithBacklog(1);
    // With only its last leader in the ELR, a stock successor would elect that one without its
    // disk.
    assertThat(controller.getPartition("a").elr()).containsExactlyInAnyOrder(1, 2);

    controller.killBrokers(1);
    controller.startNewEpoch();
    controller.restartBrokerCleanly(2);
    assertThat(controller.getPartition("a").hasLeader()).isFalse();

    controller.startBrokers(1);
    assertThat(describePartition()).isEqualTo("leader=2 isr=[2] elr=[] last=[] recovery=0");
  }

  @Test
  void shutdownBelowTheMinimumIsrKeepsTheBacklogThatASuccessorInherits() {
    controller.commitRecords(
        new ConfigRecord(ConfigResource.TOPIC, "a", "min.insync.replicas", "3"));
    controller.killBrokers(3);

    stopWithBacklog(1);

    assertThat(describePartition()).isEqualTo("leader=2 isr=[2] elr=[3, 1] last=[] recovery=1");

    controller.call(controller.beginHeartbeat(2).setWantShutDown(true).build());
    controller.restartBrokerCleanly(3);
    assertThat(controller.getPartition("a").hasLeader()).isFalse();
  }

  @Test
  void lastLeaderThatLostItsDiskIsNotElected() {
    controller.killBrokers(3, 2, 1);
    controller.startBrokers(1);
    assertThat(describePartition()).isEqualTo("leader=-1 isr=[] elr=[2] last=[1] recovery=0");
    controller.restartBrokerCleanly(2);
    assertThat(controller.getPartition("a").leader()).isEqualTo(2);
  }

  @Test
  void waitsForTheOperatorWhenNoReplicaIsKnownToBeComplete() {
    controller.killBrokers(3, 1, 2);
    controller.startBrokers(1, 2, 3);
    assertThat(describePartition()).isEqualTo("leader=-1 isr=[] elr=[] last=[2] recovery=0");
    var response = controller.submit(new ElectLeadersRequest((byte) 1, null, 0));
    controller.runFor(11_000, 1, 2, 3);
    assertThat(
            controller
                .awaitResponse(response)
                .replicaElectionResults()
                .getFirst()
                .partitionResult()
                .getFirst()
                .errorCode())
        .isZero();
    assertThat(describePartition()).isEqualTo("leader=2 isr=[2] elr=[] last=[] recovery=1");
  }

  @Test
  void electsTheLastKnownLeaderIfConfigured() {
    controller =
        createController(
            MetadataVersion.LATEST,
            Map.of(PartitionSettings.ELECT_LAST_KNOWN_LEADER.name(), "true"));
    controller.killBrokers(3, 1, 2);
    controller.startBrokers(1, 2, 3);
    assertThat(describePartition()).isEqualTo("leader=2 isr=[2] elr=[] last=[] recovery=1");
  }

  @Test
  void soleReplicaLeadsAgainAfterACrash() {
    controller.createTopic("single", 1);
    controller.killBrokers(1);
    controller.startBrokers(1);
    assertThat(controller.getPartition("single").leader()).isEqualTo(1);
  }

  @Test
  void withoutTheElrFeatureTheLastIsrMemberStays() {
    controller = createController(MetadataVersion.V4_0_IV3, Map.of());
    controller.killBrokers(3, 2, 1);
    assertThat(describePartition()).isEqualTo("leader=-1 isr=[1] elr=[] last=[] recovery=0");
    controller.startBrokers(2);
    controller.restartBrokerCleanly(1);
    assertThat(describePartition()).isEqualTo("leader=1 isr=[1] elr=[] last=[] recovery=0");

    controller.killBrokers(1);
    controller.startBrokers(1);
    assertThat(describePartition()).isEqualTo("leader=-1 isr=[1] elr=[] last=[] recovery=1");
  }

  @Test
  void periodicTaskElectsUncleanlyOnceTheTopicAllowsIt() {
    controller =
        createController(
            MetadataVersion.LATEST,
            Map.of(PartitionSettings.UNCLEAN_ELECTION_INTERVAL_MS.name(), "1000"));
    controller.killBrokers(3, 2, 1);
    controller.startBrokers(3);
    controller.commitRecords(
        new ConfigRecord(ConfigResource.TOPIC, "a", "unclean.leader.election.enable", "true"));
    controller.runFor(1_000, 3);
    assertThat(describePartition()).isEqualTo("leader=3 isr=[3] elr=[] last=[] recovery=1");
  }

  @Test
  void partitionThatAQuorumRecoveryHasResetGetsNoAutomaticUncleanElection() {
    controller.killBrokers(3, 2, 1);
    Partition current = controller.getPartition("a");
    var reset =
        new Partition(
            current.replicas(),
            current.directories(),
            BrokerIds.NONE,
            BrokerIds.NONE,
            BrokerIds.NONE,
            BrokerIds.NONE,
            BrokerIds.NONE,
            Partition.NO_LEADER,
            Partition.RECOVERING,
            40_000_000,
            40_000_000);
    controller.commitRecords(
        new ConfigRecord(ConfigResource.TOPIC, "a", "unclean.leader.election.enable", "true"),
        reset.toRecord(controller.getImage().getTopic("a").id(), 0));

    controller.startBrokers(1, 2);
    controller.killBrokers(1);
    controller.startBrokers(1);

    assertThat(describePartition()).isEqualTo("leader=-1 isr=[] elr=[] last=[] recovery=1");
  }

  @Test
  void periodicTaskRestoresPreferredLeadersInSteps() {
    controller =
        createController(
            MetadataVersion.LATEST,
            Map.of(PartitionSettings.IMBALANCE_CHECK_INTERVAL_SECONDS.name(), "1"));
    createImbalancedTopic();
    controller.runFor(1_000);
    assertThat(controller.getImage().countPartitions(PartitionCondition.NOT_ON_PREFERRED_LEADER))
        .isZero();
    assertThat(controller.takeBatches()).allMatch(batch -> batch.size() <= 1_000);
  }

  @Test
  void electionOfAllPartitionsLetsSmallChangesPassAndAnswersAfterItsLastStep() {
    createImbalancedTopic();
    var election = controller.submit(new ElectLeadersRequest((byte) 0, null, 0));
    controller.poll();
    var creation = controller.submit(ControllerFixture.buildCreation("c", 1, 3));
    controller.poll();
    controller.commitBatch();
    controller.commitBatch();
    assertThat(creation).isDone();
    assertThat(election).isNotDone();

    assertThat(
            controller
                .awaitResponse(election)
                .replicaElectionResults()
                .getFirst()
                .partitionResult())
        .hasSize(2_500)
        .allMatch(result -> result.errorCode() == ErrorCode.NONE.code());
    assertThat(controller.getImage().countPartitions(PartitionCondition.NOT_ON_PREFERRED_LEADER))
        .isZero();
  }

  @Test
  void electionFailsWhenLeadershipEndsBetweenItsSteps() {
    createImbalancedTopic();
    var election = controller.submit(new ElectLeadersRequest((byte) 0, null, 0));
    controller.poll();
    controller.loseLeadership();
    assertThat(election.join().errorCode()).isEqualTo(ErrorCode.NOT_CONTROLLER.code());
  }

  /** Creates 2,500 partitions that their second replica leads. */
  private void createImbalancedTopic() {
    controller.call(ControllerFixture.buildCreation("b", 2_500, 3));
    Topic topic = controller.getTopic("b");
    controller.commitRecords(
        IntStream.range(0, 2_500)
            .mapToObj(index ->
                new PartitionChangeRecordBuilder()
                    .setTopicId(topic.id())
                    .setPartitionId(index)
                    .setLeader(topic.requirePartition(index).replicas()[1])
                    .build())
            .toArray(MetadataRecord[]::new));
    // The admission window returns to its minimum.
    controller.runFor(2_000);
    controller.takeBatches();
  }

  @Test
  void electLeadersReportsWhyItCannotElect() {
    assertThat(controller.electLeader(0, "unknown"))
        .isEqualTo(ErrorCode.UNKNOWN_TOPIC_OR_PARTITION);
    assertThat(controller.electLeader(0, "a")).isEqualTo(ErrorCode.ELECTION_NOT_NEEDED);
    assertThat(controller.electLeader(2, "a")).isEqualTo(ErrorCode.INVALID_REQUEST);
    controller.killBrokers(1);
    assertThat(controller.electLeader(0, "a")).isEqualTo(ErrorCode.PREFERRED_LEADER_NOT_AVAILABLE);
    controller.killBrokers(2, 3);
    assertThat(controller.electLeader(1, "a")).isEqualTo(ErrorCode.ELIGIBLE_LEADERS_NOT_AVAILABLE);
  }

  @Test
  void electionOfAllPartitionsListsOnlyThoseThatNeededIt() {
    controller.createTopic("b", 2);
    controller.killBrokers(1);
    controller.restartBrokerCleanly(1);
    controller.alterIsr(controller.buildIsrChange("a", 1, 2, 3));
    assertThat(controller.call(new ElectLeadersRequest((byte) 0, null, 0)).replicaElectionResults())
        .containsExactly(
            new ElectLeadersResponse.Topic(
                "a", List.of(new ElectLeadersResponse.Partition(0, (short) 0, null))));
    assertThat(controller.getPartition("a").leader()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"V3_5_IV2, 1", "V3_6_IV0, 0"})
  void isrShrinkBumpsTheLeaderEpochOnlyInOldVersions(MetadataVersion version, int expectedEpoch) {
    controller = createController(version, Map.of());
    controller.killBrokers(3);
    assertThat(controller.getPartition("a").leaderEpoch()).isEqualTo(expectedEpoch);
  }

  private void stopWithBacklog(int brokerId) {
    controller.call(
        controller
            .beginHeartbeat(brokerId)
            .setWantShutDown(true)
            .setOfflineLogDirs(List.of(controller.getTopic("a").id()))
            .build());
  }
}
