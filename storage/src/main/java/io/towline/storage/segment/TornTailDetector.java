package io.towline.storage.segment;

import io.towline.protocol.record.RecordBatch;
import io.towline.storage.batch.Batches;
import io.towline.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Tells an interrupted write from damage. A crash leaves each sector of an unsynced write either
 * written or blank, so a torn batch reaches into a blank sector or past the end of the file. A
 * batch with a flipped bit does not, or else valid batches follow it before the blank sector.
 */
public final class TornTailDetector {
  public static final int SECTOR_BYTES = 512;

  /** More than any batch that a Raft leader writes. */
  private static final int MAX_INSPECTED_BYTES = 32 << 20;

  /** In reversed bit order. */
  private static final int CRC32C_POLYNOMIAL = 0x82f63b78;

  private TornTailDetector() {}

  /**
   * Returns whether a crash explains the invalid bytes that begin at {@code position}, where the
   * batch with {@code baseOffset} belongs.
   */
  static boolean isTorn(DiskFile file, int position, long baseOffset) throws IOException {
    ByteBuffer tail =
        file.read(position, (int) Math.min(file.getSize() - position, MAX_INSPECTED_BYTES));
    int blankIndex = findBlankSector(tail, position, baseOffset);
    if (blankIndex < Batches.HEADER_BYTES) {
      return true;
    }
    if (!Batches.hasHeader(tail, 0, Integer.MAX_VALUE) || Batches.getSize(tail, 0) <= blankIndex) {
      return false;
    }
    if (Batches.isComplete(tail, 0) && !canRestoreChecksum(tail, blankIndex)) {
      return false;
    }
    for (int index = 1; index < blankIndex; index++) {
      if (Batches.isComplete(tail, index) && Batches.hasValidChecksum(tail, index)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns whether other bytes from {@code blankIndex} on could give the first batch its stored
   * checksum. A batch ends with a few zeros, which look blank at the end of a file.
   */
  private static boolean canRestoreChecksum(ByteBuffer tail, int blankIndex) {
    int sizeBytes = Batches.getSize(tail, 0);
    if (sizeBytes - blankIndex >= Integer.BYTES) {
      return true;
    }
    var checksum = new CRC32C();
    checksum.update(
        tail.slice(RecordBatch.ATTRIBUTES_INDEX, sizeBytes - RecordBatch.ATTRIBUTES_INDEX));
    // A CRC is linear, so reversing its last steps gives the change that those bytes would need.
    int difference = (int) checksum.getValue() ^ tail.getInt(RecordBatch.CHECKSUM_INDEX);
    int blankBits = (sizeBytes - blankIndex) * Byte.SIZE;
    for (int step = 0; step < blankBits; step++) {
      difference = difference < 0 ? ((difference ^ CRC32C_POLYNOMIAL) << 1) | 1 : difference << 1;
    }
    return difference >>> blankBits == 0;
  }

  /** Returns the index in {@code tail} of its first blank sector, or its size. */
  private static int findBlankSector(ByteBuffer tail, int position, long baseOffset) {
    // The start of a header is mostly zeros. If it is the expected one, it shows no missing write.
    int firstBytes = SECTOR_BYTES - position % SECTOR_BYTES;
    int offsetBytes = Math.min(tail.limit(), Math.min(firstBytes, Long.BYTES));
    boolean isFirstSectorWritten =
        firstBytes < RecordBatch.PREFIX_BYTES
            && tail.slice(0, offsetBytes)
                .equals(ByteBuffer.allocate(Long.BYTES).putLong(baseOffset).slice(0, offsetBytes));
    int start = isFirstSectorWritten ? firstBytes : 0;
    while (start < tail.limit()) {
      int end = Math.min(tail.limit(), start + SECTOR_BYTES - (position + start) % SECTOR_BYTES);
      // The last sector of preallocated space continues with zeros. Zeros before the fill are the
      // written end of a batch.
      int index = start;
      while (index < end && tail.get(index) == SegmentWriter.FILL) {
        index++;
      }
      while (index < end && tail.get(index) == 0) {
        index++;
      }
      if (index == end) {
        return start;
      }
      start = end;
    }
    return tail.limit();
  }
}
