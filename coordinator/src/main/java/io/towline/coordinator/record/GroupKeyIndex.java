package io.towline.coordinator.record;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The live keys of each group, apart from its offsets. A release that skips the records of a group
 * type can reuse the id without writing their tombstones. So a value, or the tombstone that deletes
 * a group, outdates all earlier records of another type with that id.
 */
final class GroupKeyIndex {
  /** For each record type's code, that of the record whose tombstone deletes its group. */
  private static final Map<Integer, Integer> GROUP_CODES = new HashMap<>();

  static {
    registerGroupType(RecordType.CLASSIC_GROUP);
    registerGroupType(
        RecordType.GROUP_EPOCH,
        RecordType.PARTITION_METADATA,
        RecordType.MEMBER,
        RecordType.TARGET_EPOCH,
        RecordType.TARGET_ASSIGNMENT,
        RecordType.CURRENT_ASSIGNMENT,
        RecordType.REGEX);
    registerGroupType(
        RecordType.SHARE_EPOCH,
        RecordType.SHARE_MEMBER,
        RecordType.SHARE_TARGET_EPOCH,
        RecordType.SHARE_TARGET,
        RecordType.SHARE_ASSIGNMENT,
        RecordType.SHARE_TOPICS);
    registerGroupType(
        RecordType.STREAMS_EPOCH,
        RecordType.STREAMS_MEMBER,
        RecordType.STREAMS_TARGET_EPOCH,
        RecordType.STREAMS_TARGET,
        RecordType.STREAMS_ASSIGNMENT,
        RecordType.STREAMS_TOPOLOGY);
  }

  /** The keys without a tombstone under one group id, in the order of their latest records. */
  static final class GroupKeys {
    final Set<ByteBuffer> currentKeys = new LinkedHashSet<>();
    final Set<ByteBuffer> outdatedKeys = new LinkedHashSet<>();
    private int groupCode;
  }

  private final Map<String, GroupKeys> keysByGroupId = new TreeMap<>();

  private static void registerGroupType(RecordType<?, ?> groupType, RecordType<?, ?>... parts) {
    GROUP_CODES.put(groupType.code(), groupType.code());
    for (RecordType<?, ?> part : parts) {
      GROUP_CODES.put(part.code(), groupType.code());
    }
  }

  /** Returns null for an offset, or a record type that Towline does not know. */
  static @Nullable Integer findGroupCode(int code) {
    return GROUP_CODES.get(code);
  }

  /** Takes the next record of the log, and passes each key that it outdates to {@code action}. */
  void addRecord(ByteBuffer key, boolean isTombstone, Consumer<ByteBuffer> action) {
    int code = LatestRecords.getTypeCode(key);
    Integer groupCode = findGroupCode(code);
    if (groupCode == null) {
      return;
    }
    String groupId = RecordType.CLASSIC_GROUP.decodeKey(key).groupId();
    GroupKeys keys = keysByGroupId.computeIfAbsent(groupId, _ -> new GroupKeys());
    keys.currentKeys.remove(key);
    keys.outdatedKeys.remove(key);
    if (keys.groupCode != groupCode && (!isTombstone || code == groupCode)) {
      keys.groupCode = groupCode;
      keys.currentKeys.forEach(action);
      keys.outdatedKeys.addAll(keys.currentKeys);
      keys.currentKeys.clear();
    }
    if (!isTombstone) {
      keys.currentKeys.add(LatestRecords.copyBuffer(key.duplicate()));
    } else if (keys.currentKeys.isEmpty() && keys.outdatedKeys.isEmpty()) {
      keysByGroupId.remove(groupId);
    }
  }

  List<Map.Entry<String, GroupKeys>> listGroupsWithOutdatedKeys() {
    return keysByGroupId.entrySet().stream()
        .filter(entry -> !entry.getValue().outdatedKeys.isEmpty())
        .toList();
  }
}
