package io.towline.controller.topic;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.controller.ControllerFixture;
import io.towline.protocol.message.topic.CreatePartitionsRequest;
import io.towline.protocol.metadata.PartitionRecordBuilder;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AddedPartitionEpochTest {
  @ParameterizedTest
  @CsvSource({"7, 0", "30000000, 30000000"})
  void startsAboveEarlierEpochsOnlyAfterARecovery(int existingEpoch, int expectedEpoch) {
    var controller = new ControllerFixture().startBrokers(1);
    controller.createTopic("orders", 1);
    controller.startNewEpoch(
        new PartitionRecordBuilder()
            .setTopicId(controller.getTopic("orders").id())
            .setPartitionId(0)
            .setReplicas(new int[] {1})
            .setIsr(new int[] {1})
            .setLeader(1)
            .setLeaderEpoch(existingEpoch)
            .setPartitionEpoch(existingEpoch)
            .setDirectories(controller.getPartition("orders").directories())
            .build());
    var _ =
        controller.call(
            new CreatePartitionsRequest(
                List.of(new CreatePartitionsRequest.Topic("orders", 2, null)), 0, false));
    assertThat(controller.getTopic("orders").getPartition(1).leaderEpoch())
        .isEqualTo(expectedEpoch);
  }
}
