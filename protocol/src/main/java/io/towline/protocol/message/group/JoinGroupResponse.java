package io.towline.protocol.message.group;

import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The new generation. Only the leader's response lists the members. */
@Schema(api = ApiKey.JOIN_GROUP, maxVersion = 9, flexibleSince = 6)
public record JoinGroupResponse(
    @Field(since = 2) int throttleTimeMs,
    short errorCode,
    @Field(defaultValue = "-1") int generationId,
    @Field(since = 7, defaultValue = "null") @Nullable String protocolType,
    @Field(nullableSince = 7) @Nullable String protocolName,
    String leader,
    @Field(since = 9) boolean skipAssignment,
    String memberId,
    List<Member> members)
    implements Response {
  /** A member and its subscription for the selected protocol. */
  public record Member(
      String memberId,
      @Field(since = 5, defaultValue = "null") @Nullable String groupInstanceId,
      byte[] metadata) {}

  public static JoinGroupResponse ofError(ErrorCode error, String memberId) {
    return new JoinGroupResponse(0, error.code(), -1, null, null, "", false, memberId, List.of());
  }
}
