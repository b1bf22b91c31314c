package io.towline.controller.partition;

import static io.towline.metadata.TopicNames.TRANSACTION_STATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.controller.ControllerFixture;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.extension.BrokerCondition;
import io.towline.protocol.extension.FullDirectories;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.message.topic.ElectLeadersRequest;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Broker 1 is stock, and coordinates transactions only if no Towline broker is in the ISR. */
class CoordinatorRankingTest {
  private static final int[] ALL_IDS = {1, 2, 3, 4, 5};

  private final ControllerFixture controller = new ControllerFixture().startBrokers(1);

  CoordinatorRankingTest() {
    var random = new SplittableRandom(1);
    for (int brokerId = 2; brokerId <= ALL_IDS.length; brokerId++) {
      controller.conditions.put(brokerId, BrokerCondition.NORMAL);
      controller.startBroker(
          controller
              .beginRegistration(brokerId)
              .setIncarnationId(IncarnationIds.generateWithLeases(random))
              .build());
    }
    controller.runFor(1_000, ALL_IDS);
  }

  private void createTopics(int... replicas) {
    controller.createTopic(TRANSACTION_STATE, replicas);
    controller.createTopic("events", replicas);
  }

  private void assertLeaders(int coordinatorId) {
    assertThat(controller.getPartition(TRANSACTION_STATE).leader()).isEqualTo(coordinatorId);
    assertThat(controller.getPartition("events").leader()).isOne();
  }

  @Test
  void creationAndPreferredElectionsSkipAStockBroker() {
    createTopics(1, 2, 3);
    assertThat(controller.electLeader(0, TRANSACTION_STATE))
        .isEqualTo(ErrorCode.ELECTION_NOT_NEEDED);
    assertThat(controller.call(new ElectLeadersRequest((byte) 0, null, 0)).replicaElectionResults())
        .isEmpty();
    controller.runFor(310_000, ALL_IDS);
    assertLeaders(2);
  }

  @Test
  void preferredElectionBetweenStockBrokersChoosesATowlineOne() {
    controller.startBrokers(6);
    controller.createTopic(TRANSACTION_STATE, 6);
    controller.reassignPartition(TRANSACTION_STATE, 1, 6, 2);
    controller.alterIsr(controller.buildIsrChange(TRANSACTION_STATE, 1, 6, 2));

    controller.electLeader(0, TRANSACTION_STATE);

    assertThat(controller.getPartition(TRANSACTION_STATE).leader()).isEqualTo(2);
  }

  @Test
  void failoverElectsAStockBrokerLast() {
    createTopics(2, 1, 3);
    controller.killBrokers(2);
    assertLeaders(3);
    controller.killBrokers(3);
    assertLeaders(1);
  }

  @Test
  void suspicionSkipsAStockBroker() {
    createTopics(2, 1, 3);
    controller.runFor(2_000, 1, 3, 4, 5);
    assertLeaders(3);
  }

  @Test
  void fullDiskSkipsAStockBroker() {
    createTopics(2, 1, 3);
    controller.fullDirectories.put(
        2, new FullDirectories(Set.of(ControllerFixture.getDirectoryId(2, 0))));
    controller.runFor(2_000, ALL_IDS);
    assertLeaders(3);
  }
}
