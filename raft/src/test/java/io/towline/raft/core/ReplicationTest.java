package io.towline.raft.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.Response;
import io.towline.protocol.Uuid;
import io.towline.protocol.control.ControlRecords;
import io.towline.protocol.control.SnapshotFooterRecord;
import io.towline.protocol.control.SnapshotHeaderRecord;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.quorum.FetchSnapshotRequest;
import io.towline.protocol.message.quorum.FetchSnapshotResponse;
import io.towline.protocol.message.quorum.FetchSnapshotResponseBuilder;
import io.towline.protocol.message.quorum.SnapshotId;
import io.towline.protocol.message.quorum.VoteRequest;
import io.towline.protocol.message.quorum.VoteResponse;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.raft.LogPosition;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.fetch.FetchCall;
import io.towline.raft.core.fetch.FetchPolicy;
import io.towline.raft.core.io.DiskTask;
import io.towline.raft.core.model.ElectionState;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.model.RoleName;
import io.towline.raft.core.model.SnapshotFile;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.model.VoterSet;
import io.towline.raft.core.wire.MetadataPartition;
import io.towline.raft.core.wire.QuorumRequests;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One replica against a peer that misbehaves or is slow. */
class ReplicationTest {
  private static final ReplicaKey SECOND = new ReplicaKey(2, Uuid.ZERO);
  private static final ReplicaKey OBSERVER = new ReplicaKey(100, Uuid.ZERO);

  @Test
  void keepsItsEpochWhenAskedToVoteInTheLastPossibleOne() {
    ScriptedReplica leader = startLeader(false);
    var vote =
        new VoteRequest.Partition(
            0, Integer.MAX_VALUE, SECOND.nodeId(), Uuid.ZERO, Uuid.ZERO, 2, 3, false);
    var topic = new VoteRequest.Topic(MetadataPartition.TOPIC_NAME, List.of(vote));

    var response = (VoteResponse) leader.call(new VoteRequest(null, -1, List.of(topic)));

    assertThat(response.topics().getFirst().partitions().getFirst().errorCode())
        .isEqualTo(ErrorCode.INVALID_REQUEST.code());
    assertThat(leader.getView().epoch()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"-1", "3"})
  void keepsItsEpochWhenAResponseNamesTheLastPossibleOne(int leaderId) {
    ScriptedReplica follower = startFollower();

    follower.answerFetch(partition ->
        partition
            .setErrorCode(ErrorCode.FENCED_LEADER_EPOCH.code())
            .setCurrentLeader(new FetchResponse.CurrentLeader(leaderId, Integer.MAX_VALUE)));

    assertThat(follower.getView().epoch()).isOne();
  }

  /** The last observer is from another history, such as a quorum that was formatted again. */
  @ParameterizedTest
  @CsvSource({"1, 1, 2", "100, 1, 9", "100, 7, 2"})
  void adoptsEpochOnlyOfPersistentObserverOfItsOwnHistory(
      int fetchCount, int lastEpoch, int expectedEpoch) {
    ScriptedReplica leader = startLeader(false);
    FetchRequest request =
        new QuorumRequests(createConfig(1, false))
            .buildFetch(OBSERVER, 9, new LogPosition(2, lastEpoch), -1);

    for (int index = 0; index < 100 && leader.getView().epoch() == 2; index++) {
      leader.acknowledge(SECOND, 3);
      if (index < fetchCount) {
        leader.call(request);
      }
      leader.runFor(100);
    }

    assertThat(leader.getView().epoch()).isEqualTo(expectedEpoch);
  }

  /** The listener would otherwise start to serve, and to authorize, after the first response. */
  @Test
  void reportsTheLeadersHighWatermarkWhileItCatchesUp() {
    ScriptedReplica follower = startFollower();

    follower.answerFetch(partition ->
        partition.setHighWatermark(50).setRecords(new Records.Memory(createBatch(2, 1))));
    follower.answerFetch(partition ->
        partition.setHighWatermark(60).setRecords(new Records.Memory(createBatch(3, 1))));

    assertThat(follower.getReportedHighWatermark()).isEqualTo(50);
  }

  @Test
  void retainsOnlyTheLatestMinutesOfASlowlyGrowingLogInMemory() {
    ScriptedReplica leader = startLeader(false);
    for (int second = 0; second < 1200; second++) {
      leader.getCore().append(2, createBatch(0, 0));
      leader.poll();
      leader.acknowledge(SECOND, leader.getView().log().endOffset());
      leader.runFor(1000);
    }
    long endOffset = leader.getView().log().endOffset();
    assertThat(endOffset).isEqualTo(1203);
    assertThat(leader.getView().log().tail().contains(endOffset - 300)).isTrue();
    assertThat(leader.getView().log().tail().contains(endOffset - 610)).isFalse();
  }

  /** KAFKA-12619. */
  @Test
  void doesNotCommitEarlierEpochBeforeItsOwnRecord() {
    ScriptedReplica leader = startLeader(false);

    leader.acknowledge(SECOND, 2);
    assertThat(leader.getView().highWatermark()).isEqualTo(-1);

    leader.acknowledge(SECOND, 3);
    assertThat(leader.getView().highWatermark()).isEqualTo(3);
  }

  @Test
  void lowersMatchOffsetOfVoterThatDiverges() {
    ScriptedReplica leader = startLeader(false);
    leader.setSyncLimit(3);
    leader.getCore().append(2, createBatch(0, 0));
    leader.poll();
    leader.acknowledge(SECOND, 4);

    leader.call(createFetch(SECOND, new LogPosition(9, 1), -1));
    leader.setSyncLimit(Long.MAX_VALUE);
    leader.poll();

    assertThat(leader.getView().highWatermark()).isEqualTo(3);
  }

  /** KAFKA-15100. */
  @Test
  void answersExpiringFetchOnceFromOneState() {
    ScriptedReplica leader = startLeader(false);
    leader.acknowledge(SECOND, 3);
    List<Response> responses =
        leader.submit(createFetch(OBSERVER, new LogPosition(3, 2), 3), (short) 18);
    leader.getCore().append(2, createBatch(0, 0));
    leader.poll();
    assertThat(responses).isEmpty();

    for (long nowMs = 0; nowMs < 500; nowMs += 10) {
      leader.getCore().setTime(nowMs, 0);
    }
    leader.getCore().setTime(500, 0);
    leader.acknowledge(SECOND, 4);
    leader.poll();

    assertThat(responses).hasSize(1);
    FetchResponse.Partition fetched = getPartition(responses.getFirst());
    assertThat(fetched.highWatermark()).isEqualTo(4);
    assertThat(RecordBatch.wrap(fetched.records().toBuffer()).endOffset()).isEqualTo(4);
  }

  /** KAFKA-15100. */
  @Test
  void answersExpiringFetchOnceWhenLeadershipEnds() {
    ScriptedReplica leader = startLeader(false);
    leader.acknowledge(SECOND, 3);
    List<Response> responses =
        leader.submit(createFetch(OBSERVER, new LogPosition(3, 2), 3), (short) 18);
    for (long nowMs = 0; nowMs < 500; nowMs += 10) {
      leader.getCore().setTime(nowMs, 0);
    }
    assertThat(responses).isEmpty();

    leader.getCore().setTime(500, 0);
    leader.call(
        new QuorumRequests(createConfig(SECOND.nodeId(), false))
            .buildVote(new ReplicaKey(1, Uuid.ZERO), 3, new LogPosition(3, 2), false));
    leader.poll();

    assertThat(responses).hasSize(1);
    FetchResponse.Partition refusal = getPartition(responses.getFirst());
    assertThat(refusal.errorCode()).isEqualTo(ErrorCode.FENCED_LEADER_EPOCH.code());
    assertThat(refusal.currentLeader().leaderEpoch()).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"false, 100, true", "true, 100, false", "false, 2, false"})
  void offersSnapshotEarlyOnlyToFarBehindObserver(
      boolean isStrict, int senderId, boolean isOffered) {
    ScriptedReplica leader = startLeader(isStrict);
    // One record spans three million offsets, as after compaction.
    ByteBuffer sparse = createBatch(0, 0).putInt(RecordBatch.LAST_OFFSET_DELTA_INDEX, 3_000_000);
    leader.getCore().append(2, sparse);
    leader.poll();
    LogPosition end = leader.getView().log().end();
    leader.acknowledge(SECOND, end.endOffset());
    leader.getCore().setDeliveryPaused(true);
    leader.getCore().handleSnapshotCreated(new SnapshotFile(end, 12 << 20));

    Response response =
        leader.call(createFetch(new ReplicaKey(senderId, Uuid.ZERO), new LogPosition(3, 2), -1));

    assertThat(getPartition(response).snapshotId().endOffset())
        .isEqualTo(isOffered ? end.endOffset() : -1);
  }

  /** KAFKA-18723. */
  @Test
  void storesNoBatchAboveEpochOfItsRequest() {
    ScriptedReplica follower = startFollower();
    ByteBuffer records =
        ByteBuffer.allocate(1000).put(createBatch(2, 1)).put(createBatch(3, 2)).flip();

    follower.answerFetch(partition -> partition.setRecords(new Records.Memory(records)));

    assertThat(follower.getView().log().end()).isEqualTo(new LogPosition(3, 1));
  }

  /** KAFKA-18723. */
  @Test
  void storesNothingFromCorruptOrDiscontinuousResponse() {
    ScriptedReplica follower = startFollower();
    ByteBuffer corrupt =
        ByteBuffer.allocate(1000).put(createBatch(2, 1)).put(createBatch(3, 1)).flip();
    corrupt.put(corrupt.limit() - 1, (byte) 7);

    for (ByteBuffer records : List.of(corrupt, createBatch(5, 1))) {
      follower.answerFetch(
          partition -> partition.setHighWatermark(9).setRecords(new Records.Memory(records)));
    }

    assertThat(follower.getView().log().endOffset()).isEqualTo(2);
    assertThat(follower.getView().highWatermark()).isEqualTo(-1);
  }

  /** KAFKA-12460. */
  @Test
  void haltsInsteadOfTruncatingCommittedRecords() {
    ScriptedReplica follower = startFollower();
    follower.answerFetch(partition -> partition.setHighWatermark(2));

    assertThatThrownBy(() ->
            follower.answerFetch(
                partition -> partition.setDivergingEpoch(new FetchResponse.DivergingEpoch(1, 1))))
        .hasMessageContaining("truncationOffset=1 < committedOffset=2");
    assertThat(follower.getView().log().endOffset()).isEqualTo(2);
  }

  @Test
  void haltsInsteadOfLoadingSnapshotBelowCommittedRecords() {
    ScriptedReplica follower = startFollower();
    follower.answerFetch(partition -> partition.setHighWatermark(2));

    assertThatThrownBy(() ->
            follower.answerFetch(
                partition -> partition.setSnapshotId(new FetchResponse.SnapshotId(1, 2))))
        .hasMessageContaining("truncationOffset=1 < committedOffset=2");
  }

  @ParameterizedTest
  @CsvSource({"2, 0", "2001, 1"})
  void copiesItsLogBeforeATruncationOnlyAcrossAForcedRecovery(int epoch, int expectedCount) {
    ScriptedReplica follower = start(new ElectionState(epoch, 2, null), false);

    follower.answerFetch(
        partition -> partition.setDivergingEpoch(new FetchResponse.DivergingEpoch(1, 1)));

    assertThat(follower.getView().log().endOffset()).isOne();
    assertThat(follower.listDiskTasks(DiskTask.CopyLog.class)).hasSize(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"2, 0", "2001, 1"})
  void copiesItsLogBeforeASnapshotOnlyAcrossAForcedRecovery(int epoch, int expectedCount) {
    ScriptedReplica follower = start(new ElectionState(epoch, 2, null), false);
    ByteBuffer header =
        ControlRecords.buildBatch(0, epoch, 0, List.of(new SnapshotHeaderRecord((short) 0, 0)));
    ByteBuffer footer =
        ControlRecords.buildBatch(1, epoch, 0, List.of(new SnapshotFooterRecord((short) 0)));
    ByteBuffer bytes =
        ByteBuffer.allocate(header.remaining() + footer.remaining()).put(header).put(footer).flip();
    FetchSnapshotResponse.Partition chunk =
        new FetchSnapshotResponseBuilder.Partition()
            .setSnapshotId(new SnapshotId(9, epoch))
            .setCurrentLeader(new FetchSnapshotResponse.CurrentLeader(2, epoch))
            .setSize(bytes.remaining())
            .setUnalignedRecords(new Records.Memory(bytes))
            .build();

    follower.answerFetch(
        partition -> partition.setSnapshotId(new FetchResponse.SnapshotId(9, epoch)));
    follower.respond(
        follower.waitForRequests(FetchSnapshotRequest.class).getLast(),
        new FetchSnapshotResponse(
            0,
            (short) 0,
            List.of(new FetchSnapshotResponse.Topic(MetadataPartition.TOPIC_NAME, List.of(chunk))),
            List.of()));

    assertThat(follower.getView().log().endOffset()).isEqualTo(9);
    assertThat(follower.listDiskTasks(DiskTask.CopyLog.class)).hasSize(expectedCount);
  }

  @Test
  void haltsInsteadOfLoadingSnapshotFromAfterForcedRecovery() {
    ScriptedReplica follower = startFollower();
    follower.answerFetch(partition -> partition.setHighWatermark(2));

    assertThatThrownBy(() ->
            follower.answerFetch(
                partition -> partition.setSnapshotId(new FetchResponse.SnapshotId(9, 2001))))
        .hasMessageContaining("towline quorum recover");
  }

  @ParameterizedTest
  @CsvSource({
    "40000000, 100, -1, INVALID_REQUEST",
    "40000000, 100, 5, NONE",
    "40000000, 2, -1, INVALID_REQUEST",
    "2000, 100, -1, NONE"
  })
  void haltsAStartingStockNodeWithRecordsThatAForcedRecoveryDiscarded(
      int epoch, int senderId, long highWatermark, ErrorCode expectedError) {
    ScriptedReplica leader = start(new ElectionState(epoch - 1, -1, null), false);
    leader.grantVotes(_ -> true);
    leader.grantVotes(_ -> true);
    var sender = new ReplicaKey(senderId, Uuid.ZERO);

    FetchResponse.Partition answer =
        getPartition(
            leader.call(
                new QuorumRequests(createConfig(1, false))
                    .buildFetch(sender, epoch, new LogPosition(9, 1), highWatermark)));

    assertThat(ErrorCode.forCode(answer.errorCode())).isEqualTo(expectedError);
    assertThat(answer.divergingEpoch()).isEqualTo(new FetchResponse.DivergingEpoch(1, 2));
  }

  /** A stock broker halts on a leader id for which it has no address. */
  @ParameterizedTest
  @CsvSource({"CONTROLLER, 2", "SECOND, -1"})
  void followerNamesItsLeaderOnlyWithAnAddressOnTheListener(String listenerName, int expectedId) {
    ScriptedReplica follower = startFollower();
    follower.poll();
    FetchCall call =
        FetchCall.parse(createFetch(OBSERVER, LogPosition.ORIGIN, -1), (short) 18, listenerName);

    FetchResponse response =
        FetchPolicy.rejectPartition(follower.getView(), call, ErrorCode.NOT_LEADER_OR_FOLLOWER)
            .response();

    assertThat(getPartition(response).currentLeader().leaderId()).isEqualTo(expectedId);
  }

  @Test
  void truncatesOnTheResponseThatHaltsStock() {
    ScriptedReplica follower = startFollower();

    follower.answerFetch(partition ->
        partition
            .setErrorCode(ErrorCode.INVALID_REQUEST.code())
            .setDivergingEpoch(new FetchResponse.DivergingEpoch(1, 1)));

    assertThat(follower.getView().log().endOffset()).isOne();
  }

  @Test
  void suspectsNoLeaderWhileItsResponseIsArriving() {
    ScriptedReplica follower = startFollower();
    // The second empty response selects the suspicion timeout of 500 ms.
    follower.answerFetch(partition -> partition.setHighWatermark(2));
    follower.answerFetch(partition -> partition.setHighWatermark(2));

    follower.setReceivingResponse(true);
    follower.runFor(1500);
    assertThat(follower.getView().hasLeaderContact()).isTrue();

    follower.setReceivingResponse(false);
    follower.poll();
    assertThat(follower.getView().hasLeaderContact()).isFalse();
  }

  /** bitnami/charts#20403. */
  @Test
  void leaderIgnoresElectionOfNodeOutsideStaticVoterSet() {
    ScriptedReplica leader = startLeader(false);
    RaftConfig unknownVoter = createConfig(9, false);

    leader.call(
        new QuorumRequests(unknownVoter)
            .buildVote(new ReplicaKey(1, Uuid.ZERO), 50, LogPosition.ORIGIN, false));

    assertThat(leader.getView().role()).isEqualTo(RoleName.LEADER);
  }

  @Test
  void deniesResumedStockCandidacyWithoutFatalError() {
    ScriptedReplica voter = start(new ElectionState(1, -1, null), false);
    voter.poll();
    VoteRequest request =
        new QuorumRequests(createConfig(2, false))
            .buildVote(new ReplicaKey(1, Uuid.ZERO), 1, new LogPosition(9, 1), false);

    VoteResponse.Partition answer =
        ((VoteResponse) voter.call(request)).topics().getFirst().partitions().getFirst();

    assertThat(answer).isEqualTo(new VoteResponse.Partition(0, (short) 0, -1, 1, false));
  }

  @Test
  void haltsIfItsLeaderLacksTheEpochOfItsFirstSnapshot() {
    var follower =
        new ScriptedReplica(
            createConfig(1, false),
            new ElectionState(9, 2, null),
            List.of(createBatch(5, 7)),
            5,
            List.of(new SnapshotFile(new LogPosition(5, 7), 1)),
            List.of());

    assertThatThrownBy(() ->
            follower.answerFetch(
                partition -> partition.setDivergingEpoch(new FetchResponse.DivergingEpoch(1, 4))))
        .hasMessageContaining("Cannot truncate committed records");
  }

  /** Returns the leader of epoch 2, whose log has two records of epoch 1 and its own first. */
  private static ScriptedReplica startLeader(boolean isStrict) {
    ScriptedReplica replica = start(new ElectionState(1, -1, null), isStrict);
    replica.grantVotes(_ -> true);
    replica.grantVotes(_ -> true);
    return replica;
  }

  private static ScriptedReplica startFollower() {
    return start(new ElectionState(1, 2, null), false);
  }

  private static ScriptedReplica start(ElectionState election, boolean isStrict) {
    return new ScriptedReplica(
            createConfig(1, isStrict),
            election,
            List.of(createBatch(0, 1), createBatch(1, 1)),
            0,
            List.of(),
            List.of())
        .answerGenerationProbes();
  }

  static RaftConfig createConfig(int nodeId, boolean isStrict) {
    List<Voter> voters =
        IntStream.rangeClosed(1, 3)
            .mapToObj(id -> Voter.createStatic(id, createEndpoint(id)))
            .toList();
    return new RaftConfig(
        "cluster",
        new ReplicaKey(nodeId, new Uuid(1, nodeId)),
        List.of(createEndpoint(nodeId)),
        ScriptedReplica.LISTENER_NAME,
        new VoterSet(voters),
        List.of(),
        /* canVote= */ true,
        /* isAutoJoinEnabled= */ false,
        isStrict,
        1 << 20,
        1 << 20,
        1 << 20,
        RaftConfig.Timeouts.DEFAULTS);
  }

  private static RaftEndpoint createEndpoint(int nodeId) {
    return new RaftEndpoint(ScriptedReplica.LISTENER_NAME, "node" + nodeId, 9093);
  }

  private static FetchRequest createFetch(
      ReplicaKey sender, LogPosition position, long highWatermark) {
    return new QuorumRequests(createConfig(1, false))
        .buildFetch(sender, 2, position, highWatermark);
  }

  private static ByteBuffer createBatch(long offset, int epoch) {
    return new RecordBatchBuilder().append(0, null, ByteBuffer.allocate(1)).build(offset, epoch);
  }

  private static FetchResponse.Partition getPartition(Response response) {
    return ((FetchResponse) response).responses().getFirst().partitions().getFirst();
  }
}
