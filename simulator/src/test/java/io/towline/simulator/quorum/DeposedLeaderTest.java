package io.towline.simulator.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.quorum.DescribeQuorumResponse;
import io.towline.protocol.message.quorum.EndQuorumEpochResponse;
import io.towline.raft.core.model.RoleName;
import io.towline.raft.core.wire.QuorumRequests;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A leader confirms that it leads before it answers a client from its own state. */
class DeposedLeaderTest {
  private static final short NO_ERROR = ErrorCode.NONE.code();

  @Test
  void isolatedLeaderDoesNotDescribeTheQuorum() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    QuorumNode deposed = isolateFromVoters(quorum);
    assertThat(describeQuorum(quorum, deposed).errorCode())
        .isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER.code());
  }

  @Test
  void isolatedLeaderDoesNotAcceptATransfer() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    QuorumNode deposed = isolateFromVoters(quorum);
    EndQuorumEpochResponse response =
        quorum.call(
            deposed,
            AdminRequests.buildTransfer(deposed.getView().epoch(), quorum.getLeader().getId()),
            EndQuorumEpochResponse.class);
    assertThat(response.topics().getFirst().partitions().getFirst().errorCode())
        .isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER.code());
  }

  /** On waking it reads Fetch requests that were sent before its successor's election. */
  @Test
  void pausedLeaderDoesNotDescribeTheQuorum() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    QuorumNode deposed = quorum.getLeader();
    quorum.runFor(500);
    deposed.getHost().getProcess().pause();
    quorum.waitUntil(() -> quorum.cluster.getChecker().getLatestLeaderEpoch() > 1);
    quorum.commitRecord();

    var errorCodes = new ArrayList<Short>();
    quorum.cluster.sendRequest(
        deposed,
        QuorumRequests.DESCRIBE_QUORUM,
        response -> errorCodes.add(getPartition((DescribeQuorumResponse) response).errorCode()));
    quorum.runFor(10);
    deposed.getHost().getProcess().resume();
    quorum.waitUntil(() -> !errorCodes.isEmpty());
    assertThat(errorCodes).containsExactly(ErrorCode.NOT_LEADER_OR_FOLLOWER.code());
  }

  @ParameterizedTest
  @EnumSource
  void workingLeaderAnswersWithoutWaitingForATimer(Implementation follower) {
    var quorum =
        new ScriptedQuorum(
            ClusterSpec.create(List.of(Implementation.TOWLINE, Implementation.TOWLINE, follower)));
    QuorumNode leader = quorum.getLeader();
    assertThat(leader.getImplementation()).isEqualTo(Implementation.TOWLINE);
    quorum.getFollowers().getFirst().kill();
    long commitOffset = quorum.commitRecord();
    quorum.runFor(1000);

    long startMs = quorum.getNowMs();
    for (int count = 0; count < 3; count++) {
      DescribeQuorumResponse.Partition described = describeQuorum(quorum, leader);
      assertThat(described.errorCode()).isEqualTo(NO_ERROR);
      assertThat(described.highWatermark()).isEqualTo(commitOffset);
    }
    assertThat(quorum.getNowMs() - startMs).isLessThan(leader.getTimeouts().idleResponseMs());
  }

  /** Returns a leader that only clients can reach, after its successor has committed. */
  private static QuorumNode isolateFromVoters(ScriptedQuorum quorum) {
    QuorumNode deposed = quorum.deposeFirstLeader();
    quorum.network.setLossProbability(message -> {
      List<Integer> ids = List.of(message.sourceId(), message.destinationId());
      return ids.contains(deposed.getId()) && !ids.contains(QuorumCluster.CLIENT_ID) ? 1 : 0;
    });
    quorum.commitRecord();
    assertThat(deposed.getView().role()).isEqualTo(RoleName.LEADER);
    return deposed;
  }

  private static DescribeQuorumResponse.Partition describeQuorum(
      ScriptedQuorum quorum, QuorumNode node) {
    return getPartition(
        quorum.call(node, QuorumRequests.DESCRIBE_QUORUM, DescribeQuorumResponse.class));
  }

  private static DescribeQuorumResponse.Partition getPartition(DescribeQuorumResponse response) {
    return response.topics().getFirst().partitions().getFirst();
  }
}
