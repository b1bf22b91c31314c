package io.towline.server;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.config.NodeSettings;
import io.towline.storage.MetaProperties;
import io.towline.storage.StorageSettings;
import io.towline.storage.disk.LocalDisk;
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

  /** Every stock broker creates this file in each data directory. Towline does not. */
  private static final String STOCK_BROKER_FILE = "cleaner-offset-checkpoint";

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
    requireNoStockPartitions(config);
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

  /**
   * Refuses the broker role on a stock broker's data, whose transactions and share groups Towline
   * cannot serve.
   */
  public static void requireNoStockPartitions(Config config) {
    if (!config.get(NodeSettings.PROCESS_ROLES).contains(NodeSettings.Role.BROKER)) {
      return;
    }
    for (Path directory : NodeSettings.getLogDirectories(config)) {
      if (Files.exists(directory.resolve(STOCK_BROKER_FILE))) {
        throw config.createError(
            NodeSettings.PROCESS_ROLES,
            directory
                + " holds a stock broker's partitions, and only controllers can be replaced in place."
                + " For a combined node: add a stock broker with a new id, reassign this node's replicas to it, stop and unregister this broker,"
                + " then set process.roles=controller and remove the broker listeners. See docs/swap.md.");
      }
    }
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
