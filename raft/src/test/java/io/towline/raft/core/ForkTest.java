package io.towline.raft.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.Uuid;
import io.towline.protocol.control.ControlRecords;
import io.towline.protocol.message.quorum.BeginQuorumEpochRequest;
import io.towline.raft.core.log.VoterRecords;
import io.towline.raft.core.model.ElectionState;
import io.towline.raft.core.model.Endpoint;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.model.RoleName;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.model.VoterSet;
import io.towline.raft.core.wire.QuorumRequests;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1 has been the only voter since node 2's removal in epoch 2, and leads epoch 5. */
class ForkTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 5, 6})
  void soleVoterHaltsWhenAnotherNodeLeadsIt(int epoch) {
    ScriptedReplica voter = startSoleVoter();

    assertThatThrownBy(() -> voter.call(buildBeginEpoch(3, epoch)))
        .hasMessageContaining("The log is a second history");
  }

  @ParameterizedTest
  @CsvSource({"3, 1", "3, 2", "2, 2", "2, 4"})
  void soleVoterIgnoresALeaderOfItsOwnHistory(int leaderId, int epoch) {
    ScriptedReplica voter = startSoleVoter();

    voter.call(buildBeginEpoch(leaderId, epoch));

    assertThat(voter.getView().role()).isEqualTo(RoleName.LEADER);
  }

  private static ScriptedReplica startSoleVoter() {
    var voter =
        new ScriptedReplica(
            createConfig(1),
            new ElectionState(4, -1, null),
            List.of(buildVotersBatch(0, 2), buildVotersBatch(2, 1)),
            0,
            List.of(),
            List.of());
    voter.waitUntil(() -> voter.getView().role() == RoleName.LEADER);
    assertThat(voter.getView().epoch()).isEqualTo(5);
    return voter;
  }

  private static BeginQuorumEpochRequest buildBeginEpoch(int leaderId, int epoch) {
    return new QuorumRequests(createConfig(leaderId)).buildBeginEpoch(createVoter(1).key(), epoch);
  }

  private static ByteBuffer buildVotersBatch(long offset, int voterCount) {
    List<Voter> voters =
        IntStream.rangeClosed(1, voterCount).mapToObj(ForkTest::createVoter).toList();
    return ControlRecords.buildBatch(
        offset, 2, 0, VoterRecords.createDynamicRecords(new VoterSet(voters)));
  }

  private static Voter createVoter(int nodeId) {
    var endpoint = new Endpoint(ScriptedReplica.LISTENER_NAME, "node" + nodeId, 9093);
    return new Voter(
        new ReplicaKey(nodeId, new Uuid(1, nodeId)), List.of(endpoint), (short) 0, (short) 1);
  }

  private static RaftConfig createConfig(int nodeId) {
    Voter voter = createVoter(nodeId);
    return new RaftConfig(
        "cluster",
        voter.key(),
        voter.endpoints(),
        ScriptedReplica.LISTENER_NAME,
        VoterSet.EMPTY,
        List.of(),
        /* canVote= */ true,
        /* isAutoJoinEnabled= */ false,
        /* isStrict= */ false,
        1 << 20,
        1 << 20,
        1 << 20,
        RaftConfig.Timeouts.DEFAULTS);
  }
}
