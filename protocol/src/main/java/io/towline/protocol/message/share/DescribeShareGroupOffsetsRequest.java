package io.towline.protocol.message.share;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Asks for the start offsets and lags of share groups. */
@Schema(api = ApiKey.DESCRIBE_SHARE_GROUP_OFFSETS, maxVersion = 1, flexibleSince = 0)
public record DescribeShareGroupOffsetsRequest(List<Group> groups)
    implements Request<DescribeShareGroupOffsetsResponse> {
  /** Null {@code topics} select all. */
  public record Group(String groupId, @Nullable List<Topic> topics) {}

  public record Topic(String topicName, int[] partitions) {}
}
