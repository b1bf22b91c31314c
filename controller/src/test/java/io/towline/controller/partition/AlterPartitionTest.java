package io.towline.controller.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.controller.ControllerFixture;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.message.cluster.AlterPartitionRequest;
import io.towline.protocol.message.cluster.AlterPartitionRequestBuilder;
import io.towline.protocol.message.cluster.AlterPartitionResponse;
import io.towline.protocol.metadata.RegisterControllerRecordBuilder;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AlterPartitionTest {
  private final ControllerFixture controller = new ControllerFixture().startBrokers(1, 2, 3, 4);

  @BeforeEach
  void createTopic() {
    controller.createTopic("a", 1, 2, 3);
  }

  private static AlterPartitionRequest editRequest(
      AlterPartitionRequest request, UnaryOperator<AlterPartitionRequestBuilder.Partition> editor) {
    AlterPartitionRequest.Topic topic = request.topics().getFirst();
    var proposal =
        editor
            .apply(new AlterPartitionRequestBuilder.Partition(topic.partitions().getFirst()))
            .build();
    return new AlterPartitionRequest(
        request.brokerId(),
        request.brokerEpoch(),
        List.of(new AlterPartitionRequest.Topic(topic.topicId(), List.of(proposal))));
  }

  @Test
  void returnsTheMergedStateAndWritesNothingForAnUnchangedIsr() {
    AlterPartitionResponse.Partition result =
        controller
            .call(controller.buildIsrChange("a", 1, 2))
            .topics()
            .getFirst()
            .partitions()
            .getFirst();
    assertThat(result.isr()).containsExactly(1, 2);
    assertThat(List.of(result.leaderId(), result.leaderEpoch(), result.partitionEpoch()))
        .containsExactly(1, 0, 1);
    controller.takeRecords();
    assertThat(controller.alterIsr(controller.buildIsrChange("a", 1, 2))).isEqualTo(ErrorCode.NONE);
    assertThat(controller.takeRecords()).isEmpty();
  }

  // KAFKA-14154
  @Test
  void epochAheadOfTheControllersMeansNotController() {
    AlterPartitionRequest request = controller.buildIsrChange("a", 1, 2);
    assertThat(controller.alterIsr(editRequest(request, proposal -> proposal.setLeaderEpoch(1))))
        .isEqualTo(ErrorCode.NOT_CONTROLLER);
    assertThat(controller.alterIsr(editRequest(request, proposal -> proposal.setPartitionEpoch(1))))
        .isEqualTo(ErrorCode.NOT_CONTROLLER);
  }

  // KAFKA-13916
  @Test
  void refusesFencedShuttingDownAndRestartedMembers() {
    controller.createTopic("b", 2, 4);
    AlterPartitionRequest withOldEpoch = controller.buildIsrChange("a", 1, 3);
    controller.killBrokers(3);
    assertThat(controller.alterIsr(controller.buildIsrChange("a", 1, 2, 3)))
        .isEqualTo(ErrorCode.INELIGIBLE_REPLICA);
    controller.call(controller.beginHeartbeat(2).setWantShutDown(true).build());
    assertThat(controller.alterIsr(controller.buildIsrChange("a", 1, 2)))
        .isEqualTo(ErrorCode.INELIGIBLE_REPLICA);
    controller.startBrokers(3);
    int partitionEpoch = controller.getPartition("a").partitionEpoch();
    assertThat(
            controller.alterIsr(
                editRequest(withOldEpoch, proposal -> proposal.setPartitionEpoch(partitionEpoch))))
        .isEqualTo(ErrorCode.INELIGIBLE_REPLICA);
  }

  @Test
  void appliedRetryFailsOnItsEpochAndNeverAsIneligible() {
    controller.alterIsr(controller.buildIsrChange("a", 1, 2));
    AlterPartitionRequest expansion = controller.buildIsrChange("a", 1, 2, 3);
    controller.alterIsr(expansion);
    controller.killBrokers(2);
    assertThat(controller.alterIsr(expansion)).isEqualTo(ErrorCode.INVALID_UPDATE_VERSION);
    controller.killBrokers(1);
    assertThat(controller.alterIsr(expansion)).isEqualTo(ErrorCode.FENCED_LEADER_EPOCH);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusedExpansionOfAStockLeaderInvalidatesItsDelayedCopy(boolean hasOnlyThisBuild) {
    var random = new SplittableRandom(1);
    controller.commitRecords(
        new RegisterControllerRecordBuilder()
            .setControllerId(1001)
            .setIncarnationId(
                hasOnlyThisBuild ? IncarnationIds.generate(random) : Uuid.generate(random))
            .build());
    controller.alterIsr(controller.buildIsrChange("a", 1, 2));
    AlterPartitionRequest expansion = controller.buildIsrChange("a", 1, 2, 3);
    controller.call(controller.beginHeartbeat(3).setWantFence(true).build());
    assertThat(controller.alterIsr(expansion)).isEqualTo(ErrorCode.INELIGIBLE_REPLICA);
    // A stock successor accepts the copy unless the partition epoch has risen.
    assertThat(controller.getPartition("a").partitionEpoch()).isEqualTo(hasOnlyThisBuild ? 1 : 2);

    controller.call(controller.beginHeartbeat(3).build());
    assertThat(controller.alterIsr(expansion)).isEqualTo(ErrorCode.INVALID_UPDATE_VERSION);
    assertThat(controller.alterIsr(controller.buildIsrChange("a", 1, 2, 3)))
        .isEqualTo(ErrorCode.NONE);
  }

  @Test
  void refusesADelayedExpansionWhoseRetryAnotherControllerHasRefused() {
    controller.alterIsr(controller.buildIsrChange("a", 1, 2));
    AlterPartitionRequest delayed = controller.buildIsrChange("a", 1, 2, 3);
    controller.call(controller.beginHeartbeat(3).setWantFence(true).build());
    // Another controller leads meanwhile and refuses the retry, which leaves no record.
    controller.startNewEpoch();
    controller.call(controller.beginHeartbeat(3).build());

    assertThat(controller.alterIsr(delayed)).isEqualTo(ErrorCode.INVALID_UPDATE_VERSION);
    assertThat(controller.alterIsr(controller.buildIsrChange("a", 1, 2, 3)))
        .isEqualTo(ErrorCode.NONE);
  }

  @Test
  void refusesMalformedProposals() {
    AlterPartitionRequest valid = controller.buildIsrChange("a", 1);
    for (AlterPartitionRequest request :
        List.of(
            controller.buildIsrChange("a", 2, 3),
            controller.buildIsrChange("a", 1, 4),
            controller.buildIsrChange("a", 1, 1),
            controller.buildIsrChange("a"),
            editRequest(valid, proposal -> proposal.setLeaderRecoveryState((byte) 1)),
            editRequest(valid, proposal -> proposal.setLeaderRecoveryState((byte) 7)),
            new AlterPartitionRequest(2, controller.getBroker(2).epoch(), valid.topics()))) {
      assertThat(controller.alterIsr(request)).isEqualTo(ErrorCode.INVALID_REQUEST);
    }
    assertThat(controller.alterIsr(editRequest(valid, proposal -> proposal.setPartitionIndex(-1))))
        .isEqualTo(ErrorCode.UNKNOWN_TOPIC_OR_PARTITION);
    assertThat(controller.call(new AlterPartitionRequest(1, 0, valid.topics())).errorCode())
        .isEqualTo(ErrorCode.STALE_BROKER_EPOCH.code());
  }

  @Test
  void acceptsVersion2WithoutBrokerEpochs() {
    controller.alterIsr(
        editRequest(
            controller.buildIsrChange("a"), proposal -> proposal.setNewIsr(new int[] {1, 3})));
    assertThat(controller.getPartition("a").isr()).containsExactly(1, 3);
  }

  @Test
  void unchangedIsrOfATowlineLeaderRaisesThePartitionEpoch() {
    controller.startBroker(
        controller
            .beginRegistration(5)
            .setIncarnationId(IncarnationIds.generate(new SplittableRandom(1)))
            .build());
    controller.createTopic("b", 5);

    assertThat(controller.alterIsr(controller.buildIsrChange("b", 5))).isEqualTo(ErrorCode.NONE);
    assertThat(controller.getPartition("b").partitionEpoch()).isOne();
  }
}
