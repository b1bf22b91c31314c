package io.towline.protocol.message.share;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import io.towline.protocol.message.group.ConsumerGroupHeartbeatResponse;
import org.jspecify.annotations.Nullable;

/** A member's epoch, and its assignment if that may be new to it. */
@Schema(api = ApiKey.SHARE_GROUP_HEARTBEAT, minVersion = 1, maxVersion = 1, flexibleSince = 0)
public record ShareGroupHeartbeatResponse(
    int throttleTimeMs,
    short errorCode,
    @Field(defaultValue = "null") @Nullable String errorMessage,
    @Field(defaultValue = "null") @Nullable String memberId,
    int memberEpoch,
    int heartbeatIntervalMs,
    @Field(defaultValue = "null") ConsumerGroupHeartbeatResponse.@Nullable Assignment assignment)
    implements Response {}
