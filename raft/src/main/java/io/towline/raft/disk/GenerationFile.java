package io.towline.raft.disk;

import io.towline.storage.disk.Disk;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads and writes each controller's latest known generation. Stock ignores the file. */
final class GenerationFile {
  private static final Logger LOG = LoggerFactory.getLogger(GenerationFile.class);
  private static final String FILE_NAME = "towline-generations";
  private static final Pattern LINE = Pattern.compile("(\\d{1,10}) (\\d{1,17})");

  private GenerationFile() {}

  /** Returns the generations by node id. A damaged value can only cause a needless recovery. */
  static Map<Integer, Long> read(Disk disk, Path partitionDirectory) throws IOException {
    Path path = partitionDirectory.resolve(FILE_NAME);
    var generations = new TreeMap<Integer, Long>();
    if (disk.exists(path)) {
      for (String line :
          new String(disk.readAll(path), StandardCharsets.US_ASCII).lines().toList()) {
        Matcher matcher = LINE.matcher(line);
        if (matcher.matches() && Long.parseLong(matcher.group(1)) <= Integer.MAX_VALUE) {
          generations.put(Integer.parseInt(matcher.group(1)), Long.parseLong(matcher.group(2)));
        } else {
          LOG.warn("Ignoring a line of {}: expected a node id and a generation", path);
        }
      }
    }
    return generations;
  }

  static void write(Disk disk, Path partitionDirectory, Map<Integer, Long> generations)
      throws IOException {
    String content =
        generations.entrySet().stream()
            .map(entry -> entry.getKey() + " " + entry.getValue() + "\n")
            .collect(Collectors.joining());
    disk.replace(
        partitionDirectory.resolve(FILE_NAME), content.getBytes(StandardCharsets.US_ASCII));
  }
}
