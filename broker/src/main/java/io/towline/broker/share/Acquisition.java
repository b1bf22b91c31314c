package io.towline.broker.share;

import io.towline.protocol.Records;
import io.towline.protocol.message.share.AcquiredRecords;
import io.towline.protocol.record.RecordBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** What one ShareFetch response may still acquire, in all its partitions. */
final class Acquisition {
  private final String memberId;
  private final long timeMs;
  private final boolean splitsBatches;
  private long remainingCount;
  private long remainingBytes;
  private boolean hasRecords;
  private boolean allowsIsolation = true;
  private boolean isIsolated;

  /** Unless {@code splitsBatches}, the last batch may exceed {@code maxCount}. */
  Acquisition(String memberId, long timeMs, int maxCount, int maxBytes, boolean splitsBatches) {
    this.memberId = memberId;
    this.timeMs = timeMs;
    this.splitsBatches = splitsBatches;
    remainingCount = maxCount;
    remainingBytes = maxBytes;
  }

  String getMemberId() {
    return memberId;
  }

  long getTimeMs() {
    return timeMs;
  }

  boolean hasRecords() {
    return hasRecords;
  }

  /** Excludes the records that need {@link DeliveryIsolation}. */
  void forbidIsolation() {
    allowsIsolation = false;
  }

  boolean allowsIsolation() {
    return allowsIsolation;
  }

  /** Returns whether its records must remain the member's only ones. */
  boolean isIsolated() {
    return isIsolated;
  }

  boolean isFull() {
    return remainingCount <= 0 || remainingBytes <= 0;
  }

  /**
   * Locks available offsets of one partition, and archives those that have no record to deliver.
   *
   * @param entries the log's batches from {@code firstOffset} on, which is the lowest available one
   * @param maxOffset the offset from which the group must not read
   */
  SharePartition.Delivery acquireBatches(
      InFlightRecords records,
      List<ReadAheadBuffer.Entry> entries,
      long firstOffset,
      long maxOffset) {
    var buffers = new ArrayList<ByteBuffer>();
    var acquired = new ArrayList<AcquiredRecords>();
    long offset = firstOffset;
    for (ReadAheadBuffer.Entry entry : entries) {
      RecordBatch batch = entry.batch();
      if (batch.endOffset() > maxOffset || !hasCapacityFor(batch.sizeBytes())) {
        break;
      }
      if (offset >= batch.endOffset()) {
        continue;
      }
      records.skipRange(
          offset, entry.isDeliverable() ? batch.baseOffset() - 1 : batch.lastOffset());
      if (entry.isDeliverable()) {
        records.acquireRange(
            Math.max(offset, batch.baseOffset()), batch.lastOffset(), this, acquired);
      }
      if (!acquired.isEmpty() && acquired.getLast().lastOffset() >= batch.baseOffset()) {
        buffers.add(batch.toBuffer());
        remainingBytes -= batch.sizeBytes();
      }
      offset = records.findAvailableOffset();
      // A limit has been reached. The next step would take the rest of this batch for a gap.
      if (offset < batch.endOffset()) {
        break;
      }
    }
    return new SharePartition.Delivery(Records.concatenate(buffers), acquired);
  }

  /** The first batch is exempt from the size limit, so that the member makes progress. */
  private boolean hasCapacityFor(int sizeBytes) {
    return !isFull() && (!hasRecords || sizeBytes <= remainingBytes);
  }

  /** Returns how many records of a range it takes. Suspect records are delivered by themselves. */
  long getMaxCount(long freeLockCount, boolean isSuspect) {
    if (isSuspect && hasRecords) {
      remainingCount = 0;
    }
    long maxCount = Math.min(remainingCount, freeLockCount);
    return splitsBatches || maxCount <= 0 ? maxCount : Long.MAX_VALUE;
  }

  void addRecords(long count, boolean isSuspect, boolean needsIsolation) {
    hasRecords = true;
    isIsolated |= needsIsolation;
    remainingCount = isSuspect ? 0 : remainingCount - count;
  }
}
