package io.towline.broker.producer;

import io.towline.protocol.EmptyArrays;
import io.towline.protocol.WireReader;
import io.towline.protocol.WireWriter;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.batch.EmptyBatches;
import io.towline.storage.batch.SequenceRun;
import io.towline.storage.stock.StockProducers;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One producer's epoch and recent batches in one partition: the last five, and back to one that is
 * committed, so that a truncation leaves an exact state without reading the log.
 *
 * <p>A stock leader that has lost the producer's state stores its retries again. Such
 * <em>repeats</em> follow their originals in the cache, until the producer continues after the last
 * original.
 */
public final class ProducerEntry {
  /** Producers have this many batches in flight on each connection. */
  private static final int MIN_BATCH_COUNT = 5;

  /** Bounds the entry of a producer that does not wait for the high watermark. */
  private static final int MAX_BATCH_COUNT = 1_000;

  /** Half of the sequence space, beyond which an old sequence and a future one look alike. */
  public static final int MAX_WRITTEN_COUNT = 1 << 30;

  // A batch takes three longs: its first and last sequence, its base offset and its timestamp.
  private static final int STRIDE = 3;
  private static final int OFFSET = 1;
  private static final int TIMESTAMP = 2;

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
  private long[] batches = EmptyArrays.LONGS;

  /** Pairs of a cached batch's base offset and its checksum, from {@code BatchChecksummer}. */
  private long[] checksums = EmptyArrays.LONGS;

  // The latest marker, of any producer epoch. A truncation keeps its epochs, which remain valid
  // fences.
  private int coordinatorEpoch = -1;
  private long markerOffset = -1;

  /** Whether that marker is known to have ended a transaction of an earlier producer epoch. */
  private boolean isMarkerOfEarlierEpoch;

  /** What remains of a cached batch after its deletion or compaction. */
  public record BatchSummary(int recordCount, long maxTimestamp, long checksum) {}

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
          new long[] {
            packSequences(baseSequence, producer.lastSequence()),
            producer.lastOffset() - producer.lastOffsetDelta(),
            producer.timestamp()
          };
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
    long timestamp = Long.MIN_VALUE;
    for (int index = TIMESTAMP; index < batches.length; index += STRIDE) {
      timestamp = Math.max(timestamp, batches[index]);
    }
    return timestamp;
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
    if (batches.length == 0 || batches[OFFSET] >= endOffset) {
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
    if (markerOffset > (index < 0 ? -1 : batches[index + OFFSET])) {
      return updateTimeMs;
    }
    return index < 0 ? -1 : batches[index + TIMESTAMP];
  }

  /** Returns the outcome of an earlier append of {@code batch}, or null if it is not a retry. */
  @Nullable AppendResult findDuplicate(RecordBatch batch) {
    long sequences = packSequences(batch);
    int runStart = findRunStart();
    for (int index = runStart; index < batches.length; index += STRIDE) {
      if (batches[index] == sequences) {
        return new AppendResult(batches[index + OFFSET], batches[index + TIMESTAMP]);
      }
    }
    int originalIndex = findBatch(sequences, findRepeatStart());
    if (originalIndex >= 0) {
      return new AppendResult(batches[originalIndex + OFFSET], batches[originalIndex + TIMESTAMP]);
    }
    // A producer can send five more batches to a new leader while five are unanswered by the old
    // one. Refusing the late retries as out of order would make it write them again in a new epoch.
    int oldestCached = batches.length == 0 ? nextSequence : getBaseSequence(runStart);
    int distance = countSequencesSince(batch.baseSequence());
    return distance <= writtenCount
            && distance - batch.lastOffsetDelta() > countSequencesSince(oldestCached)
            && !hasNewRecords(batch)
        ? AppendResult.FORGOTTEN
        : null;
  }

  /** Whether the latest batches are repeats, and {@code batch} follows the last original. */
  boolean followsOriginals(RecordBatch batch) {
    int repeatStart = findRepeatStart();
    return repeatStart > 0
        && batch.producerEpoch() == epoch
        && batch.baseSequence() == getEndSequence(repeatStart - STRIDE);
  }

  boolean hasBatchFrom(long offset) {
    return batches.length > 0 && batches[batches.length - STRIDE + OFFSET] >= offset;
  }

  /** Returns the offset of the last batch if {@code batch} starts at its sequence. */
  long findLastBatchOffset(RecordBatch batch) {
    int index = batches.length - STRIDE;
    return index >= 0
            && batch.producerEpoch() == epoch
            && batch.baseSequence() == getBaseSequence(index)
        ? batches[index + OFFSET]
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
        epoch == other.epoch ? other.getLastOffset() > getLastOffset() : other.epoch > epoch;
    ProducerEntry later = isOtherLater ? other : this;
    ProducerEntry earlier = isOtherLater ? this : other;
    later.coordinatorEpoch = Math.max(coordinatorEpoch, other.coordinatorEpoch);
    later.markerOffset = Math.max(markerOffset, other.markerOffset);
    later.updateTimeMs = Math.max(updateTimeMs, other.updateTimeMs);
    if (epoch == other.epoch && earlier.hasBatchFrom(0)) {
      later.prependBatches(earlier);
      var joinedChecksums = new LongArrayList(later.checksums);
      for (int pairIndex = 0; pairIndex < earlier.checksums.length; pairIndex += 2) {
        if (later.findSummary(earlier.checksums[pairIndex]) == null) {
          joinedChecksums.addElements(joinedChecksums.size(), earlier.checksums, pairIndex, 2);
        }
      }
      later.setChecksums(joinedChecksums.toLongArray());
      later.addEarlierSequences(earlier);
    }
    return later;
  }

  private long getLastOffset() {
    return batches.length == 0 ? -1 : batches[batches.length - STRIDE + OFFSET];
  }

  /** Caches the batches of {@code earlier} that lead up to the first one of this entry. */
  private void prependBatches(ProducerEntry earlier) {
    int length = 0;
    while (length < earlier.batches.length && earlier.batches[length + OFFSET] < batches[OFFSET]) {
      length += STRIDE;
    }
    if (length > 0 && earlier.getEndSequence(length - STRIDE) == getBaseSequence(0)) {
      long[] joined = Arrays.copyOf(earlier.batches, length + batches.length);
      System.arraycopy(batches, 0, joined, length, batches.length);
      batches = joined;
    }
  }

  /** Describes this entry to compaction, which keeps what another replica needs to rebuild it. */
  SequenceRun getSequenceRun() {
    if (findRepeatStart() > 0) {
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
        batches.length == 0 ? Long.MAX_VALUE : batches[findRunStart() + OFFSET],
        markerOffset);
  }

  void add(RecordBatch batch, long highWatermark, long wallClockMs) {
    if (batches.length > 0 && batches[batches.length - STRIDE + OFFSET] == batch.baseOffset()) {
      // The state at a start offset inside a batch includes that batch, and so does the log.
      return;
    }
    boolean isRepeat = isRepeat(batch);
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
    int start = 0;
    while (!isRepeat
        && batches.length - start >= MIN_BATCH_COUNT * STRIDE
        && (batches[start + STRIDE + OFFSET] < highWatermark
            || batches.length - start >= MAX_BATCH_COUNT * STRIDE)) {
      start += STRIDE;
    }
    if (start == STRIDE) {
      System.arraycopy(batches, STRIDE, batches, 0, batches.length - STRIDE);
    } else {
      batches = Arrays.copyOfRange(batches, start, batches.length + STRIDE);
    }
    int index = batches.length - STRIDE;
    batches[index] = packSequences(batch);
    batches[index + OFFSET] = batch.baseOffset();
    batches[index + TIMESTAMP] = batch.maxTimestamp();
    removeUnusedChecksums();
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
    int length = batches.length;
    while (length > 0 && batches[length - STRIDE + OFFSET] >= endOffset) {
      length -= STRIDE;
    }
    if (length <= findRepeatStart()) {
      removeRepeats();
    }
    if (length > 0 && length <= findRunStart()) {
      batches = Arrays.copyOf(batches, length);
      nextSequence = getEndSequence(length - STRIDE);
      writtenCount =
          Math.min(MAX_WRITTEN_COUNT, countSequencesSince(getBaseSequence(findRunStart())));
    } else if (length < batches.length) {
      writtenCount = Math.max(0, writtenCount - countSequencesSince(getBaseSequence(length)));
      nextSequence = getBaseSequence(length);
      batches = Arrays.copyOf(batches, length);
    }
    removeUnusedChecksums();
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
    checksums = values;
    removeUnusedChecksums();
  }

  void collectOffsetsWithoutChecksum(long startOffset, long endOffset, LongList offsets) {
    for (int index = OFFSET; index < batches.length; index += STRIDE) {
      long offset = batches[index];
      if (offset >= startOffset && offset < endOffset && findSummary(offset) == null) {
        offsets.add(offset);
      }
    }
  }

  /** Does nothing if {@code stored} has left the cache since it was read. */
  void addChecksum(RecordBatch stored, long checksum) {
    int index = findBatchAt(stored.baseOffset());
    if (index >= 0
        && stored.producerEpoch() == epoch
        && batches[index] == packSequences(stored)
        && batches[index + TIMESTAMP] == stored.maxTimestamp()
        && findSummary(stored.baseOffset()) == null) {
      checksums = Arrays.copyOf(checksums, checksums.length + 2);
      checksums[checksums.length - 2] = stored.baseOffset();
      checksums[checksums.length - 1] = checksum;
    }
  }

  /** Returns null unless the batch at {@code offset} is cached with a checksum. */
  public @Nullable BatchSummary findSummary(long offset) {
    int index = findBatchAt(offset);
    for (int pairIndex = 0; index >= 0 && pairIndex < checksums.length; pairIndex += 2) {
      if (checksums[pairIndex] == offset) {
        return new BatchSummary(
            (getEndSequence(index) - getBaseSequence(index)) & Integer.MAX_VALUE,
            batches[index + TIMESTAMP],
            checksums[pairIndex + 1]);
      }
    }
    return null;
  }

  /** Replaces the array, which copies of this entry share. */
  private void removeUnusedChecksums() {
    if (checksums.length == 0) {
      return;
    }
    var kept = new LongArrayList(checksums.length);
    for (int pairIndex = 0; pairIndex < checksums.length; pairIndex += 2) {
      if (findBatchAt(checksums[pairIndex]) >= 0) {
        kept.addElements(kept.size(), checksums, pairIndex, 2);
      }
    }
    checksums = kept.isEmpty() ? EmptyArrays.LONGS : kept.toLongArray();
  }

  /** Returns the index of the cached batch with the base offset {@code offset}, or -1. */
  private int findBatchAt(long offset) {
    for (int index = 0; index < batches.length; index += STRIDE) {
      if (batches[index + OFFSET] == offset) {
        return index;
      }
    }
    return -1;
  }

  private static long packSequences(RecordBatch batch) {
    return packSequences(batch.baseSequence(), batch.lastSequence());
  }

  private static long packSequences(int baseSequence, int lastSequence) {
    return (long) baseSequence << Integer.SIZE | Integer.toUnsignedLong(lastSequence);
  }

  private int getBaseSequence(int index) {
    return (int) (batches[index] >>> Integer.SIZE);
  }

  private int getEndSequence(int index) {
    return ((int) batches[index] + 1) & Integer.MAX_VALUE;
  }

  /** Returns the index from which the cached batches have consecutive sequences. */
  private int findRunStart() {
    return findRunStart(batches.length);
  }

  private int findRunStart(int endIndex) {
    int index = Math.max(0, endIndex - STRIDE);
    while (index > 0 && getEndSequence(index - STRIDE) == getBaseSequence(index)) {
      index -= STRIDE;
    }
    return index;
  }

  /** Returns the index of a batch in the run that ends at {@code endIndex}, or -1. */
  private int findBatch(long sequences, int endIndex) {
    for (int index = findRunStart(endIndex); index < endIndex; index += STRIDE) {
      if (batches[index] == sequences) {
        return index;
      }
    }
    return -1;
  }

  /**
   * Returns the index of the first repeat, or 0 unless the latest run has only repeats. A run that
   * starts at the last batch's sequence does not count, because kafkajs reuses that for other
   * records.
   */
  private int findRepeatStart() {
    int runStart = findRunStart();
    for (int index = runStart; index < batches.length; index += STRIDE) {
      int originalIndex = findBatch(batches[index], runStart);
      if (originalIndex < 0 || (index == runStart && originalIndex == runStart - STRIDE)) {
        return 0;
      }
    }
    return runStart;
  }

  /** Whether {@code batch} starts or continues a run that {@link #findRepeatStart} recognizes. */
  private boolean isRepeat(RecordBatch batch) {
    if (batch.isTransactional()) {
      return false;
    }
    int repeatStart = findRepeatStart();
    int endIndex = repeatStart > 0 ? repeatStart : batches.length;
    int originalIndex = findBatch(packSequences(batch), endIndex);
    return originalIndex >= 0
        && (batch.baseSequence() == nextSequence
            ? repeatStart > 0
            : originalIndex < endIndex - STRIDE);
  }

  private void removeRepeats() {
    int repeatStart = findRepeatStart();
    if (repeatStart > 0) {
      int endSequence = getEndSequence(repeatStart - STRIDE);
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
