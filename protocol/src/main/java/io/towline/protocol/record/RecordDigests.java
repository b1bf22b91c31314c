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
   * their timestamps, and without their headers unless {@code includesHeaders}.
   */
  public static byte[] computeDigest(RecordBatch batch, int recordCount, boolean includesHeaders) {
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
