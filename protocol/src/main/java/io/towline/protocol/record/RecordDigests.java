package io.towline.protocol.record;

import io.towline.protocol.MalformedInputException;
import io.towline.protocol.MemoryMeter;
import io.towline.protocol.WireReader;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;

/** Hashes the records of a batch as it decompresses them, so that none is held whole. */
public final class RecordDigests {
  private static final int BUFFER_BYTES = 8 << 10;
  private static final int MAX_VARLONG_BYTES = 10;

  private RecordDigests() {}

  /**
   * Returns the SHA-256 of the first {@code recordCount} records of a valid {@code batch}, without
   * their timestamps, and without their headers unless {@code includesHeaders}.
   */
  public static byte[] computeDigest(RecordBatch batch, int recordCount, boolean includesHeaders) {
    return computeDigest(batch, recordCount, includesHeaders, Integer.MAX_VALUE);
  }

  /** Throws {@link DecompressionLimitException} if the records' lengths exceed {@code maxBytes}. */
  private static byte[] computeDigest(
      RecordBatch batch, int recordCount, boolean includesHeaders, int maxBytes) {
    Compression compression = batch.compression();
    ByteBuffer records = batch.toBuffer().position(RecordBatch.HEADER_BYTES).slice();
    try (var input =
        new DataInputStream(
            new BufferedInputStream(
                compression.openInput(records, maxBytes, MemoryMeter.UNLIMITED)))) {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      var buffer = new byte[BUFFER_BYTES];
      long totalBytes = 0;
      for (int index = 0; index < recordCount; index++) {
        int remainingBytes = new WireReader(readVarintBytes(input)).readVarint();
        totalBytes += Integer.toUnsignedLong(remainingBytes);
        if (totalBytes > maxBytes) {
          throw new DecompressionLimitException(maxBytes);
        }
        // The attributes and the timestamp delta precede the hashed fields.
        input.skipNBytes(1);
        remainingBytes -= 1 + readVarintBytes(input).remaining();
        if (includesHeaders) {
          hashBytes(input, remainingBytes, digest, buffer);
        } else {
          remainingBytes -= readVarintBytes(input).remaining();
          remainingBytes -= hashField(input, digest, buffer);
          remainingBytes -= hashField(input, digest, buffer);
          input.skipNBytes(remainingBytes);
        }
      }
      return digest.digest();
    } catch (IOException e) {
      throw compression.createDataError(e);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /**
   * Whether {@code unvalidated} is readable and has the records of {@code valid}, except for their
   * timestamps. The size of {@code valid} bounds the decompression of both.
   */
  public static boolean haveEqualRecords(RecordBatch valid, RecordBatch unvalidated) {
    int recordCount = valid.recordCount();
    if (unvalidated.recordCount() != recordCount) {
      return false;
    }
    long validBytes =
        valid.scanRecords(Integer.MAX_VALUE, MemoryMeter.UNLIMITED, RecordDigests::measureRecords);
    // Other timestamp deltas can be longer.
    int maxBytes =
        Math.clamp(validBytes + (long) MAX_VARLONG_BYTES * recordCount, 0, Integer.MAX_VALUE);
    byte[] expected = computeDigest(valid, recordCount, /* includesHeaders= */ true);
    try {
      return Arrays.equals(
          expected, computeDigest(unvalidated, recordCount, /* includesHeaders= */ true, maxBytes));
    } catch (MalformedInputException _) {
      return false;
    }
  }

  private static long measureRecords(RecordCursor cursor) {
    long sizeBytes = 0;
    while (cursor.next()) {
      sizeBytes = cursor.getPosition();
    }
    return sizeBytes;
  }

  /** Hashes a key or a value with its length, and returns their size. */
  private static int hashField(DataInputStream input, MessageDigest digest, byte[] buffer)
      throws IOException {
    ByteBuffer lengthBytes = readVarintBytes(input);
    digest.update(lengthBytes.duplicate());
    int length = Math.max(0, new WireReader(lengthBytes.duplicate()).readVarint());
    hashBytes(input, length, digest, buffer);
    return lengthBytes.remaining() + length;
  }

  private static void hashBytes(
      DataInputStream input, int length, MessageDigest digest, byte[] buffer) throws IOException {
    for (int remainingBytes = length; remainingBytes > 0; remainingBytes -= buffer.length) {
      int sizeBytes = Math.min(remainingBytes, buffer.length);
      input.readFully(buffer, 0, sizeBytes);
      digest.update(buffer, 0, sizeBytes);
    }
  }

  private static ByteBuffer readVarintBytes(DataInputStream input) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(MAX_VARLONG_BYTES);
    byte last;
    do {
      last = input.readByte();
      bytes.put(last);
    } while (last < 0 && bytes.hasRemaining());
    return bytes.flip();
  }
}
