package io.towline.protocol.message.topic;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Starts preferred (type 0) or unclean (type 1) elections. A null list selects every partition. */
@Schema(api = ApiKey.ELECT_LEADERS, maxVersion = 2, flexibleSince = 2)
public record ElectLeadersRequest(
    @Field(since = 1) byte electionType,
    @Nullable List<Topic> topicPartitions,
    @Field(defaultValue = "60000") int timeoutMs)
    implements Request<ElectLeadersResponse> {
  /** Partitions of one topic. */
  public record Topic(String topic, int[] partitions) {}
}
