package io.towline.broker.partition;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordChecksum;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The {@link RecordChecksum} of each producer's latest batches that this broker has appended as a
 * leader. It stands in for a batch that has been deleted or compacted. Thread-safe.
 */
public final class AppendedChecksums {
  /** Beyond this count the least recent producer is forgotten. Each takes about 400 bytes. */
  private static final int MAX_PRODUCER_COUNT = 10_000;

  private static final int MAX_BATCH_COUNT = 5;

  /** In another leader epoch, a truncation can have put other records at the same offset. */
  private record Key(PartitionId partitionId, int leaderEpoch, long producerId) {}

  record Entry(long offset, long checksum) {}

  @GuardedBy("this")
  private final LinkedHashMap<Key, ArrayDeque<Entry>> entries =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  /** Records that {@code batch} was appended at {@code offset} in {@code leaderEpoch}. */
  public synchronized void recordAppend(
      PartitionId partitionId, int leaderEpoch, RecordBatch batch, long offset, long checksum) {
    ArrayDeque<Entry> batches =
        entries.computeIfAbsent(
            new Key(partitionId, leaderEpoch, batch.producerId()),
            _ -> new ArrayDeque<>(MAX_BATCH_COUNT));
    if (batches.size() == MAX_BATCH_COUNT) {
      batches.removeFirst();
    }
    batches.addLast(new Entry(offset, checksum));
    if (entries.size() > MAX_PRODUCER_COUNT) {
      entries.pollFirstEntry();
    }
  }

  @Nullable Entry findEntry(PartitionReplica replica, long producerId, long offset) {
    var key = new Key(replica.getId(), replica.getLeaderEpoch(), producerId);
    synchronized (this) {
      ArrayDeque<Entry> batches = entries.get(key);
      return batches == null
          ? null
          : batches.stream().filter(entry -> entry.offset == offset).findAny().orElse(null);
    }
  }
}
