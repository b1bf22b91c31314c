package io.towline.protocol.message.group;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A member's epoch, and its assignment if that may be new to it. */
@Schema(api = ApiKey.CONSUMER_GROUP_HEARTBEAT, maxVersion = 1, flexibleSince = 0)
public record ConsumerGroupHeartbeatResponse(
    int throttleTimeMs,
    short errorCode,
    @Field(defaultValue = "null") @Nullable String errorMessage,
    @Field(defaultValue = "null") @Nullable String memberId,
    int memberEpoch,
    int heartbeatIntervalMs,
    @Field(defaultValue = "null") @Nullable Assignment assignment)
    implements Response {
  /** The partitions that the member may consume. */
  public record Assignment(List<TopicPartitions> topicPartitions) {}
}
