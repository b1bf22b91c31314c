package io.towline.protocol.message.client;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Asks for one page of partitions. An empty topic list selects all topics. */
@Schema(api = ApiKey.DESCRIBE_TOPIC_PARTITIONS, flexibleSince = 0)
public record DescribeTopicPartitionsRequest(
    List<Topic> topics,
    @Field(defaultValue = "2000") int responsePartitionLimit,
    @Field(defaultValue = "null") @Nullable PartitionCursor cursor)
    implements Request<DescribeTopicPartitionsResponse> {
  /** A topic, selected by name. */
  public record Topic(String name) {}
}
