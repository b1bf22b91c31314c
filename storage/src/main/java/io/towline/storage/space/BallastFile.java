package io.towline.storage.space;

import io.towline.storage.disk.Disk;
import io.towline.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.SplittableRandom;

/** A file without meaning, which keeps space for the broker that other programs cannot take. */
public record BallastFile(Disk disk, Path directory) {
  private static final String NAME = "towline-ballast";
  private static final long BASE_BYTES = 4 << 20;
  private static final long MAX_BYTES = 256 << 20;
  private static final int CHUNK_BYTES = 256 << 10;

  /**
   * The file grows when the free space nears the reserve, and shrinks as the reserve runs out. Its
   * base size is left for the next start.
   */
  static long computeSizeBytes(SpaceStatus status, long currentBytes) {
    long maxBytes = Math.min(MAX_BYTES, status.reserveBytes() / 8);
    long baseBytes = Math.min(BASE_BYTES, maxBytes);
    long targetBytes = status.freeBytes() < 2 * status.reserveBytes() ? maxBytes : baseBytes;
    long spareBytes = status.freeBytes() - status.reserveBytes() / 8;
    return Math.max(Math.min(currentBytes, baseBytes), Math.min(targetBytes, spareBytes));
  }

  long readSizeBytes() throws IOException {
    if (!disk.exists(getPath())) {
      return 0;
    }
    try (DiskFile file = disk.openForRead(getPath())) {
      return file.getSize();
    }
  }

  void resize(long sizeBytes) throws IOException {
    try (DiskFile file = disk.openForWrite(getPath())) {
      file.truncate(Math.min(sizeBytes, file.getSize()));
      // A file system with compression or deduplication would allocate nothing for zeros.
      var random = new SplittableRandom();
      var chunk = new byte[CHUNK_BYTES];
      for (long position = file.getSize(); position < sizeBytes; position += CHUNK_BYTES) {
        random.nextBytes(chunk);
        int count = (int) Math.min(CHUNK_BYTES, sizeBytes - position);
        file.write(ByteBuffer.wrap(chunk, 0, count), position);
      }
    }
  }

  public void delete() throws IOException {
    disk.delete(getPath());
  }

  private Path getPath() {
    return directory.resolve(NAME);
  }
}
