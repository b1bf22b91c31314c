package io.towline.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.towline.config.ConfigException;
import io.towline.protocol.Uuid;
import io.towline.storage.disk.Disk;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.random.RandomGenerator;

/**
 * The identity of a formatted directory, from its {@code meta.properties}.
 *
 * @param directoryId {@link Uuid#ZERO} if the file predates directory ids
 */
public record MetaProperties(String clusterId, int nodeId, Uuid directoryId) {
  public static final String FILE_NAME = "meta.properties";

  /**
   * Returns the identity of {@code directory}, or nothing if it is not formatted.
   *
   * @throws ConfigException if the file is malformed
   */
  public static Optional<MetaProperties> read(Disk disk, Path directory) throws IOException {
    Path path = directory.resolve(FILE_NAME);
    if (!disk.exists(path)) {
      return Optional.empty();
    }
    try {
      var properties = new Properties();
      properties.load(new ByteArrayInputStream(disk.readAll(path)));
      String version = getRequired(properties, "version");
      // A broker that was migrated from ZooKeeper keeps version 0.
      String idKey =
          switch (version) {
            case "0" -> "broker.id";
            case "1" -> "node.id";
            default ->
                throw new IllegalArgumentException(
                    "version=%s, expected 0 or 1".formatted(version));
          };
      if (!properties.containsKey(idKey)) {
        throw new IllegalArgumentException(
            "%s is missing, which version=%s needs".formatted(idKey, version));
      }
      return Optional.of(
          new MetaProperties(
              getRequired(properties, "cluster.id"),
              Integer.parseInt(getRequired(properties, idKey)),
              Uuid.parse(properties.getProperty("directory.id", Uuid.ZERO.toString()).strip())));
    } catch (IllegalArgumentException e) {
      throw new ConfigException("%s is malformed: %s".formatted(path, e.getMessage()));
    }
  }

  /**
   * Reads the identities of a node's locked directories, in the order given, and assigns an id to
   * each directory that has none.
   *
   * @throws ConfigException unless all are formatted for {@code nodeId} and for one cluster
   */
  public static Map<Path, MetaProperties> load(
      Disk disk, List<Path> directories, int nodeId, RandomGenerator random) throws IOException {
    Map<Path, MetaProperties> identities = readAll(disk, directories, nodeId);
    for (var entry : identities.entrySet()) {
      if (entry.getValue().directoryId.equals(Uuid.ZERO)) {
        var identity =
            new MetaProperties(entry.getValue().clusterId, nodeId, Uuid.generate(random));
        identity.write(disk, entry.getKey());
        entry.setValue(identity);
      }
    }
    return identities;
  }

  /** Reads and validates as {@link #load} does, but writes nothing. */
  public static Map<Path, MetaProperties> readAll(Disk disk, List<Path> directories, int nodeId)
      throws IOException {
    var identities = new LinkedHashMap<Path, MetaProperties>();
    var directoriesById = new HashMap<Uuid, Path>();
    for (Path directory : directories) {
      MetaProperties identity =
          read(disk, directory)
              .orElseThrow(() ->
                  new ConfigException(
                      "%s has no %s. Check the path and that its volume is mounted. For a new node or disk, run 'towline format'."
                          .formatted(directory, FILE_NAME)));
      identities.put(directory, identity);
      if (identity.nodeId != nodeId) {
        throw new ConfigException(
            "%s is formatted for node.id=%d, but the configuration has node.id=%d."
                .formatted(directory, identity.nodeId, nodeId));
      }
      var first = identities.firstEntry();
      if (!identity.clusterId.equals(first.getValue().clusterId)) {
        throw new ConfigException(
            "%s has cluster.id=%s, but %s has cluster.id=%s."
                .formatted(
                    directory, identity.clusterId, first.getKey(), first.getValue().clusterId));
      }
      Path other = directoriesById.put(identity.directoryId, directory);
      if (other != null && !other.equals(directory) && !identity.directoryId.equals(Uuid.ZERO)) {
        throw new ConfigException(
            "%s and %s both have directory.id=%s. One is a copy of the other."
                .formatted(other, directory, identity.directoryId));
      }
    }
    return identities;
  }

  /** Durably writes this identity, and creates {@code directory} if it is absent. */
  public void write(Disk disk, Path directory) throws IOException {
    var properties = new Properties();
    properties.setProperty("version", "1");
    properties.setProperty("cluster.id", clusterId);
    properties.setProperty("node.id", Integer.toString(nodeId));
    properties.setProperty("directory.id", directoryId.toString());
    var bytes = new ByteArrayOutputStream();
    properties.store(bytes, null);
    // The first line is a comment with the current time, which would make the content vary.
    String text = bytes.toString(ISO_8859_1);
    disk.createDirectories(directory);
    disk.replace(
        directory.resolve(FILE_NAME), text.substring(text.indexOf('\n') + 1).getBytes(ISO_8859_1));
  }

  private static String getRequired(Properties properties, String key) {
    String value = properties.getProperty(key);
    if (value == null) {
      throw new IllegalArgumentException(key + " is missing");
    }
    return value.strip();
  }
}
