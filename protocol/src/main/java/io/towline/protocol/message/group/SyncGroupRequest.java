package io.towline.protocol.message.group;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Asks for a member's assignment. The leader's request supplies everyone's. */
@Schema(api = ApiKey.SYNC_GROUP, maxVersion = 5, flexibleSince = 4)
public record SyncGroupRequest(
    String groupId,
    int generationId,
    String memberId,
    @Field(since = 3, defaultValue = "null") @Nullable String groupInstanceId,
    @Field(since = 5, defaultValue = "null") @Nullable String protocolType,
    @Field(since = 5, defaultValue = "null") @Nullable String protocolName,
    List<Assignment> assignments)
    implements Request<SyncGroupResponse> {
  /** What the leader assigns to one member. */
  public record Assignment(String memberId, byte[] assignment) {}
}
