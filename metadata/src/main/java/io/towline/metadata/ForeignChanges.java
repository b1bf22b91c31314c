package io.towline.metadata;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Replays the changes of partitions that a broker does not store, which are nearly all records of a
 * large cluster, without decoding them. Its result equals that of {@link
 * MetadataImageBuilder#replay}. See journal/decisions/delivery/packed-image.md. One thread reuses
 * an instance.
 */
public final class ForeignChanges {
  /** Their cache lines fit in the first-level cache. */
  public static final int MAX_RECORD_COUNT = 32;

  private final EncodedChange[] changes = new EncodedChange[MAX_RECORD_COUNT];
  private final boolean[] isParsed = new boolean[MAX_RECORD_COUNT];
  private final int[] slots = new int[MAX_RECORD_COUNT];
  private final @Nullable Topic[] topics = new Topic[MAX_RECORD_COUNT];

  /** Keeps the compiler from removing the reads of {@link #prepareRecords}. */
  @SuppressWarnings("UnusedVariable")
  private int readSum;

  /**
   * Takes the values of the next records, and reads their partitions in loops so short that the
   * processor overlaps the cache misses. One record alone has about eight in a row.
   */
  public void prepareRecords(MetadataImageBuilder builder, List<ByteBuffer> values) {
    TopicTable table = builder.topicTable;
    boolean isEnabled = !table.hasAllIndexes();
    for (int index = 0; index < values.size(); index++) {
      if (isEnabled && changes[index] == null) {
        changes[index] = new EncodedChange();
      }
      isParsed[index] = isEnabled && changes[index].tryParse(values.get(index));
    }
    if (isEnabled) {
      touchPartitions(table, values.size());
    }
  }

  /** Each loop follows one or two references for every record, and branches on no loaded value. */
  private void touchPartitions(TopicTable table, int recordCount) {
    for (int index = 0; index < recordCount; index++) {
      slots[index] =
          isParsed[index] ? table.findProbableSlot(changes[index].getTopicId()) : SlotHints.NO_SLOT;
    }
    for (int index = 0; index < recordCount; index++) {
      topics[index] = table.topicsBySlot().get(slots[index]);
    }
    int sum = 0;
    for (int index = 0; index < recordCount; index++) {
      Topic topic = topics[index];
      if (topic != null) {
        sum += (int) topic.id().high() + topic.partitions().getIndexLimit();
      }
    }
    for (int index = 0; index < recordCount; index++) {
      Topic topic = topics[index];
      if (topic != null) {
        sum += topic.partitions().touchPosition(changes[index].getIndex());
      }
    }
    for (int index = 0; index < recordCount; index++) {
      Topic topic = topics[index];
      if (topic != null) {
        sum += topic.partitions().touch(changes[index].getIndex());
      }
    }
    readSum = sum;
  }

  /** Replays the prepared record at {@code index}, or returns false and changes nothing. */
  public boolean tryReplay(MetadataImageBuilder builder, int index) {
    if (!isParsed[index] || !builder.topicTable.tryReplayForeign(changes[index])) {
      return false;
    }
    builder.endOffset++;
    return true;
  }
}
