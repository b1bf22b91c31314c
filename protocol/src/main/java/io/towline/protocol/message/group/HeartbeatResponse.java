package io.towline.protocol.message.group;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;

/** Tells a member, through the error code, whether it must rejoin. */
@Schema(api = ApiKey.HEARTBEAT, maxVersion = 4, flexibleSince = 4)
public record HeartbeatResponse(@Field(since = 1) int throttleTimeMs, short errorCode)
    implements Response {}
