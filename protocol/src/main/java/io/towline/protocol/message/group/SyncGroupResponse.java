package io.towline.protocol.message.group;

import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import org.jspecify.annotations.Nullable;

/** A member's assignment. */
@Schema(api = ApiKey.SYNC_GROUP, maxVersion = 5, flexibleSince = 4)
public record SyncGroupResponse(
    @Field(since = 1) int throttleTimeMs,
    short errorCode,
    @Field(since = 5, defaultValue = "null") @Nullable String protocolType,
    @Field(since = 5, defaultValue = "null") @Nullable String protocolName,
    byte[] assignment)
    implements Response {
  public static SyncGroupResponse ofError(ErrorCode error) {
    return new SyncGroupResponse(0, error.code(), null, null, new byte[0]);
  }
}
