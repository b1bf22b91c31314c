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
  private final boolean skipsStreamsGroups;
  private final Map<String, Integer> groupCodesById = new HashMap<>();

  public StockGroupReplay(boolean skipsStreamsGroups) {
    this.skipsStreamsGroups = skipsStreamsGroups;
  }

  /** Takes the next record, and returns false if stock fails at it. */
  public boolean tryReplayRecord(ByteBuffer key, @Nullable ByteBuffer value) {
    int code = LatestRecords.getTypeCode(key);
    Integer groupCode = GroupKeyIndex.findGroupCode(code);
    if (groupCode == null || (skipsStreamsGroups && groupCode == RecordType.STREAMS_EPOCH.code())) {
      return true;
    }
    String groupId = RecordType.CLASSIC_GROUP.decodeKey(key).groupId();
    boolean isClassic = code == RecordType.CLASSIC_GROUP.code();
    if (!isClassic && !groupCode.equals(groupCodesById.getOrDefault(groupId, groupCode))) {
      return false;
    }
    if (value == null) {
      groupCodesById.remove(groupId, code);
    } else {
      groupCodesById.put(groupId, groupCode);
    }
    // A classic group without a protocol type only holds offsets, and yields to another type.
    if (isClassic
        && (value == null
            || RecordType.CLASSIC_GROUP.decodeValue(value).protocolType().isEmpty())) {
      groupCodesById.remove(groupId);
    }
    return true;
  }
}
