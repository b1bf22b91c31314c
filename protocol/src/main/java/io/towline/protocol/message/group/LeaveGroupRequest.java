package io.towline.protocol.message.group;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Removes members from a group. */
@Schema(api = ApiKey.LEAVE_GROUP, maxVersion = 5, flexibleSince = 4)
public record LeaveGroupRequest(
    String groupId, @Field(until = 2) String memberId, @Field(since = 3) List<Member> members)
    implements Request<LeaveGroupResponse> {
  /** A member, which an administrator may name by its instance id alone. */
  public record Member(
      String memberId,
      @Field(defaultValue = "null") @Nullable String groupInstanceId,
      @Field(since = 5, defaultValue = "null") @Nullable String reason) {}
}
