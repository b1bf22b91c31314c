package io.towline.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;

/**
 * A file system with POSIX durability: file content is durable after {@link DiskFile#sync}, and a
 * creation, rename or deletion after {@link #syncDirectory} on the parent. Thread-safe.
 */
public interface Disk {
  /** The suffix of the file that {@link #replace} renames, which a crash can leave behind. */
  String TEMPORARY_SUFFIX = ".tmp";

  /** Opens an existing file, or throws {@link java.nio.file.NoSuchFileException}. */
  DiskFile openForRead(Path path) throws IOException;

  /** Opens a file for reading and writing, and creates it if it is absent. */
  DiskFile openForWrite(Path path) throws IOException;

  /** Returns false only if {@code path} is known to be absent, and throws at any other error. */
  boolean exists(Path path) throws IOException;

  /** Returns false for a file or an absent {@code path}, and throws at any other error. */
  boolean isDirectory(Path path) throws IOException;

  /** Returns the free space of the file system that holds {@code directory}. */
  long getUsableBytes(Path directory) throws IOException;

  /** Returns the size of the file system that holds {@code directory}, or 0 if it is unknown. */
  long getTotalBytes(Path directory) throws IOException;

  default InodeCounts getInodeCounts(Path directory) throws IOException {
    return InodeCounts.UNKNOWN;
  }

  /**
   * Extends a file to {@code sizeBytes} of zeros for which the file system has reserved space. It
   * creates an absent file, and throws if the file system cannot do that.
   */
  default void allocateFile(Path path, long sizeBytes) throws IOException {
    try (DiskFile file = openForWrite(path)) {
      long position = file.getSize();
      file.write(ByteBuffer.allocate(Math.toIntExact(Math.max(0, sizeBytes - position))), position);
    }
  }

  long getModifiedTimeMs(Path path) throws IOException;

  void setModifiedTimeMs(Path path, long timeMs) throws IOException;

  /** Returns the entries of {@code directory}, sorted by name. */
  List<Path> list(Path directory) throws IOException;

  /** Creates one directory whose parent exists. */
  void createDirectory(Path directory) throws IOException;

  /** Renames atomically, replacing a file at {@code target}. */
  void rename(Path source, Path target) throws IOException;

  /** Deletes a file or an empty directory, if it exists. */
  void delete(Path path) throws IOException;

  /** Like {@link #delete}, but may take longer so that it delays no other I/O. */
  default void deleteGradually(Path path) throws IOException {
    delete(path);
  }

  void syncDirectory(Path directory) throws IOException;

  /** Opens the file system that holds {@code directory}. */
  Volume openVolume(Path directory) throws IOException;

  /** Takes the {@code .lock} file of {@code directory}, and throws if it is already held. */
  Closeable lockDirectory(Path directory) throws IOException;

  /** Durably creates {@code directory} and any missing ancestors. */
  default void createDirectories(Path directory) throws IOException {
    if (!exists(directory)) {
      Path parent = getParent(directory);
      createDirectories(parent);
      createDirectory(directory);
      syncDirectory(parent);
    }
  }

  /** Durably deletes a directory, if it exists, with the files in it. */
  default void deleteDirectory(Path directory) throws IOException {
    if (exists(directory)) {
      for (Path path : list(directory)) {
        delete(path);
      }
      delete(directory);
      syncDirectory(getParent(directory));
    }
  }

  /** Returns the whole content of a file. */
  default byte[] readAll(Path path) throws IOException {
    try (DiskFile file = openForRead(path)) {
      return file.read(0, Math.toIntExact(file.getSize())).array();
    }
  }

  /** Durably replaces a file: after a crash it has either its old content or {@code content}. */
  default void replace(Path path, byte[] content) throws IOException {
    Path temporary = path.resolveSibling(path.getFileName() + TEMPORARY_SUFFIX);
    delete(temporary);
    try (DiskFile file = openForWrite(temporary)) {
      file.write(ByteBuffer.wrap(content), 0);
      file.sync();
    }
    rename(temporary, path);
    syncDirectory(getParent(path));
  }

  /** Returns the directory that holds {@code path}, which may be relative. */
  static Path getParent(Path path) {
    Path parent = path.toAbsolutePath().getParent();
    if (parent == null) {
      throw new IllegalArgumentException("path=%s has no parent".formatted(path));
    }
    return parent;
  }
}
