package io.towline.protocol.message.data;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;

/** Lists the idempotent producers that partitions remember. */
@Schema(api = ApiKey.DESCRIBE_PRODUCERS, flexibleSince = 0)
public record DescribeProducersRequest(List<Topic> topics)
    implements Request<DescribeProducersResponse> {
  /** The partitions of one topic. */
  public record Topic(String name, int[] partitionIndexes) {}
}
