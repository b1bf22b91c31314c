package io.towline.metadata;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * Replays the changes of partitions that a broker does not store, which are nearly all records of a
 * large cluster, without decoding them. Its result equals that of {@link
 * MetadataImageBuilder#replay}. See journal/decisions/delivery/packed-image.md. One thread reuses
 * an instance.
 */
public final class ForeignChanges {
  public static final int MAX_RECORD_COUNT = PartitionPrefetcher.BLOCK_KEY_COUNT;

  private final EncodedChange[] changes = new EncodedChange[MAX_RECORD_COUNT];
  private final boolean[] isParsed = new boolean[MAX_RECORD_COUNT];
  private final long[] keys = new long[MAX_RECORD_COUNT];

  /** Takes the values of the next records, and prefetches their partitions. */
  public void prepareRecords(MetadataImageBuilder builder, List<ByteBuffer> values) {
    TopicTable table = builder.topicTable;
    boolean isEnabled = !table.hasAllIndexes();
    for (int index = 0; index < values.size(); index++) {
      if (isEnabled && changes[index] == null) {
        changes[index] = new EncodedChange();
      }
      isParsed[index] = isEnabled && changes[index].tryParse(values.get(index));
    }
    int keyCount = 0;
    for (int index = 0; index < values.size(); index++) {
      if (isParsed[index]) {
        EncodedChange change = changes[index];
        keys[keyCount++] =
            TopicTable.createKey(table.findProbableSlot(change.getTopicId()), change.getIndex());
      }
    }
    PartitionPrefetcher.prefetchKeys(table.topicsBySlot(), keys, 0, keyCount);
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
