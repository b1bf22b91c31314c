package io.towline.broker.partition;

import io.towline.protocol.EmptyArrays;
import io.towline.protocol.record.RecordBatch;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One producer's epoch and most recent batches in one partition. */
final class ProducerEntry {
  /** Idempotent producers have at most this many batches in flight. */
  private static final int MAX_BATCH_COUNT = 5;

  // A batch takes three longs: its first and last sequence, its base offset and its timestamp.
  private static final int STRIDE = 3;
  private static final int OFFSET = 1;
  private static final int TIMESTAMP = 2;
  static final int MAX_ENCODED_BYTES = 15 + MAX_BATCH_COUNT * STRIDE * Long.BYTES;

  private final short epoch;
  private int nextSequence;
  private long updateTimeMs;
  private long[] batches = EmptyArrays.LONGS;

  ProducerEntry(short epoch) {
    this.epoch = epoch;
  }

  static ProducerEntry read(ByteBuffer buffer) {
    var entry = new ProducerEntry(buffer.getShort());
    entry.nextSequence = buffer.getInt();
    entry.updateTimeMs = buffer.getLong();
    entry.batches = new long[buffer.get()];
    Arrays.setAll(entry.batches, _ -> buffer.getLong());
    return entry;
  }

  void write(ByteBuffer buffer) {
    buffer.putShort(epoch).putInt(nextSequence).putLong(updateTimeMs).put((byte) batches.length);
    for (long value : batches) {
      buffer.putLong(value);
    }
  }

  short getEpoch() {
    return epoch;
  }

  int getNextSequence() {
    return nextSequence;
  }

  long getUpdateTimeMs() {
    return updateTimeMs;
  }

  long getLastTimestamp() {
    return batches.length == 0 ? -1 : batches[batches.length - STRIDE + TIMESTAMP];
  }

  /** Returns the outcome of an earlier append of {@code batch}, or null if it is not a retry. */
  @Nullable AppendResult findDuplicate(RecordBatch batch) {
    long sequences = packSequences(batch);
    for (int index = 0; index < batches.length; index += STRIDE) {
      if (batches[index] == sequences) {
        return new AppendResult(batches[index + OFFSET], batches[index + TIMESTAMP]);
      }
    }
    return null;
  }

  void add(RecordBatch batch, long wallClockMs) {
    if (batches.length < MAX_BATCH_COUNT * STRIDE) {
      batches = Arrays.copyOf(batches, batches.length + STRIDE);
    } else {
      System.arraycopy(batches, STRIDE, batches, 0, batches.length - STRIDE);
    }
    int index = batches.length - STRIDE;
    batches[index] = packSequences(batch);
    batches[index + OFFSET] = batch.baseOffset();
    batches[index + TIMESTAMP] = batch.maxTimestamp();
    nextSequence = (batch.lastSequence() + 1) & Integer.MAX_VALUE;
    updateTimeMs = wallClockMs;
  }

  /**
   * Forgets the batches at or after {@code endOffset}. Older batches need not be read back from the
   * log: the producer sent the newest forgotten batch, so it had the acknowledgements of all but
   * the four before that one and cannot retry any that this entry had already dropped.
   */
  void truncate(long endOffset) {
    int length = batches.length;
    while (length > 0 && batches[length - STRIDE + OFFSET] >= endOffset) {
      length -= STRIDE;
      nextSequence = (int) (batches[length] >>> Integer.SIZE);
    }
    batches = Arrays.copyOf(batches, length);
  }

  private static long packSequences(RecordBatch batch) {
    return (long) batch.baseSequence() << Integer.SIZE
        | Integer.toUnsignedLong(batch.lastSequence());
  }
}
