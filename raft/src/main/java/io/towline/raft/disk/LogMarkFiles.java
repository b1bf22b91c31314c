package io.towline.raft.disk;

import io.towline.raft.LogPosition;
import io.towline.raft.core.model.LogMark;
import io.towline.storage.disk.Disk;
import io.towline.storage.log.Log;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads and writes one file for each {@link LogMark}. The file is in the log's directory and is
 * deleted with it. Stock ignores it.
 */
final class LogMarkFiles {
  private static final Logger LOG = LoggerFactory.getLogger(LogMarkFiles.class);

  private static final Pattern CONTENT = Pattern.compile("(\\d{1,18}) (1?\\d{1,9})\n");

  private LogMarkFiles() {}

  /** Returns the stored end offset if {@code log} has or had that position, and otherwise 0. */
  static long readOffset(Disk disk, Path partitionDirectory, LogMark mark, Log log)
      throws IOException {
    LogPosition position = readPosition(disk, partitionDirectory, mark);
    return position != null && isInHistory(log, position) ? position.endOffset() : 0;
  }

  /** Returns the stored position, or null if its file is missing or invalid. */
  static @Nullable LogPosition readPosition(Disk disk, Path partitionDirectory, LogMark mark)
      throws IOException {
    Path path = getPath(partitionDirectory, mark);
    if (!disk.exists(path)) {
      return null;
    }
    Matcher matcher = CONTENT.matcher(new String(disk.readAll(path), StandardCharsets.US_ASCII));
    if (!matcher.matches()) {
      LOG.warn("Ignoring {}: expected an offset and an epoch", path);
      return null;
    }
    return new LogPosition(Long.parseLong(matcher.group(1)), Integer.parseInt(matcher.group(2)));
  }

  /** Returns a description of the loss if the commit in {@code mark} is beyond {@code logEnd}. */
  static Optional<String> findLoss(
      Disk disk, Path partitionDirectory, LogMark mark, LogPosition logEnd) throws IOException {
    return Optional.ofNullable(readPosition(disk, partitionDirectory, mark))
        .filter(committed -> logEnd.compareTo(committed) < 0)
        .map(committed ->
            "the log ends at %s, but had committed up to %s".formatted(logEnd, committed));
  }

  /** Returns whether {@code log} has or had {@code position}. */
  static boolean isInHistory(Log log, LogPosition position) {
    return position.endOffset() < log.getStartOffset()
        || MetadataDirectory.continuesSnapshot(log, position);
  }

  static void write(Disk disk, Path partitionDirectory, LogMark mark, LogPosition position)
      throws IOException {
    String line = position.endOffset() + " " + position.epoch() + "\n";
    disk.replace(getPath(partitionDirectory, mark), line.getBytes(StandardCharsets.US_ASCII));
  }

  static Path getPath(Path partitionDirectory, LogMark mark) {
    return partitionDirectory.resolve(
        switch (mark) {
          case COMMIT_POINT -> "towline-commit-point";
          case OWN_ADDITION -> "towline-own-addition";
          case FORK -> "towline-fork";
          case SOLE_VOTER_COMMIT -> "towline-sole-voter-commit";
          case TRUSTED_END -> "towline-trusted-end";
        });
  }
}
