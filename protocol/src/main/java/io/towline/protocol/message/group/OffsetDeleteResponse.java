package io.towline.protocol.message.group;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;

/** The outcome for each deleted position. */
@Schema(api = ApiKey.OFFSET_DELETE, flexibleSince = Schema.NEVER)
public record OffsetDeleteResponse(short errorCode, int throttleTimeMs, List<Topic> topics)
    implements Response {
  /** The outcomes in one topic. */
  public record Topic(String name, List<PartitionError> partitions) {}
}
