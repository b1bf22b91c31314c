package io.towline.server;

import io.towline.broker.directory.DataDirectory;
import io.towline.broker.directory.LogDirectories;
import io.towline.broker.partition.TopicPolicy;
import io.towline.broker.producer.DeletedProducers;
import io.towline.config.Config;
import io.towline.config.ConfigFile;
import io.towline.config.NodeSettings;
import io.towline.config.resource.MemoryOwner;
import io.towline.config.resource.ResourceBudget;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Topic;
import io.towline.metadata.config.EffectiveConfigs;
import io.towline.protocol.Uuid;
import io.towline.server.exit.Failures;
import io.towline.server.inspect.StoredMetadata;
import io.towline.server.setup.NodeDirectories;
import io.towline.storage.MetaProperties;
import io.towline.storage.disk.LocalDisk;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.stock.DirectoryHandover;
import io.towline.storage.stock.RollbackMerge;
import io.towline.storage.store.LogStore;
import io.towline.storage.store.LogStores;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code towline checkpoint}. */
@Command(
    name = "checkpoint",
    description = {
      "Writes a crashed broker's write-ahead logs to its segments, so that stock Kafka can start on them.",
      "It also merges the segments at which stock's search by timestamp would end without a record."
    },
    footer = {"", "Example:", "  towline checkpoint /etc/kafka/broker.properties"})
public final class CheckpointCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "The stopped broker's properties file.")
  private Path configFile;

  @Override
  public Integer call() throws IOException {
    Config config = ConfigFile.load(configFile);
    if (!config.get(NodeSettings.PROCESS_ROLES).contains(NodeSettings.Role.BROKER)) {
      throw config.createError(NodeSettings.PROCESS_ROLES, "only a broker has a write-ahead log.");
    }
    var failures = new ArrayList<String>();
    try (var directories = new NodeDirectories(config)) {
      Map<Path, MetaProperties> identities = directories.getLogIdentities();
      for (Path path : List.copyOf(identities.keySet())) {
        if (DirectoryHandover.isOwnedByStock(LocalDisk.INSTANCE, path)) {
          identities.remove(path);
        }
      }
      if (!identities.isEmpty()) {
        Map<Uuid, LogStore> stores =
            LogStores.acquireAll(
                config,
                identities,
                ResourceBudget.createForProcess(),
                () -> new DeletedProducers(System.currentTimeMillis()),
                (path, error) -> failures.add(path + ": " + Failures.describeFailure(error)));
        removeDuplicateLogs(stores);
        try {
          mergeSegments(config, stores.values());
        } catch (IOException | RuntimeException e) {
          // A full disk or damaged metadata must not prevent a rollback.
          System.err.println(
              "Stock's search by timestamp may miss records, because segments were not merged: "
                  + e);
        }
        for (LogStore store : stores.values()) {
          LogStores.releaseStore(store, store.getCleanShutdownEpoch().orElse(-1));
          DirectoryHandover.listIncompleteLogs(store.getLogs())
              .forEach(path ->
                  failures.add(
                      path + ": it lacks segments. Run Towline until that partition has a leader"));
        }
      }
    }
    if (!failures.isEmpty()) {
      throw new IOException("Cannot recover " + String.join("; ", failures));
    }
    System.out.println(
        "Stock Kafka or Towline can start on " + NodeSettings.getLogDirectories(config));
    return 0;
  }

  private static void mergeSegments(Config config, Collection<LogStore> stores) throws IOException {
    var configs = new EffectiveConfigs(config);
    MetadataImage image =
        new StoredMetadata(NodeSettings.getMetadataDirectory(config)).replayUntilDamage();
    for (LogStore store : stores) {
      // The next start puts transaction markers into the fillers of an incomplete log.
      if (DirectoryHandover.listIncompleteLogs(store.getLogs()).isEmpty()) {
        for (PartitionLog log : store.getLogs()) {
          Topic topic = image.getTopic(log.getTopicId());
          if (topic != null) {
            RollbackMerge.mergeSegments(
                LocalDisk.INSTANCE,
                log,
                TopicPolicy.computeIndexableBytes(configs, image, topic.name()));
          }
        }
      }
    }
  }

  /**
   * Resolves the two logs that a crash during a move leaves, as a start does. Stock exits on them.
   */
  private static void removeDuplicateLogs(Map<Uuid, LogStore> stores) {
    if (stores.size() > 1) {
      List<DataDirectory> directories =
          stores.entrySet().stream()
              .map(entry ->
                  new DataDirectory(
                      entry.getKey(), entry.getValue().getDirectory(), entry.getValue()))
              .toList();
      var _ =
          new LogDirectories(
              directories,
              System.currentTimeMillis(),
              ResourceBudget.createForProcess().getPool(MemoryOwner.PRODUCER_STATE));
    }
  }
}
