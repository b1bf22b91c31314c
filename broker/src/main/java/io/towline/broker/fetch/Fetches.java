package io.towline.broker.fetch;

import io.towline.broker.partition.PartitionId;
import io.towline.network.VersionRange;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.Records;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.record.RecordBatch;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Builds the Fetch requests of a broker for single partitions, and reads responses. */
public final class Fetches {
  /** Earlier versions lack topic ids. */
  public static final VersionRange VERSIONS = VersionRange.atLeast(13);

  private Fetches() {}

  /** Creates a request without a session, for a reader with the negative {@code readerId}. */
  public static FetchRequest createRequest(
      int readerId, PartitionId id, FetchRequest.Partition position) {
    return new FetchRequestBuilder()
        .setReplicaId(readerId)
        .setReplicaState(new FetchRequest.ReplicaState(readerId, -1))
        .setTopics(List.of(new FetchRequest.Topic("", id.topicId(), List.of(position))))
        .build();
  }

  public static Optional<FetchResponse.Partition> findPartition(FetchResponse response) {
    return response.responses().stream().flatMap(topic -> topic.partitions().stream()).findFirst();
  }

  /**
   * Returns the complete batches of {@code result}.
   *
   * @throws MalformedInputException if one is invalid
   */
  public static List<RecordBatch> readBatches(FetchResponse.Partition result) {
    List<RecordBatch> batches =
        RecordBatch.split(Objects.requireNonNullElse(result.records(), Records.EMPTY).toBuffer());
    batches.forEach(RecordBatch::ensureValid);
    return batches;
  }
}
