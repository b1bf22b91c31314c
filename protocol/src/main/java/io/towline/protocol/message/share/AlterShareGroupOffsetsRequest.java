package io.towline.protocol.message.share;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;

/** Resets partitions of an empty share group. */
@Schema(api = ApiKey.ALTER_SHARE_GROUP_OFFSETS, flexibleSince = 0)
public record AlterShareGroupOffsetsRequest(String groupId, List<Topic> topics)
    implements Request<AlterShareGroupOffsetsResponse> {
  public record Topic(String topicName, List<Partition> partitions) {}

  public record Partition(int partitionIndex, long startOffset) {}
}
