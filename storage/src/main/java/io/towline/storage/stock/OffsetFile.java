package io.towline.storage.stock;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.towline.storage.disk.Disk;
import io.towline.storage.log.PartitionLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Stock's text files with one offset for each partition of a data directory: a line with the
 * version 0, one with the number of entries, and one {@code TOPIC PARTITION OFFSET} for each.
 */
enum OffsetFile {
  /** Stock creates this file before it opens any log. Towline never creates it. */
  RECOVERY_POINTS("recovery-point-offset-checkpoint"),
  START_OFFSETS("log-start-offset-checkpoint"),
  HIGH_WATERMARKS("replication-offset-checkpoint"),
  COMPACTED_OFFSETS("cleaner-offset-checkpoint");

  private static final Pattern ENTRY = Pattern.compile("(\\S+) (\\d+) (-?\\d{1,18})");

  private final String fileName;

  OffsetFile(String fileName) {
    this.fileName = fileName;
  }

  Path getPath(Path directory) {
    return directory.resolve(fileName);
  }

  /** Returns the offsets by the name of the partition's directory. */
  Map<String, Long> readOffsets(Disk disk, Path directory) throws IOException {
    Path path = getPath(directory);
    List<MatchResult> entries =
        CheckpointText.readEntries(disk, path, ENTRY)
            .orElseThrow(() ->
                new IOException(
                    "%s is malformed. Start and stop stock Kafka, which rewrites it"
                        .formatted(path)));
    var offsets = new HashMap<String, Long>();
    for (MatchResult entry : entries) {
      offsets.put(entry.group(1) + "-" + entry.group(2), Long.parseLong(entry.group(3)));
    }
    return offsets;
  }

  void writeOffsets(
      Disk disk, Path directory, List<PartitionLog> logs, ToLongFunction<PartitionLog> offsetGetter)
      throws IOException {
    var text = new StringBuilder("0\n" + logs.size() + "\n");
    for (PartitionLog log : logs) {
      text.append(
          log.getTopic() + " " + log.getPartition() + " " + offsetGetter.applyAsLong(log) + "\n");
    }
    disk.replace(getPath(directory), text.toString().getBytes(UTF_8));
  }
}
