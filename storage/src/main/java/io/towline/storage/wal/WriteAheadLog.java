package io.towline.storage.wal;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.config.metrics.DurationCounts;
import io.towline.config.metrics.DurationRecorder;
import io.towline.protocol.WireWriter;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Makes the changes of all logs in a store durable with one sync. Whatever is added during one
 * commit forms the next. Two files take turns and are overwritten in place, so that in the steady
 * state a sync changes no file metadata.
 */
public final class WriteAheadLog implements Closeable {

  /**
   * Half of a Java producer's default batch. A producer that fills its batches is limited by its
   * five requests in flight, and so by the time of each commit.
   */
  private static final int URGENT_ENTRY_BYTES = 8 << 10;

  private final List<DiskFile> files = new ArrayList<>();
  private final CommitWitness witness;
  private final long salt;
  private final int fillBytes;
  private final Runnable commitRequest;
  private final DurationRecorder syncDurations = new DurationRecorder();

  // The monitor is never held during I/O.
  @GuardedBy("this")
  private WireWriter pending = new WireWriter();

  @GuardedBy("this")
  private List<Runnable> completions = new ArrayList<>();

  private volatile int pendingBytes;
  private volatile boolean isCommitUrgent;

  private final Lock commitLock = new ReentrantLock();

  @GuardedBy("commitLock")
  private WireWriter spare = new WireWriter();

  @GuardedBy("commitLock")
  private long sequence;

  @GuardedBy("commitLock")
  private int fileIndex;

  @GuardedBy("commitLock")
  private final long[] fileBytes = new long[WalPosition.FILE_COUNT];

  private volatile long position;
  private volatile long previousFileBytes;

  @GuardedBy("commitLock")
  private @Nullable IOException failure;

  /**
   * Opens the files without changing their content.
   *
   * @param fillBytes the step by which a file is extended ahead of the commits
   * @param commitRequest called when the first entry of a commit is added, or its first urgent one
   */
  public WriteAheadLog(
      Disk disk,
      Path directory,
      WalPosition start,
      int fillBytes,
      CommitWitness witness,
      Runnable commitRequest)
      throws IOException {
    for (int index = 0; index < WalPosition.FILE_COUNT; index++) {
      files.add(disk.openForWrite(WalPosition.getPath(directory, index)));
      fileBytes[index] = files.getLast().getSize();
    }
    disk.syncDirectory(directory);
    this.witness = witness;
    this.fillBytes = fillBytes;
    this.commitRequest = commitRequest;
    salt = start.salt();
    sequence = start.sequence();
    fileIndex = start.fileIndex();
    WalFrame.beginFrame(pending);
  }

  /**
   * Frees what a backlog or a larger limit has added to the files. No commit may precede it, and a
   * durable checkpoint must name this log's start.
   */
  public void truncateFiles(long maxBytes) throws IOException {
    commitLock.lock();
    try {
      for (int index = 0; index < WalPosition.FILE_COUNT; index++) {
        if (fileBytes[index] > 2 * maxBytes) {
          files.get(index).truncate(0);
          fileBytes[index] = 0;
        }
      }
    } finally {
      commitLock.unlock();
    }
  }

  public DurationCounts getSyncDurations() {
    return syncDurations.getCounts();
  }

  /** Returns the bytes that are added but not yet being committed. */
  public int getPendingBytes() {
    return pendingBytes;
  }

  /** Whether the next commit has a large entry, and should not wait for further ones. */
  public boolean isCommitUrgent() {
    return isCommitUrgent;
  }

  /** Returns the bytes committed since the last {@link #rotate}. */
  public long getSizeBytes() {
    return position;
  }

  /** Returns the bytes that a recovery would replay. */
  public long getReplayBytes() {
    return previousFileBytes + position;
  }

  /** Records that a durable checkpoint names the result of the last {@link #rotate}. */
  public void releasePreviousFile() {
    previousFileBytes = 0;
  }

  /** Adds {@code entry} to the next commit, after which {@code completion} runs. */
  public void add(WalEntry entry, @Nullable Runnable completion) {
    boolean isFirst;
    synchronized (this) {
      int startBytes = pending.sizeBytes();
      WalEntry.write(pending, entry);
      boolean isUrgent = pending.sizeBytes() - startBytes >= URGENT_ENTRY_BYTES;
      isFirst = pendingBytes == 0 || (isUrgent && !isCommitUrgent);
      isCommitUrgent = isCommitUrgent || isUrgent;
      pendingBytes = pending.sizeBytes();
      if (completion != null) {
        completions.add(completion);
      }
    }
    if (isFirst) {
      commitRequest.run();
    }
  }

  /** Makes all added entries durable and notifies their logs. Fails forever after one failure. */
  public void commit() throws IOException {
    List<Runnable> committed;
    commitLock.lock();
    try {
      if (failure != null) {
        throw new IOException("Cannot commit: " + failure.getMessage(), failure);
      }
      committed = writeFrame();
    } catch (IOException e) {
      failure = Objects.requireNonNullElse(failure, e);
      throw e;
    } finally {
      commitLock.unlock();
    }
    // Latest first, so that each log advances and notifies once.
    for (Runnable completion : committed.reversed()) {
      completion.run();
    }
  }

  /**
   * Continues in the other file and returns its start. A durable checkpoint must name the returned
   * position before the next call, which overwrites the file that was current until now.
   */
  public WalPosition rotate() {
    commitLock.lock();
    try {
      fileIndex = (fileIndex + 1) % WalPosition.FILE_COUNT;
      previousFileBytes = position;
      position = 0;
      return new WalPosition(salt, sequence, fileIndex);
    } finally {
      commitLock.unlock();
    }
  }

  @Override
  public void close() throws IOException {
    for (DiskFile file : files) {
      file.close();
    }
  }

  @GuardedBy("commitLock")
  private List<Runnable> writeFrame() throws IOException {
    List<Runnable> committed;
    WalFrame.beginFrame(spare);
    synchronized (this) {
      if (pendingBytes == 0) {
        return List.of();
      }
      WireWriter full = pending;
      pending = spare;
      spare = full;
      pendingBytes = 0;
      isCommitUrgent = false;
      committed = completions;
      completions = new ArrayList<>();
    }
    ByteBuffer frame = WalFrame.endFrame(spare, salt + sequence);
    DiskFile file = files.get(fileIndex);
    long start = position;
    file.write(frame, start);
    long end = start + frame.remaining();
    if (end > fileBytes[fileIndex]) {
      // While a file grows, every sync would also write its inode.
      file.write(ByteBuffer.allocate(fillBytes), end);
      fileBytes[fileIndex] = end + fillBytes;
    }
    long startNanos = System.nanoTime();
    file.sync();
    syncDurations.recordNanos(System.nanoTime() - startNanos);
    position = end;
    witness.recordCommitCount(++sequence);
    return committed;
  }
}
