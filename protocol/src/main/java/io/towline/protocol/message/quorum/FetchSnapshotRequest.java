package io.towline.protocol.message.quorum;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Asks for the bytes of a snapshot from a position. */
@Schema(api = ApiKey.FETCH_SNAPSHOT, maxVersion = 1, flexibleSince = 0)
public record FetchSnapshotRequest(
    @Field(defaultValue = "-1") int replicaId,
    @Field(defaultValue = "2147483647") int maxBytes,
    List<Topic> topics,
    @Field(tag = 0, defaultValue = "null") @Nullable String clusterId)
    implements Request<FetchSnapshotResponse> {
  public record Topic(String name, List<Partition> partitions) {}

  public record Partition(
      int partition,
      int currentLeaderEpoch,
      SnapshotId snapshotId,
      long position,
      @Field(since = 1, tag = 0) Uuid replicaDirectoryId) {}
}
