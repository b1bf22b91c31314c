package io.towline.protocol.extension;

import io.towline.protocol.Uuid;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.fetch.FetchResponse.AbortedTransaction;
import io.towline.protocol.message.fetch.FetchResponseBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * How a controller describes itself in its response to a quorum probe. That response always has an
 * error, so no other reader uses these fields.
 *
 * @param senderId -1 from stock
 * @param directoryId zero from stock
 * @param durableEpoch the sender's epoch if it has stored it, otherwise -1
 * @param logEnd {@code DivergingEpoch.NONE} unless the sender describes an intact log
 * @param voterSetHash the hash of the voter ids at {@code logEnd}, or -1
 * @param voters the voters at {@code logEnd}; empty if they are static or not described
 */
public record ControllerReport(
    int senderId,
    Uuid directoryId,
    long durableEpoch,
    FetchResponse.DivergingEpoch logEnd,
    long voterSetHash,
    List<Voter> voters,
    Generations generations) {
  /** Distinguishes the voters in {@code nodeEndpoints} from the entry of the leader. */
  private static final String VOTER_RACK = "voter";

  /** A voter with its address on the listener that the probe has reached. */
  public record Voter(int nodeId, Uuid directoryId, String host, int port) {}

  /**
   * The answer to a {@link GenerationReport}.
   *
   * @param receiverGeneration the latest generation of the probing node that the sender knows
   * @param knownGenerations by node id, every generation that the sender knows
   */
  public record Generations(
      long senderGeneration, long receiverGeneration, Map<Integer, Long> knownGenerations) {
    /** The value in the response to any other probe. */
    public static final Generations NONE = new Generations(-1, -1, Map.of());

    /** Returns {@code response} with these generations, unless it refuses the whole request. */
    public FetchResponse encode(FetchResponse response) {
      if (response.responses().isEmpty()) {
        return response;
      }
      List<AbortedTransaction> entries = getPartition(response).abortedTransactions();
      if (entries != null && !entries.isEmpty()) {
        entries = new ArrayList<>(entries);
        for (Map.Entry<Integer, Long> known : knownGenerations.entrySet()) {
          entries.add(new AbortedTransaction(known.getKey(), known.getValue()));
        }
      }
      return replacePartition(
              response,
              new FetchResponseBuilder.Partition(getPartition(response))
                  .setAbortedTransactions(entries)
                  .setLogStartOffset(senderGeneration)
                  .setSnapshotId(new FetchResponse.SnapshotId(receiverGeneration, 0)))
          .build();
    }
  }

  /**
   * Reads a response that has exactly one partition. Its {@code abortedTransactions} hold the
   * directory id of the sender, those of the voters, and pairs of a node id and its generation.
   */
  public static ControllerReport read(FetchResponse response) {
    FetchResponse.Partition partition = getPartition(response);
    List<AbortedTransaction> entries =
        Objects.requireNonNullElse(partition.abortedTransactions(), List.of());
    var voters = new ArrayList<Voter>();
    for (FetchResponse.NodeEndpoint node : response.nodeEndpoints()) {
      if (VOTER_RACK.equals(node.rack())) {
        Uuid directoryId = readDirectoryId(entries, voters.size() + 1);
        voters.add(new Voter(node.nodeId(), directoryId, node.host(), node.port()));
      }
    }
    var knownGenerations = new TreeMap<Integer, Long>();
    entries.stream()
        .skip(voters.size() + 1L)
        .forEach(entry -> knownGenerations.put((int) entry.producerId(), entry.firstOffset()));
    return new ControllerReport(
        readSenderId(partition),
        readDirectoryId(entries, 0),
        partition.highWatermark(),
        partition.divergingEpoch(),
        partition.lastStableOffset(),
        voters,
        partition.snapshotId().epoch() < 0
            ? Generations.NONE
            : new Generations(
                partition.logStartOffset(), partition.snapshotId().endOffset(), knownGenerations));
  }

  /** Returns {@link #senderId}, which is -1 in the response to any other Fetch. */
  public static int readSenderId(FetchResponse.Partition partition) {
    return partition.preferredReadReplica();
  }

  /** Returns the error {@code response}, which has exactly one partition, with this report. */
  public FetchResponse encode(FetchResponse response) {
    var nodes = new ArrayList<>(response.nodeEndpoints());
    var entries = new ArrayList<>(List.of(encodeDirectoryId(directoryId)));
    for (Voter voter : voters) {
      nodes.add(
          new FetchResponse.NodeEndpoint(voter.nodeId(), voter.host(), voter.port(), VOTER_RACK));
      entries.add(encodeDirectoryId(voter.directoryId()));
    }
    FetchResponse described =
        replacePartition(
                response,
                new FetchResponseBuilder.Partition(getPartition(response))
                    .setHighWatermark(durableEpoch)
                    .setLastStableOffset(voterSetHash)
                    .setAbortedTransactions(entries)
                    .setPreferredReadReplica(senderId)
                    .setDivergingEpoch(logEnd))
            .setNodeEndpoints(nodes)
            .build();
    return generations.equals(Generations.NONE) ? described : generations.encode(described);
  }

  private static AbortedTransaction encodeDirectoryId(Uuid directoryId) {
    return new AbortedTransaction(directoryId.high(), directoryId.low());
  }

  private static Uuid readDirectoryId(List<AbortedTransaction> entries, int index) {
    return index >= entries.size()
        ? Uuid.ZERO
        : new Uuid(entries.get(index).producerId(), entries.get(index).firstOffset());
  }

  private static FetchResponse.Partition getPartition(FetchResponse response) {
    return response.responses().getFirst().partitions().getFirst();
  }

  private static FetchResponseBuilder replacePartition(
      FetchResponse response, FetchResponseBuilder.Partition partition) {
    FetchResponse.Topic topic = response.responses().getFirst();
    return new FetchResponseBuilder(response)
        .setResponses(
            List.of(
                new FetchResponse.Topic(
                    topic.topic(), topic.topicId(), List.of(partition.build()))));
  }
}
