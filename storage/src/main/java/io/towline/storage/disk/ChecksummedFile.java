package io.towline.storage.disk;

import io.towline.protocol.WireReader;
import io.towline.protocol.WireWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** The envelope of Towline's own small files: CRC-32C of the rest, int16 version, body. */
public final class ChecksummedFile {
  private static final short VERSION = 0;
  private static final int HEADER_BYTES = Integer.BYTES + Short.BYTES;

  private ChecksummedFile() {}

  public static byte[] encode(Consumer<WireWriter> bodyWriter) {
    var writer = new WireWriter();
    bodyWriter.accept(writer);
    ByteBuffer body = writer.toBuffer();
    var bytes = ByteBuffer.allocate(HEADER_BYTES + body.remaining());
    bytes.putInt(0).putShort(VERSION).put(body);
    return bytes.putInt(0, computeChecksum(bytes.array())).array();
  }

  /** Overwrites a file that can be recomputed. A crash may leave it with a wrong checksum. */
  public static void writeUnsynced(Disk disk, Path path, byte[] content) throws IOException {
    try (DiskFile file = disk.openForWrite(path)) {
      file.write(ByteBuffer.wrap(content), 0);
      file.truncate(content.length);
    }
  }

  /** Returns the body, or nothing if the checksum is wrong. */
  public static Optional<WireReader> read(Disk disk, Path path) throws IOException {
    var bytes = ByteBuffer.wrap(disk.readAll(path));
    if (bytes.remaining() < HEADER_BYTES || bytes.getInt() != computeChecksum(bytes.array())) {
      return Optional.empty();
    }
    short version = bytes.getShort();
    if (version != VERSION) {
      throw new IOException(
          "%s has version=%d, expected %d. A newer release wrote it."
              .formatted(path, version, VERSION));
    }
    return Optional.of(new WireReader(bytes.slice()));
  }

  private static int computeChecksum(byte[] bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
