package io.towline.protocol.record;

import io.towline.protocol.MemoryMeter;
import io.towline.protocol.WireReader;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Hashes the records of a batch as it decompresses them, so that none is held whole. */
public final class RecordDigests {
  private static final int BUFFER_BYTES = 8 << 10;
  private static final int MAX_VARLONG_BYTES = 10;

  private RecordDigests() {}

  /**
   * Returns the SHA-256 of the first {@code recordCount} records of a valid {@code batch}, without
   * their timestamps.
   */
  public static byte[] computeDigest(RecordBatch batch, int recordCount) {
    Compression compression = batch.compression();
    ByteBuffer records = batch.toBuffer().position(RecordBatch.HEADER_BYTES).slice();
    try (var input =
        new DataInputStream(
            new BufferedInputStream(
                compression.openInput(
                    records, RecordBatch.DEFAULT_MAX_DECOMPRESSED_BYTES, MemoryMeter.UNLIMITED)))) {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      var buffer = new byte[BUFFER_BYTES];
      for (int index = 0; index < recordCount; index++) {
        int remainingBytes = new WireReader(readVarintBytes(input)).readVarint();
        // The attributes and the timestamp delta precede the hashed fields.
        input.skipNBytes(1);
        remainingBytes -= 1 + readVarintBytes(input).remaining();
        while (remainingBytes > 0) {
          int sizeBytes = Math.min(remainingBytes, buffer.length);
          input.readFully(buffer, 0, sizeBytes);
          digest.update(buffer, 0, sizeBytes);
          remainingBytes -= sizeBytes;
        }
      }
      return digest.digest();
    } catch (IOException e) {
      throw compression.createDataError(e);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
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
