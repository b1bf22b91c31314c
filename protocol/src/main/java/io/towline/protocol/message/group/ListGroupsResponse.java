package io.towline.protocol.message.group;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;

/** The groups that one broker coordinates. */
@Schema(api = ApiKey.LIST_GROUPS, maxVersion = 5, flexibleSince = 3)
public record ListGroupsResponse(
    @Field(since = 1) int throttleTimeMs, short errorCode, List<Group> groups) implements Response {
  /** One group. */
  public record Group(
      String groupId,
      String protocolType,
      @Field(since = 4) String groupState,
      @Field(since = 5) String groupType) {}
}
