package io.towline.raft.core.wire;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.raft.LogPosition;
import io.towline.raft.core.model.QuorumView;
import io.towline.raft.core.model.VoterSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The response to {@link QuorumRequests#buildProbe}. It always has an error, so no other reader
 * uses the fields in which a Towline voter describes its log.
 *
 * @param logEnd null if the sender's log is not intact, or if the sender does not describe it
 * @param voterSetHash the hash of the voter ids at {@code logEnd}, or -1
 */
public record ProbeAnswer(
    LeaderHint hint, boolean isRecovering, @Nullable LogPosition logEnd, long voterSetHash) {
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Returns null if the whole request was refused. */
  public static @Nullable ProbeAnswer read(FetchResponse response, String listenerName) {
    LeaderHint hint = LeaderHint.read(response, listenerName);
    if (hint == null) {
      return null;
    }
    FetchResponse.Partition partition = response.responses().getFirst().partitions().getFirst();
    FetchResponse.DivergingEpoch end = partition.divergingEpoch();
    return new ProbeAnswer(
        hint,
        partition.errorCode() == ErrorCode.BROKER_NOT_AVAILABLE.code(),
        end.epoch() < 0 ? null : new LogPosition(end.endOffset(), end.epoch()),
        partition.lastStableOffset());
  }

  /** Returns the error {@code response} with the log end and the voter set of {@code view}. */
  public static FetchResponse describeLog(FetchResponse response, QuorumView view) {
    FetchResponse.Topic topic = response.responses().getFirst();
    FetchResponse.Partition partition = topic.partitions().getFirst();
    var described =
        new FetchResponse.Partition(
            partition.partitionIndex(),
            partition.errorCode(),
            partition.highWatermark(),
            /* lastStableOffset= */ hashVoterIds(view.voterSet()),
            partition.logStartOffset(),
            partition.abortedTransactions(),
            partition.preferredReadReplica(),
            partition.records(),
            new FetchResponse.DivergingEpoch(view.log().end().epoch(), view.log().endOffset()),
            partition.currentLeader(),
            partition.snapshotId());
    return new FetchResponse(
        response.throttleTimeMs(),
        response.errorCode(),
        response.sessionId(),
        List.of(new FetchResponse.Topic(topic.topic(), topic.topicId(), List.of(described))),
        response.nodeEndpoints());
  }

  /** Returns whether the sender's log names the same node ids as {@code voterSet}. */
  public boolean hasVoterIds(VoterSet voterSet) {
    return logEnd != null && voterSetHash == hashVoterIds(voterSet);
  }

  /** Returns whether the sender's log names all node ids of {@code voterSet} except one. */
  public boolean lacksOneVoterOf(VoterSet voterSet) {
    return voterSet.listIds().stream().anyMatch(id -> hasVoterIds(voterSet.without(id)));
  }

  /** Returns whether the sender's log names the node ids of {@code voterSet} and one more. */
  public boolean addsOneVoterTo(VoterSet voterSet) {
    long difference = (voterSetHash - hashVoterIds(voterSet)) & Long.MAX_VALUE;
    return logEnd != null && difference == hashVoterId((int) difference);
  }

  private static long hashVoterIds(VoterSet voterSet) {
    return voterSet.listIds().stream().mapToLong(ProbeAnswer::hashVoterId).sum() & Long.MAX_VALUE;
  }

  /** The low 32 bits are {@code nodeId}, so that the difference of two sums shows an added id. */
  private static long hashVoterId(int nodeId) {
    long product = (nodeId + 1L) * HASH_MULTIPLIER;
    long mixed = ((product ^ (product >>> Integer.SIZE)) * HASH_MULTIPLIER) >>> Integer.SIZE;
    return ((mixed << Integer.SIZE) + nodeId) & Long.MAX_VALUE;
  }
}
