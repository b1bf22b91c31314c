package io.towline.storage.space;

import io.towline.storage.disk.Disk;
import io.towline.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file without meaning, which keeps space for the broker that other programs cannot take: what a
 * replay of the write-ahead log would write, and a base size. No failure to grow it affects a
 * record. Thread-safe.
 */
public final class BallastFile {
  private static final Logger LOG = LoggerFactory.getLogger(BallastFile.class);
  private static final String NAME = "towline-ballast";
  private static final long BASE_BYTES = 4 << 20;
  private static final long MAX_BYTES = 256 << 20;
  private static final int CHUNK_BYTES = 256 << 10;

  private final Disk disk;
  private final Path directory;

  /** Held while the size changes. */
  private final Lock lock = new ReentrantLock();

  /** The largest replay of this run, rounded up to a multiple of the base size. */
  private volatile long maxReplayBytes;

  public BallastFile(Disk disk, Path directory) {
    this.disk = disk;
    this.directory = directory;
  }

  /** Grows ahead of a replay of {@code replayBytes}, without writing the added bytes. */
  void reserveReplayBytes(SpaceStatus status, long replayBytes) {
    long baseBytes = computeBaseBytes(status);
    if (replayBytes <= maxReplayBytes || baseBytes == 0 || !lock.tryLock()) {
      return;
    }
    try {
      long roundedBytes = Math.ceilDiv(replayBytes, baseBytes) * baseBytes;
      maxReplayBytes = roundedBytes;
      if (baseBytes + roundedBytes <= computeSpareBytes(status)) {
        disk.allocateFile(getPath(), baseBytes + roundedBytes);
      }
    } catch (IOException e) {
      // If only the system call is unsupported, adjustSize writes the bytes.
      LOG.debug("Cannot extend the ballast file in {}: {}", directory, e.toString());
    } finally {
      lock.unlock();
    }
  }

  /**
   * Grows when the free space nears the reserve, and shrinks as the reserve runs out. It keeps the
   * base size and {@code replayBytes} for the next start.
   */
  void adjustSize(SpaceStatus status, long replayBytes) throws IOException {
    long baseBytes = computeBaseBytes(status);
    long lowSpaceBytes =
        status.freeBytes() < 2 * status.reserveBytes()
            ? Math.min(MAX_BYTES, status.reserveBytes() / 8)
            : 0;
    lock.lock();
    try {
      long currentBytes = readSizeBytes();
      long targetBytes = Math.max(lowSpaceBytes, baseBytes + maxReplayBytes);
      long sizeBytes =
          Math.max(
              Math.min(currentBytes, baseBytes == 0 ? 0 : baseBytes + replayBytes),
              Math.min(targetBytes, computeSpareBytes(status)));
      if (sizeBytes != currentBytes) {
        tryResize(sizeBytes);
      }
    } finally {
      lock.unlock();
    }
  }

  private static long computeBaseBytes(SpaceStatus status) {
    return Math.min(BASE_BYTES, status.reserveBytes() / 8);
  }

  private static long computeSpareBytes(SpaceStatus status) {
    return status.freeBytes() - status.reserveBytes() / 8;
  }

  public long readSizeBytes() throws IOException {
    if (!disk.exists(getPath())) {
      return 0;
    }
    try (DiskFile file = disk.openForRead(getPath())) {
      return file.getSize();
    }
  }

  private void tryResize(long sizeBytes) {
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
    } catch (IOException e) {
      // Another program has taken the space since the measurement.
      LOG.warn("Cannot resize the ballast file in {}: {}", directory, e.toString());
    }
  }

  public void delete() throws IOException {
    disk.delete(getPath());
  }

  private Path getPath() {
    return directory.resolve(NAME);
  }
}
