package io.towline.server.inspect;

import io.towline.broker.lifecycle.BrokerStartException;
import io.towline.broker.lifecycle.LifecycleSettings;
import io.towline.broker.lifecycle.StockFeatureCheck;
import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.config.NodeSettings;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.ReplayException;
import io.towline.metadata.TopicNames;
import io.towline.metadata.config.EffectiveConfigs;
import io.towline.metadata.config.TopicConfigs;
import io.towline.protocol.MalformedInputException;
import io.towline.raft.core.log.ForcedRecord;
import io.towline.raft.disk.MetadataPaths;
import io.towline.server.client.QuorumClient;
import io.towline.server.client.Retry;
import io.towline.server.client.ToolClient;
import io.towline.server.setup.NodeDirectories;
import io.towline.storage.disk.LocalDisk;
import io.towline.storage.segment.DirectoryNames;
import io.towline.storage.stock.StockDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides whether Towline may take over a stock node's directories. */
public final class ConversionCheck {
  private interface Comparison {
    List<String> findFailures(QuorumClient quorum) throws IOException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(ConversionCheck.class);

  /** A smaller quorum has no leader while one voter is down. */
  static final int MIN_REDUNDANT_VOTER_COUNT = 3;

  private ConversionCheck() {}

  /**
   * Throws if the cluster uses what only stock brokers serve or enforce, or if a log may have lost
   * records. Otherwise it renames a broker's copy of the metadata to a stray if that has orphaned
   * topic configs.
   *
   * @return this broker's latest registration in its own copy of the metadata, if any
   */
  public static @Nullable Broker requireAdmission(Config config, String clusterId)
      throws IOException {
    var directory = new StoredMetadata(NodeSettings.getMetadataDirectory(config));
    MetadataImage stored = directory.replayUntilDamage();
    MetadataImage checked = stored;
    try {
      checkImage(config, stored);
    } catch (BrokerStartException refusal) {
      // The stored copy lacks what the operator has deleted since the broker stopped.
      checked = readQuorumImage(config, clusterId).orElseThrow(() -> refusal);
      checkImage(config, checked);
    }
    saveRemotePrefixes(config, checked);
    if (config.get(NodeSettings.PROCESS_ROLES).contains(NodeSettings.Role.CONTROLLER)) {
      requireNoFailure(
          config,
          findControllerFailures(
              config,
              clusterId,
              quorum -> OrphanedConfigs.findControllerFailures(directory, quorum)));
    } else {
      discardOrphanedConfigs(config, clusterId, stored);
    }
    return stored.getBroker(config.get(NodeSettings.NODE_ID));
  }

  /** Throws if stock last ran on a controller's directory, and has left orphaned topic configs. */
  public static void requireControllerAdmission(Config config, String clusterId)
      throws IOException {
    var stored = new StoredMetadata(NodeSettings.getMetadataDirectory(config));
    if (stored.hasStockFiles()) {
      List<String> failures =
          findControllerFailures(
              config, clusterId, quorum -> OrphanedConfigs.findProvenFailures(stored, quorum));
      if (!failures.isEmpty()) {
        throw new ConfigException(
            "Controller %d cannot run Towline: %s. Run towline preflight for all findings."
                .formatted(config.get(NodeSettings.NODE_ID), failures.getFirst()));
      }
    }
  }

  /**
   * Makes a broker copy the metadata again if {@code stored} has {@link OrphanedConfigs}. It waits
   * for the quorum as long as its registration would.
   */
  private static void discardOrphanedConfigs(Config config, String clusterId, MetadataImage stored)
      throws IOException {
    if (OrphanedConfigs.listTopics(stored).isEmpty()) {
      return;
    }
    LOG.info("Reading the quorum's metadata, to compare its topic configs with this broker's");
    MetadataImage current;
    int quorumEpoch;
    try (QuorumClient quorum = openQuorum(config, clusterId)) {
      var timeout = Duration.ofMillis(config.get(LifecycleSettings.REGISTRATION_TIMEOUT_MS));
      current = Retry.runUntilSuccess(timeout, () -> ImageReader.readRemote(quorum));
      quorumEpoch = Retry.runUntilSuccess(timeout, quorum::describeQuorum).leader().epoch();
    } catch (IOException e) {
      throw new IOException(
          ("Broker %d cannot read the quorum's metadata, which its first start as Towline requires."
                  + " Start the controllers, and allow its principal Describe and ClusterAction on the cluster")
              .formatted(config.get(NodeSettings.NODE_ID)),
          e);
    }
    List<OrphanedConfigs.TopicKey> orphans = OrphanedConfigs.findKeys(stored, current);
    if (!orphans.isEmpty()) {
      Path directory = NodeSettings.getMetadataDirectory(config);
      int storedEpoch = new StoredMetadata(directory).readLastEpoch();
      // A restored quorum may lack records of this copy. Stock ignores a stray of the metadata log.
      Path stray =
          DirectoryNames.renameToStray(
              LocalDisk.INSTANCE,
              MetadataPaths.getPartitionDirectory(directory),
              "it has a config of topic %s that the quorum lacks, so the metadata is copied again"
                  .formatted(orphans.getFirst().topicName()));
      if (ForcedRecord.maySeparateEpochs(storedEpoch, quorumEpoch)) {
        // The metadata replica, which otherwise reports this, starts without a log.
        LOG.error(
            "towline quorum recover may have discarded committed records of this log below offset {}. They are kept in {}",
            stored.endOffset(),
            stray);
      }
    }
  }

  /** A voter cannot wait for the quorum, which may need its vote. */
  private static List<String> findControllerFailures(
      Config config, String clusterId, Comparison comparison) {
    if (!hasRedundantVoters(config)) {
      return List.of();
    }
    try (QuorumClient quorum = openQuorum(config, clusterId)) {
      return comparison.findFailures(quorum);
    } catch (IOException | ReplayException | MalformedInputException e) {
      // A voter repairs a damaged snapshot from its peers once it runs.
      LOG.warn("Cannot compare this node's topic configs with the quorum's: {}", e.getMessage());
      return List.of();
    }
  }

  private static void checkImage(Config config, MetadataImage image) throws IOException {
    StockFeatureCheck.requireAdmission(image, config);
    checkTimestamps(config, image);
    ListenerOverrideCheck.requireFileValues(config, image);
    requireNoFailure(config, findUnexplainedGaps(config, image));
  }

  /** Only the metadata tells the remote records of a stock log from lost ones. */
  private static void saveRemotePrefixes(Config config, MetadataImage image) throws IOException {
    for (Path directory : NodeDirectories.listStockDirectories(config)) {
      try {
        new StockDirectory(LocalDisk.INSTANCE, directory)
            .saveRemotePrefixes(topic -> TopicConfigs.isTiered(image, topic));
      } catch (IOException e) {
        if (image.getTopic(TopicNames.REMOTE_LOG_METADATA) != null) {
          throw e;
        }
        // The conversion takes the directory offline.
        LOG.warn("Cannot check the logs in {}: {}", directory, e.toString());
      }
    }
  }

  /** Describes each of the broker's stock logs that may have lost records, and its remedy. */
  static List<String> findUnexplainedGaps(Config config, MetadataImage image) throws IOException {
    var configs = new EffectiveConfigs(config);
    Predicate<String> isCompacted =
        topic ->
            configs.getTopicValue(image, topic, TopicConfigs.CLEANUP_POLICY).contains("compact");
    var findings = new ArrayList<String>();
    for (Path directory : NodeDirectories.listStockDirectories(config)) {
      try {
        findings.addAll(
            new StockDirectory(LocalDisk.INSTANCE, directory)
                .findUnexplainedGaps(
                    isCompacted,
                    topic -> TopicConfigs.isTiered(image, topic),
                    Runtime.getRuntime().availableProcessors()));
      } catch (IOException e) {
        // The conversion reads the same listing and checkpoint files, and takes the directory
        // offline.
        LOG.warn("Cannot check the logs in {}: {}", directory, e.toString());
      }
    }
    return findings;
  }

  static void checkTimestamps(Config config, MetadataImage image) throws BrokerStartException {
    var failures = new ArrayList<String>();
    TimestampChecks.checkLimits(
        config, image, failures::add, warning -> LOG.warn("Timestamp limits: {}", warning));
    requireNoFailure(config, failures);
  }

  private static void requireNoFailure(Config config, List<String> failures)
      throws BrokerStartException {
    if (!failures.isEmpty()) {
      throw new BrokerStartException(
          "Broker %d cannot run Towline: %s. Run towline preflight for all findings."
              .formatted(config.get(NodeSettings.NODE_ID), failures.getFirst()));
    }
  }

  private static Optional<MetadataImage> readQuorumImage(Config config, String clusterId) {
    try (QuorumClient quorum = openQuorum(config, clusterId)) {
      return Optional.of(ImageReader.readRemote(quorum));
    } catch (IOException e) {
      LOG.warn("Checked only this broker's copy of the metadata: {}", e.getMessage());
      return Optional.empty();
    }
  }

  static boolean hasRedundantVoters(Config config) {
    return QuorumOptions.getControllerAddresses(config).size() >= MIN_REDUNDANT_VOTER_COUNT;
  }

  static QuorumClient openQuorum(Config config, @Nullable String clusterId) {
    return new QuorumClient(
        ToolClient.openWithNodeConfig(StoredTlsSettings.selectQuorumStores(config)),
        QuorumOptions.getControllerAddresses(config),
        clusterId);
  }
}
