package io.towline.server;

import io.towline.broker.directory.DataDirectory;
import io.towline.broker.directory.LogDirectories;
import io.towline.broker.partition.TopicPolicy;
import io.towline.broker.producer.DeletedProducers;
import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.config.ConfigFile;
import io.towline.config.NodeSettings;
import io.towline.config.resource.MemoryOwner;
import io.towline.config.resource.ResourceBudget;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Topic;
import io.towline.metadata.TopicNames;
import io.towline.metadata.config.EffectiveConfigs;
import io.towline.metadata.feature.StockRelease;
import io.towline.protocol.Uuid;
import io.towline.server.exit.Failures;
import io.towline.server.inspect.RollbackCheck;
import io.towline.server.inspect.StoredMetadata;
import io.towline.server.setup.NodeDirectories;
import io.towline.storage.MetaProperties;
import io.towline.storage.disk.LocalDisk;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.stock.DirectoryHandover;
import io.towline.storage.stock.MissingSequences;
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
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code towline checkpoint}. */
@Command(
    name = "checkpoint",
    description = {
      "Writes a crashed broker's write-ahead logs to its segments, so that stock Kafka can start on them.",
      "It also merges the segments at which stock's search by timestamp would end without a record.",
      "On a broker or a controller, it fails if the node has data or dynamic configs that the stock release cannot load."
    },
    footer = {"", "Example:", "  towline checkpoint /etc/kafka/broker.properties"})
public final class CheckpointCommand implements Callable<Integer> {
  private interface Step {
    void run() throws IOException;
  }

  private static final String REWRITE_WARNING =
      "Stock's search by timestamp may miss records, or its cleaner may fail, because segments were not rewritten";

  @Parameters(paramLabel = "FILE", description = "The stopped node's properties file.")
  private Path configFile;

  @Option(
      names = "--release",
      paramLabel = "VERSION",
      description =
          "The stock release that will start: 3.9, 4.0 or 4.4. Default: check each that can run the cluster's metadata.version.")
  private @Nullable String releaseText;

  @Override
  public Integer call() throws IOException {
    Config config = ConfigFile.load(configFile);
    var check = new RollbackCheck(parseRelease());
    var failures = new ArrayList<String>();
    try (var directories = new NodeDirectories(config)) {
      runOptionalStep(
          "The feature levels and ACLs were not checked", () -> check.checkMetadata(config));
      runOptionalStep(
          "The feature levels that this controller has yet to fetch were not checked",
          () -> check.checkQuorumLog(config));
      boolean isBroker = config.get(NodeSettings.PROCESS_ROLES).contains(NodeSettings.Role.BROKER);
      Map<Path, MetaProperties> identities = isBroker ? directories.getLogIdentities() : Map.of();
      for (Path path : List.copyOf(identities.keySet())) {
        if (DirectoryHandover.isOwnedByStock(LocalDisk.INSTANCE, path)) {
          identities.remove(path);
        }
      }
      if (!identities.isEmpty()) {
        var budget = ResourceBudget.createForProcess();
        Map<Uuid, LogStore> stores =
            LogStores.acquireAll(
                config,
                identities,
                budget,
                DeletedProducers.createFactory(config, budget),
                (path, error) -> failures.add(path + ": " + Failures.describeFailure(error)));
        removeDuplicateLogs(stores);
        runOptionalStep(REWRITE_WARNING, () -> rewriteSegments(config, stores.values()));
        for (LogStore store : stores.values()) {
          for (PartitionLog log : store.getLogs()) {
            runOptionalStep(
                "%s-%d was not checked for the records of share groups"
                    .formatted(log.getTopic(), log.getPartition()),
                () -> check.checkLog(log));
          }
          runOptionalStep("Deleted logs were not removed", store::removeDeletedFiles);
          LogStores.releaseStore(store, store.getCleanShutdownEpoch().orElse(-1));
          DirectoryHandover.listIncompleteLogs(store.getLogs())
              .forEach(path ->
                  failures.add(
                      path + ": it lacks segments. Run Towline until that partition has a leader"));
        }
      }
      if (isBroker) {
        for (Path path : NodeSettings.getLogDirectories(config)) {
          runOptionalStep(
              "The names in %s were not checked".formatted(path),
              () -> check.checkDirectoryNames(path));
        }
        runOptionalStep(
            "The quorum's latest dynamic broker configs were not checked",
            () -> check.checkDynamicConfigs(config));
      }
    }
    if (!failures.isEmpty()) {
      throw new IOException("Cannot recover " + String.join("; ", failures));
    }
    check.requireNoFailure();
    System.out.println(
        "Stock Kafka or Towline can start on " + NodeSettings.getLogDirectories(config));
    return 0;
  }

  /** Damage or a full disk must prevent neither a rollback nor the steps for other logs. */
  private static void runOptionalStep(String warning, Step step) {
    try {
      step.run();
    } catch (IOException | RuntimeException e) {
      System.err.println(warning + ": " + e);
    }
  }

  private @Nullable StockRelease parseRelease() {
    try {
      return releaseText == null ? null : StockRelease.parse(releaseText);
    } catch (IllegalArgumentException e) {
      throw new ConfigException("--release: " + e.getMessage());
    }
  }

  private static void rewriteSegments(Config config, Collection<LogStore> stores)
      throws IOException {
    var configs = new EffectiveConfigs(config);
    MetadataImage image =
        new StoredMetadata(NodeSettings.getMetadataDirectory(config)).replayUntilDamage();
    for (LogStore store : stores) {
      // The next start puts transaction markers into the fillers of an incomplete log.
      if (DirectoryHandover.listIncompleteLogs(store.getLogs()).isEmpty()) {
        for (PartitionLog log : store.getLogs()) {
          if (log.getTopic().equals(TopicNames.CONSUMER_OFFSETS)) {
            runOptionalStep(REWRITE_WARNING, () -> MissingSequences.rewriteSegments(log));
          }
          Topic topic = image.getTopic(log.getTopicId());
          if (topic != null) {
            runOptionalStep(
                REWRITE_WARNING,
                () ->
                    RollbackMerge.mergeSegments(
                        LocalDisk.INSTANCE,
                        log,
                        TopicPolicy.computeIndexableBytes(configs, image, topic.name())));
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
