package io.towline.storage.store;

import io.towline.storage.disk.Disk;
import io.towline.storage.segment.DirectoryNames;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Removes the renamed files and directories of deleted segments and logs. Freeing their blocks can
 * take minutes, so it holds no lock that a checkpoint or an append needs. Thread-safe.
 */
final class FileRemover {
  private final Disk disk;

  /** Bounded by the number of files on the disk. */
  private final Queue<Path> paths = new ConcurrentLinkedQueue<>();

  FileRemover(Disk disk) {
    this.disk = disk;
  }

  void addPath(Path path) {
    paths.add(path);
  }

  /**
   * Returns false if no path is left. It takes no sync: the next start finds what remains by name.
   */
  boolean removeNext() throws IOException {
    Path path = paths.poll();
    if (path == null) {
      return false;
    }
    if (disk.isDirectory(path)) {
      DirectoryNames.removeDeleted(disk, path);
    } else {
      disk.deleteGradually(path);
    }
    return true;
  }
}
