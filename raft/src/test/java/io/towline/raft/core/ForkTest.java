package io.towline.raft.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.control.ControlRecords;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.quorum.BeginQuorumEpochRequest;
import io.towline.protocol.message.quorum.BeginQuorumEpochResponse;
import io.towline.protocol.message.quorum.EndQuorumEpochResponse;
import io.towline.protocol.message.quorum.VoteResponse;
import io.towline.protocol.record.RecordBatch;
import io.towline.raft.LogPosition;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.TestBatches;
import io.towline.raft.core.io.DiskTask;
import io.towline.raft.core.log.VoterRecords;
import io.towline.raft.core.model.CommittedVoters;
import io.towline.raft.core.model.ElectionState;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.model.RoleName;
import io.towline.raft.core.model.SnapshotFile;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.model.VoterHistory;
import io.towline.raft.core.model.VoterSet;
import io.towline.raft.core.wire.LeaderHint;
import io.towline.raft.core.wire.QuorumRequests;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1 is the only voter in its own log, and leads epoch 5. */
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

    var response = (BeginQuorumEpochResponse) voter.call(buildBeginEpoch(leaderId, epoch));

    assertThat(LeaderHint.read(response, ScriptedReplica.LISTENER_NAME)).isNull();
    assertThat(voter.getView().role()).isEqualTo(RoleName.LEADER);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void soleVoterThatHasRestartedOnItsSnapshotHaltsWhenAnotherNodeLeadsIt(int epoch) {
    ScriptedReplica voter = restartOnSnapshot(4);

    assertThatThrownBy(() -> voter.call(buildBeginEpoch(3, epoch)))
        .hasMessageContaining("The log is a second history");
  }

  @Test
  void staticSoleVoterHaltsWhenALeaderOfTheGrownQuorumNamesItsKey() {
    var voter =
        new ScriptedReplica(
            createConfig(1, new VoterSet(List.of(createVoter(1)))),
            new ElectionState(4, -1, null),
            List.of(TestBatches.buildBatch(0, 1, "value")),
            0,
            List.of(),
            List.of());
    voter.waitUntil(() -> voter.getView().role() == RoleName.LEADER);

    assertThatThrownBy(() -> voter.call(buildBeginEpoch(3, 3)))
        .hasMessageContaining("The log is a second history");
  }

  @ParameterizedTest
  @CsvSource({"3, true", "3, false", "9, true", "9, false"})
  void soleVoterExchangesNoEpochWithACandidateOfTheGrownQuorum(int epoch, boolean isPreVote) {
    ScriptedReplica voter = restartOnSnapshot(4);

    var response =
        (VoteResponse)
            voter.call(
                new QuorumRequests(createConfig(2))
                    .buildVote(createVoter(1).key(), epoch, new LogPosition(6, 2), isPreVote));

    assertThat(LeaderHint.read(response, ScriptedReplica.LISTENER_NAME)).isNull();
    assertThat(voter.getView().epoch()).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 9})
  void soleVoterExchangesNoEpochWithAResignedLeaderOfTheGrownQuorum(int epoch) {
    ScriptedReplica voter = restartOnSnapshot(4);

    var response =
        (EndQuorumEpochResponse)
            voter.call(
                new QuorumRequests(createConfig(2)).buildEndEpoch(epoch, List.of(), List.of()));

    assertThat(LeaderHint.read(response, ScriptedReplica.LISTENER_NAME)).isNull();
    assertThat(voter.getView().epoch()).isEqualTo(5);
  }

  /** The second candidate is a former leader with uncommitted records. */
  @ParameterizedTest
  @CsvSource({"2, 2", "50, 1"})
  void soleVoterNamesItselfToACandidateThatHasMissedItsRemoval(long endOffset, int lastEpoch) {
    ScriptedReplica voter = startSoleVoter();

    var response =
        (VoteResponse)
            voter.call(
                new QuorumRequests(createConfig(2))
                    .buildVote(
                        createVoter(1).key(), 2, new LogPosition(endOffset, lastEpoch), true));

    assertThat(LeaderHint.read(response, ScriptedReplica.LISTENER_NAME).leaderId()).isOne();
  }

  /** In epoch 5, both histories have a leader with id 1. */
  @ParameterizedTest
  @ValueSource(ints = {2, 5})
  void soleVoterRefusesTheFetchOfANodeOfTheGrownQuorum(int epoch) {
    FetchRequest fetch = buildFetchAfterCommit(epoch, 1, 2, 3);

    var response = (FetchResponse) restartOnSnapshot(4).call(fetch);

    assertThat(response.errorCode()).isEqualTo(ErrorCode.INCONSISTENT_VOTER_SET.code());
    assertThat(response.responses()).isEmpty();
  }

  @Test
  void soleVoterAnswersTheFetchOfANodeThatHasMissedARemoval() {
    var response = (FetchResponse) startSoleVoter().call(buildFetchAfterCommit(2, 2));

    assertThat(LeaderHint.read(response, ScriptedReplica.LISTENER_NAME).leaderId()).isOne();
  }

  @Test
  void soleVoterAfterAForcedRecoveryNamesItselfToTheDiscardedHistory() {
    ScriptedReplica voter = restartOnSnapshot(40_000_000);

    var fetchResponse = (FetchResponse) voter.call(buildFetchAfterCommit(2, 1, 2, 3));
    var beginResponse = (BeginQuorumEpochResponse) voter.call(buildBeginEpoch(3, 2));

    assertThat(LeaderHint.read(fetchResponse, ScriptedReplica.LISTENER_NAME).leaderId()).isOne();
    assertThat(LeaderHint.read(beginResponse, ScriptedReplica.LISTENER_NAME).leaderId()).isOne();
  }

  @Test
  void committedVotersStartAgainAfterAChangeThatWasUndone() {
    ScriptedReplica follower = startFollower(2, 3, 2, 3);
    follower.answerFetch(partition -> partition.setHighWatermark(2));

    follower.answerFetch(partition -> partition.setHighWatermark(6));

    assertThat(follower.listDiskTasks(DiskTask.WriteCommittedVoters.class))
        .extracting(task -> task.voters().start().endOffset())
        .containsExactly(2L, 6L);
  }

  @Test
  void committedVotersStartAgainAtASnapshotBeyondTheStoredRange() {
    CommittedVoters stored = runSoleVoter().withEnd(new LogPosition(99, 4));

    ScriptedReplica voter = startOnSnapshot(4, stored);

    assertThat(voter.getView().committedVoters().start().endOffset()).isEqualTo(100);
  }

  @Test
  void staticVotersAtKraftVersion1AreNoOtherHistory() {
    var voters =
        new VoterSet(List.of(Voter.createStatic(1, createVoter(1).endpoints().getFirst())));

    assertThat(CommittedVoters.hashKeys(new VoterHistory(99, (short) 1, voters, null))).isZero();
  }

  /** Runs a node that has been the only voter since epoch 1, and restarts it on a snapshot. */
  static ScriptedReplica restartOnSnapshot(int snapshotEpoch) {
    return startOnSnapshot(snapshotEpoch, runSoleVoter());
  }

  /** Returns what a new sole voter has stored after its snapshot at offset 100. */
  private static CommittedVoters runSoleVoter() {
    ByteBuffer bootstrap =
        ControlRecords.buildBatch(
            0, 0, 0, ControlRecords.readBatch(RecordBatch.wrap(buildVotersBatch(0, 1))));
    var voter =
        new ScriptedReplica(
            createConfig(1),
            new ElectionState(0, -1, null),
            List.of(),
            0,
            List.of(),
            List.of(bootstrap));
    voter.waitUntil(() -> voter.getView().highWatermark() > 0);
    while (voter.getView().highWatermark() < 100) {
      voter.getCore().append(1, TestBatches.buildBatch(0, 1, "value"));
      voter.poll();
    }
    voter.getCore().handleSnapshotCreated(new SnapshotFile(new LogPosition(100, 1), 1000));
    voter.poll();
    return voter.listDiskTasks(DiskTask.WriteCommittedVoters.class).getLast().voters();
  }

  static ScriptedReplica startOnSnapshot(int snapshotEpoch, CommittedVoters stored) {
    var voter =
        new ScriptedReplica(
            createConfig(1),
            new ElectionState(snapshotEpoch, -1, null),
            List.of(TestBatches.buildBatch(100, snapshotEpoch, "value")),
            100,
            List.of(new SnapshotFile(new LogPosition(100, snapshotEpoch), 1000)),
            List.of(buildVotersBatch(0, 1)),
            stored);
    voter.waitUntil(() -> voter.getView().highWatermark() > 0);
    return voter;
  }

  /** Returns the Fetch of node 2 once it has committed a voter set of each of these sizes. */
  static FetchRequest buildFetchAfterCommit(int epoch, int... voterCounts) {
    ScriptedReplica follower = startFollower(epoch, voterCounts);
    follower.answerFetch(partition -> partition.setHighWatermark(2L * voterCounts.length));
    return (FetchRequest) follower.waitForRequests(FetchRequest.class).getLast().request();
  }

  static ScriptedReplica startFollower(int epoch, int... voterCounts) {
    var batches = new ArrayList<ByteBuffer>();
    for (int voterCount : voterCounts) {
      batches.add(buildVotersBatch(2L * batches.size(), voterCount));
    }
    return new ScriptedReplica(
            createConfig(2), new ElectionState(epoch, 1, null), batches, 0, List.of(), List.of())
        .answerGenerationProbes();
  }

  /** Starts a node that has been the only voter since node 2's removal in epoch 2. */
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
    var endpoint = new RaftEndpoint(ScriptedReplica.LISTENER_NAME, "node" + nodeId, 9093);
    return new Voter(
        new ReplicaKey(nodeId, new Uuid(1, nodeId)), List.of(endpoint), (short) 0, (short) 1);
  }

  private static RaftConfig createConfig(int nodeId) {
    return createConfig(nodeId, VoterSet.EMPTY);
  }

  private static RaftConfig createConfig(int nodeId, VoterSet staticVoters) {
    Voter voter = createVoter(nodeId);
    return new RaftConfig(
        "cluster",
        voter.key(),
        voter.endpoints(),
        ScriptedReplica.LISTENER_NAME,
        staticVoters,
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
