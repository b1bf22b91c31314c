package io.towline.protocol.message.group;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import org.jspecify.annotations.Nullable;

/** Renews the session of a member of a classic group. */
@Schema(api = ApiKey.HEARTBEAT, maxVersion = 4, flexibleSince = 4)
public record HeartbeatRequest(
    String groupId,
    int generationId,
    String memberId,
    @Field(since = 3, defaultValue = "null") @Nullable String groupInstanceId)
    implements Request<HeartbeatResponse> {}
