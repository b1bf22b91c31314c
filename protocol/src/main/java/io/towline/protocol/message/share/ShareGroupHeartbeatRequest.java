package io.towline.protocol.message.share;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Joins, leaves or stays in a share group. A null field is unchanged. */
@Schema(api = ApiKey.SHARE_GROUP_HEARTBEAT, minVersion = 1, maxVersion = 1, flexibleSince = 0)
public record ShareGroupHeartbeatRequest(
    String groupId,
    String memberId,
    int memberEpoch,
    @Field(defaultValue = "null") @Nullable String rackId,
    @Field(defaultValue = "null") @Nullable List<String> subscribedTopicNames)
    implements Request<ShareGroupHeartbeatResponse> {
  public static final int JOIN_EPOCH = 0;
  public static final int LEAVE_EPOCH = -1;
}
