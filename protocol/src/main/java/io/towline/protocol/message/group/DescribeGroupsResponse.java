package io.towline.protocol.message.group;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state and members of classic groups. */
@Schema(api = ApiKey.DESCRIBE_GROUPS, maxVersion = 6, flexibleSince = 5)
public record DescribeGroupsResponse(@Field(since = 1) int throttleTimeMs, List<Group> groups)
    implements Response {
  /** One group; {@code protocolData} is the name of its protocol. */
  public record Group(
      short errorCode,
      @Field(since = 6, defaultValue = "null") @Nullable String errorMessage,
      String groupId,
      String groupState,
      String protocolType,
      String protocolData,
      List<Member> members,
      @Field(since = 3, defaultValue = "-2147483648") int authorizedOperations) {}

  /** One member. */
  public record Member(
      String memberId,
      @Field(since = 4, defaultValue = "null") @Nullable String groupInstanceId,
      String clientId,
      String clientHost,
      byte[] memberMetadata,
      byte[] memberAssignment) {}
}
