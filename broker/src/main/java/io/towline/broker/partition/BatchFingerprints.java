package io.towline.broker.partition;

import io.towline.protocol.record.RecordBatch;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * One value that tells a batch's retry from other records. From the highest bit, it has a hash of
 * the base timestamp and the record count, the codec, and the CRC-32C of the encoded records.
 */
final class BatchFingerprints {
  static final long UNKNOWN = 0;

  private static final int CODEC_SHIFT = 32;
  private static final int HEADER_SHIFT = 35;

  private BatchFingerprints() {}

  /** Returns {@link #UNKNOWN} if compaction has changed {@code batch}. */
  static long computeFingerprint(RecordBatch batch) {
    if (batch.hasDeleteHorizon() || batch.recordCount() != batch.lastOffsetDelta() + 1) {
      return UNKNOWN;
    }
    long headerHash =
        computeChecksum(
            ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
                .putLong(batch.baseTimestamp())
                .putInt(batch.recordCount())
                .flip());
    return headerHash << HEADER_SHIFT
        | (long) batch.compression().id() << CODEC_SHIFT
        | computeChecksum(batch.toBuffer().position(RecordBatch.HEADER_BYTES));
  }

  /**
   * Returns whether {@code batch} may be a retry of the batch that has {@code fingerprint}.
   *
   * @param mayBeRecompressed whether this broker may have encoded the records, since another
   *     compressor gives other bytes
   */
  static boolean mayMatch(long fingerprint, RecordBatch batch, boolean mayBeRecompressed) {
    long difference = fingerprint ^ computeFingerprint(batch);
    boolean hasClientBytes = !mayBeRecompressed && difference >>> CODEC_SHIFT == 0;
    return fingerprint == UNKNOWN
        || (hasClientBytes ? difference : difference >>> HEADER_SHIFT) == 0;
  }

  private static long computeChecksum(ByteBuffer bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes);
    return checksum.getValue();
  }
}
