package io.towline.storage.recovery;

import io.towline.storage.disk.Disk;
import io.towline.storage.disk.InodeCounts;
import io.towline.storage.space.BallastFile;
import io.towline.storage.space.SpaceStatus;
import io.towline.storage.space.SpareInodes;
import io.towline.storage.wal.WalReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Frees space for the start of a broker whose file system is full. */
public final class StartUpSpace {
  private static final Logger LOG = LoggerFactory.getLogger(StartUpSpace.class);

  private StartUpSpace() {}

  /**
   * Deletes the ballast file and the obsolete ends of the write-ahead log's files, if less than
   * half of the default reserve or than the ballast is free, or almost no inode. The caller holds
   * the lock of {@code directory}, and has not opened its store.
   */
  public static void reclaimIfFull(Disk disk, Path directory) throws IOException {
    long usableBytes = disk.getUsableBytes(directory);
    long reserveBytes =
        SpaceStatus.computeReserveBytes(
            SpaceStatus.AUTOMATIC_RESERVE, disk.getTotalBytes(directory));
    var ballast = new BallastFile(disk, directory);
    InodeCounts inodes = disk.getInodeCounts(directory);
    boolean lacksInodes = inodes.totalCount() > 0 && inodes.freeCount() < SpareInodes.COUNT;
    if (usableBytes >= Math.max(reserveBytes / 2, ballast.readSizeBytes()) && !lacksInodes) {
      return;
    }
    ballast.delete();
    new SpareInodes(disk, directory).deleteFiles();
    // After a kill, the checkpoint's rename may be visible but not durable.
    disk.syncDirectory(directory);
    Optional<Checkpoint> checkpoint = Checkpoint.read(disk, directory);
    if (checkpoint.isPresent()) {
      WalReader.truncateObsoleteBytes(disk, directory, checkpoint.get().walStart());
    }
    LOG.warn(
        "{} had {} bytes free, and has {} without its ballast file and the obsolete part of its write-ahead log",
        directory,
        usableBytes,
        disk.getUsableBytes(directory));
  }
}
