package io.towline.raft.disk;

import io.towline.raft.LogPosition;
import io.towline.storage.disk.Disk;
import io.towline.storage.log.Log;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads and writes a position that this node knows to be committed, so that a restart does not
 * forget it. The file is in the log's directory and is deleted with it. Stock ignores it.
 */
final class CommitPointFile {
  private static final Logger LOG = LoggerFactory.getLogger(CommitPointFile.class);
  private static final String FILE_NAME = "towline-commit-point";
  private static final Pattern CONTENT = Pattern.compile("(\\d{1,18}) (1?\\d{1,9})\n");

  private CommitPointFile() {}

  /** Returns the stored end offset if {@code log} has that position, and otherwise 0. */
  static long readOffset(Disk disk, Path partitionDirectory, Log log) throws IOException {
    Path path = partitionDirectory.resolve(FILE_NAME);
    if (!disk.exists(path)) {
      return 0;
    }
    Matcher matcher = CONTENT.matcher(new String(disk.readAll(path), StandardCharsets.US_ASCII));
    if (!matcher.matches()) {
      LOG.warn("Ignoring {}: expected an offset and an epoch", path);
      return 0;
    }
    var position =
        new LogPosition(Long.parseLong(matcher.group(1)), Integer.parseInt(matcher.group(2)));
    return MetadataDirectory.continuesSnapshot(log, position) ? position.endOffset() : 0;
  }

  static void write(Disk disk, Path partitionDirectory, LogPosition position) throws IOException {
    String line = position.endOffset() + " " + position.epoch() + "\n";
    disk.replace(partitionDirectory.resolve(FILE_NAME), line.getBytes(StandardCharsets.US_ASCII));
  }
}
