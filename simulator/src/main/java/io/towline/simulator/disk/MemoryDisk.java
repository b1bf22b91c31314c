package io.towline.simulator.disk;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.protocol.Records;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.DiskFile;
import io.towline.storage.disk.InodeCounts;
import io.towline.storage.disk.Volume;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The disk of one simulated machine. It keeps exactly what {@link Disk} promises across {@link
 * #losePower} and injects faults on request. Equal calls and seeds give equal results. A rename
 * between directories syncs both, which keeps it atomic.
 */
public final class MemoryDisk implements Disk {
  /** A copy of a directory tree. */
  public static final class Backup {
    private final Path directory;
    private final MemoryNode content;

    private Backup(Path directory, MemoryNode content) {
      this.directory = directory;
      this.content = content;
    }
  }

  @GuardedBy("this")
  private final MemoryDirectory root = new MemoryDirectory();

  @GuardedBy("this")
  private final Set<Path> lockedDirectories = new HashSet<>();

  /** Counts process restarts, which invalidate open files. */
  @GuardedBy("this")
  private int incarnation;

  @GuardedBy("this")
  private long remainingOperationCount = Long.MAX_VALUE;

  @GuardedBy("this")
  private long capacityBytes = Long.MAX_VALUE;

  @GuardedBy("this")
  private long inodeCapacity = Long.MAX_VALUE;

  @GuardedBy("this")
  private boolean failsNextSync;

  @GuardedBy("this")
  private boolean losesNextSync;

  @GuardedBy("this")
  private int openFileCount;

  @GuardedBy("this")
  private long syncCount;

  @GuardedBy("this")
  private long writtenBytes;

  @GuardedBy("this")
  private long readBytes;

  @GuardedBy("this")
  private Runnable accessListener = () -> {};

  /** Sets what runs on the caller's thread at each use of a path or an open file. */
  public synchronized void setAccessListener(Runnable listener) {
    accessListener = listener;
  }

  /** Kills the process: files are closed and locks released, but the page cache survives. */
  public synchronized void killProcess() {
    incarnation++;
    openFileCount = 0;
    lockedDirectories.clear();
    remainingOperationCount = Long.MAX_VALUE;
  }

  /** Kills the process and drops a random part of all that is not synced, tearing writes. */
  public synchronized void losePower(RandomGenerator random) {
    killProcess();
    root.losePower(random);
  }

  /**
   * Lets {@code count} more changes or syncs succeed; the rest throw until the process is killed.
   */
  public synchronized void failAfterOperations(long count) {
    remainingOperationCount = count;
  }

  /** Makes the next file sync throw. Its bytes stay readable, but no later sync stores them. */
  public synchronized void failNextSync() {
    failsNextSync = true;
  }

  /** Makes the next file sync report success without storing its bytes. */
  public synchronized void loseNextSync() {
    losesNextSync = true;
  }

  /** Makes a write throw, after storing what fits, if all files would exceed {@code sizeBytes}. */
  public synchronized void setCapacityBytes(long sizeBytes) {
    capacityBytes = sizeBytes;
  }

  /** Makes a creation throw if there would be more than {@code count} files and directories. */
  public synchronized void setInodeCapacity(long count) {
    inodeCapacity = count;
  }

  /** Cancels the injected faults that have not happened yet, and the capacity limits. */
  public synchronized void clearFaults() {
    remainingOperationCount = Long.MAX_VALUE;
    capacityBytes = Long.MAX_VALUE;
    inodeCapacity = Long.MAX_VALUE;
    failsNextSync = false;
    losesNextSync = false;
  }

  public synchronized void flipBit(Path path, long bitIndex) throws IOException {
    getFile(path).flipBit(bitIndex);
  }

  /** Makes reads of the sector at {@code position} fail, until it is written. */
  public synchronized void markUnreadable(Path path, int position) throws IOException {
    getFile(path).markUnreadable(position);
  }

  public synchronized Backup createBackup(Path directory) throws IOException {
    return new Backup(directory, getDirectory(directory).copy());
  }

  /** Durably replaces a directory tree with its earlier copy. */
  public synchronized void restore(Backup backup) throws IOException {
    replaceTree(backup.directory, backup.content.copy());
  }

  /** Durably empties a directory. */
  public synchronized void erase(Path directory) throws IOException {
    replaceTree(directory, new MemoryDirectory());
  }

  public synchronized int getOpenFileCount() {
    return openFileCount;
  }

  /** Returns the number of file syncs so far. */
  public synchronized long getSyncCount() {
    return syncCount;
  }

  public synchronized long getWrittenBytes() {
    return writtenBytes;
  }

  public synchronized long getReadBytes() {
    return readBytes;
  }

  @Override
  public synchronized DiskFile openForRead(Path path) throws IOException {
    var opened = new OpenFile(path, getFile(path), incarnation);
    openFileCount++;
    return opened;
  }

  @Override
  public synchronized DiskFile openForWrite(Path path) throws IOException {
    if (!exists(path)) {
      countOperation();
      requireFreeInode(path);
      getDirectory(Disk.getParent(path)).put(getName(path), new MemoryFile());
    }
    return openForRead(path);
  }

  @Override
  public synchronized boolean exists(Path path) {
    return find(path) != null;
  }

  @Override
  public synchronized boolean isDirectory(Path path) {
    return find(path) instanceof MemoryDirectory;
  }

  @Override
  public synchronized long getUsableBytes(Path directory) {
    return Math.max(0, capacityBytes - root.getSizeBytes());
  }

  @Override
  public synchronized long getTotalBytes(Path directory) {
    return capacityBytes == Long.MAX_VALUE ? 0 : capacityBytes;
  }

  @Override
  public synchronized InodeCounts getInodeCounts(Path directory) {
    if (inodeCapacity == Long.MAX_VALUE) {
      return InodeCounts.UNKNOWN;
    }
    var nodes = new ArrayList<MemoryNode>();
    root.visitTree(nodes::add);
    return new InodeCounts(inodeCapacity, Math.max(0, inodeCapacity - nodes.size()));
  }

  /** This disk has no clock, so its files never age. */
  @Override
  public long getModifiedTimeMs(Path path) {
    return Long.MAX_VALUE;
  }

  @Override
  public void setModifiedTimeMs(Path path, long timeMs) {}

  @Override
  public synchronized List<Path> list(Path directory) throws IOException {
    return getDirectory(directory).getNames().stream().map(directory::resolve).toList();
  }

  @Override
  public synchronized void createDirectory(Path directory) throws IOException {
    countOperation();
    if (!exists(directory)) {
      requireFreeInode(directory);
      getDirectory(Disk.getParent(directory)).put(getName(directory), new MemoryDirectory());
    }
  }

  @Override
  public synchronized void rename(Path source, Path target) throws IOException {
    countOperation();
    MemoryNode node = find(source);
    if (node == null) {
      throw new NoSuchFileException(source.toString());
    }
    MemoryDirectory parent = getDirectory(Disk.getParent(source));
    if (Disk.getParent(source).equals(Disk.getParent(target))) {
      parent.rename(getName(source), getName(target), node);
    } else {
      replaceTree(target, node);
      parent.remove(getName(source));
      parent.sync();
    }
  }

  @Override
  public synchronized void delete(Path path) throws IOException {
    countOperation();
    if (isDirectory(path) && !list(path).isEmpty()) {
      throw new DirectoryNotEmptyException(path.toString());
    }
    if (exists(path)) {
      getDirectory(Disk.getParent(path)).remove(getName(path));
    }
  }

  @Override
  public synchronized void syncDirectory(Path directory) throws IOException {
    countOperation();
    getDirectory(directory).sync();
  }

  /** Treats {@code directory} as a mount point, so that a sync does no more than it promises. */
  @Override
  public Volume openVolume(Path directory) {
    return new Volume() {
      private boolean hasFailed;

      @Override
      public void sync() throws IOException {
        if (hasFailed) {
          throw new IOException(directory + ": an earlier sync failed");
        }
        hasFailed = true;
        synchronized (MemoryDisk.this) {
          syncTree(directory, getDirectory(directory));
        }
        hasFailed = false;
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public synchronized Closeable lockDirectory(Path directory) throws IOException {
    if (!lockedDirectories.add(directory)) {
      throw new IOException(directory + " is already locked");
    }
    return () -> {
      synchronized (this) {
        lockedDirectories.remove(directory);
      }
    };
  }

  private synchronized void syncTree(Path path, MemoryNode tree) throws IOException {
    countOperation();
    syncCount++;
    if (failsNextSync || losesNextSync) {
      tree.visitTree(node -> {
        if (node instanceof MemoryFile file) {
          file.discardDirtySectors();
        }
      });
      losesNextSync = false;
    }
    if (failsNextSync) {
      failsNextSync = false;
      throw new IOException(path + ": Input/output error");
    }
    tree.visitTree(MemoryNode::sync);
  }

  @GuardedBy("this")
  private void replaceTree(Path directory, MemoryNode content) throws IOException {
    MemoryDirectory parent = getDirectory(Disk.getParent(directory));
    parent.put(getName(directory), content);
    parent.sync();
  }

  @GuardedBy("this")
  private void requireFreeInode(Path path) throws IOException {
    if (inodeCapacity != Long.MAX_VALUE && getInodeCounts(path).freeCount() == 0) {
      throw new IOException(path + ": No space left on device");
    }
  }

  @GuardedBy("this")
  private void countOperation() throws IOException {
    if (remainingOperationCount == 0) {
      throw new IOException("Injected failure");
    }
    remainingOperationCount--;
  }

  @GuardedBy("this")
  private @Nullable MemoryNode find(Path path) {
    accessListener.run();
    MemoryNode node = root;
    for (Path name : path.toAbsolutePath()) {
      node = node instanceof MemoryDirectory directory ? directory.find(name.toString()) : null;
    }
    return node;
  }

  @GuardedBy("this")
  private MemoryFile getFile(Path path) throws NoSuchFileException {
    if (find(path) instanceof MemoryFile file) {
      return file;
    }
    throw new NoSuchFileException(path.toString());
  }

  @GuardedBy("this")
  private MemoryDirectory getDirectory(Path path) throws NoSuchFileException {
    if (find(path) instanceof MemoryDirectory directory) {
      return directory;
    }
    throw new NoSuchFileException(path.toString());
  }

  private static String getName(Path path) {
    return path.getName(path.getNameCount() - 1).toString();
  }

  private final class OpenFile implements DiskFile {
    private final Path path;
    private final MemoryFile file;
    private final int ownerIncarnation;
    private boolean isClosed;

    OpenFile(Path path, MemoryFile file, int ownerIncarnation) {
      this.path = path;
      this.file = file;
      this.ownerIncarnation = ownerIncarnation;
    }

    @Override
    public long getSize() throws IOException {
      synchronized (MemoryDisk.this) {
        ensureOpen();
        return file.getSizeBytes();
      }
    }

    @Override
    public void read(ByteBuffer target, long position) throws IOException {
      synchronized (MemoryDisk.this) {
        if (position + target.remaining() > getSize()) {
          throw new EOFException("%s ends at position=%d".formatted(path, getSize()));
        }
        readBytes += target.remaining();
        file.read(target, (int) position);
      }
    }

    @Override
    public Records getRegion(long position, int sizeBytes) throws IOException {
      return new Records.Memory(read(position, sizeBytes));
    }

    @Override
    public void write(ByteBuffer source, long position) throws IOException {
      synchronized (MemoryDisk.this) {
        ensureOpen();
        countOperation();
        int size = source.remaining();
        if (capacityBytes != Long.MAX_VALUE) {
          long freeBytes = Math.max(0, capacityBytes - root.getSizeBytes());
          size = Math.clamp(file.getSizeBytes() + freeBytes - position, 0, size);
        }
        file.write(source.slice(source.position(), size), (int) position);
        writtenBytes += size;
        if (size < source.remaining()) {
          throw new IOException(path + ": No space left on device");
        }
      }
    }

    @Override
    public void truncate(long sizeBytes) throws IOException {
      synchronized (MemoryDisk.this) {
        ensureOpen();
        countOperation();
        file.truncate((int) sizeBytes);
      }
    }

    @Override
    public void sync() throws IOException {
      synchronized (MemoryDisk.this) {
        ensureOpen();
        syncTree(path, file);
      }
    }

    @Override
    public void close() {
      synchronized (MemoryDisk.this) {
        if (!isClosed && ownerIncarnation == incarnation) {
          openFileCount--;
        }
        isClosed = true;
      }
    }

    @GuardedBy("MemoryDisk.this")
    private void ensureOpen() throws ClosedChannelException {
      accessListener.run();
      if (isClosed || ownerIncarnation != incarnation) {
        throw new ClosedChannelException();
      }
    }
  }
}
