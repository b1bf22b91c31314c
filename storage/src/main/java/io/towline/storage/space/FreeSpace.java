package io.towline.storage.space;

import io.towline.storage.disk.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which writes a data directory admits. It subtracts the writes since the last measurement
 * from its result, so no write rate outruns it. Thread-safe.
 */
public final class FreeSpace {
  private static final Logger LOG = LoggerFactory.getLogger(FreeSpace.class);

  /** Writes of this fraction of the reserve request the next measurement. */
  private static final int MEASUREMENT_DIVISOR = 8;

  /** {@code countedBytes} is the value of {@code writtenBytes} that {@code status} includes. */
  private record Measurement(SpaceStatus status, long countedBytes) {}

  private final Disk disk;
  private final Path directory;
  private final long configuredReserveBytes;
  private final LongSupplier unwrittenBytes;
  private final Runnable measurementRequest;
  private final BallastFile ballast;
  private final FreeInodes inodes;
  private final AtomicLong writtenBytes = new AtomicLong();
  private volatile Measurement last = new Measurement(SpaceStatus.UNKNOWN, 0);

  /**
   * Admits all writes until the first {@link #measure}.
   *
   * @param unwrittenBytes the size of the appended batches that no segment file has yet
   * @param unwrittenSegments the number of segments that have batches, but no file yet
   * @param measurementRequest requests a call of {@link #measure}, and does not block
   */
  public FreeSpace(
      Disk disk,
      Path directory,
      long configuredReserveBytes,
      LongSupplier unwrittenBytes,
      LongSupplier unwrittenSegments,
      Runnable measurementRequest) {
    this.disk = disk;
    this.directory = directory;
    this.configuredReserveBytes = configuredReserveBytes;
    this.unwrittenBytes = unwrittenBytes;
    this.measurementRequest = measurementRequest;
    ballast = new BallastFile(disk, directory);
    inodes = new FreeInodes(unwrittenSegments);
  }

  public SpaceStatus getStatus() {
    return last.status;
  }

  /** Returns whether the directory admits a further write of {@code use}. It never blocks. */
  public boolean allowsWrite(SpaceUse use) {
    return (use != SpaceUse.PRODUCE || last.status.level() != SpaceStatus.Level.FULL)
        && fitsEstimate(use, 0);
  }

  /**
   * Returns whether one request may give {@code newLogCount} logs their files. It may use half of
   * the reserve, so that the directory becomes full instead of refusing that request above it.
   */
  public boolean allowsNewLogs(int newLogCount) {
    return inodes.hasInodes(SpaceUse.REPLICATION, newLogCount);
  }

  /** Counts a segment that has received its first batch. It never blocks. */
  public void countSegment() {
    inodes.countSegment();
  }

  /** Counts appended batches, which may also extend the write-ahead log. It never blocks. */
  public void countAppend(int sizeBytes) {
    Measurement current = last;
    long reserveBytes = current.status.reserveBytes();
    if (reserveBytes > 0
        && writtenBytes.addAndGet(2L * sizeBytes) - current.countedBytes
            > reserveBytes / MEASUREMENT_DIVISOR) {
      measurementRequest.run();
    }
  }

  /** Measures the free space, and returns whether {@code sizeBytes} of {@code use} fit in it. */
  public boolean hasSpace(SpaceUse use, long sizeBytes) throws IOException {
    measure();
    return fitsEstimate(use, sizeBytes);
  }

  /** Counts a write to another file than a log's last segment, if it fits. It may block. */
  public boolean tryAllocate(SpaceUse use, long sizeBytes) throws IOException {
    boolean fits = fitsEstimate(use, sizeBytes) || hasSpace(use, sizeBytes);
    writtenBytes.addAndGet(fits ? sizeBytes : 0);
    return fits;
  }

  /** Asks the file system for its free space, and logs a change of the level. */
  public synchronized void measure() throws IOException {
    long countedBytes = writtenBytes.get();
    long totalBytes = disk.getTotalBytes(directory);
    long reserveBytes = SpaceStatus.computeReserveBytes(configuredReserveBytes, totalBytes);
    long ballastBytes = ballast.readSizeBytes();
    // In this order, a batch that is written meanwhile counts twice, and none is missed.
    long pendingBytes = unwrittenBytes.getAsLong();
    long freeBytes = Math.max(0, disk.getUsableBytes(directory) - pendingBytes + ballastBytes);
    SpaceStatus previous = last.status;
    SpaceStatus next = previous.createNext(totalBytes, freeBytes, reserveBytes);
    if (configuredReserveBytes != 0) {
      inodes.measure(disk, directory);
    }
    last =
        new Measurement(
            inodes.isFull() ? next.withLevel(SpaceStatus.Level.FULL) : next, countedBytes);
    if (last.status.level() != previous.level()) {
      logLevel(last.status);
    }
  }

  /** Gives the ballast file the size for the last measurement. */
  public void adjustBallast(long replayBytes) throws IOException {
    ballast.adjustSize(last.status, replayBytes);
    inodes.adjustSpares(new SpareInodes(disk, directory));
  }

  /** Precedes a commit after which a recovery would replay {@code replayBytes}. */
  public void reserveReplayBytes(long replayBytes) {
    ballast.reserveReplayBytes(last.status, replayBytes);
  }

  private boolean fitsEstimate(SpaceUse use, long sizeBytes) {
    Measurement current = last;
    long reserveBytes = current.status.reserveBytes();
    long freeBytes = current.status.freeBytes() - (writtenBytes.get() - current.countedBytes);
    return (reserveBytes == 0 || freeBytes - sizeBytes >= use.getMinFreeBytes(reserveBytes))
        && inodes.hasInodes(use, 0);
  }

  private void logLevel(SpaceStatus status) {
    if (inodes.isFull()) {
      LOG.error(
          "{} has {}, and is refusing producers. Delete files or topics, move replicas away or enlarge the volume",
          directory,
          inodes.describeCounts());
      return;
    }
    String sizes =
        "%s has %,d of %,d MiB free"
            .formatted(directory, status.freeBytes() >> 20, status.totalBytes() >> 20);
    String remedy = "Lower a retention, delete a topic, move replicas away or enlarge the volume";
    long reserveMib = status.reserveBytes() >> 20;
    switch (status.level()) {
      case NORMAL -> LOG.info("{}", sizes);
      case LOW -> LOG.warn("{}, and refuses producers below {} MiB. {}", sizes, reserveMib, remedy);
      case FULL ->
          LOG.error(
              "{}, and is refusing producers to keep a reserve of {} MiB. {}",
              sizes,
              reserveMib,
              remedy);
    }
  }
}
