package io.towline.raft.core.wire;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.ControllerReport;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.raft.LogPosition;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.model.QuorumView;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.model.VoterSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The response to {@link QuorumRequests#buildProbe}. It combines the leader with the sender's
 * {@link ControllerReport}.
 *
 * @param senderId -1 from stock and from releases up to 0.2.0
 * @param senderDirectoryId zero if {@code senderId} is -1
 * @param isEpochDurable whether the sender states that it has stored the epoch of {@code hint}
 * @param logEnd null if the sender's log is not intact, or if the sender does not describe it
 * @param voterSetHash the hash of the voter ids at {@code logEnd}, or -1
 * @param dynamicVoters the voters at {@code logEnd}; empty if they are static or not described
 * @param senderGeneration the sender's generation; -1 unless it has answered a recovery probe
 * @param receiverGeneration the latest generation of the probing node that the sender knows, or -1
 * @param knownGenerations by node id, every generation that the sender knows
 */
public record ProbeResponse(
    int senderId,
    Uuid senderDirectoryId,
    LeaderHint hint,
    boolean isRecovering,
    boolean isEpochDurable,
    @Nullable LogPosition logEnd,
    long voterSetHash,
    VoterSet dynamicVoters,
    long senderGeneration,
    long receiverGeneration,
    Map<Integer, Long> knownGenerations) {
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Returns null if the whole request was refused. */
  public static @Nullable ProbeResponse read(FetchResponse response, String listenerName) {
    LeaderHint hint = LeaderHint.read(response, listenerName);
    if (hint == null) {
      return null;
    }
    FetchResponse.Partition partition = response.responses().getFirst().partitions().getFirst();
    ControllerReport report = ControllerReport.read(response);
    FetchResponse.DivergingEpoch end = report.logEnd();
    List<Voter> voters =
        report.voters().stream()
            .map(voter ->
                new Voter(
                    new ReplicaKey(voter.nodeId(), voter.directoryId()),
                    List.of(new RaftEndpoint(listenerName, voter.host(), voter.port())),
                    (short) 0,
                    (short) 1))
            .toList();
    return new ProbeResponse(
        report.senderId(),
        report.directoryId(),
        hint,
        partition.errorCode() == ErrorCode.BROKER_NOT_AVAILABLE.code(),
        report.durableEpoch() == hint.epoch(),
        end.epoch() < 0 ? null : new LogPosition(end.endOffset(), end.epoch()),
        report.voterSetHash(),
        new VoterSet(voters),
        report.generations().senderGeneration(),
        report.generations().receiverGeneration(),
        report.generations().knownGenerations());
  }

  /** Returns the error {@code response} with the id of its sender and the state in {@code view}. */
  public static FetchResponse describeSender(
      FetchResponse response, ReplicaKey sender, QuorumView view, String listenerName) {
    var voters = new ArrayList<ControllerReport.Voter>();
    if (view.canReportLog() && view.voterHistory().kraftVersion() > 0) {
      for (Voter voter : view.voterSet().voters()) {
        RaftEndpoint endpoint = RaftEndpoint.find(voter.endpoints(), listenerName);
        if (endpoint != null) {
          voters.add(
              new ControllerReport.Voter(
                  voter.nodeId(), voter.key().directoryId(), endpoint.host(), endpoint.port()));
        }
      }
    }
    return new ControllerReport(
            sender.nodeId(),
            sender.directoryId(),
            view.isEpochDurable() ? view.epoch() : -1,
            view.canReportLog()
                ? new FetchResponse.DivergingEpoch(view.log().end().epoch(), view.log().endOffset())
                : FetchResponse.DivergingEpoch.NONE,
            view.canReportLog() ? hashVoterIds(view.voterSet()) : -1,
            voters,
            ControllerReport.Generations.NONE)
        .encode(response);
  }

  public ReplicaKey getSenderKey() {
    return new ReplicaKey(senderId, senderDirectoryId);
  }

  /** Returns this answer as that of an unnamed node which has lost its log. */
  public ProbeResponse withoutHistory() {
    return new ProbeResponse(
        -1,
        Uuid.ZERO,
        hint,
        true,
        isEpochDurable,
        null,
        -1,
        VoterSet.EMPTY,
        -1,
        receiverGeneration,
        Map.of());
  }

  /** Returns whether the sender's log names the same node ids as {@code voterSet}. */
  public boolean hasVoterIds(VoterSet voterSet) {
    return logEnd != null && voterSetHash == hashVoterIds(voterSet);
  }

  /** Returns whether {@code dynamicVoters} has every voter of the sender's log. */
  public boolean listsVoters() {
    return dynamicVoters.size() > 0 && hasVoterIds(dynamicVoters);
  }

  private static long hashVoterIds(VoterSet voterSet) {
    return voterSet.listIds().stream().mapToLong(ProbeResponse::hashVoterId).sum() & Long.MAX_VALUE;
  }

  /** Release 0.2.0 computes the same value. */
  private static long hashVoterId(int nodeId) {
    long product = (nodeId + 1L) * HASH_MULTIPLIER;
    long mixed = ((product ^ (product >>> Integer.SIZE)) * HASH_MULTIPLIER) >>> Integer.SIZE;
    return ((mixed << Integer.SIZE) + nodeId) & Long.MAX_VALUE;
  }
}
