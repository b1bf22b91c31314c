package io.towline.server.recover;

import static java.util.Objects.requireNonNull;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.network.Listeners;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.disk.DirectoryConfig;
import io.towline.raft.driver.RaftConfigs;
import io.towline.server.setup.WitnessDirectories;
import io.towline.storage.MetaProperties;
import io.towline.storage.disk.LocalDisk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The locked metadata directory of a controller. The lock keeps the node from starting. */
record StoppedController(DirectoryConfig directoryConfig, RaftConfig raftConfig, Closeable lock)
    implements Closeable {
  /** Locks the directory, which fails while the node runs. */
  static StoppedController open(Config config) throws IOException {
    if (!config.get(NodeSettings.PROCESS_ROLES).contains(NodeSettings.Role.CONTROLLER)) {
      throw config.createError(NodeSettings.PROCESS_ROLES, "only a controller can be recovered");
    }
    Path directory = NodeSettings.getMetadataDirectory(config);
    MetaProperties identity =
        requireNonNull(
            MetaProperties.readAll(
                    LocalDisk.INSTANCE, List.of(directory), config.get(NodeSettings.NODE_ID))
                .get(directory));
    WitnessDirectories.prepareDirectories(config);
    return new StoppedController(
        DirectoryConfig.create(config),
        RaftConfigs.create(config, identity, new Listeners(config)),
        LocalDisk.INSTANCE.lockDirectory(directory));
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
