package io.towline.storage.compaction;

import io.towline.protocol.WireReader;
import io.towline.protocol.record.Compression;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordCursor;
import io.towline.storage.batch.AbortedTransactions;
import io.towline.storage.batch.Batches;
import io.towline.storage.batch.EmptyBatches;
import io.towline.storage.batch.FillerBatches;
import io.towline.storage.batch.SequenceRun;
import io.towline.storage.log.BatchCursor;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides which records a compaction pass keeps. */
public final class RecordFilter {
  private final SupersededRecords superseded;

  /** By producer id, the offset of the last batch in the current segments that keeps no record. */
  private final Long2LongOpenHashMap lastEmptyOffsets = new Long2LongOpenHashMap();

  private final long expiredTombstoneOffset;
  private final Map<Long, SequenceRun> sequenceRuns;
  private final AbortedTransactions aborted;
  private boolean hasKeptTombstone;
  private long lastVisibleOffset = -1;

  /** The greatest timestamp among the batches that the current segment has kept. */
  private long maxKeptTimestamp = Batches.NO_TIMESTAMP;

  /** Creates a filter that also removes the tombstones below {@code expiredTombstoneOffset}. */
  RecordFilter(
      SupersededRecords superseded,
      long expiredTombstoneOffset,
      Map<Long, SequenceRun> sequenceRuns,
      AbortedTransactions aborted) {
    this.superseded = superseded;
    this.aborted = aborted;
    this.expiredTombstoneOffset = expiredTombstoneOffset;
    this.sequenceRuns = sequenceRuns;
  }

  /**
   * Keeps an expired tombstone at {@code offset}, the last that consumers can read. kafka-go reads
   * a log that ends with an empty batch again from offset 1, until the next append.
   */
  void setLastVisibleOffset(long offset) {
    lastVisibleOffset = offset;
  }

  boolean hasKeptTombstone() {
    return hasKeptTombstone;
  }

  /** Prepares {@link #filterBatch} for {@code batches}, which will form one segment. */
  void findLastEmptyBatches(BatchCursor batches, BooleanSupplier isCanceled) throws IOException {
    lastEmptyOffsets.clear();
    maxKeptTimestamp = Batches.NO_TIMESTAMP;
    if (sequenceRuns.isEmpty()) {
      return;
    }
    for (ByteBuffer bytes = batches.next();
        bytes != null && !isCanceled.getAsBoolean();
        bytes = batches.next()) {
      RecordBatch batch = RecordBatch.wrap(bytes);
      if (!batch.isControl()
          && sequenceRuns.containsKey(batch.producerId())
          && (isObsolete(batch) || !keepsAnyRecord(batch))) {
        lastEmptyOffsets.put(batch.producerId(), batch.baseOffset());
      }
    }
  }

  void recordKeptBatch(RecordBatch kept) {
    maxKeptTimestamp = Math.max(maxKeptTimestamp, kept.maxTimestamp());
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
    if (isObsolete(batch)) {
      return filterHeader(batch, keepsHeader);
    }
    RecordBatch kept = retainRecords(batch, this::shouldKeep);
    return kept == null ? filterHeader(batch, keepsHeader) : kept.toBuffer();
  }

  /** Returns {@code batch} with only the records that satisfy {@code isKept}, or null for none. */
  public static @Nullable RecordBatch retainRecords(
      RecordBatch batch, Predicate<RecordCursor> isKept) {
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
    long maxTimestamp = Batches.NO_TIMESTAMP;
    for (RecordCursor record = plain.openCursor(); record.next(); ) {
      int start = source.limit() - frames.remaining();
      frames.skipBytes(frames.readVarint());
      if (isKept.test(record)) {
        kept.put(source.slice(start, source.limit() - frames.remaining() - start));
        keptCount++;
        maxTimestamp = Math.max(maxTimestamp, record.timestamp());
      }
    }
    if (keptCount == 0) {
      return null;
    }
    if (keptCount == batch.recordCount()) {
      return batch;
    }
    kept.flip()
        .putInt(RecordBatch.LENGTH_INDEX, kept.limit() - RecordBatch.PREFIX_BYTES)
        .putInt(RecordBatch.RECORD_COUNT_INDEX, keptCount);
    RecordBatch result = RecordBatch.wrap(kept);
    result.setMaxTimestamp(maxTimestamp, batch.isLogAppendTime());
    return result.recompress(batch.compression(), Integer.MAX_VALUE);
  }

  private boolean isObsolete(RecordBatch batch) {
    return aborted.contains(batch) || superseded.containsAll(batch);
  }

  private boolean keepsAnyRecord(RecordBatch batch) {
    for (RecordCursor record = batch.openCursor(); record.next(); ) {
      if (shouldKeep(record)) {
        return true;
      }
    }
    return false;
  }

  private boolean shouldKeep(RecordCursor record) {
    if (record.keySize() < 0) {
      // It was written before the topic became compacted, and no record supersedes it.
      return true;
    }
    if (superseded.contains(record)) {
      return false;
    }
    if (record.valueSize() >= 0) {
      return true;
    }
    boolean isKept = record.offset() >= expiredTombstoneOffset;
    hasKeptTombstone |= isKept;
    // The last tombstone restarts no timer, so an idle log is not rewritten periodically.
    return isKept || record.offset() == lastVisibleOffset;
  }

  /**
   * A replica that reads this log must recognize every retry of a producer that is still known. It
   * needs the headers whose offsets are cached, and in each segment the last empty one, which
   * accounts for those before it.
   */
  private @Nullable ByteBuffer filterHeader(RecordBatch batch, boolean keepsHeader) {
    SequenceRun run = sequenceRuns.get(batch.producerId());
    int precedingCount = run == null ? -1 : run.countSequencesBefore(batch);
    boolean isCached =
        run != null && precedingCount >= 0 && batch.baseOffset() >= run.firstCachedOffset();
    boolean isLastEmpty =
        precedingCount >= 0
            && batch.baseOffset() == lastEmptyOffsets.getOrDefault(batch.producerId(), -1L);
    if (!keepsHeader && !isCached && !isLastEmpty) {
      return null;
    }
    // Without a producer, the count is a filler's flag.
    int keptCount =
        batch.producerId() < 0
            ? FillerBatches.getCompactedFlag(batch)
            : Math.max(0, precedingCount);
    ByteBuffer header = EmptyBatches.removeRecords(batch, keptCount);
    // Stock searches only the first segment that reaches a timestamp, so a header must not raise
    // that of its segment. The producer state needs the timestamp of a cached batch.
    if (!isCached && maxKeptTimestamp >= 0 && maxKeptTimestamp < batch.maxTimestamp()) {
      RecordBatch.wrap(header).setMaxTimestamp(maxKeptTimestamp, batch.isLogAppendTime());
    }
    return header;
  }
}
