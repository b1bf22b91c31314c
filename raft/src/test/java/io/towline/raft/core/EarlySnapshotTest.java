package io.towline.raft.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.FetchKind;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.raft.LogPosition;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.fetch.FetchCall;
import io.towline.raft.core.fetch.FetchDecision;
import io.towline.raft.core.fetch.FetchPolicy;
import io.towline.raft.core.model.ElectionState;
import io.towline.raft.core.model.LogTail;
import io.towline.raft.core.model.LogView;
import io.towline.raft.core.model.QuorumView;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.RecoveryPhase;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.model.RoleName;
import io.towline.raft.core.model.SnapshotFile;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.model.VoterHistory;
import io.towline.raft.core.model.VoterSet;
import io.towline.storage.EpochCache;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which observers get a snapshot although the leader still has the log. */
class EarlySnapshotTest {
  private static final List<RaftEndpoint> ENDPOINTS =
      List.of(new RaftEndpoint(ScriptedReplica.LISTENER_NAME, "localhost", 1));
  private static final VoterSet VOTERS =
      new VoterSet(List.of(Voter.createStatic(1, ENDPOINTS.getFirst())));

  @ParameterizedTest
  @CsvSource({"18, -1, true", "18, 10, false", "17, -1, false"})
  void leaderOffersASnapshotOnlyToASenderWithoutHighWatermark(
      short version, long highWatermark, boolean isSnapshotExpected) {
    var end = new LogPosition(3_000_000, 1);
    var log =
        new LogView(
            0,
            end,
            EpochCache.EMPTY.assign(1, 0),
            List.of(new SnapshotFile(end, 1000)),
            LogTail.EMPTY);

    FetchDecision decision = decideResponse(log, version, highWatermark, /* isStrict= */ false);

    if (isSnapshotExpected) {
      assertThat(
              ((FetchDecision.Reply) decision)
                  .response()
                  .responses()
                  .getFirst()
                  .partitions()
                  .getFirst()
                  .snapshotId())
          .isEqualTo(new FetchResponse.SnapshotId(end.endOffset(), 1));
    } else {
      assertThat(decision).isEqualTo(new FetchDecision.Serve(end.endOffset()));
    }
  }

  // journal/bugs/quorum/Q-801-returning-zone-downloads-snapshots.md
  @ParameterizedTest
  @CsvSource({"0, false, true", "9, false, true", "10, false, false", "0, true, false"})
  void leaderServesItsLogToASenderFromBeforeItsFirstSnapshotsEpoch(
      long startOffset, boolean isStrict, boolean isLogExpected) {
    var end = new LogPosition(20, 2);
    var log =
        new LogView(
            startOffset,
            end,
            EpochCache.EMPTY.assign(1, 0).assign(2, 10).truncateFromStart(startOffset),
            List.of(new SnapshotFile(end, 100_000_000)),
            LogTail.EMPTY);

    FetchDecision decision = decideResponse(log, (short) 18, -1, isStrict);

    if (isLogExpected) {
      assertThat(decision).isEqualTo(new FetchDecision.Serve(20));
    } else {
      assertThat(FetchPolicy.offersSnapshot(((FetchDecision.Reply) decision).response())).isTrue();
    }
  }

  /** The sender's log ends at offset 10 of epoch 1. */
  @ParameterizedTest
  @CsvSource({"9, 2, true", "9, 40000000, false"})
  void leaderReportsADivergenceThatItsSnapshotWouldHide(
      long epochEndOffset, int nextEpoch, boolean isDivergenceExpected) {
    var end = new LogPosition(20, nextEpoch);
    var log =
        new LogView(
            0,
            end,
            EpochCache.EMPTY.assign(1, 0).assign(nextEpoch, epochEndOffset),
            List.of(new SnapshotFile(end, 1000)),
            LogTail.EMPTY);

    var reply = (FetchDecision.Reply) decideResponse(log, (short) 18, 10, /* isStrict= */ false);

    FetchResponse.Partition answer =
        reply.response().responses().getFirst().partitions().getFirst();
    assertThat(answer.divergingEpoch().endOffset()).isEqualTo(isDivergenceExpected ? 9 : -1);
    assertThat(answer.snapshotId().endOffset()).isEqualTo(isDivergenceExpected ? -1 : 20);
  }

  @ParameterizedTest
  @CsvSource({"1000, 1", "3000000, -1"})
  void runningObserverReportsNoHighWatermarkWhileItIsFarBehind(
      long leaderHighWatermark, long expectedHighWatermark) {
    var observer =
        new ScriptedReplica(
            createConfig(100, /* isStrict= */ false),
            new ElectionState(1, 1, null),
            List.of(),
            0,
            List.of(),
            List.of());
    ByteBuffer batch = new RecordBatchBuilder().append(0, null, ByteBuffer.allocate(1)).build(0, 1);

    observer.answerFetch(
        partition -> partition.setCurrentLeader(new FetchResponse.CurrentLeader(1, 1)));
    observer.answerFetch(partition ->
        partition.setHighWatermark(leaderHighWatermark).setRecords(new Records.Memory(batch)));

    var request = (FetchRequest) observer.waitForRequests(FetchRequest.class).getLast().request();
    assertThat(request.topics().getFirst().partitions().getFirst().highWatermark())
        .isEqualTo(expectedHighWatermark);
  }

  private static FetchDecision decideResponse(
      LogView log, short version, long highWatermark, boolean isStrict) {
    var view =
        new QuorumView(
            RoleName.LEADER,
            new ElectionState(log.end().epoch(), 1, null),
            ENDPOINTS,
            /* isLeaderAvailable= */ true,
            /* hasLeaderContact= */ false,
            log.endOffset(),
            log,
            VoterHistory.createStatic(VOTERS),
            /* committedVoters= */ null,
            true,
            RecoveryPhase.CURRENT,
            null,
            /* canReportLog= */ true,
            /* isEpochDurable= */ true,
            /* isElectionStalled= */ false);
    var call =
        new FetchCall(
            version,
            ScriptedReplica.LISTENER_NAME,
            "cluster",
            true,
            new ReplicaKey(100, Uuid.ZERO),
            log.end().epoch(),
            new LogPosition(10, 1),
            highWatermark,
            1000,
            500,
            /* committedVoters= */ null,
            FetchKind.REPLICA);
    return new FetchPolicy(createConfig(1, isStrict)).decideResponse(view, call, -1, true);
  }

  private static RaftConfig createConfig(int nodeId, boolean isStrict) {
    return new RaftConfig(
        "cluster",
        new ReplicaKey(nodeId, Uuid.ZERO),
        List.of(),
        ScriptedReplica.LISTENER_NAME,
        VOTERS,
        ENDPOINTS,
        /* canVote= */ nodeId == 1,
        /* isAutoJoinEnabled= */ false,
        isStrict,
        1000,
        1000,
        1000,
        RaftConfig.Timeouts.DEFAULTS);
  }
}
