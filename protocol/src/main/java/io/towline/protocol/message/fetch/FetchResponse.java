package io.towline.protocol.message.fetch;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Records;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Record batches, or for each partition the reason why the sender must truncate or redirect. */
@Schema(api = ApiKey.FETCH, minVersion = 4, maxVersion = 18, flexibleSince = 12)
public record FetchResponse(
    int throttleTimeMs,
    @Field(since = 7) short errorCode,
    @Field(since = 7) int sessionId,
    List<Topic> responses,
    @Field(since = 16, tag = 0) List<NodeEndpoint> nodeEndpoints)
    implements Response {
  public int countRecordBytes() {
    int sizeBytes = 0;
    for (Topic topic : responses) {
      for (Partition partition : topic.partitions()) {
        sizeBytes += partition.records() == null ? 0 : partition.records().sizeBytes();
      }
    }
    return sizeBytes;
  }

  public record Topic(
      @Field(until = 12) String topic,
      @Field(since = 13) Uuid topicId,
      List<Partition> partitions) {}

  public record Partition(
      int partitionIndex,
      short errorCode,
      long highWatermark,
      @Field(defaultValue = "-1") long lastStableOffset,
      @Field(since = 5, defaultValue = "-1") long logStartOffset,
      @Nullable List<AbortedTransaction> abortedTransactions,
      @Field(since = 11, defaultValue = "-1") int preferredReadReplica,
      @Nullable Records records,
      @Field(since = 12, tag = 0) DivergingEpoch divergingEpoch,
      @Field(since = 12, tag = 1) CurrentLeader currentLeader,
      @Field(since = 12, tag = 2) SnapshotId snapshotId) {}

  public record AbortedTransaction(long producerId, long firstOffset) {}

  public record DivergingEpoch(
      @Field(defaultValue = "-1") int epoch, @Field(defaultValue = "-1") long endOffset) {
    public static final DivergingEpoch NONE = new DivergingEpoch(-1, -1);
  }

  public record CurrentLeader(
      @Field(defaultValue = "-1") int leaderId, @Field(defaultValue = "-1") int leaderEpoch) {
    public static final CurrentLeader NONE = new CurrentLeader(-1, -1);
  }

  public record SnapshotId(
      @Field(defaultValue = "-1") long endOffset, @Field(defaultValue = "-1") int epoch) {
    public static final SnapshotId NONE = new SnapshotId(-1, -1);
  }

  public record NodeEndpoint(
      int nodeId, String host, int port, @Field(defaultValue = "null") @Nullable String rack) {}
}
