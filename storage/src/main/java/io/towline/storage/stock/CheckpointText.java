package io.towline.storage.stock;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.towline.storage.disk.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Stock's text checkpoints: a line with the version 0, one with the number of entries, and one for
 * each entry.
 */
final class CheckpointText {
  private CheckpointText() {}

  /** Returns nothing if the file is malformed. A missing or empty file has no entries. */
  static Optional<List<MatchResult>> readEntries(Disk disk, Path path, Pattern entryPattern)
      throws IOException {
    return parseEntries(disk.exists(path) ? disk.readAll(path) : new byte[0], entryPattern);
  }

  static Optional<List<MatchResult>> parseEntries(byte[] content, Pattern entryPattern) {
    List<String> lines = new String(content, UTF_8).lines().toList();
    List<MatchResult> entries =
        lines.stream()
            .map(entryPattern::matcher)
            .filter(Matcher::matches)
            .map(Matcher::toMatchResult)
            .toList();
    List<String> expectedHeader = List.of("0", Integer.toString(entries.size()));
    return lines.isEmpty() || lines.stream().limit(2).toList().equals(expectedHeader)
        ? Optional.of(entries)
        : Optional.empty();
  }
}
