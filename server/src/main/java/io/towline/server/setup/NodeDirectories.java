package io.towline.server.setup;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.config.NodeSettings;
import io.towline.metadata.DirectoryIds;
import io.towline.storage.MetaProperties;
import io.towline.storage.disk.LocalDisk;
import io.towline.storage.recovery.Parallel;
import io.towline.storage.recovery.StartUpSpace;
import io.towline.storage.stock.DirectoryHandover;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileSystemException;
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
  public NodeDirectories(Config config) throws IOException {
    this.config = config;
    var directories = new ArrayList<>(NodeSettings.getAllDirectories(config));
    int nodeId = config.get(NodeSettings.NODE_ID);

    MetadataLogLocation.requireUnchanged(config);
    removeFailedDirectories(directories, NodeDirectories::requireReadable);
    // Reading first gives an unformatted directory its own message, and leaves no lock file in it.
    MetaProperties.readAll(LocalDisk.INSTANCE, directories, nodeId);
    WitnessDirectories.prepareDirectories(config);
    removeFailedDirectories(
        directories, directory -> locks.add(LocalDisk.INSTANCE.lockDirectory(directory)));
    removeFailedDirectories(
        directories, directory -> StartUpSpace.reclaimIfFull(LocalDisk.INSTANCE, directory));
    MetadataLogLocation.renameOtherLogs(config, directories);
    identities = MetaProperties.load(LocalDisk.INSTANCE, directories, nodeId, new SecureRandom());
    for (WitnessNotice notice : WitnessNotice.listAll(config)) {
      LOG.atLevel(notice.isWarning() ? Level.WARN : Level.INFO).log("{}", notice.text());
    }
  }

  /**
   * Applies {@code action} to each directory. A file system error takes it offline, unless it holds
   * the metadata.
   */
  private void removeFailedDirectories(List<Path> directories, Parallel.Action<Path> action)
      throws IOException {
    for (Path directory : List.copyOf(directories)) {
      try {
        action.apply(directory);
      } catch (FileSystemException e) {
        if (directory.equals(NodeSettings.getMetadataDirectory(config))) {
          throw e;
        }
        LOG.error("Cannot use log directory {}: {}", directory, e.toString());
        directories.remove(directory);
      }
    }
  }

  private static void requireReadable(Path directory) throws IOException {
    if (LocalDisk.INSTANCE.exists(directory)) {
      var _ = LocalDisk.INSTANCE.list(directory);
      try {
        var _ = MetaProperties.read(LocalDisk.INSTANCE, directory);
      } catch (FileSystemException e) {
        throw e;
      } catch (IOException e) {
        // A failed read, unlike a failed open, is no FileSystemException and names no file.
        throw new FileSystemException(
            directory.resolve(MetaProperties.FILE_NAME).toString(), null, e.toString());
      }
    }
  }

  /** Returns the log directories that this node's broker role, if it has one, would convert. */
  public static List<Path> listStockDirectories(Config config) throws IOException {
    if (!config.get(NodeSettings.PROCESS_ROLES).contains(NodeSettings.Role.BROKER)) {
      return List.of();
    }
    var directories = new ArrayList<Path>();
    for (Path directory : NodeSettings.getLogDirectories(config)) {
      try {
        if (DirectoryHandover.isOwnedByStock(LocalDisk.INSTANCE, directory)) {
          directories.add(directory);
        }
      } catch (FileSystemException e) {
        // Counting it keeps the checks that precede a conversion, in case the error is transient.
        LOG.warn("Cannot tell whether stock Kafka has used {}: {}", directory, e.toString());
        directories.add(directory);
      }
    }
    return directories;
  }

  public MetaProperties getMetadataIdentity() {
    return Objects.requireNonNull(identities.get(NodeSettings.getMetadataDirectory(config)));
  }

  /** A directory that could not be read or locked has the id {@link DirectoryIds#LOST}. */
  public Map<Path, MetaProperties> getLogIdentities() {
    MetaProperties node = getMetadataIdentity();
    var offline = new MetaProperties(node.clusterId(), node.nodeId(), DirectoryIds.LOST);
    var selected = new LinkedHashMap<Path, MetaProperties>();
    NodeSettings.getLogDirectories(config)
        .forEach(directory -> selected.put(directory, identities.getOrDefault(directory, offline)));
    return selected;
  }

  @Override
  public void close() throws IOException {
    for (Closeable lock : locks) {
      lock.close();
    }
  }
}
