package io.towline.storage.segment;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.towline.protocol.Uuid;
import io.towline.storage.disk.ChecksummedFile;
import io.towline.storage.disk.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The {@code partition.metadata} file, which names the topic id of a log directory. */
public final class PartitionMetadataFile {
  static final String NAME = "partition.metadata";
  private static final String PREFIX = "version: 0\ntopic_id: ";
  private static final Pattern CONTENT = Pattern.compile(PREFIX + "([\\w-]{22})\\s*");

  private PartitionMetadataFile() {}

  /** Returns the topic id, or nothing if the file is absent or malformed. */
  public static Optional<Uuid> read(Disk disk, Path directory) throws IOException {
    Path path = directory.resolve(NAME);
    if (!disk.exists(path)) {
      return Optional.empty();
    }
    Matcher matcher = CONTENT.matcher(new String(disk.readAll(path), US_ASCII));
    return matcher.matches() ? Optional.of(Uuid.parse(matcher.group(1))) : Optional.empty();
  }

  public static void writeUnsynced(Disk disk, Path directory, Uuid topicId) throws IOException {
    ChecksummedFile.writeUnsynced(
        disk, directory.resolve(NAME), (PREFIX + topicId).getBytes(US_ASCII));
  }

  public static void write(Disk disk, Path directory, Uuid topicId) throws IOException {
    disk.replace(directory.resolve(NAME), (PREFIX + topicId).getBytes(US_ASCII));
  }
}
