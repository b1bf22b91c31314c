package io.towline.storage.recovery;

import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.TransactionMarker;
import io.towline.storage.batch.Batches;
import io.towline.storage.batch.FillerBatches;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.DiskFile;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.segment.Segment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/**
 * The outcomes of a damaged log's transactional batches, from a scan of its markers. An {@code
 * AbortScan} cannot supply them, since it fails at the damage.
 */
final class ScannedOutcomes {
  /** A marker has 78 bytes, and up to 9 more with a delete horizon. */
  private static final int MAX_MARKER_BYTES = 87;

  private final Disk disk;
  private final PartitionLog log;
  private final Roaring64NavigableMap committedOffsets = new Roaring64NavigableMap();
  private final Roaring64NavigableMap abortedOffsets = new Roaring64NavigableMap();

  /** By producer id, the base offsets of the batches that await their marker. */
  private final Map<Long, Roaring64NavigableMap> openOffsets = new HashMap<>();

  ScannedOutcomes(Disk disk, PartitionLog log) {
    this.disk = disk;
    this.log = log;
  }

  /**
   * Adds the first batch from {@code offset} on, which is another replica's if {@code isCopied}.
   */
  void addBatch(long offset, RecordBatch batch, boolean isCopied) {
    if (isCopied
        && (batch.baseOffset() > offset || FillerBatches.isFiller(batch))
        && !hasStoredDataHeader(offset, batch.endOffset())) {
      // A marker in the gap may have had another outcome than its producer's next one.
      openOffsets.clear();
    }
    if (batch.isControl()) {
      Roaring64NavigableMap offsets = openOffsets.remove(batch.producerId());
      TransactionMarker marker = TransactionMarker.parse(batch);
      if (offsets != null && marker != null) {
        offsets.forEach((marker.isCommit() ? committedOffsets : abortedOffsets)::addLong);
      }
    } else if (batch.isTransactional() && batch.recordCount() > 0) {
      openOffsets
          .computeIfAbsent(batch.producerId(), _ -> new Roaring64NavigableMap())
          .addLong(batch.baseOffset());
    }
  }

  boolean isCommitted(RecordBatch batch) {
    return committedOffsets.contains(batch.baseOffset());
  }

  boolean isAborted(RecordBatch batch) {
    return abortedOffsets.contains(batch.baseOffset());
  }

  /** Whether the damaged file still has the header of one data batch with exactly these offsets. */
  private boolean hasStoredDataHeader(long baseOffset, long endOffset) {
    Segment segment;
    long position;
    int sizeBytes;
    synchronized (log) {
      if (baseOffset < log.getStartOffset()) {
        return false;
      }
      segment = log.getSegments().find(baseOffset);
      position = segment.findFloor(baseOffset).position();
      sizeBytes = segment.getSizeBytes();
    }
    try (DiskFile file = disk.openForRead(segment.getPath())) {
      while (position + Batches.HEADER_BYTES <= sizeBytes) {
        ByteBuffer bytes = file.read(position, Batches.HEADER_BYTES);
        if (!Batches.hasHeader(bytes, 0, sizeBytes - position)) {
          return false;
        }
        RecordBatch header = RecordBatch.wrap(bytes);
        if (header.endOffset() > baseOffset) {
          return header.baseOffset() == baseOffset
              && header.endOffset() == endOffset
              && isDataHeader(header);
        }
        position += header.sizeBytes();
      }
      return false;
    } catch (IOException _) {
      return false;
    }
  }

  /** No checksum confirms {@code header}, so it must differ from a marker's in two fields. */
  private static boolean isDataHeader(RecordBatch header) {
    return !header.isControl()
        && header.recordCount() > 0
        && (header.baseSequence() >= 0
            || header.producerId() == RecordBatch.NO_PRODUCER_ID
            || header.sizeBytes() > MAX_MARKER_BYTES);
  }
}
