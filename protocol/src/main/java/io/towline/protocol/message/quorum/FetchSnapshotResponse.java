package io.towline.protocol.message.quorum;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Records;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;

/** One chunk of a snapshot, which may end inside a batch. */
@Schema(api = ApiKey.FETCH_SNAPSHOT, maxVersion = 1, flexibleSince = 0)
public record FetchSnapshotResponse(
    int throttleTimeMs,
    short errorCode,
    List<Topic> topics,
    @Field(since = 1, tag = 0) List<NodeEndpoint> nodeEndpoints)
    implements Response {
  public record Topic(String name, List<Partition> partitions) {}

  public record Partition(
      int index,
      short errorCode,
      SnapshotId snapshotId,
      long size,
      long position,
      Records unalignedRecords,
      @Field(tag = 0) CurrentLeader currentLeader) {}

  /** Unlike in Fetch, the omitted value is leader 0 in epoch 0. */
  public record CurrentLeader(int leaderId, int leaderEpoch) {}
}
