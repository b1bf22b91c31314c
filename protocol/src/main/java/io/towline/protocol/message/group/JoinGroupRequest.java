package io.towline.protocol.message.group;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Joins the next generation of a classic group. */
@Schema(api = ApiKey.JOIN_GROUP, maxVersion = 9, flexibleSince = 6)
public record JoinGroupRequest(
    String groupId,
    int sessionTimeoutMs,
    @Field(since = 1, defaultValue = "-1") int rebalanceTimeoutMs,
    String memberId,
    @Field(since = 5, defaultValue = "null") @Nullable String groupInstanceId,
    String protocolType,
    List<Protocol> protocols,
    @Field(since = 8, defaultValue = "null") @Nullable String reason)
    implements Request<JoinGroupResponse> {
  /** An assignment strategy that the member supports, with its subscription. */
  public record Protocol(String name, byte[] metadata) {}
}
