package io.towline.protocol.message.fetch;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads record batches, waiting up to {@code maxWaitMs} for them. */
@Schema(api = ApiKey.FETCH, minVersion = 4, maxVersion = 18, flexibleSince = 12)
public record FetchRequest(
    @Field(until = 14, defaultValue = "-1") int replicaId,
    int maxWaitMs,
    int minBytes,
    @Field(defaultValue = "2147483647") int maxBytes,
    byte isolationLevel,
    @Field(since = 7) int sessionId,
    @Field(since = 7, defaultValue = "-1") int sessionEpoch,
    List<Topic> topics,
    @Field(since = 7) List<ForgottenTopic> forgottenTopicsData,
    @Field(since = 11) String rackId,
    @Field(since = 12, tag = 0, defaultValue = "null") @Nullable String clusterId,
    @Field(since = 15, tag = 1) ReplicaState replicaState)
    implements Request<FetchResponse> {
  /** The replica id of a reader that any replica answers, whether it leads or not. */
  public static final int ANY_REPLICA_READER_ID = -2;

  /** Returns the sender's node id from whichever field its version has, or -1 for a consumer. */
  public int getSenderId() {
    return replicaId != -1 ? replicaId : replicaState.replicaId();
  }

  public record Topic(
      @Field(until = 12) String topic,
      @Field(since = 13) Uuid topicId,
      List<Partition> partitions) {}

  public record Partition(
      int partition,
      @Field(since = 9, defaultValue = "-1") int currentLeaderEpoch,
      long fetchOffset,
      @Field(since = 12, defaultValue = "-1") int lastFetchedEpoch,
      @Field(since = 5, defaultValue = "-1") long logStartOffset,
      int partitionMaxBytes,
      @Field(since = 17, tag = 0) Uuid replicaDirectoryId,
      @Field(since = 18, tag = 1, defaultValue = "9223372036854775807") long highWatermark) {}

  public record ForgottenTopic(
      @Field(until = 12) String topic, @Field(since = 13) Uuid topicId, int[] partitions) {}

  public record ReplicaState(
      @Field(defaultValue = "-1") int replicaId, @Field(defaultValue = "-1") long replicaEpoch) {
    public static final ReplicaState NONE = new ReplicaState(-1, -1);
  }
}
