package io.towline.server.inspect;

import io.towline.broker.lifecycle.BrokerStartException;
import io.towline.broker.lifecycle.StockFeatureCheck;
import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.metadata.Broker;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Topic;
import io.towline.metadata.config.EffectiveConfigs;
import io.towline.metadata.config.TopicConfigs;
import io.towline.network.Network;
import io.towline.raft.disk.MetadataPaths;
import io.towline.server.NodeDirectories;
import io.towline.server.client.QuorumClient;
import io.towline.server.client.ToolClient;
import io.towline.storage.disk.LocalDisk;
import io.towline.storage.segment.DirectoryNames;
import io.towline.storage.stock.StockDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides whether a stock broker's directories may be converted. */
public final class ConversionCheck {
  private static final Logger LOG = LoggerFactory.getLogger(ConversionCheck.class);

  private ConversionCheck() {}

  /**
   * Throws if the cluster uses what only stock brokers serve or enforce, or if a log may have lost
   * records. Otherwise it renames a broker's copy of the metadata to a stray if that has orphaned
   * topic configs.
   *
   * @return this broker's latest registration in its own copy of the metadata, if any
   */
  public static @Nullable Broker requireAdmission(Config config, String clusterId, Network network)
      throws IOException {
    MetadataImage stored =
        new StoredMetadata(NodeSettings.getMetadataDirectory(config)).replayUntilDamage();
    try {
      checkImage(config, stored, network);
    } catch (BrokerStartException refusal) {
      // The stored copy lacks what the operator has deleted since the broker stopped.
      checkImage(config, readQuorumImage(config, clusterId).orElseThrow(() -> refusal), network);
    }
    discardOrphanedConfigs(config, clusterId, stored);
    return stored.getBroker(config.get(NodeSettings.NODE_ID));
  }

  /**
   * Makes a broker copy the metadata again if {@code stored} has a topic config that the quorum
   * lacks. A stock snapshot can keep those of a deleted topic, and no later record removes them.
   */
  private static void discardOrphanedConfigs(Config config, String clusterId, MetadataImage stored)
      throws IOException {
    List<ConfigResource> topics =
        stored.configs().byResource().keySet().stream()
            .filter(resource -> resource.type() == ConfigResource.TOPIC)
            .toList();
    // A voter's log is not a cache.
    if (topics.isEmpty()
        || config.get(NodeSettings.PROCESS_ROLES).contains(NodeSettings.Role.CONTROLLER)) {
      return;
    }
    Optional<ConfigResource> affected =
        readQuorumImage(config, clusterId)
            // A quorum that is behind this copy may have lost records, which start-up reports.
            .filter(current -> current.endOffset() >= stored.endOffset())
            .flatMap(current ->
                topics.stream()
                    .filter(topic -> hasOrphanedConfig(topic, stored, current))
                    .findFirst());
    if (affected.isPresent()) {
      // A restored quorum may lack records of this copy. Stock ignores a stray of the metadata log.
      DirectoryNames.renameToStray(
          LocalDisk.INSTANCE,
          MetadataPaths.getPartitionDirectory(NodeSettings.getMetadataDirectory(config)),
          "it has a config of topic %s that the quorum lacks, so the metadata is copied again"
              .formatted(affected.get().name()));
    }
  }

  private static boolean hasOrphanedConfig(
      ConfigResource resource, MetadataImage stored, MetadataImage current) {
    Topic topic = stored.getTopic(resource.name());
    // The replay of a topic's deletion removes all its configs.
    return (topic == null || current.getTopic(topic.id()) != null)
        && !current
            .configs()
            .get(resource)
            .keySet()
            .containsAll(stored.configs().get(resource).keySet());
  }

  private static void checkImage(Config config, MetadataImage image, Network network)
      throws IOException {
    StockFeatureCheck.requireAdmission(image, config.get(NodeSettings.NODE_ID), network);
    checkTimestamps(config, image);
    ListenerOverrideCheck.requireFileValues(config, image);
    requireNoFailure(config, findUnexplainedGaps(config, image));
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
                .findUnexplainedGaps(isCompacted, Runtime.getRuntime().availableProcessors()));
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
    try (var quorum =
        new QuorumClient(
            ToolClient.openWithNodeConfig(StoredTlsSettings.replaceExpiredStores(config)),
            QuorumOptions.getControllerAddresses(config),
            clusterId)) {
      return Optional.of(ImageReader.readRemote(quorum));
    } catch (IOException e) {
      LOG.warn("Checked only this broker's copy of the metadata: {}", e.getMessage());
      return Optional.empty();
    }
  }
}
