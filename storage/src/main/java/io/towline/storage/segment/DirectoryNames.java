package io.towline.storage.segment;

import io.towline.storage.disk.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Classifies the entries of a data directory by name, and takes directories out of service. */
public final class DirectoryNames {
  private static final Logger LOG = LoggerFactory.getLogger(DirectoryNames.class);
  public static final String STRAY_SUFFIX = "-stray";

  /** The files that stock derives from a partition's segments, and rebuilds if they are absent. */
  public static final Pattern STOCK_FILE_NAME =
      Pattern.compile(
          "(leader-epoch-checkpoint|\\d{20}\\.(index|timeindex|txnindex|snapshot))(\\.\\w+)?");

  /** The files that Towline derives from a partition's log, which go stale under stock. */
  public static final Pattern TOWLINE_FILE_NAME =
      Pattern.compile(
          "towline-((converted-)?start-)?state|towline-checksums(\\.tmp)?|\\d{20}\\.towline-index");

  /** Stock also removes a directory with this suffix. */
  private static final String DELETED_SUFFIX = "-towline-delete";

  /** Also matches the names that stock and earlier releases give to a deleted log. */
  private static final Pattern DELETED_NAME =
      Pattern.compile(".*(-towline-deleted?|\\.\\p{XDigit}{32}-delete)");

  /** Leaves room for a number and a suffix in a file name of 255 bytes. */
  private static final int MAX_PREFIX_LENGTH = 200;

  private static final Pattern LOG_FILE_NAME =
      Pattern.compile(
          String.join(
              "|",
              "\\d{20}\\.log(\\.cleaned|\\.deleted)?",
              "partition\\.metadata(\\.tmp)?",
              "towline-(gap|accept-gaps|remote-prefix)",
              StrayMarker.FILE_NAME,
              TOWLINE_FILE_NAME.pattern(),
              STOCK_FILE_NAME.pattern()));

  private DirectoryNames() {}

  /** Returns whether {@code path} holds data that only an operator may remove. */
  public static boolean isStray(Path path) {
    return path.toString().endsWith(STRAY_SUFFIX);
  }

  public static boolean hasStockFiles(Disk disk, Path directory) throws IOException {
    return disk.list(directory).stream()
        .anyMatch(file -> STOCK_FILE_NAME.matcher(file.getFileName().toString()).matches());
  }

  /** Returns whether {@code path} is the result of {@link #renameToDeleted}. */
  public static boolean isDeleted(Path path) {
    return DELETED_NAME.matcher(path.getFileName().toString()).matches();
  }

  /**
   * Durably renames {@code path} so that no recovery takes it for a log, and logs {@code reason}.
   */
  public static Path renameToStray(Disk disk, Path path, String reason) throws IOException {
    Path stray = findUnusedSibling(disk, path, STRAY_SUFFIX);
    LOG.warn("Renaming {} to {}: {}", path, stray, reason);
    disk.rename(path, stray);
    disk.syncDirectory(Disk.getParent(path));
    return stray;
  }

  /** Durably creates an empty stray directory that is named after {@code path}. */
  public static Path createStray(Disk disk, Path path) throws IOException {
    Path stray = findUnusedSibling(disk, path, STRAY_SUFFIX);
    disk.createDirectories(stray);
    return stray;
  }

  /**
   * Renames the directory of a deleted log, without a sync. Only the new name permits its removal.
   * It replaces a stray's suffix, because stock can parse only one.
   */
  public static Path renameToDeleted(Disk disk, Path directory) throws IOException {
    String name =
        directory.getFileName().toString().replaceFirst("\\.\\d+" + STRAY_SUFFIX + "$", "");
    Path deleted = findUnusedSibling(disk, directory.resolveSibling(name), DELETED_SUFFIX);
    disk.rename(directory, deleted);
    return deleted;
  }

  /**
   * Returns a path for temporary files that are named like a log's, which the next start of either
   * kind of broker removes.
   */
  public static Path getScratchPath(Path dataDirectory, String uniqueName) {
    return dataDirectory.resolve("scratch-0." + uniqueName + DELETED_SUFFIX);
  }

  /** Removes a deleted log's files, and keeps the directory as a stray if it has any others. */
  public static void removeDeleted(Disk disk, Path directory) throws IOException {
    boolean hasOtherFiles = false;
    for (Path path : disk.list(directory)) {
      if (LOG_FILE_NAME.matcher(path.getFileName().toString()).matches()) {
        disk.deleteGradually(path);
      } else {
        hasOtherFiles = true;
      }
    }
    if (hasOtherFiles) {
      disk.syncDirectory(directory);
      renameToStray(
          disk, directory, "its log is deleted, but it has files that Towline did not write");
    } else {
      disk.delete(directory);
    }
  }

  private static Path findUnusedSibling(Disk disk, Path path, String suffix) throws IOException {
    String name = path.getFileName().toString();
    String prefix = name.substring(Math.max(0, name.length() - MAX_PREFIX_LENGTH));
    for (int number = 1; ; number++) {
      Path sibling = path.resolveSibling(prefix + "." + number + suffix);
      if (!disk.exists(sibling)) {
        return sibling;
      }
    }
  }
}
