package io.towline.raft.core.wire;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.fetch.FetchResponseBuilder;
import io.towline.raft.LogPosition;
import io.towline.raft.core.model.Endpoint;
import io.towline.raft.core.model.QuorumView;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.model.VoterSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The response to {@link QuorumRequests#buildProbe}. It always has an error, so no other reader
 * uses the fields in which a Towline controller describes itself.
 *
 * @param senderId -1 from stock and from releases up to 0.2.0
 * @param senderDirectoryId zero if {@code senderId} is -1
 * @param isEpochDurable whether the sender states that it has stored the epoch of {@code hint}
 * @param logEnd null if the sender's log is not intact, or if the sender does not describe it
 * @param voterSetHash the hash of the voter ids at {@code logEnd}, or -1
 * @param dynamicVoters the voters at {@code logEnd}; empty if they are static or not described
 * @param senderGeneration the sender's generation; -1 unless it has answered a {@link
 *     GenerationReport}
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

  /** Distinguishes the voters in {@code nodeEndpoints} from the entry of the leader. */
  private static final String VOTER_RACK = "voter";

  /** Returns null if the whole request was refused. */
  public static @Nullable ProbeResponse read(FetchResponse response, String listenerName) {
    LeaderHint hint = LeaderHint.read(response, listenerName);
    if (hint == null) {
      return null;
    }
    FetchResponse.Partition partition = response.responses().getFirst().partitions().getFirst();
    FetchResponse.DivergingEpoch end = partition.divergingEpoch();
    var voters = new ArrayList<Voter>();
    for (FetchResponse.NodeEndpoint node : response.nodeEndpoints()) {
      if (VOTER_RACK.equals(node.rack())) {
        var key = new ReplicaKey(node.nodeId(), readDirectoryId(partition, voters.size() + 1));
        voters.add(
            new Voter(
                key,
                List.of(new Endpoint(listenerName, node.host(), node.port())),
                (short) 0,
                (short) 1));
      }
    }
    return new ProbeResponse(
        readSenderId(partition),
        readDirectoryId(partition, 0),
        hint,
        partition.errorCode() == ErrorCode.BROKER_NOT_AVAILABLE.code(),
        partition.highWatermark() == hint.epoch(),
        end.epoch() < 0 ? null : new LogPosition(end.endOffset(), end.epoch()),
        partition.lastStableOffset(),
        new VoterSet(voters),
        partition.snapshotId().epoch() < 0 ? -1 : partition.logStartOffset(),
        partition.snapshotId().epoch() < 0 ? -1 : partition.snapshotId().endOffset(),
        readGenerations(partition, voters.size() + 1));
  }

  /** Returns {@link #senderId}, which is -1 in the response to any other Fetch. */
  public static int readSenderId(FetchResponse.Partition partition) {
    return partition.preferredReadReplica();
  }

  /** Returns the error {@code response} with the id of its sender and the state in {@code view}. */
  public static FetchResponse describeSender(
      FetchResponse response, ReplicaKey sender, QuorumView view, String listenerName) {
    FetchResponse.Topic topic = response.responses().getFirst();
    FetchResponse.Partition partition = topic.partitions().getFirst();
    var nodes = new ArrayList<>(response.nodeEndpoints());
    var directoryIds = new ArrayList<>(List.of(sender.directoryId()));
    if (view.canReportLog() && view.voterHistory().kraftVersion() > 0) {
      for (Voter voter : view.voterSet().voters()) {
        Endpoint endpoint = Endpoint.find(voter.endpoints(), listenerName);
        if (endpoint != null) {
          nodes.add(
              new FetchResponse.NodeEndpoint(
                  voter.nodeId(), endpoint.host(), endpoint.port(), VOTER_RACK));
          directoryIds.add(voter.key().directoryId());
        }
      }
    }
    var described =
        new FetchResponse.Partition(
            partition.partitionIndex(),
            partition.errorCode(),
            /* highWatermark= */ view.isEpochDurable() ? view.epoch() : -1,
            /* lastStableOffset= */ view.canReportLog() ? hashVoterIds(view.voterSet()) : -1,
            partition.logStartOffset(),
            directoryIds.stream()
                .map(id -> new FetchResponse.AbortedTransaction(id.high(), id.low()))
                .toList(),
            /* preferredReadReplica= */ sender.nodeId(),
            partition.records(),
            view.canReportLog()
                ? new FetchResponse.DivergingEpoch(view.log().end().epoch(), view.log().endOffset())
                : FetchResponse.DivergingEpoch.NONE,
            partition.currentLeader(),
            partition.snapshotId());
    return new FetchResponse(
        response.throttleTimeMs(),
        response.errorCode(),
        response.sessionId(),
        List.of(new FetchResponse.Topic(topic.topic(), topic.topicId(), List.of(described))),
        nodes);
  }

  /** Returns {@code response} with the generations, unless it refuses the whole request. */
  public static FetchResponse addGenerations(
      FetchResponse response,
      long senderGeneration,
      long receiverGeneration,
      Map<Integer, Long> knownGenerations) {
    if (response.responses().isEmpty()) {
      return response;
    }
    FetchResponse.Topic topic = response.responses().getFirst();
    FetchResponse.Partition described = topic.partitions().getFirst();
    List<FetchResponse.AbortedTransaction> entries = described.abortedTransactions();
    if (entries != null && !entries.isEmpty()) {
      entries = new ArrayList<>(entries);
      for (Map.Entry<Integer, Long> known : knownGenerations.entrySet()) {
        entries.add(new FetchResponse.AbortedTransaction(known.getKey(), known.getValue()));
      }
    }
    FetchResponse.Partition partition =
        new FetchResponseBuilder.Partition(described)
            .setAbortedTransactions(entries)
            .setLogStartOffset(senderGeneration)
            .setSnapshotId(new FetchResponse.SnapshotId(receiverGeneration, 0))
            .build();
    return new FetchResponseBuilder(response)
        .setResponses(
            List.of(new FetchResponse.Topic(topic.topic(), topic.topicId(), List.of(partition))))
        .build();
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

  /**
   * {@code abortedTransactions} holds the directory id of the sender, and then those of the voters.
   */
  private static Uuid readDirectoryId(FetchResponse.Partition partition, int index) {
    List<FetchResponse.AbortedTransaction> ids = partition.abortedTransactions();
    return ids == null || index >= ids.size()
        ? Uuid.ZERO
        : new Uuid(ids.get(index).producerId(), ids.get(index).firstOffset());
  }

  /** Pairs of a node id and its generation follow the directory ids, from {@code startIndex}. */
  private static Map<Integer, Long> readGenerations(
      FetchResponse.Partition partition, int startIndex) {
    List<FetchResponse.AbortedTransaction> entries = partition.abortedTransactions();
    var generations = new TreeMap<Integer, Long>();
    for (int index = startIndex; entries != null && index < entries.size(); index++) {
      generations.put((int) entries.get(index).producerId(), entries.get(index).firstOffset());
    }
    return generations;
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
