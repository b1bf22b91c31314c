package io.towline.raft.fanout;

import static io.towline.raft.TestBatches.buildBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.Uuid;
import io.towline.protocol.extension.FetchKind;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.raft.LogPosition;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.fetch.FetchCall;
import io.towline.raft.core.fetch.FetchPolicy;
import io.towline.raft.core.model.ElectionState;
import io.towline.raft.core.model.LogTail;
import io.towline.raft.core.model.LogView;
import io.towline.raft.core.model.QuorumView;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.RecoveryPhase;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.model.RoleName;
import io.towline.raft.core.model.VoterHistory;
import io.towline.raft.core.model.VoterSet;
import io.towline.storage.EpochCache;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SmallReplyCacheTest {
  private static final List<RaftEndpoint> ENDPOINTS =
      List.of(
          new RaftEndpoint("FIRST", "localhost", 1), new RaftEndpoint("SECOND", "localhost", 2));
  private static final FetchPolicy POLICY =
      new FetchPolicy(
          new RaftConfig(
              "cluster",
              new ReplicaKey(1, Uuid.ZERO),
              ENDPOINTS,
              "FIRST",
              VoterSet.EMPTY,
              List.of(),
              true,
              false,
              false,
              1000,
              1000,
              1000,
              RaftConfig.Timeouts.DEFAULTS));

  private final QuorumView view = createView(3);
  private final SmallReplyCache cache = new SmallReplyCache(POLICY);
  private final FetchResponse first =
      cache.getResponse(view, createCall(100, 18, "FIRST", 0, 1000), 3);

  @Test
  void observersAtOneOffsetShareTheReply() {
    assertThat(cache.getResponse(view, createCall(101, 18, "FIRST", 0, 1000), 3)).isSameAs(first);
  }

  @ParameterizedTest
  @CsvSource({
    "16, FIRST, 0, 1000, 3",
    "18, SECOND, 0, 1000, 3",
    "18, FIRST, 1, 1000, 3",
    "18, FIRST, 0, 1, 3",
    "18, FIRST, 0, 1000, 2"
  })
  void differentCallGetsItsOwnReply(
      int version, String listenerName, long fetchOffset, int maxBytes, long toOffset) {
    FetchCall call = createCall(101, version, listenerName, fetchOffset, maxBytes);

    assertThat(cache.getResponse(view, call, toOffset))
        .isNotEqualTo(first)
        .isEqualTo(new SmallReplyCache(POLICY).getResponse(view, call, toOffset));
  }

  @Test
  void newViewGetsItsOwnReply() {
    FetchResponse response =
        cache.getResponse(createView(4), createCall(100, 18, "FIRST", 0, 1000), 3);

    assertThat(response.responses().getFirst().partitions().getFirst().highWatermark())
        .isEqualTo(4);
  }

  private static FetchCall createCall(
      int nodeId, int version, String listenerName, long fetchOffset, int maxBytes) {
    return new FetchCall(
        (short) version,
        listenerName,
        "cluster",
        true,
        new ReplicaKey(nodeId, Uuid.ZERO),
        1,
        new LogPosition(fetchOffset, 1),
        fetchOffset,
        maxBytes,
        500,
        /* committedVoters= */ null,
        FetchKind.REPLICA);
  }

  private static QuorumView createView(long highWatermark) {
    LogTail tail = LogTail.EMPTY;
    for (long offset = 0; offset < highWatermark; offset++) {
      tail = tail.append(offset, offset + 1, buildBatch(offset, 1, "value"));
    }
    return new QuorumView(
        RoleName.LEADER,
        new ElectionState(1, 1, null),
        ENDPOINTS,
        true,
        false,
        highWatermark,
        new LogView(0, new LogPosition(highWatermark, 1), EpochCache.EMPTY, List.of(), tail),
        VoterHistory.createStatic(VoterSet.EMPTY),
        /* committedVoters= */ null,
        true,
        RecoveryPhase.CURRENT,
        null,
        /* canReportLog= */ true,
        /* isEpochDurable= */ true,
        /* isElectionStalled= */ false);
  }
}
