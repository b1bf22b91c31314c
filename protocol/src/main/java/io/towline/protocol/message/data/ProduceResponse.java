package io.towline.protocol.message.data;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The offsets that a {@link ProduceRequest}'s batches received. */
@Schema(api = ApiKey.PRODUCE, minVersion = 3, maxVersion = 13, flexibleSince = 9)
public record ProduceResponse(
    List<Topic> responses,
    int throttleTimeMs,
    @Field(since = 10, tag = 0) List<NodeEndpoint> nodeEndpoints)
    implements Response {
  /** A topic, identified as in the request. */
  public record Topic(
      @Field(until = 12) String name,
      @Field(since = 13) Uuid topicId,
      List<Partition> partitionResponses) {}

  /** The outcome for one partition. */
  public record Partition(
      int index,
      short errorCode,
      long baseOffset,
      @Field(defaultValue = "-1") long logAppendTimeMs,
      @Field(since = 5, defaultValue = "-1") long logStartOffset,
      @Field(since = 8) List<RecordError> recordErrors,
      @Field(since = 8, defaultValue = "null") @Nullable String errorMessage,
      @Field(since = 10, tag = 0) CurrentLeader currentLeader) {}

  /** A record that made its batch invalid. */
  public record RecordError(
      int batchIndex, @Field(defaultValue = "null") @Nullable String batchIndexErrorMessage) {}

  /** Where to retry after a not-leader error. */
  public record CurrentLeader(
      @Field(defaultValue = "-1") int leaderId, @Field(defaultValue = "-1") int leaderEpoch) {}

  /** The address of a broker that a {@link CurrentLeader} names. */
  public record NodeEndpoint(
      int nodeId, String host, int port, @Field(defaultValue = "null") @Nullable String rack) {}
}
