package io.towline.simulator.dataplane;

import static io.towline.simulator.dataplane.Batches.createBatch;
import static io.towline.simulator.dataplane.FullDiskTest.getStore;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.ErrorCode;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** See journal/bugs/replication/R-649-stalled-follower-is-not-timed.md. */
class PendingRecordTest {
  /** Longer than the stall timeout, and much shorter than {@link ScriptedCluster#MAX_LAG_MS}. */
  private static final int STALL_MS = 1_000;

  private final ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
  private final ScriptedBroker leader = cluster.getBroker(1);
  private final ScriptedBroker follower = cluster.getBroker(3);

  PendingRecordTest() throws IOException {
    cluster.writeAndCommit("a");
  }

  @Test
  void removesAFollowerThatStallsBetweenTwoPendingBatches() throws IOException {
    follower.isDiskStalled = true;
    var first = leader.produce(-1, createBatch("b"));
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(follower.readLog()).containsExactly("a", "b");
    var second = leader.produce(-1, createBatch("c"));
    getStore(follower).commit();

    cluster.runFor(STALL_MS);

    assertThat(first).isDone();
    assertThat(cluster.awaitError(second)).isEqualTo(ErrorCode.NONE);
    assertThat(cluster.getPartition().isr()).containsExactly(1, 2);
  }

  @Test
  void removesAFollowerThatStallsAtARecordThatTheLeaderHasInherited() throws IOException {
    follower.shutDown();
    var _ = leader.produce(-1, createBatch("b"));
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    // The follower fetches in the new epoch, and stalls at the record that it receives.
    follower.responseEditor =
        response -> {
          follower.isDiskStalled |=
              response.records() != null && response.records().sizeBytes() > 0;
          return response;
        };
    cluster.electLeader(2, 1, 2, 3);
    cluster.start(3);

    cluster.runFor(STALL_MS);

    assertThat(follower.getReplica(0).getLog().getDurableEndOffset()).isOne();
    assertThat(cluster.getBroker(2).getReplica(0).getLog().getHighWatermark()).isEqualTo(2);
  }
}
