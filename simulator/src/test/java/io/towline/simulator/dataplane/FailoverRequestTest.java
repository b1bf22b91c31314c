package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.extension.LeaseGrant;
import io.towline.protocol.extension.MassFailoverNotice;
import io.towline.protocol.extension.ReservedValues;
import io.towline.protocol.message.cluster.AlterPartitionRequest;
import io.towline.protocol.message.cluster.BrokerHeartbeatResponseBuilder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Broker 1 leads three partitions, of which only partition 0 has records. */
class FailoverRequestTest {
  private final ScriptedCluster cluster;
  private final List<Integer> requestedIndexes = new ArrayList<>();

  FailoverRequestTest() throws IOException {
    cluster = ScriptedCluster.createWithTopic(3);
    cluster.alterPartitionListener =
        request ->
            request.topics().getFirst().partitions().stream()
                .filter(proposal ->
                    proposal.partitionEpoch() == ReservedValues.FAILOVER_PARTITION_EPOCH)
                .map(AlterPartitionRequest.Partition::partitionIndex)
                .forEach(requestedIndexes::add);
    cluster.writeAndCommit("a");
  }

  @Test
  void namesTheActivePartitionOfASilentLeaderOnceInAMassFailover() {
    cluster.getBroker(1).isIsolated = true;
    cluster.runFor(600);
    receiveHeartbeatResponse(/* isMassFailover= */ false);
    assertThat(requestedIndexes).isEmpty();

    receiveHeartbeatResponse(/* isMassFailover= */ true);
    receiveHeartbeatResponse(/* isMassFailover= */ true);

    assertThat(requestedIndexes).containsExactly(0);
  }

  @Test
  void namesNoPartitionWhoseLeaderHasJustResponded() {
    cluster.writeAndCommit("b");

    receiveHeartbeatResponse(/* isMassFailover= */ true);

    assertThat(requestedIndexes).isEmpty();
  }

  @Test
  void namesNoPartitionOfAnIdleLeaderThatHasRespondedSinceTheFailure() {
    receiveHeartbeatResponse(/* isMassFailover= */ true);
    cluster.writeAndCommit("b");

    for (int count = 0; count < 5; count++) {
      receiveHeartbeatResponse(/* isMassFailover= */ true);
    }

    assertThat(requestedIndexes).isEmpty();
  }

  private void receiveHeartbeatResponse(boolean isMassFailover) {
    ScriptedBroker follower = cluster.getBroker(2);
    var grant =
        LeaseGrant.create(600, true, false)
            .encode(new BrokerHeartbeatResponseBuilder().setIsFenced(false).build());
    follower
        .getPlane()
        .getReplicas()
        .getBroker()
        .getLease()
        .applyResponse(
            new MassFailoverNotice(grant, isMassFailover).encode(),
            follower.getScheduler().getNowMs(),
            2_000);
    cluster.runFor(300);
  }
}
