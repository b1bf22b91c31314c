package io.towline.broker.producer;

import io.towline.protocol.MalformedInputException;
import io.towline.protocol.record.RecordBatch;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * A checksum that tells the retry of a batch that is no longer cached from other records. It covers
 * the base timestamp, the record count and the decompressed records, because a broker can change
 * the compression.
 */
final class BatchFingerprints {
  static final long UNKNOWN = 0;

  /** Larger records are omitted, which bounds the work under a replica's lock. */
  private static final int MAX_RECORD_BYTES = 1 << 20;

  private BatchFingerprints() {}

  /** Returns {@link #UNKNOWN} if compaction has changed {@code batch}. */
  static long computeFingerprint(RecordBatch batch) {
    if (batch.hasDeleteHorizon() || !BatchComparison.hasAllRecords(batch)) {
      return UNKNOWN;
    }
    ByteBuffer bytes = batch.toBuffer();
    var checksum = new CRC32C();
    checksum.update(bytes.slice(RecordBatch.BASE_TIMESTAMP_INDEX, Long.BYTES));
    checksum.update(bytes.slice(RecordBatch.RECORD_COUNT_INDEX, Integer.BYTES));
    checksum.update(readSmallRecords(batch));
    return checksum.getValue();
  }

  /** Returns whether {@code batch} may be a retry of the batch that has {@code fingerprint}. */
  static boolean mayMatch(long fingerprint, RecordBatch batch) {
    return fingerprint == UNKNOWN || fingerprint == computeFingerprint(batch);
  }

  /** Returns no bytes if the records are too large or malformed. */
  private static ByteBuffer readSmallRecords(RecordBatch batch) {
    try {
      ByteBuffer records =
          batch
              .compression()
              .decompress(
                  batch.toBuffer().position(RecordBatch.HEADER_BYTES).slice(), MAX_RECORD_BYTES);
      return records.remaining() <= MAX_RECORD_BYTES ? records : ByteBuffer.allocate(0);
    } catch (MalformedInputException _) {
      return ByteBuffer.allocate(0);
    }
  }
}
