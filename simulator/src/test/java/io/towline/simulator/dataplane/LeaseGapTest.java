package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.ErrorCode;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader's acknowledgements after its lease has expired. */
class LeaseGapTest {
  private final LeaseGapFixture fixture = new LeaseGapFixture();
  private final ScriptedCluster cluster = fixture.cluster;

  LeaseGapTest() throws IOException {}

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acknowledgesNothingInThePredecessorOfARecreatedTopic(boolean renewsLease) {
    fixture.expireLease();
    fixture.recreateTopic();
    if (renewsLease) {
      fixture.renewLease();
    }

    var write = fixture.produce();
    cluster.runFor(900);
    fixture.deliverMetadata();

    assertThat(cluster.awaitError(write)).isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acknowledgesNothingIfAPeerReportsARecreation(boolean isQuorumReachable) {
    fixture.expireLease();
    fixture.recreateTopic();
    fixture.isQuorumReachable = isQuorumReachable;
    fixture.isPeerReachable = true;

    var write = fixture.produce();
    cluster.runFor(3_000);

    assertThat(cluster.awaitError(write)).isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void waitsForPeersIfTheQuorumRefusesTheQuery() {
    fixture.expireLease();
    fixture.recreateTopic();
    fixture.isQueryRefused = true;

    var write = fixture.produce();
    cluster.runFor(600);
    fixture.isPeerReachable = true;
    cluster.runFor(3_000);

    assertThat(cluster.awaitError(write)).isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void queriesTheQuorumAgainAfterAPauseThatBeganInAnOutage() {
    fixture.expireLease();
    fixture.isQuorumReachable = false;
    var outageWrite = fixture.produce();
    cluster.runFor(1_500);
    assertThat(cluster.awaitError(outageWrite)).isEqualTo(ErrorCode.NONE);
    fixture.leader.getScheduler().skipTime(2_000);
    fixture.isQuorumReachable = true;
    fixture.recreateTopic();

    var write = fixture.produce();
    cluster.runFor(900);
    fixture.deliverMetadata();

    assertThat(cluster.awaitError(write)).isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void waitsOnlyOnceWhileTheImageLagsWithoutARecreation() {
    fixture.expireLease();
    fixture.renewLease();
    fixture.leader.isMetadataDelayed = true;
    for (int count = 1; count <= 3; count++) {
      cluster.setTopicConfig("retention.ms", count + "000000000");
    }

    var write = fixture.produce();
    cluster.runFor(1_500);
    assertThat(cluster.awaitError(write)).isEqualTo(ErrorCode.NONE);
    fixture.queryCount = 0;
    cluster.writeAndCommit("c");

    assertThat(fixture.queryCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acknowledgesDuringAQuorumOutage(boolean beginsWithLag) {
    fixture.expireLease();
    fixture.leader.isMetadataDelayed = true;
    for (int count = 1; count <= 3; count++) {
      cluster.setTopicConfig("retention.ms", count + "000000000");
    }
    fixture.isQuorumReachable = beginsWithLag;
    var write = fixture.produce();
    cluster.runFor(100);
    fixture.isQuorumReachable = false;
    cluster.runFor(4_000);

    assertThat(cluster.awaitError(write)).isEqualTo(ErrorCode.NONE);
    cluster.writeAndCommit("c");
  }

  @Test
  void queriesTheQuorumOnceForEachGap() {
    fixture.expireLease();
    fixture.renewLease();
    fixture.queryCount = 0;

    for (int count = 0; count < 3; count++) {
      cluster.writeAndCommit("b");
      cluster.runFor(1_000);
      fixture.renewLease();
    }

    assertThat(fixture.queryCount).isOne();
  }
}
