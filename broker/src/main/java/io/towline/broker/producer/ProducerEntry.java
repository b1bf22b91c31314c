package io.towline.broker.producer;

import static io.towline.broker.producer.CachedBatches.MIN_BATCH_COUNT;
import static io.towline.broker.producer.CachedBatches.STRIDE;
import static io.towline.broker.producer.CachedBatches.findRepeatStart;
import static io.towline.broker.producer.CachedBatches.findRunStart;
import static io.towline.broker.producer.CachedBatches.getBaseSequence;
import static io.towline.broker.producer.CachedBatches.getEndSequence;
import static io.towline.broker.producer.CachedBatches.getLastOffset;
import static io.towline.broker.producer.CachedBatches.getOffset;
import static io.towline.broker.producer.CachedBatches.getTimestamp;

import io.towline.protocol.EmptyArrays;
import io.towline.protocol.WireReader;
import io.towline.protocol.WireWriter;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.batch.EmptyBatches;
import io.towline.storage.batch.SequenceRun;
import io.towline.storage.stock.StockProducers;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One producer's epoch and recent batches in one partition: the last five, and back to one that is
 * committed, so that a truncation leaves an exact state without reading the log.
 */
public final class ProducerEntry {
  /** Half of the sequence space, beyond which an old sequence and a future one look alike. */
  public static final int MAX_WRITTEN_COUNT = 1 << 30;

  /** The object, the header of its array, and its share of a hash table that may be half empty. */
  private static final int FIXED_BYTES = 144;

  private final short epoch;
  private int nextSequence;

  /** How many sequences directly before {@code nextSequence} are known to have been written. */
  private int writtenCount;

  /** Identifies the batch with sequence 0, which is where a client restarts its sequences. */
  private long firstBatchFingerprint = BatchFingerprints.UNKNOWN;

  private long updateTimeMs;
  private long maxTimestamp = Long.MIN_VALUE;

  /** See {@link CachedBatches}. */
  private long[] batches = EmptyArrays.LONGS;

  /** See {@link CachedChecksums}. */
  private long[] checksums = EmptyArrays.LONGS;

  // The latest marker, of any producer epoch. A truncation keeps its epochs, which remain valid
  // fences.
  private int coordinatorEpoch = -1;
  private long markerOffset = -1;

  /** Whether that marker is known to have ended a transaction of an earlier producer epoch. */
  private boolean isMarkerOfEarlierEpoch;

  ProducerEntry(short epoch) {
    this.epoch = epoch;
  }

  static ProducerEntry read(WireReader reader, long maxTimestamp, long firstBatchFingerprint) {
    var entry = new ProducerEntry(reader.readShort());
    entry.firstBatchFingerprint = firstBatchFingerprint;
    entry.nextSequence = reader.readInt();
    entry.writtenCount = reader.readInt();
    entry.updateTimeMs = reader.readLong();
    entry.batches = reader.readLongs(true);
    entry.maxTimestamp = Math.max(maxTimestamp, entry.findMaxCachedTimestamp());
    return entry;
  }

  /** Converts {@code producer}, without its last batch unless that precedes {@code endOffset}. */
  static ProducerEntry convert(StockProducers.Producer producer, long endOffset, long wallClockMs) {
    var entry = new ProducerEntry(producer.epoch());
    entry.updateTimeMs = wallClockMs;
    entry.maxTimestamp = producer.timestamp();
    if (producer.coordinatorEpoch() >= 0) {
      entry.setMarker(producer.coordinatorEpoch(), SequenceRun.UNKNOWN_MARKER_OFFSET, wallClockMs);
    }
    if (producer.lastSequence() >= 0 && producer.lastOffset() < endOffset) {
      int baseSequence = (producer.lastSequence() - producer.lastOffsetDelta()) & Integer.MAX_VALUE;
      entry.nextSequence = (producer.lastSequence() + 1) & Integer.MAX_VALUE;
      entry.writtenCount = producer.lastOffsetDelta() + 1;
      entry.batches =
          CachedBatches.createSingle(
              baseSequence,
              producer.lastSequence(),
              producer.lastOffset() - producer.lastOffsetDelta(),
              producer.timestamp());
    }
    return entry;
  }

  void write(WireWriter writer) {
    writer.writeShort(epoch);
    writer.writeInt(nextSequence);
    writer.writeInt(writtenCount);
    writer.writeLong(updateTimeMs);
    writer.writeLongs(batches, true);
  }

  public short getEpoch() {
    return epoch;
  }

  int getCoordinatorEpoch() {
    return coordinatorEpoch;
  }

  long getMarkerOffset() {
    return markerOffset;
  }

  /**
   * Returns the offset of the latest marker that may have ended a transaction of this epoch, or -1.
   */
  long getTransactionEndOffset() {
    return isMarkerOfEarlierEpoch ? -1 : markerOffset;
  }

  void setMarker(int newCoordinatorEpoch, long offset, long wallClockMs) {
    coordinatorEpoch = newCoordinatorEpoch;
    markerOffset = offset;
    updateTimeMs = wallClockMs;
    isMarkerOfEarlierEpoch = false;
  }

  public void attributeMarkerToEarlierEpoch() {
    isMarkerOfEarlierEpoch = true;
  }

  /** Returns the entry of this producer in {@code newEpoch}, before its first batch. */
  ProducerEntry startEpoch(short newEpoch) {
    var entry = new ProducerEntry(newEpoch);
    entry.setMarker(coordinatorEpoch, markerOffset, updateTimeMs);
    return entry;
  }

  public int getNextSequence() {
    return nextSequence;
  }

  long getUpdateTimeMs() {
    return updateTimeMs;
  }

  /** Returns the largest base or maximum timestamp of all batches, cached or not. */
  long getMaxTimestamp() {
    return maxTimestamp;
  }

  long getFirstBatchFingerprint() {
    return firstBatchFingerprint;
  }

  long findMaxCachedTimestamp() {
    return CachedBatches.findMaxTimestamp(batches);
  }

  int estimateBytes() {
    return FIXED_BYTES + (batches.length + checksums.length) * Long.BYTES;
  }

  /**
   * Returns this entry as it was at {@code endOffset}, or null if neither a cached batch nor the
   * latest marker precedes that. Like a truncation, it keeps the latest epochs as fences.
   */
  @Nullable ProducerEntry copyBefore(long endOffset) {
    var copy = new ProducerEntry(epoch);
    copy.setMarker(coordinatorEpoch, -1, updateTimeMs);
    if (batches.length == 0 || getOffset(batches, 0) >= endOffset) {
      return coordinatorEpoch >= 0 && markerOffset < endOffset ? copy : null;
    }
    copy.nextSequence = nextSequence;
    copy.writtenCount = writtenCount;
    copy.maxTimestamp = maxTimestamp;
    copy.firstBatchFingerprint = firstBatchFingerprint;
    copy.batches = batches.clone();
    copy.checksums = checksums;
    copy.truncate(endOffset);
    return copy;
  }

  long getLastTimestamp() {
    int index = batches.length - STRIDE;
    if (markerOffset > getLastOffset(batches)) {
      return updateTimeMs;
    }
    return index < 0 ? -1 : getTimestamp(batches, index);
  }

  /** Returns the outcome of an earlier append of {@code batch}, or null if it is not a retry. */
  @Nullable AppendResult findDuplicate(RecordBatch batch) {
    int index = CachedBatches.findSequences(batches, batch);
    if (index >= 0) {
      return new AppendResult(getOffset(batches, index), getTimestamp(batches, index));
    }
    // A producer can send five more batches to a new leader while five are unanswered by the old
    // one. Refusing the late retries as out of order would make it write them again in a new epoch.
    int oldestCached =
        batches.length == 0 ? nextSequence : getBaseSequence(batches, findRunStart(batches));
    int distance = countSequencesSince(batch.baseSequence());
    return distance <= writtenCount
            && distance - batch.lastOffsetDelta() > countSequencesSince(oldestCached)
            && !hasNewRecords(batch)
        ? AppendResult.DUPLICATE_WITHOUT_OFFSET
        : null;
  }

  /** Whether the latest batches are repeats, and {@code batch} follows the last original. */
  boolean followsOriginals(RecordBatch batch) {
    int repeatStart = findRepeatStart(batches);
    return repeatStart > 0
        && batch.producerEpoch() == epoch
        && batch.baseSequence() == getEndSequence(batches, repeatStart - STRIDE);
  }

  boolean hasBatchFrom(long offset) {
    return batches.length > 0 && getLastOffset(batches) >= offset;
  }

  /** Returns the offset of the last batch if {@code batch} starts at its sequence. */
  long findLastBatchOffset(RecordBatch batch) {
    int index = batches.length - STRIDE;
    return index >= 0
            && batch.producerEpoch() == epoch
            && batch.baseSequence() == getBaseSequence(batches, index)
        ? getOffset(batches, index)
        : BatchComparison.NO_OFFSET;
  }

  /** Returns whether {@code batch} starts before all sequences that are known to be written. */
  boolean isOlderThanKnown(RecordBatch batch) {
    int distance = countSequencesSince(batch.baseSequence());
    return batch.producerEpoch() == epoch
        && batch.baseSequence() != RecordBatch.NO_SEQUENCE
        && distance > writtenCount
        && distance <= MAX_WRITTEN_COUNT;
  }

  /** Counts the sequences of {@code earlier} as written, unless a gap follows them. */
  void addEarlierSequences(ProducerEntry earlier) {
    long distance = countSequencesSince(earlier.nextSequence);
    if (earlier.epoch == epoch && distance <= writtenCount) {
      writtenCount = Math.clamp(distance + earlier.writtenCount, writtenCount, MAX_WRITTEN_COUNT);
      maxTimestamp = Math.max(maxTimestamp, earlier.maxTimestamp);
      if (firstBatchFingerprint == BatchFingerprints.UNKNOWN) {
        firstBatchFingerprint = earlier.firstBatchFingerprint;
      }
    }
  }

  /**
   * Combines this entry with another replica's for the same log. Returns whichever is later, with
   * the earlier batches and the fences of the other.
   */
  ProducerEntry merge(ProducerEntry other) {
    boolean isOtherLater =
        epoch == other.epoch
            ? getLastOffset(other.batches) > getLastOffset(batches)
            : other.epoch > epoch;
    ProducerEntry later = isOtherLater ? other : this;
    ProducerEntry earlier = isOtherLater ? this : other;
    later.coordinatorEpoch = Math.max(coordinatorEpoch, other.coordinatorEpoch);
    later.markerOffset = Math.max(markerOffset, other.markerOffset);
    later.updateTimeMs = Math.max(updateTimeMs, other.updateTimeMs);
    if (epoch == other.epoch && earlier.hasBatchFrom(0)) {
      later.batches = CachedBatches.joinBatches(earlier.batches, later.batches);
      later.setChecksums(CachedChecksums.joinChecksums(later.checksums, earlier.checksums));
      later.addEarlierSequences(earlier);
    }
    return later;
  }

  /** Describes this entry to compaction, which keeps what another replica needs to rebuild it. */
  SequenceRun getSequenceRun() {
    if (findRepeatStart(batches) > 0) {
      // The run of the originals includes the repeats, which a replay recognizes only after them.
      ProducerEntry originals = Objects.requireNonNull(copyBefore(Long.MAX_VALUE));
      originals.markerOffset = markerOffset;
      originals.removeRepeats();
      return originals.getSequenceRun();
    }
    return new SequenceRun(
        epoch,
        nextSequence,
        writtenCount,
        batches.length == 0 ? Long.MAX_VALUE : getOffset(batches, findRunStart(batches)),
        markerOffset);
  }

  void add(RecordBatch batch, long highWatermark, long wallClockMs) {
    if (batches.length > 0 && getLastOffset(batches) == batch.baseOffset()) {
      // The state at a start offset inside a batch includes that batch, and so does the log.
      return;
    }
    boolean isRepeat = CachedBatches.isRepeat(batches, batch, nextSequence);
    if (followsOriginals(batch) || (isRepeat && batch.baseSequence() != nextSequence)) {
      removeRepeats();
    }
    if (batch.baseSequence() == 0) {
      firstBatchFingerprint = BatchFingerprints.computeFingerprint(batch);
    }
    if (isRepeat) {
      writtenCount = Math.max(0, writtenCount - countSequencesSince(batch.baseSequence()));
    } else if (batch.baseSequence() != nextSequence) {
      // The truncation of a reused sequence restores the earlier batches. A gap can be
      // compaction's.
      if (findLastBatchOffset(batch) == BatchComparison.NO_OFFSET) {
        batches = EmptyArrays.LONGS;
      }
      writtenCount = 0;
    }
    batches = CachedBatches.appendBatch(batches, batch, isRepeat, highWatermark);
    checksums = CachedChecksums.retainCached(checksums, batches);
    long earlierCount =
        Math.clamp(EmptyBatches.getPrecedingSequenceCount(batch), writtenCount, MAX_WRITTEN_COUNT);
    writtenCount = (int) Math.min(MAX_WRITTEN_COUNT, earlierCount + batch.lastOffsetDelta() + 1);
    nextSequence = (batch.lastSequence() + 1) & Integer.MAX_VALUE;
    updateTimeMs = wallClockMs;
    maxTimestamp = Math.max(maxTimestamp, Math.max(batch.baseTimestamp(), batch.maxTimestamp()));
  }

  /**
   * Forgets the batches at or after {@code endOffset}.
   *
   * @return false if the truncation may also have removed batches that this entry had dropped, as
   *     after an unclean election, so that it no longer describes the log
   */
  boolean truncate(long endOffset) {
    markerOffset = markerOffset < endOffset ? markerOffset : -1;
    int length = CachedBatches.findEndIndex(batches, endOffset);
    if (length <= findRepeatStart(batches)) {
      removeRepeats();
    }
    if (length > 0 && length <= findRunStart(batches)) {
      batches = Arrays.copyOf(batches, length);
      nextSequence = getEndSequence(batches, length - STRIDE);
      writtenCount =
          Math.min(
              MAX_WRITTEN_COUNT,
              countSequencesSince(getBaseSequence(batches, findRunStart(batches))));
    } else if (length < batches.length) {
      writtenCount =
          Math.max(0, writtenCount - countSequencesSince(getBaseSequence(batches, length)));
      nextSequence = getBaseSequence(batches, length);
      batches = Arrays.copyOf(batches, length);
    }
    checksums = CachedChecksums.retainCached(checksums, batches);
    return length > 0 || writtenCount == 0;
  }

  /**
   * Whether {@code batch} cannot be an unchanged copy of a written one, by its timestamp or
   * fingerprint.
   */
  boolean hasNewRecords(RecordBatch batch) {
    return batch.baseTimestamp() > maxTimestamp
        || (batch.baseSequence() == 0 && !BatchFingerprints.mayMatch(firstBatchFingerprint, batch));
  }

  /**
   * Whether the uncached {@code batch} may restart at sequence 0, if its client retries only its
   * last five batches. No later sequence has a fingerprint, so a wrong confirmation loses those
   * too.
   */
  boolean mayBeRestart(RecordBatch batch) {
    return batch.baseSequence() == 0
        && (batches.length >= MIN_BATCH_COUNT * STRIDE
            || firstBatchFingerprint == BatchFingerprints.UNKNOWN);
  }

  long[] getChecksums() {
    return checksums;
  }

  void setChecksums(long[] values) {
    checksums = CachedChecksums.retainCached(values, batches);
  }

  void collectOffsetsWithoutChecksum(long startOffset, long endOffset, LongList offsets) {
    CachedChecksums.collectMissingOffsets(checksums, batches, startOffset, endOffset, offsets);
  }

  /** Does nothing if {@code stored} has left the cache since it was read. */
  void addChecksum(RecordBatch stored, long checksum) {
    if (stored.producerEpoch() == epoch) {
      checksums = CachedChecksums.addChecksum(checksums, batches, stored, checksum);
    }
  }

  /** Returns null unless the batch at {@code offset} is cached with a checksum. */
  public @Nullable BatchSummary findSummary(long offset) {
    return CachedChecksums.findSummary(checksums, batches, offset);
  }

  private void removeRepeats() {
    int repeatStart = findRepeatStart(batches);
    if (repeatStart > 0) {
      int endSequence = getEndSequence(batches, repeatStart - STRIDE);
      long addedCount = ((long) endSequence - nextSequence) & Integer.MAX_VALUE;
      writtenCount = (int) Math.min(MAX_WRITTEN_COUNT, writtenCount + addedCount);
      nextSequence = endSequence;
      batches = Arrays.copyOf(batches, repeatStart);
    }
  }

  private int countSequencesSince(int sequence) {
    return (nextSequence - sequence) & Integer.MAX_VALUE;
  }
}
