package io.towline.storage.log;

import io.towline.protocol.WireReader;
import io.towline.protocol.record.Compression;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordCursor;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Learns the latest offset of each key, then decides which records a compaction pass keeps. */
final class RecordFilter {
  /** The heap that a key takes beyond its bytes. */
  private static final int KEY_OVERHEAD_BYTES = 96;

  /** How long replicas remember an idempotent producer: stock's producer.id.expiration.ms. */
  private static final long PRODUCER_EXPIRATION_MS = TimeUnit.DAYS.toMillis(1);

  /** Well above the default delivery timeouts: 2 minutes in Java, 5 in librdkafka. */
  private static final long RETRY_WINDOW_MS = TimeUnit.MINUTES.toMillis(15);

  private final Object2LongOpenHashMap<ByteBuffer> latestOffsets = new Object2LongOpenHashMap<>();
  private final Long2LongOpenHashMap lastBatchOffsets = new Long2LongOpenHashMap();
  private final long expiredTombstoneOffset;
  private final long nowMs;
  private long sizeBytes;
  private boolean hasKeptTombstone;

  /** Creates a filter that also removes the tombstones below {@code expiredTombstoneOffset}. */
  RecordFilter(long expiredTombstoneOffset, long nowMs) {
    this.expiredTombstoneOffset = expiredTombstoneOffset;
    this.nowMs = nowMs;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  boolean hasKeptTombstone() {
    return hasKeptTombstone;
  }

  /** Learns the keys of a batch. Batches must be added in offset order. */
  void addBatch(RecordBatch batch) {
    lastBatchOffsets.put(batch.producerId(), batch.baseOffset());
    if (batch.isControl()) {
      return;
    }
    for (RecordCursor record = batch.openCursor(); record.next(); ) {
      ByteBuffer key = record.key();
      if (key == null) {
        continue;
      }
      if (!latestOffsets.containsKey(key)) {
        // A slice would keep its whole batch in memory.
        key = ByteBuffer.allocate(key.remaining()).put(key).flip();
        sizeBytes += key.remaining() + KEY_OVERHEAD_BYTES;
      }
      latestOffsets.put(key, record.offset());
    }
  }

  /**
   * Returns {@code batch} without its obsolete records, or null if nothing of it is needed. The
   * header keeps its offset and sequence ranges.
   *
   * @param keepsHeader whether the header must stay even without records
   */
  @Nullable ByteBuffer filterBatch(RecordBatch batch, boolean keepsHeader) {
    if (batch.isControl()) {
      return batch.toBuffer();
    }
    RecordBatch plain =
        batch.compression() == Compression.NONE
            ? batch
            : batch.recompress(Compression.NONE, RecordBatch.DEFAULT_MAX_DECOMPRESSED_BYTES);
    ByteBuffer source = plain.toBuffer();
    var kept =
        ByteBuffer.allocate(source.remaining()).put(source.slice(0, RecordBatch.HEADER_BYTES));
    var frames =
        new WireReader(
            source.slice(RecordBatch.HEADER_BYTES, source.remaining() - RecordBatch.HEADER_BYTES));
    int keptCount = 0;
    long maxTimestamp = SegmentIndex.NO_TIMESTAMP;
    for (RecordCursor record = plain.openCursor(); record.next(); ) {
      int start = source.limit() - frames.remaining();
      frames.skipBytes(frames.readVarint());
      if (shouldKeep(record)) {
        kept.put(source.slice(start, source.limit() - frames.remaining() - start));
        keptCount++;
        maxTimestamp = Math.max(maxTimestamp, record.timestamp());
      }
    }
    if (keptCount == 0 && !keepsHeader && !isNeededForIdempotence(batch)) {
      return null;
    }
    if (keptCount == batch.recordCount()) {
      return batch.toBuffer();
    }
    kept.flip()
        .putInt(RecordBatch.LENGTH_INDEX, kept.limit() - RecordBatch.PREFIX_BYTES)
        .putInt(RecordBatch.RECORD_COUNT_INDEX, keptCount);
    RecordBatch result = RecordBatch.wrap(kept);
    result.setMaxTimestamp(
        keptCount == 0 ? batch.maxTimestamp() : maxTimestamp, batch.isLogAppendTime());
    return result
        .recompress(keptCount == 0 ? Compression.NONE : batch.compression(), Integer.MAX_VALUE)
        .toBuffer();
  }

  private boolean shouldKeep(RecordCursor record) {
    ByteBuffer key = record.key();
    if (key == null || latestOffsets.getOrDefault(key, -1L) > record.offset()) {
      return false;
    }
    if (record.valueSize() >= 0) {
      return true;
    }
    boolean isKept = record.offset() >= expiredTombstoneOffset;
    hasKeptTombstone |= isKept;
    return isKept;
  }

  /**
   * Returns whether a new replica may need this header to learn the producer's sequence, or to
   * recognize a retry.
   */
  private boolean isNeededForIdempotence(RecordBatch batch) {
    boolean isLast = lastBatchOffsets.getOrDefault(batch.producerId(), -1L) <= batch.baseOffset();
    return batch.producerId() != RecordBatch.NO_PRODUCER_ID
        && nowMs - batch.maxTimestamp() < (isLast ? PRODUCER_EXPIRATION_MS : RETRY_WINDOW_MS);
  }
}
