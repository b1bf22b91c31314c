package io.towline.coordinator.record;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the type of each group as stock up to 4.4 replays a log. Its load fails at a record of a
 * consumer, share or streams group whose id has a group of another type.
 */
public final class StockGroupReplay {
  /**
   * A classic group without a protocol type, which only holds offsets. Any record of a consumer or
   * streams group converts it, including a tombstone.
   */
  private static final int SIMPLE_GROUP_CODE = RecordType.OFFSET.code();

  private final boolean skipsStreamsGroups;
  private final Map<String, Integer> groupCodesById = new HashMap<>();

  public StockGroupReplay(boolean skipsStreamsGroups) {
    this.skipsStreamsGroups = skipsStreamsGroups;
  }

  /** Takes the next record, and returns false if stock fails at it. */
  public boolean tryReplayRecord(ByteBuffer key, @Nullable ByteBuffer value) {
    int code = LatestRecords.getTypeCode(key);
    if (code == RecordType.OFFSET.code() && value != null) {
      groupCodesById.putIfAbsent(decodeGroupId(key), SIMPLE_GROUP_CODE);
    }
    Integer groupCode = GroupKeyIndex.findGroupCode(code);
    if (groupCode == null || (skipsStreamsGroups && groupCode == RecordType.STREAMS_EPOCH.code())) {
      return true;
    }
    String groupId = decodeGroupId(key);
    Integer heldCode = groupCodesById.get(groupId);
    boolean isClassic = code == RecordType.CLASSIC_GROUP.code();
    if (!isClassic
        && heldCode != null
        && !heldCode.equals(groupCode)
        && (heldCode != SIMPLE_GROUP_CODE || groupCode == RecordType.SHARE_EPOCH.code())) {
      return false;
    }
    if (value == null && (code == groupCode || heldCode == null)) {
      groupCodesById.remove(groupId);
    } else {
      boolean isSimple =
          isClassic
              && value != null
              && RecordType.CLASSIC_GROUP.decodeValue(value).protocolType().isEmpty();
      groupCodesById.put(groupId, isSimple ? SIMPLE_GROUP_CODE : groupCode);
    }
    return true;
  }

  private static String decodeGroupId(ByteBuffer key) {
    return RecordType.CLASSIC_GROUP.decodeKey(key).groupId();
  }
}
