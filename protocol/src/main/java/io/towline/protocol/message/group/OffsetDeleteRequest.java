package io.towline.protocol.message.group;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;

/** Deletes a group's positions in topics to which it does not subscribe. */
@Schema(api = ApiKey.OFFSET_DELETE, flexibleSince = Schema.NEVER)
public record OffsetDeleteRequest(String groupId, List<Topic> topics)
    implements Request<OffsetDeleteResponse> {
  /** Partitions of one topic. */
  public record Topic(String name, List<Partition> partitions) {}

  /** One partition. */
  public record Partition(int partitionIndex) {}
}
