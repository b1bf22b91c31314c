package io.towline.simulator.quorum;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.quorum.VoteRequest;
import io.towline.protocol.message.quorum.VoteResponse;
import io.towline.raft.core.fetch.FetchCall;
import io.towline.simulator.engine.SimulatedNetwork;
import org.jspecify.annotations.Nullable;

/** Formats messages as single lines for traces. */
public final class MessageTrace {
  private MessageTrace() {}

  public static String format(SimulatedNetwork.Message message) {
    return "%d->%d %s"
        .formatted(message.sourceId(), message.destinationId(), formatBody(message.body()));
  }

  private static String formatBody(@Nullable Object body) {
    return switch (body) {
      case null -> "connection failure";
      case VoteRequest request -> formatVote(request.topics().getFirst().partitions().getFirst());
      case VoteResponse response when !response.topics().isEmpty() ->
          formatAnswer(response.topics().getFirst().partitions().getFirst());
      case FetchRequest request -> {
        FetchCall call = FetchCall.parse(request, (short) 0, "");
        yield "Fetch id=%d epoch=%d offset=%d lastEpoch=%d"
            .formatted(
                request.getSenderId(), call.epoch(), call.fetchOffset(), call.position().epoch());
      }
      case FetchResponse response when !response.responses().isEmpty() ->
          formatFetched(response.responses().getFirst().partitions().getFirst());
      default -> body.getClass().getSimpleName();
    };
  }

  private static String formatVote(VoteRequest.Partition vote) {
    return "Vote epoch=%d preVote=%b offset=%d lastEpoch=%d"
        .formatted(vote.replicaEpoch(), vote.preVote(), vote.lastOffset(), vote.lastOffsetEpoch());
  }

  private static String formatAnswer(VoteResponse.Partition answer) {
    return "VoteResponse granted=%b epoch=%d leader=%d"
        .formatted(answer.voteGranted(), answer.leaderEpoch(), answer.leaderId());
  }

  private static String formatFetched(FetchResponse.Partition fetched) {
    return "FetchResponse %s epoch=%d leader=%d highWatermark=%d bytes=%d%s%s"
        .formatted(
            ErrorCode.forCode(fetched.errorCode()),
            fetched.currentLeader().leaderEpoch(),
            fetched.currentLeader().leaderId(),
            fetched.highWatermark(),
            fetched.records() == null ? 0 : fetched.records().sizeBytes(),
            fetched.divergingEpoch().epoch() < 0 ? "" : " " + fetched.divergingEpoch(),
            fetched.snapshotId().epoch() < 0 ? "" : " " + fetched.snapshotId());
  }
}
