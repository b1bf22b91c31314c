package io.towline.protocol.record;

import io.towline.protocol.MemoryMeter;
import java.util.zip.CRC32C;

/**
 * A checksum of records that depends neither on their timestamps nor on their compression. Its
 * upper half covers the keys and values, and its lower half the headers.
 */
public final class RecordChecksum {
  final CRC32C keysAndValues = new CRC32C();
  final CRC32C headers = new CRC32C();

  private RecordChecksum() {}

  /** Returns the checksum of the first {@code recordCount} records of a valid {@code batch}. */
  public static long computeChecksum(RecordBatch batch, int recordCount) {
    return computeChecksum(batch, recordCount, Integer.MAX_VALUE);
  }

  /**
   * The same for a batch that may be malformed.
   *
   * @throws DecompressionLimitException if compressed records exceed {@code maxDecompressedBytes}
   */
  public static long computeChecksum(RecordBatch batch, int recordCount, int maxDecompressedBytes) {
    return batch.scanRecords(
        maxDecompressedBytes,
        MemoryMeter.UNLIMITED,
        cursor -> new RecordChecksum().addRecords(cursor, recordCount));
  }

  private long addRecords(RecordCursor cursor, int recordCount) {
    cursor.setChecksum(this);
    int remainingCount = recordCount;
    while (remainingCount > 0 && cursor.next()) {
      remainingCount--;
    }
    return keysAndValues.getValue() << Integer.SIZE | headers.getValue();
  }

  /** Compares two results of {@link #computeChecksum}. */
  public static boolean areEqual(long first, long second, boolean includesHeaders) {
    return includesHeaders ? first == second : first >>> Integer.SIZE == second >>> Integer.SIZE;
  }
}
