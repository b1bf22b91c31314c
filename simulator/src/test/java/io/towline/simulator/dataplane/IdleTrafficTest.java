package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.partition.PartitionReplica;
import io.towline.protocol.metadata.NoOpRecord;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Broker 1 leads, in a cluster of 1,000 registered brokers whose idle polls last 15 s. */
final class IdleTrafficTest {
  private static final int PERIOD_MS = 30_000;

  /** Longer than {@code replica.fetch.wait.max.ms}. */
  private static final int NORMAL_POLL_MS = 600;

  private ScriptedCluster cluster;
  private ScriptedBroker leader;

  @BeforeEach
  void startIdleCluster() throws IOException {
    cluster = new ScriptedCluster(1);
    for (int id = 4; id <= 1_000; id++) {
      cluster.applyRecord(new RegisterBrokerRecordBuilder().setBrokerId(id).build());
    }
    cluster.createTopic(1, 1, 2, 3);
    leader = cluster.getBroker(1);
    cluster.writeAndCommit("first");
    cluster.runFor(2 * NORMAL_POLL_MS);
    leader.followerFetchCount = 0;
  }

  @Test
  void idleFollowersPollRarelyAndStayInSync() {
    cluster.runFor(PERIOD_MS);

    assertThat(leader.followerFetchCount).isEqualTo(4);
    assertThat(cluster.getPartition().isr()).hasSize(3);
    assertThat(cluster.writeAndCommit("second")).isEqualTo(1);
  }

  @Test
  void followerLearnsOfALateCommitWithinANormalPoll() {
    cluster.getBroker(3).isDiskStalled = true;
    cluster.controller.isUnreachable = true;
    var _ = leader.produce(-1, Batches.createBatch("second"));
    cluster.runFor(2 * NORMAL_POLL_MS);
    PartitionReplica follower = cluster.getBroker(2).getReplica(0);
    assertThat(follower.getLog().getHighWatermark()).isEqualTo(1);

    cluster.getBroker(3).isDiskStalled = false;
    cluster.runFor(NORMAL_POLL_MS);
    assertThat(follower.getLog().getHighWatermark()).isEqualTo(2);
  }

  @Test
  void followerThatIsRemovedDuringAnIdlePollRejoins() {
    cluster.applyRecord(cluster.buildChange().setIsr(new int[] {1, 3}).build());
    cluster.runFor(4 * NORMAL_POLL_MS);

    assertThat(cluster.getPartition().isr()).hasSize(3);
  }

  @Test
  void changeThatKeepsTheEpochAndTheMembersEndsNoPoll() {
    cluster.applyRecord(cluster.buildChange().setIsr(new int[] {1, 3, 2}).build());
    cluster.runFor(4 * NORMAL_POLL_MS);

    assertThat(leader.followerFetchCount).isZero();
  }

  @Test
  void leaderThatAppliesMetadataConfirmsRarely() {
    cluster.fetchAsConsumer(1, 0);
    for (int elapsedMs = 0; elapsedMs < PERIOD_MS; elapsedMs += 500) {
      cluster.applyRecord(new NoOpRecord());
      cluster.runFor(500);
    }

    assertThat(leader.followerFetchCount).isBetween(4, 10);
  }

  @Test
  void leaderWithoutNewMetadataConfirmsEverySecond() {
    cluster.fetchAsConsumer(1, 0);
    cluster.runFor(PERIOD_MS);

    assertThat(leader.followerFetchCount).isGreaterThanOrEqualTo(2 * (PERIOD_MS / 1_000 - 1));
  }
}
