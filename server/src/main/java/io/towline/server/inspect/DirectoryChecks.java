package io.towline.server.inspect;

import io.towline.metadata.MetadataImage;
import io.towline.protocol.Uuid;
import io.towline.raft.LogPosition;
import io.towline.raft.disk.MetadataPaths;
import io.towline.raft.disk.SnapshotReader;
import io.towline.server.cli.CommandException;
import io.towline.storage.disk.LocalDisk;
import io.towline.storage.log.Log;
import io.towline.storage.log.LogConfig;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;

/** The checks of {@code towline preflight} on a node's directories. */
final class DirectoryChecks {
  private static final long MIB = 1 << 20;
  private static final long MIN_FREE_BYTES = 1024 * MIB;
  private static final int SYNC_COUNT = 50;
  private static final int SYNC_SIZE_BYTES = 4096;
  private static final double SLOW_SYNC_MS = 10;

  private static final LogConfig READ_ONLY_CONFIG =
      new LogConfig(Integer.MAX_VALUE, Long.MAX_VALUE, 0, 0);

  private DirectoryChecks() {}

  /** Replays the latest snapshot and the log after it, as start-up would. */
  static MetadataImage replayMetadata(Path metadataDirectory) throws IOException {
    Path directory = MetadataPaths.getPartitionDirectory(metadataDirectory);
    var reader = new ImageReader();
    if (!Files.isDirectory(directory)) {
      return reader.getImage();
    }
    List<LogPosition> snapshots = MetadataPaths.listSnapshots(LocalDisk.INSTANCE, directory);
    LogPosition start = snapshots.isEmpty() ? MetadataPaths.BOOTSTRAP_ID : snapshots.getLast();
    if (!snapshots.isEmpty()) {
      SnapshotReader.forEachBatch(
          LocalDisk.INSTANCE,
          MetadataPaths.getSnapshotPath(directory, start),
          batch ->
              reader.handleSnapshotChunk(start, batch.toBuffer(), batch.baseOffset() == 0, false));
    }
    // A log changes no file before its first flush.
    try (Log log =
        Log.open(LocalDisk.INSTANCE, directory, Uuid.METADATA_TOPIC_ID, READ_ONLY_CONFIG, 0)) {
      log.getDamage()
          .ifPresent(damage -> {
            throw new CommandException(
                damage
                    + ". A voter repairs this from its peers at start-up; see docs/recovery.md.");
          });
      if (start.endOffset() < log.getEndOffset()) {
        log.forEachBatch(
            Math.max(start.endOffset(), log.getStartOffset()),
            batch -> reader.handleCommit(batch, log.getEndOffset()));
      }
    }
    return reader.getImage();
  }

  static void checkSpace(Path directory, Findings findings) throws IOException {
    long freeBytes = Files.getFileStore(directory).getUsableSpace();
    String text = "%s has %,d MiB free".formatted(directory, freeBytes / MIB);
    if (freeBytes < MIN_FREE_BYTES) {
      findings.reportFailure(
          text
              + "; free at least %,d MiB for a segment and snapshots"
                  .formatted(MIN_FREE_BYTES / MIB));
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
