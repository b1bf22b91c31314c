package io.towline.coordinator.record;

import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A group id under which the log still has records of a former group of another type.
 *
 * @param currentRecords the encoded keys and values of the present group, if there is one
 */
public record ReusedGroupId(
    String groupId,
    Collection<ByteBuffer> outdatedKeys,
    SequencedMap<ByteBuffer, ByteBuffer> currentRecords) {
  /** An upper bound of a record's size without its key and value. */
  private static final int RECORD_OVERHEAD_BYTES = 32;

  /**
   * Passes the records that delete the former group, for one batch. Stock up to 4.4 cannot replay a
   * tombstone of another type than the group that it holds. So the present group is deleted first,
   * and written again last.
   */
  public void visitRepairRecords(BiConsumer<ByteBuffer, @Nullable ByteBuffer> visitor) {
    // Compaction can drop the classic tombstone. Stock then holds the group that it creates for
    // offsets, which the tombstone of a former member turns into a group of that member's type.
    var key = new GroupKey(groupId);
    boolean wasStreamsGroup = outdatedKeys.stream().anyMatch(ReusedGroupId::isStreamsKey);
    var deletedKeys =
        new LinkedHashSet<>(
            List.of(
                RecordType.CLASSIC_GROUP.encodeKey(key),
                (wasStreamsGroup ? RecordType.STREAMS_TARGET_EPOCH : RecordType.TARGET_EPOCH)
                    .encodeKey(key),
                (wasStreamsGroup ? RecordType.STREAMS_EPOCH : RecordType.GROUP_EPOCH)
                    .encodeKey(key)));
    deletedKeys.addAll(outdatedKeys);
    deletedKeys.forEach(deletedKey -> visitor.accept(deletedKey.duplicate(), null));
    for (Map.Entry<ByteBuffer, ByteBuffer> record : currentRecords.entrySet()) {
      visitor.accept(record.getKey().duplicate(), record.getValue().duplicate());
    }
  }

  private static boolean isStreamsKey(ByteBuffer key) {
    return Objects.equals(
        GroupKeyIndex.findGroupCode(LatestRecords.getTypeCode(key)),
        RecordType.STREAMS_EPOCH.code());
  }

  public long estimateRepairBytes() {
    var totalBytes = new LongAdder();
    visitRepairRecords((key, value) ->
        totalBytes.add(
            RECORD_OVERHEAD_BYTES + key.remaining() + (value == null ? 0L : value.remaining())));
    return totalBytes.sum();
  }
}
