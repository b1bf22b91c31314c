package io.towline.storage.space;

import io.towline.storage.disk.Disk;
import io.towline.storage.disk.DiskFile;
import io.towline.storage.disk.InodeCounts;
import io.towline.storage.disk.NativeSpace;
import io.towline.storage.disk.Volume;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a full volume behave as a stalled one: a write, creation or rename that lacks bytes or
 * inodes takes them from a ballast file, or blocks until it succeeds. These operations are
 * idempotent. A sync is not, so its failure remains an error. See
 * journal/decisions/storage/full-volumes.md.
 */
public final class RetryingDisk implements Disk {
  private static final Logger LOG = LoggerFactory.getLogger(RetryingDisk.class);
  private static final Duration RETRY_BACKOFF = Duration.ofMillis(100);

  interface Operation {
    void run() throws IOException;
  }

  private interface Call<T> {
    T call() throws IOException;
  }

  private final Disk delegate;

  /** One for each data directory. */
  private final List<FreeSpace> spaces = new CopyOnWriteArrayList<>();

  private volatile boolean isBlocking;

  public RetryingDisk(Disk delegate) {
    this.delegate = delegate;
  }

  /** Returns the disk that throws when it is full. */
  public Disk getDelegate() {
    return delegate;
  }

  /** Lets a failed operation use the ballast file of {@code space}. */
  public void addSpace(FreeSpace space) {
    spaces.add(space);
  }

  /**
   * Sets whether an operation blocks or throws once the ballast is spent. It is false at first, so
   * that one full directory does not delay the start of the others, and must be for a shutdown.
   */
  public void setBlocking(boolean isBlocking) {
    this.isBlocking = isBlocking;
  }

  @Override
  public DiskFile openForRead(Path path) throws IOException {
    return delegate.openForRead(path);
  }

  @Override
  public DiskFile openForWrite(Path path) throws IOException {
    return new RetryingFile(this, path, callWhileFull(path, () -> delegate.openForWrite(path)));
  }

  @Override
  public void createDirectory(Path directory) throws IOException {
    retryWhileFull(directory, () -> delegate.createDirectory(directory));
  }

  @Override
  public void rename(Path source, Path target) throws IOException {
    retryWhileFull(target, () -> delegate.rename(source, target));
  }

  @Override
  public boolean exists(Path path) throws IOException {
    return delegate.exists(path);
  }

  @Override
  public boolean isDirectory(Path path) throws IOException {
    return delegate.isDirectory(path);
  }

  @Override
  public long getUsableBytes(Path directory) throws IOException {
    return delegate.getUsableBytes(directory);
  }

  @Override
  public long getTotalBytes(Path directory) throws IOException {
    return delegate.getTotalBytes(directory);
  }

  @Override
  public InodeCounts getInodeCounts(Path directory) throws IOException {
    return delegate.getInodeCounts(directory);
  }

  @Override
  public long getModifiedTimeMs(Path path) throws IOException {
    return delegate.getModifiedTimeMs(path);
  }

  @Override
  public void setModifiedTimeMs(Path path, long timeMs) throws IOException {
    delegate.setModifiedTimeMs(path, timeMs);
  }

  @Override
  public List<Path> list(Path directory) throws IOException {
    return delegate.list(directory);
  }

  @Override
  public void delete(Path path) throws IOException {
    delegate.delete(path);
  }

  @Override
  public void deleteGradually(Path path) throws IOException {
    delegate.deleteGradually(path);
  }

  @Override
  public void syncDirectory(Path directory) throws IOException {
    delegate.syncDirectory(directory);
  }

  @Override
  public Volume openVolume(Path directory) throws IOException {
    return delegate.openVolume(directory);
  }

  @Override
  public Closeable lockDirectory(Path directory) throws IOException {
    return delegate.lockDirectory(directory);
  }

  void retryWhileFull(Path path, Operation operation) throws IOException {
    var _ =
        callWhileFull(
            path,
            () -> {
              operation.run();
              return true;
            });
  }

  private <T> T callWhileFull(Path path, Call<T> call) throws IOException {
    boolean hasBlocked = false;
    while (true) {
      try {
        T result = call.call();
        if (hasBlocked) {
          LOG.info("Writing {} has resumed", path);
        }
        return result;
      } catch (IOException e) {
        if (!NativeSpace.isOutOfSpace(e)) {
          throw e;
        }
        if (releaseBallast()) {
          continue;
        }
        if (!isBlocking || Thread.currentThread().isInterrupted()) {
          throw e;
        }
        if (!hasBlocked) {
          LOG.error("Writing {} is blocked until its volume has space: {}", path, e.toString());
        }
        hasBlocked = true;
        LockSupport.parkNanos(RETRY_BACKOFF.toNanos());
      }
    }
  }

  private boolean releaseBallast() {
    boolean hasReleased = false;
    for (FreeSpace space : spaces) {
      try {
        hasReleased |= space.releaseBallast();
      } catch (IOException e) {
        // That may be another, failed directory.
        LOG.debug("Cannot read a ballast file: {}", e.toString());
      }
    }
    return hasReleased;
  }
}
