package io.towline.protocol.message.share;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The start offsets and lags of share groups. */
@Schema(api = ApiKey.DESCRIBE_SHARE_GROUP_OFFSETS, maxVersion = 1, flexibleSince = 0)
public record DescribeShareGroupOffsetsResponse(int throttleTimeMs, List<Group> groups)
    implements Response {
  public record Group(
      String groupId,
      List<Topic> topics,
      short errorCode,
      @Field(defaultValue = "null") @Nullable String errorMessage) {}

  public record Topic(String topicName, Uuid topicId, List<Partition> partitions) {}

  public record Partition(
      int partitionIndex,
      long startOffset,
      int leaderEpoch,
      @Field(since = 1, defaultValue = "-1") long lag,
      short errorCode,
      @Field(defaultValue = "null") @Nullable String errorMessage) {}
}
