package io.towline.coordinator.shard;

import io.towline.protocol.message.group.JoinGroupRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Estimates the heap use of groups and offsets. */
public final class GroupMemory {
  /** The fixed cost of a group or a member: its objects, map entries and timers. */
  public static final int ENTITY_BYTES = 1024;

  /** The fixed cost of an offset or an assigned partition. */
  public static final int PARTITION_BYTES = 192;

  private static final int VALUE_OVERHEAD_BYTES = 48;

  private GroupMemory() {}

  /** Returns the estimated size of {@code strings}, at two bytes a character. */
  public static long estimateBytes(@Nullable String... strings) {
    long sizeBytes = 0;
    for (String string : strings) {
      sizeBytes += string == null ? 0 : VALUE_OVERHEAD_BYTES + 2L * string.length();
    }
    return sizeBytes;
  }

  /** Returns the estimated size of a group without members. */
  public static long estimateGroupBytes(String groupId) {
    return ENTITY_BYTES + estimateBytes(groupId);
  }

  /** Returns the estimated size of a member without its subscription and assignment. */
  public static long estimateMemberBytes(String clientId, @Nullable String instanceId) {
    // A generated member id repeats one of the two.
    return ENTITY_BYTES + 2 * estimateBytes(clientId, instanceId);
  }

  /** Returns the estimated size of a classic member's {@code protocols}. */
  public static long estimateBytes(List<JoinGroupRequest.Protocol> protocols) {
    return protocols.stream()
        .mapToLong(protocol ->
            estimateBytes(protocol.name()) + VALUE_OVERHEAD_BYTES + protocol.metadata().length)
        .sum();
  }
}
