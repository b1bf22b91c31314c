package io.towline.protocol.message.group;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Joins, stays in or leaves a KIP-848 group. A null or -1 field is unchanged. */
@Schema(api = ApiKey.CONSUMER_GROUP_HEARTBEAT, maxVersion = 1, flexibleSince = 0)
public record ConsumerGroupHeartbeatRequest(
    String groupId,
    String memberId,
    int memberEpoch,
    @Field(defaultValue = "null") @Nullable String instanceId,
    @Field(defaultValue = "null") @Nullable String rackId,
    @Field(defaultValue = "-1") int rebalanceTimeoutMs,
    @Field(defaultValue = "null") @Nullable List<String> subscribedTopicNames,
    @Field(since = 1, defaultValue = "null") @Nullable String subscribedTopicRegex,
    @Field(defaultValue = "null") @Nullable String serverAssignor,
    @Field(defaultValue = "null") @Nullable List<TopicPartitions> topicPartitions)
    implements Request<ConsumerGroupHeartbeatResponse> {
  public static final int JOIN_EPOCH = 0;
  public static final int LEAVE_EPOCH = -1;

  /** A static member leaves for a while and keeps its partitions. */
  public static final int STATIC_LEAVE_EPOCH = -2;
}
