package io.towline.storage.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The operating system's file system. */
public final class LocalDisk implements Disk {
  public static final LocalDisk INSTANCE = new LocalDisk();

  private static final String LOCK_FILE_NAME = ".lock";

  /** Closing any descriptor of a file releases the process's lock, so never open one twice. */
  private final Set<Path> lockedDirectories = ConcurrentHashMap.newKeySet();

  private LocalDisk() {}

  @Override
  public DiskFile openForRead(Path path) throws IOException {
    return new LocalFile(path, FileChannel.open(path, READ));
  }

  @Override
  public DiskFile openForWrite(Path path) throws IOException {
    return new LocalFile(path, FileChannel.open(path, READ, WRITE, CREATE));
  }

  @Override
  public boolean exists(Path path) throws IOException {
    return readAttributes(path).isPresent();
  }

  @Override
  public boolean isDirectory(Path path) throws IOException {
    return readAttributes(path).filter(BasicFileAttributes::isDirectory).isPresent();
  }

  @Override
  public long getUsableBytes(Path directory) {
    return directory.toFile().getUsableSpace();
  }

  @Override
  public long getTotalBytes(Path directory) {
    return directory.toFile().getTotalSpace();
  }

  /** Like the two sizes, it reports an error as an unknown value. */
  @Override
  public InodeCounts getInodeCounts(Path directory) {
    try {
      return NativeSpace.readInodeCounts(directory);
    } catch (IOException _) {
      return InodeCounts.UNKNOWN;
    }
  }

  @Override
  public void allocateFile(Path path, long sizeBytes) throws IOException {
    try (DiskFile file = openForWrite(path)) {
      long position = file.getSize();
      if (position < sizeBytes) {
        NativeSpace.allocateRange(path, position, sizeBytes - position);
      }
    }
  }

  @Override
  public long getModifiedTimeMs(Path path) throws IOException {
    return Files.getLastModifiedTime(path).toMillis();
  }

  @Override
  public void setModifiedTimeMs(Path path, long timeMs) throws IOException {
    Files.setLastModifiedTime(path, FileTime.fromMillis(timeMs));
  }

  @Override
  public List<Path> list(Path directory) throws IOException {
    try (var entries = Files.list(directory)) {
      return entries.sorted().toList();
    }
  }

  @Override
  public void createDirectory(Path directory) throws IOException {
    Files.createDirectories(directory);
  }

  @Override
  public void rename(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void delete(Path path) throws IOException {
    Files.deleteIfExists(path);
  }

  @Override
  public void deleteGradually(Path path) throws IOException {
    GradualDeletion.tryDelete(this, path);
    delete(path);
  }

  @Override
  public void syncDirectory(Path directory) throws IOException {
    try (var channel = FileChannel.open(directory, READ)) {
      channel.force(true);
    }
  }

  @Override
  public Volume openVolume(Path directory) throws IOException {
    return new LocalVolume(directory);
  }

  @Override
  public Closeable lockDirectory(Path directory) throws IOException {
    return lockDirectory(directory, false);
  }

  /**
   * Keeps a node from running on {@code directory}, and throws if one does. It changes no file, so
   * the directory may be a read-only copy.
   */
  public Closeable lockDirectoryForRead(Path directory) throws IOException {
    // A running node always has the file.
    return exists(directory.resolve(LOCK_FILE_NAME)) ? lockDirectory(directory, true) : () -> {};
  }

  private Closeable lockDirectory(Path directory, boolean isShared) throws IOException {
    Path realPath = directory.toRealPath();
    if (!lockedDirectories.add(realPath)) {
      throw new IOException("%s is already locked by this process".formatted(directory));
    }
    try {
      FileChannel channel = acquireLock(realPath, isShared);
      return () -> {
        channel.close();
        lockedDirectories.remove(realPath);
      };
    } catch (IOException e) {
      lockedDirectories.remove(realPath);
      throw e;
    }
  }

  /** {@link Files#exists} and {@link Files#isDirectory} return false for every I/O error. */
  private static Optional<BasicFileAttributes> readAttributes(Path path) throws IOException {
    try {
      return Optional.of(Files.readAttributes(path, BasicFileAttributes.class));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  private static FileChannel acquireLock(Path directory, boolean isShared) throws IOException {
    Path path = directory.resolve(LOCK_FILE_NAME);
    var channel = isShared ? FileChannel.open(path, READ) : FileChannel.open(path, WRITE, CREATE);
    if (channel.tryLock(0, Long.MAX_VALUE, isShared) == null) {
      channel.close();
      throw new IOException(
          "%s is locked by another process. Stop that node or choose another directory."
              .formatted(directory));
    }
    return channel;
  }
}
