package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.extension.MatchedEpoch;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Brokers 1 and 2 have an uncommitted record at offset 1, which the isolated broker 3 lacks. */
class MatchedEpochTest {
  private final ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);

  MatchedEpochTest() throws IOException {
    cluster.writeAndCommit("committed");
    cluster.getBroker(3).isIsolated = true;
    var _ = cluster.getBroker(1).produce(-1, Batches.createBatch("inherited"));
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void inheritedRecordCommitsOnlyOnceEachMemberHasSyncedTheEpoch(int stalledId) {
    cluster.getBroker(stalledId).isDiskStalled = true;
    cluster.electLeader(2, 1, 2);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(cluster.getBroker(2).getReplica(0).getLog().getHighWatermark()).isEqualTo(1);

    cluster.getBroker(stalledId).isDiskStalled = false;
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(cluster.getBroker(2).getReplica(0).getLog().getHighWatermark()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicasReportTheirEpochsAfterRestarts(boolean losesPower) throws IOException {
    cluster.electLeader(2, 1, 2);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    cluster.electLeader(-1, 2);

    for (int count = 0; count < 2; count++) {
      for (int brokerId = 1; brokerId <= 3; brokerId++) {
        if (losesPower) {
          cluster.getBroker(brokerId).losePower();
        } else {
          cluster.getBroker(brokerId).shutDown();
        }
        cluster.start(brokerId);
      }
      assertThat(readMatchedEpoch(1)).isEqualTo(new MatchedEpoch(1, /* isLeader= */ false));
      assertThat(readMatchedEpoch(2)).isEqualTo(new MatchedEpoch(1, /* isLeader= */ true));
      assertThat(readMatchedEpoch(3)).isEqualTo(new MatchedEpoch(0, /* isLeader= */ false));
    }
  }

  @Test
  void divergedFollowerHasTheNewEpochOnlyWithItsTruncation() throws IOException {
    ScriptedBroker follower = cluster.getBroker(2);
    follower.isDiskStalled = true;
    cluster.getBroker(3).isIsolated = false;
    cluster.electLeader(3, 2, 3);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(follower.readLog()).containsExactly("committed");
    cluster.electLeader(-1, 3);

    follower.losePower();
    cluster.start(2);

    assertThat(follower.readLog()).containsExactly("committed", "inherited");
    assertThat(readMatchedEpoch(2).epoch()).isZero();
  }

  @Test
  void followerOfAStockLeaderReportsNoEpoch() {
    cluster.registerAsStock(2);
    cluster.electLeader(2, 1, 2);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);

    assertThat(readMatchedEpoch(1)).isEqualTo(MatchedEpoch.UNKNOWN);
  }

  private MatchedEpoch readMatchedEpoch(int brokerId) {
    FetchRequest.Partition probe =
        new FetchRequestBuilder.Partition()
            .setLastFetchedEpoch(1)
            .setFetchOffset(Long.MAX_VALUE)
            .build();
    return MatchedEpoch.decodeValue(
        cluster
            .getBroker(brokerId)
            .getReplica(0)
            .getReads()
            .getLogBounds(probe)
            .lastStableOffset());
  }
}
