package io.towline.server;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.config.NodeSettings;
import io.towline.storage.MetaProperties;
import io.towline.storage.StorageSettings;
import io.towline.storage.disk.LocalDisk;
import io.towline.storage.stock.DirectoryHandover;
import io.towline.storage.witness.MemoryWitnesses;
import io.towline.storage.witness.WitnessLocation;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** A node's locked directories and their identities. */
public final class NodeDirectories implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeDirectories.class);

  private final List<Closeable> locks = new ArrayList<>();
  private final Config config;
  private final Map<Path, MetaProperties> identities;

  /**
   * Locks the directories, and throws {@link ConfigException} unless they are formatted for this
   * node.
   */
  NodeDirectories(Config config) throws IOException {
    this.config = config;
    List<Path> directories = NodeSettings.getAllDirectories(config);
    int nodeId = config.get(NodeSettings.NODE_ID);

    // Reading first gives an unformatted directory its own message, and leaves no lock file in it.
    MetaProperties.readAll(LocalDisk.INSTANCE, directories, nodeId);
    prepareWitnessDirectories(config);
    for (Path directory : directories) {
      locks.add(LocalDisk.INSTANCE.lockDirectory(directory));
    }
    identities = MetaProperties.load(LocalDisk.INSTANCE, directories, nodeId, new SecureRandom());
    for (WitnessNotice notice : WitnessNotice.listAll(config)) {
      LOG.atLevel(notice.isWarning() ? Level.WARN : Level.INFO).log("{}", notice.text());
    }
  }

  /** Returns the log directories that this node's broker role, if it has one, would convert. */
  public static List<Path> listStockDirectories(Config config) {
    if (!config.get(NodeSettings.PROCESS_ROLES).contains(NodeSettings.Role.BROKER)) {
      return List.of();
    }
    return NodeSettings.getLogDirectories(config).stream()
        .filter(directory -> DirectoryHandover.isOwnedByStock(LocalDisk.INSTANCE, directory))
        .toList();
  }

  /** Creates what the node's witnesses need, and throws unless this user can write them. */
  public static void prepareWitnessDirectories(Config config) throws IOException {
    for (WitnessLocation location : requireWritableWitnessLocations(config)) {
      if (location instanceof WitnessLocation.Memory) {
        MemoryWitnesses.createRoot();
      }
    }
  }

  /** Returns each directory's witness location if this user can write them. Changes nothing. */
  public static List<WitnessLocation> requireWritableWitnessLocations(Config config)
      throws IOException {
    var locations = new ArrayList<WitnessLocation>();
    for (Path directory : NodeSettings.getAllDirectories(config)) {
      WitnessLocation location = WitnessLocation.choose(config, directory);
      requireWritable(config, location.directory().toAbsolutePath());
      locations.add(location);
    }
    // A path that is unusable on any device is a mistake, even though memory would replace it.
    config
        .find(StorageSettings.WITNESS_DIR)
        .ifPresent(directory -> requireWritable(config, directory.toAbsolutePath()));
    return locations;
  }

  private static void requireWritable(Config config, Path directory) {
    Path existingPath = directory;
    while (!Files.exists(existingPath)) {
      existingPath = Objects.requireNonNull(existingPath.getParent());
    }
    if (!Files.isDirectory(existingPath) || !Files.isWritable(existingPath)) {
      throw config.createError(
          StorageSettings.WITNESS_DIR,
          "user %s cannot write %s. Create it for that user, or choose another directory."
              .formatted(System.getProperty("user.name"), directory));
    }
  }

  MetaProperties getMetadataIdentity() {
    return Objects.requireNonNull(identities.get(NodeSettings.getMetadataDirectory(config)));
  }

  Map<Path, MetaProperties> getLogIdentities() {
    var selected = new LinkedHashMap<Path, MetaProperties>();
    NodeSettings.getLogDirectories(config)
        .forEach(directory ->
            selected.put(directory, Objects.requireNonNull(identities.get(directory))));
    return selected;
  }

  @Override
  public void close() throws IOException {
    for (Closeable lock : locks) {
      lock.close();
    }
  }
}
