package io.towline.coordinator.record;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The live keys of each group, apart from its offsets. A release that skips the records of a group
 * type can reuse the id without writing their tombstones. So a value, or the tombstone that deletes
 * a group, outdates all earlier records of another type with that id.
 *
 * <p>Release 0.4.0 served such outdated groups without writing their records again. So a later
 * value of the same type restores the group's state, and that of the member that it names. A share
 * group is also restored whenever its id has no other group, since a new one could skip records.
 */
final class GroupKeyIndex {
  /** For each record type's code, that of the record whose tombstone deletes its group. */
  private static final Map<Integer, Integer> GROUP_CODES = new HashMap<>();

  /** Without the target epochs, which could exceed the epoch of a new group and are recomputed. */
  private static final List<Integer> GROUP_STATE_CODES =
      List.of(
          RecordType.GROUP_EPOCH.code(),
          RecordType.REGEX.code(),
          RecordType.SHARE_EPOCH.code(),
          RecordType.SHARE_TOPICS.code(),
          RecordType.STREAMS_EPOCH.code(),
          RecordType.STREAMS_TOPOLOGY.code());

  private static final List<Integer> MEMBER_CODES =
      List.of(
          RecordType.MEMBER.code(),
          RecordType.TARGET_ASSIGNMENT.code(),
          RecordType.CURRENT_ASSIGNMENT.code(),
          RecordType.SHARE_MEMBER.code(),
          RecordType.SHARE_TARGET.code(),
          RecordType.SHARE_ASSIGNMENT.code(),
          RecordType.STREAMS_MEMBER.code(),
          RecordType.STREAMS_TARGET.code(),
          RecordType.STREAMS_ASSIGNMENT.code());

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

    /** The current keys whose latest records precede a record of another group type. */
    private final Set<ByteBuffer> restoredKeys = new LinkedHashSet<>();

    private int groupCode;
  }

  private final Map<String, GroupKeys> keysByGroupId = new TreeMap<>();
  private final Consumer<ByteBuffer> outdateListener;
  private final Consumer<ByteBuffer> restoreListener;

  GroupKeyIndex(Consumer<ByteBuffer> outdateListener, Consumer<ByteBuffer> restoreListener) {
    this.outdateListener = outdateListener;
    this.restoreListener = restoreListener;
  }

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

  /** Takes the next record of the log. */
  void addRecord(ByteBuffer key, boolean isTombstone) {
    int code = LatestRecords.getTypeCode(key);
    Integer groupCode = findGroupCode(code);
    if (groupCode == null) {
      return;
    }
    String groupId = RecordType.CLASSIC_GROUP.decodeKey(key).groupId();
    GroupKeys keys = keysByGroupId.computeIfAbsent(groupId, _ -> new GroupKeys());
    keys.currentKeys.remove(key);
    keys.outdatedKeys.remove(key);
    keys.restoredKeys.remove(key);
    if (keys.groupCode != groupCode && (!isTombstone || code == groupCode)) {
      changeGroupType(keys, groupCode);
      if (!isTombstone) {
        restoreGroupKeys(keys);
      }
    }
    if (!isTombstone) {
      restoreMemberKeys(keys, key);
      keys.currentKeys.add(LatestRecords.copyBuffer(key.duplicate()));
    } else if (keys.currentKeys.isEmpty()) {
      if (keys.outdatedKeys.isEmpty()) {
        keysByGroupId.remove(groupId);
      } else if (keys.outdatedKeys.contains(
          RecordType.SHARE_TOPICS.encodeKey(new GroupKey(groupId)))) {
        keys.groupCode = RecordType.SHARE_EPOCH.code();
        restoreGroupKeys(keys);
      }
    }
  }

  void outdateShareGroup(String groupId) {
    GroupKeys keys = keysByGroupId.get(groupId);
    if (keys != null && keys.groupCode == RecordType.SHARE_EPOCH.code()) {
      changeGroupType(keys, RecordType.CLASSIC_GROUP.code());
    }
  }

  private void changeGroupType(GroupKeys keys, int groupCode) {
    keys.groupCode = groupCode;
    keys.currentKeys.forEach(outdateListener);
    keys.outdatedKeys.addAll(keys.currentKeys);
    keys.currentKeys.clear();
    keys.restoredKeys.clear();
  }

  private void restoreGroupKeys(GroupKeys keys) {
    for (ByteBuffer key : List.copyOf(keys.outdatedKeys)) {
      if (GROUP_STATE_CODES.contains(LatestRecords.getTypeCode(key))) {
        restoreKey(keys, key);
      }
    }
  }

  /** Restores the keys that differ from {@code key} only in their type code. */
  private void restoreMemberKeys(GroupKeys keys, ByteBuffer key) {
    if (keys.outdatedKeys.isEmpty() || !MEMBER_CODES.contains(LatestRecords.getTypeCode(key))) {
      return;
    }
    for (int code : MEMBER_CODES) {
      restoreKey(keys, LatestRecords.copyBuffer(key.duplicate()).putShort(0, (short) code));
    }
  }

  /** Does nothing unless {@code key} is outdated and has the type of the present group. */
  private void restoreKey(GroupKeys keys, ByteBuffer key) {
    if (Objects.equals(findGroupCode(LatestRecords.getTypeCode(key)), keys.groupCode)
        && keys.outdatedKeys.remove(key)) {
      keys.currentKeys.add(key);
      keys.restoredKeys.add(key);
      restoreListener.accept(key);
    }
  }

  List<Map.Entry<String, GroupKeys>> listGroupsWithOutdatedKeys() {
    return keysByGroupId.entrySet().stream()
        .filter(entry ->
            !entry.getValue().outdatedKeys.isEmpty() || !entry.getValue().restoredKeys.isEmpty())
        .toList();
  }
}
