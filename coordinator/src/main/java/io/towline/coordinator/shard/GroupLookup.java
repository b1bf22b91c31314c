package io.towline.coordinator.shard;

import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import java.util.Map;

/** Finds a group of one type among a shard's groups. */
public final class GroupLookup {
  private GroupLookup() {}

  /** Throws {@link ApiException} unless there is such a group. */
  public static <G extends Group> G requireGroup(
      Map<String, Group> groups, String groupId, Class<G> type, String typeName) {
    ShardContext.checkLengths(groupId);
    Group group = groups.get(groupId);
    if (!type.isInstance(group)) {
      throw group == null
          ? new ApiException(ErrorCode.GROUP_ID_NOT_FOUND, "Group %s not found.".formatted(groupId))
          : createTypeError(groupId, typeName);
    }
    return type.cast(group);
  }

  public static ApiException createTypeError(String groupId, String expectedTypeName) {
    return new ApiException(
        ErrorCode.GROUP_ID_NOT_FOUND,
        "Group %s is not a %s group.".formatted(groupId, expectedTypeName));
  }
}
