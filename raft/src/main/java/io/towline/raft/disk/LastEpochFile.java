package io.towline.raft.disk;

import io.towline.protocol.record.RecordBatch;
import io.towline.storage.disk.Disk;
import io.towline.storage.log.Log;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Stores the epoch of the log's last batch if no other batch has that epoch, and {@code
 * quorum-state} has a later one. Nothing else then shows that damage has raised it. The checksum
 * identifies the batch, so an outdated file has no effect. Stock ignores the file.
 */
final class LastEpochFile {
  private static final String FILE_NAME = "towline-last-epoch";
  private static final Pattern CONTENT = Pattern.compile("(\\d+ -?\\d+) (\\d{1,10})\n");

  /** LeaderChange, KRaftVersion and Voters. */
  private static final int MAX_FIRST_BATCH_RECORD_COUNT = 3;

  private final Disk disk;
  private final Path path;
  private String content;

  LastEpochFile(Disk disk, Path partitionDirectory) throws IOException {
    this.disk = disk;
    path = partitionDirectory.resolve(FILE_NAME);
    content = disk.exists(path) ? new String(disk.readAll(path), StandardCharsets.US_ASCII) : "";
  }

  /** Call it before {@code electionEpoch} is stored, and before a change of the log is synced. */
  void update(Log log, int electionEpoch) throws IOException {
    RecordBatch batch =
        log.getEpochs().getEpochAt(log.getEndOffset() - 1) < electionEpoch
            ? findSoleBatch(log)
            : null;
    String updated =
        batch == null ? content : identifyBatch(batch) + " " + batch.leaderEpoch() + "\n";
    if (!updated.equals(content)) {
      disk.replace(path, updated.getBytes(StandardCharsets.US_ASCII));
      content = updated;
    }
  }

  EpochAudit.@Nullable Finding findDamage(Log log) throws IOException {
    Matcher stored = CONTENT.matcher(content);
    RecordBatch batch = stored.matches() ? findSoleBatch(log) : null;
    return batch != null
            && identifyBatch(batch).equals(stored.group(1))
            && batch.leaderEpoch() > Long.parseLong(stored.group(2))
        ? new EpochAudit.Finding(
            batch.baseOffset(),
            "the batch at offset %d has epoch %d, but %s has %s"
                .formatted(batch.baseOffset(), batch.leaderEpoch(), FILE_NAME, stored.group(2)))
        : null;
  }

  private static String identifyBatch(RecordBatch batch) {
    return batch.baseOffset() + " " + batch.checksum();
  }

  private static @Nullable RecordBatch findSoleBatch(Log log) throws IOException {
    long endOffset = log.getEndOffset();
    if (endOffset == log.getStartOffset()) {
      return null;
    }
    long startOffset = log.getEpochs().truncateFromEnd(endOffset).entries().getLast().startOffset();
    if (startOffset < log.getStartOffset()
        || endOffset - startOffset > MAX_FIRST_BATCH_RECORD_COUNT) {
      return null;
    }
    RecordBatch batch = RecordBatch.wrap(log.read(startOffset, endOffset, 0, true));
    return batch.isControl() && batch.endOffset() == endOffset ? batch : null;
  }
}
