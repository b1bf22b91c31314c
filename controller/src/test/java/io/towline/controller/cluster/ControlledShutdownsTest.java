package io.towline.controller.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.controller.ControllerFixture;
import io.towline.metadata.Partition;
import io.towline.protocol.message.cluster.BrokerHeartbeatRequest;
import io.towline.protocol.metadata.BrokerRegistrationChangeRecord;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The shutdowns of stock brokers that have too many partitions for a heartbeat to change. */
class ControlledShutdownsTest {
  private static final int PARTITION_COUNT = 5_000;

  private final ControllerFixture controller = new ControllerFixture().startBrokers(1, 2, 3);

  @BeforeEach
  void createPartitions() {
    controller.call(ControllerFixture.buildCreation("events", PARTITION_COUNT, 3));
    controller.takeRecords();
  }

  @Test
  void answersAHeartbeatWithoutChangingEveryPartitionOfAStoppingBroker() {
    var shutdown = controller.submit(buildShutdown(1));
    var heartbeat = controller.submit(controller.beginHeartbeat(2).build());
    for (controller.poll(); !shutdown.isDone() || !heartbeat.isDone(); controller.poll()) {
      controller.commitBatch();
    }

    assertThat(controller.takeRecords()).hasSizeLessThan(PARTITION_COUNT / 2);
  }

  @Test
  void releasesABrokerOnceAllHaveAppliedItsLastChange() {
    assertThat(controller.call(buildShutdown(1)).shouldShutDown()).isFalse();
    assertThat(countIsrs(1)).isZero();
    long offset = controller.getImage().endOffset() - 1;
    controller.call(controller.beginHeartbeat(2).build());
    controller.call(controller.beginHeartbeat(3).setCurrentMetadataOffset(offset - 1).build());
    assertThat(controller.call(buildShutdown(1)).shouldShutDown()).isFalse();

    controller.call(controller.beginHeartbeat(3).build());
    assertThat(controller.call(buildShutdown(1)).shouldShutDown()).isTrue();
  }

  @Test
  void successorContinuesAShutdownOfWhichOnlyTheBeginningCommitted() {
    controller.startNewEpoch(
        BrokerFencing.beginChange(controller.getBroker(1))
            .setInControlledShutdown(BrokerRegistrationChangeRecord.ENTER_CONTROLLED_SHUTDOWN)
            .build());
    controller.runFor(100, 2, 3);
    assertThat(controller.call(buildShutdown(1)).shouldShutDown()).isFalse();
    assertThat(countIsrs(1)).isZero();

    controller.runFor(100, 2, 3);
    assertThat(controller.call(buildShutdown(1)).shouldShutDown()).isTrue();
  }

  @Test
  void marksTheBacklogOfALeaderWhoseFollowerStopsAtTheSameTime() {
    controller.createTopic("pair", 1, 2);
    var _ = controller.submit(buildShutdown(2));
    controller.call(
        controller
            .beginHeartbeat(1)
            .setWantShutDown(true)
            .setOfflineLogDirs(List.of(controller.getTopic("pair").id()))
            .build());

    Partition partition = controller.getPartition("pair");
    assertThat(partition.isr()).isEmpty();
    assertThat(partition.elr()).containsExactlyInAnyOrder(1, 2);
    assertThat(partition.lastKnownElr()).startsWith(1);
    assertThat(partition.leaderRecoveryState()).isEqualTo(Partition.RECOVERING);
  }

  private BrokerHeartbeatRequest buildShutdown(int brokerId) {
    return controller.beginHeartbeat(brokerId).setWantShutDown(true).build();
  }

  private long countIsrs(int brokerId) {
    return controller.getImage().getPartitionsOfBroker(brokerId).stream()
        .filter(entry -> entry.partition().isInIsr(brokerId))
        .count();
  }
}
