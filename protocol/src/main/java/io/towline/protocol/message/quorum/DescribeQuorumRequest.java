package io.towline.protocol.message.quorum;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;

/** Asks the leader for the progress of every replica. */
@Schema(api = ApiKey.DESCRIBE_QUORUM, maxVersion = 2, flexibleSince = 0)
public record DescribeQuorumRequest(List<Topic> topics) implements Request<DescribeQuorumResponse> {
  public record Topic(String topicName, List<Partition> partitions) {}

  public record Partition(int partitionIndex) {}
}
