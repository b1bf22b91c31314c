package io.towline.protocol.message.group;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The outcome for each leaving member. */
@Schema(api = ApiKey.LEAVE_GROUP, maxVersion = 5, flexibleSince = 4)
public record LeaveGroupResponse(
    @Field(since = 1) int throttleTimeMs, short errorCode, @Field(since = 3) List<Member> members)
    implements Response {
  /** The outcome for one member. */
  public record Member(String memberId, @Nullable String groupInstanceId, short errorCode) {}
}
