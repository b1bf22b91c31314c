package io.towline.storage.recovery;

import io.towline.protocol.record.RecordBatch;
import io.towline.storage.batch.Boundary;
import io.towline.storage.batch.FillerBatches;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.DiskFile;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.SegmentRewrite;
import io.towline.storage.segment.Segment;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Passes on the batches of a repaired segment, and throws {@link UnusableCopyException} unless the
 * copied ones provably are those that the segment has lost.
 */
final class ExactSegment implements SegmentRewrite.Content {
  private final Disk disk;
  private final Segment segment;
  private final RepairedSegment content;
  private final boolean isCompacted;
  private final int endPosition;
  private long position;
  private long offset;

  ExactSegment(Disk disk, PartitionLog log, Segment segment, RepairedSegment content)
      throws IOException {
    this.disk = disk;
    this.segment = segment;
    this.content = content;
    isCompacted = log.getPolicy().compacts();
    offset = Math.max(log.getStartOffset(), segment.getBaseOffset());
    if (offset > segment.getBaseOffset()) {
      log.prepareTruncation(offset);
    }
    synchronized (log) {
      Boundary start = offset > segment.getBaseOffset() ? segment.findBatchStart(offset) : null;
      position = start == null ? 0 : start.position();
      endPosition = segment.getSizeBytes();
    }
  }

  @Override
  public @Nullable ByteBuffer readNextBatch() throws IOException {
    ByteBuffer bytes = content.readNextBatch();
    if (bytes == null) {
      if (position != endPosition) {
        throw new UnusableCopyException("its batches differ in size from the lost ones");
      }
      return null;
    }
    RecordBatch batch = RecordBatch.wrap(bytes);
    // Without compaction, batches without a gap are the lost ones if they fill the lost bytes.
    if (content.isOutputCopied()
        && (isCompacted || FillerBatches.hasCompactionGap(offset, batch))
        && !matchesStoredBytes(batch)) {
      throw new UnusableCopyException("its batch at offset=" + offset + " may not be the lost one");
    }
    position += batch.sizeBytes();
    offset = batch.endOffset();
    return bytes;
  }

  /** Two of these identify a batch: its base offset, its checksum, and the bytes that it covers. */
  private boolean matchesStoredBytes(RecordBatch batch) {
    int sizeBytes = batch.sizeBytes();
    if (position + sizeBytes > endPosition) {
      return false;
    }
    ByteBuffer stored;
    try (DiskFile file = disk.openForRead(segment.getPath())) {
      stored = file.read(position, sizeBytes);
    } catch (IOException _) {
      return false;
    }
    ByteBuffer copied = batch.toBuffer();
    int coveredBytes = sizeBytes - RecordBatch.ATTRIBUTES_INDEX;
    boolean hasSameOffset = stored.getLong(0) == batch.baseOffset();
    boolean hasSameChecksum =
        stored.getInt(RecordBatch.CHECKSUM_INDEX) == copied.getInt(RecordBatch.CHECKSUM_INDEX);
    boolean hasSameContent =
        stored
            .slice(RecordBatch.ATTRIBUTES_INDEX, coveredBytes)
            .equals(copied.slice(RecordBatch.ATTRIBUTES_INDEX, coveredBytes));
    return hasSameContent ? hasSameOffset || hasSameChecksum : hasSameOffset && hasSameChecksum;
  }
}
