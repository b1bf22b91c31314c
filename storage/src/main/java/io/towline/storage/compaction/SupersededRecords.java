package io.towline.storage.compaction;

import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordCursor;
import io.towline.storage.batch.AbortedTransactions;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import org.roaringbitmap.RoaringBitmap;

/**
 * Learns which records have a later committed record with the same key. Keys are compared by their
 * digests from {@link KeyHasher}.
 *
 * <p>A record that was added is marked by its offset, so its key is hashed only once. An earlier
 * record is looked up by its key. See journal/decisions/storage/compaction-keys.md.
 */
public final class SupersededRecords {
  private static final int PENDING_KEY_COUNT = 64;
  private static final int PENDING_KEY_LONGS = 3;

  private final AbortedTransactions aborted;
  private final int maxKeyCount;
  private final KeyHasher hasher = new KeyHasher();

  /** Both words of the digest and the offset of each key whose slot is yet to be loaded. */
  private final LongBuffer pendingKeys = LongBuffer.allocate(PENDING_KEY_COUNT * PENDING_KEY_LONGS);

  /** The low 32 bits of the marked offsets, by their high bits. */
  private final Long2ObjectOpenHashMap<RoaringBitmap> marks = new Long2ObjectOpenHashMap<>();

  private KeyTable table;

  /** Every superseded record from this offset on is marked. */
  private long firstMarkedOffset = Long.MAX_VALUE;

  public SupersededRecords(AbortedTransactions aborted, int expectedMaxKeyCount) {
    this.aborted = aborted;
    maxKeyCount = expectedMaxKeyCount;
    table = new KeyTable(maxKeyCount);
  }

  /** Learns the keys of a batch. Batches must be added in offset order, without omissions. */
  public void addBatch(RecordBatch batch) {
    firstMarkedOffset = Math.min(firstMarkedOffset, batch.baseOffset());
    readKeys(batch, /* addsKeys= */ true);
  }

  /** Makes the keys of a batch known to {@link #updateKnownKeys}, and supersedes no record. */
  public void addKeys(RecordBatch batch) {
    if (hasCommittedRecords(batch)) {
      for (RecordCursor record = batch.openCursor(); record.next(); ) {
        if (hashKey(record)
            && table.getOffset(hasher.getHigh(), hasher.getLow()) == KeyTable.ABSENT) {
          table.putOffset(hasher.getHigh(), hasher.getLow(), record.offset());
        }
      }
    }
  }

  /** Does as {@link #addBatch}, but only for the keys that are known already. */
  public void updateKnownKeys(RecordBatch batch) {
    readKeys(batch, /* addsKeys= */ false);
  }

  /** Returns whether the current record of {@code record} is superseded. */
  public boolean contains(RecordCursor record) {
    long offset = record.offset();
    if (offset < firstMarkedOffset) {
      return hashKey(record) && table.getOffset(hasher.getHigh(), hasher.getLow()) > offset;
    }
    RoaringBitmap bitmap = marks.get(offset >>> Integer.SIZE);
    return bitmap != null && bitmap.contains((int) offset);
  }

  /** Returns true only if every record of {@code batch} is superseded. It reads no record. */
  boolean containsAll(RecordBatch batch) {
    RoaringBitmap bitmap = marks.get(batch.baseOffset() >>> Integer.SIZE);
    long start = Integer.toUnsignedLong((int) batch.baseOffset());
    long end = start + batch.endOffset() - batch.baseOffset();
    return bitmap != null && end <= 1L << Integer.SIZE && bitmap.contains(start, end);
  }

  boolean isTableFull() {
    return table.getKeyCount() >= maxKeyCount;
  }

  long getMarkBytes() {
    return marks.values().stream().mapToLong(RoaringBitmap::getLongSizeInBytes).sum();
  }

  /** Moves the known keys to {@code spill}, where {@link #spillBatch} adds further ones. */
  void startSpill(KeySpill spill) throws IOException {
    table.forEachEntry(spill::addEntry);
    table = new KeyTable(maxKeyCount);
  }

  void spillBatch(RecordBatch batch, KeySpill spill) throws IOException {
    if (hasCommittedRecords(batch)) {
      for (RecordCursor record = batch.openCursor(); record.next(); ) {
        if (hashKey(record)) {
          spill.addEntry(hasher.getHigh(), hasher.getLow(), record.offset());
        }
      }
    }
  }

  /**
   * Marks the superseded records of one bucket. The spill must have the records from {@code
   * dirtyOffset} on before all earlier ones.
   */
  void markBucket(KeySpill spill, int bucketIndex, long dirtyOffset) throws IOException {
    var bucketTable = new KeyTable(maxKeyCount);
    spill.readBucket(
        bucketIndex,
        (high, low, offset) -> recordKey(bucketTable, high, low, offset, offset >= dirtyOffset));
    firstMarkedOffset = 0;
  }

  private void readKeys(RecordBatch batch, boolean addsKeys) {
    if (!hasCommittedRecords(batch)) {
      return;
    }
    for (RecordCursor record = batch.openCursor(); record.next(); ) {
      if (hashKey(record)) {
        pendingKeys.put(hasher.getHigh()).put(hasher.getLow()).put(record.offset());
        if (!pendingKeys.hasRemaining()) {
          recordPendingKeys(addsKeys);
        }
      }
    }
    recordPendingKeys(addsKeys);
  }

  private void recordPendingKeys(boolean addsKeys) {
    for (int index = 0; index < pendingKeys.position(); index += PENDING_KEY_LONGS) {
      table.prefetchSlot(pendingKeys.get(index + 1));
    }
    for (pendingKeys.flip(); pendingKeys.hasRemaining(); ) {
      recordKey(table, pendingKeys.get(), pendingKeys.get(), pendingKeys.get(), addsKeys);
    }
    pendingKeys.clear();
  }

  /** Marks the earlier of two records with one key, and keeps the later one in {@code keys}. */
  private void recordKey(KeyTable keys, long high, long low, long offset, boolean addsKey) {
    long knownOffset = keys.getOffset(high, low);
    if (knownOffset != KeyTable.ABSENT && knownOffset != offset) {
      long earlier = Math.min(knownOffset, offset);
      marks.computeIfAbsent(earlier >>> Integer.SIZE, _ -> new RoaringBitmap()).add((int) earlier);
    }
    if (offset > knownOffset && (addsKey || knownOffset != KeyTable.ABSENT)) {
      keys.putOffset(high, low, offset);
    }
  }

  private boolean hasCommittedRecords(RecordBatch batch) {
    return !batch.isControl() && !aborted.contains(batch);
  }

  /** Computes the digest of the current key, or returns false if it is null. */
  private boolean hashKey(RecordCursor record) {
    ByteBuffer key = record.key();
    if (key == null) {
      return false;
    }
    hasher.hashKey(key);
    return true;
  }
}
