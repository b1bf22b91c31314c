package io.towline.raft.disk;

import io.towline.raft.LogPosition;
import io.towline.raft.core.model.CommittedVoters;
import io.towline.storage.disk.Disk;
import io.towline.storage.log.Log;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads and writes the {@link CommittedVoters}. Stock ignores it. */
final class CommittedVotersFile {
  private static final Logger LOG = LoggerFactory.getLogger(CommittedVotersFile.class);
  private static final String FILE_NAME = "towline-committed-voters";
  private static final Pattern CONTENT =
      Pattern.compile("(\\d{1,18}) (1?\\d{1,9}) (\\d{1,18}) (1?\\d{1,9}) ([0-7][0-9a-f]{15})\n");

  private CommittedVotersFile() {}

  /** Returns the stored range if {@code log} has or had its end, and otherwise the static one. */
  static CommittedVoters read(Disk disk, Path partitionDirectory, Log log) throws IOException {
    Path path = partitionDirectory.resolve(FILE_NAME);
    if (!disk.exists(path)) {
      return CommittedVoters.STATIC;
    }
    Matcher matcher = CONTENT.matcher(new String(disk.readAll(path), StandardCharsets.US_ASCII));
    if (!matcher.matches()) {
      LOG.warn("Ignoring {}: expected two offsets with their epochs, and a hash", path);
      return CommittedVoters.STATIC;
    }
    var start =
        new LogPosition(Long.parseLong(matcher.group(1)), Integer.parseInt(matcher.group(2)));
    var end = new LogPosition(Long.parseLong(matcher.group(3)), Integer.parseInt(matcher.group(4)));
    return LogMarkFiles.isInHistory(log, end)
        ? new CommittedVoters(Long.parseLong(matcher.group(5), 16), start, end)
        : CommittedVoters.STATIC;
  }

  static void write(Disk disk, Path partitionDirectory, CommittedVoters voters) throws IOException {
    String line =
        String.format(
            Locale.ROOT,
            "%d %d %d %d %016x\n",
            voters.start().endOffset(),
            voters.start().epoch(),
            voters.end().endOffset(),
            voters.end().epoch(),
            voters.keysHash());
    disk.replace(partitionDirectory.resolve(FILE_NAME), line.getBytes(StandardCharsets.US_ASCII));
  }
}
