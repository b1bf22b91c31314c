package io.towline.broker.produce;

import io.towline.protocol.record.RecordBatch;
import java.util.LinkedHashSet;

/**
 * The producers whose first batch for a partition was refused recently, such as just before this
 * broker learned that it leads. Without this memory the second batch, which is already in flight,
 * would be taken as the first of an unknown producer and land ahead of the retry. Thread-safe.
 */
final class RefusedFirstBatches {
  private static final int MAX_COUNT = 100_000;

  private record Key(long producerId, short producerEpoch, int partitionIndex) {}

  private final LinkedHashSet<Key> keys = new LinkedHashSet<>();

  synchronized void add(RecordBatch batch, int partitionIndex) {
    if (batch.producerId() >= 0
        && batch.baseSequence() == 0
        && keys.add(createKey(batch, partitionIndex))
        && keys.size() > MAX_COUNT) {
      keys.removeFirst();
    }
  }

  synchronized boolean contains(RecordBatch batch, int partitionIndex) {
    return keys.contains(createKey(batch, partitionIndex));
  }

  private static Key createKey(RecordBatch batch, int partitionIndex) {
    return new Key(batch.producerId(), batch.producerEpoch(), partitionIndex);
  }
}
