package io.towline.server.inspect;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.storage.StorageSettings;
import io.towline.storage.space.SpaceStatus;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;

/** The checks of {@code towline preflight} on a node's disks. */
final class DiskChecks {
  private static final long MIB = 1 << 20;
  private static final long MIN_FREE_BYTES = 1024 * MIB;
  private static final int SYNC_COUNT = 50;
  private static final int SYNC_SIZE_BYTES = 4096;
  private static final double SLOW_SYNC_MS = 10;

  private DiskChecks() {}

  static void checkSpace(Config config, Path directory, Findings findings) throws IOException {
    FileStore volume = Files.getFileStore(directory);
    long freeBytes = volume.getUsableSpace();
    SpaceStatus status =
        SpaceStatus.createInitial(
            config.get(StorageSettings.RESERVE_BYTES), volume.getTotalSpace(), freeBytes);
    boolean hasPartitions =
        config.get(NodeSettings.PROCESS_ROLES).contains(NodeSettings.Role.BROKER)
            && NodeSettings.getLogDirectories(config).contains(directory);
    String text = "%s has %,d MiB free".formatted(directory, freeBytes / MIB);
    String reserveText =
        "%s, and a Towline broker refuses producers below %,d MiB; free space or lower %s"
            .formatted(text, status.reserveBytes() / MIB, StorageSettings.RESERVE_BYTES.name());
    if (hasPartitions && status.level() == SpaceStatus.Level.FULL) {
      findings.reportFailure(reserveText);
    } else if (freeBytes < MIN_FREE_BYTES) {
      findings.reportFailure(
          text
              + "; free at least %,d MiB for a segment and snapshots"
                  .formatted(MIN_FREE_BYTES / MIB));
    } else if (hasPartitions && status.level() == SpaceStatus.Level.LOW) {
      findings.reportWarning(reserveText);
    } else {
      findings.reportSuccess(text);
    }
  }

  /**
   * Writes only to a file that is unlinked as it is opened, so the directory's contents stay as
   * they are.
   */
  static void measureSync(Path directory, Findings findings) throws IOException {
    double[] latenciesMs = new double[SYNC_COUNT];
    try (var file =
        FileChannel.open(
            directory.resolve("preflight-" + ProcessHandle.current().pid()),
            StandardOpenOption.CREATE_NEW,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE)) {
      for (int index = 0; index < SYNC_COUNT; index++) {
        long startNanos = System.nanoTime();
        file.write(ByteBuffer.allocate(SYNC_SIZE_BYTES));
        file.force(false);
        latenciesMs[index] = (System.nanoTime() - startNanos) / 1e6;
      }
    }
    Arrays.sort(latenciesMs);
    double medianMs = latenciesMs[SYNC_COUNT / 2];
    String text =
        "fdatasync in %s takes %.2f ms (median), %.2f ms at most"
            .formatted(directory, medianMs, latenciesMs[SYNC_COUNT - 1]);
    if (medianMs > SLOW_SYNC_MS) {
      findings.reportWarning(text + "; every commit waits for it, so use a faster disk");
    } else {
      findings.reportSuccess(text);
    }
  }
}
