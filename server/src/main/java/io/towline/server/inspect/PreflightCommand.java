package io.towline.server.inspect;

import static java.util.Objects.requireNonNull;

import io.towline.broker.lifecycle.StockFeatureCheck;
import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.config.ConfigFile;
import io.towline.config.NodeSettings;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.config.EffectiveConfigs;
import io.towline.metadata.config.NodeOverrides;
import io.towline.metadata.feature.Feature;
import io.towline.network.Listeners;
import io.towline.network.transport.NettyNetwork;
import io.towline.node.IgnoredDynamicKeys;
import io.towline.node.plugin.NodePlugins;
import io.towline.node.security.ClusterSecurity;
import io.towline.protocol.message.common.ApiVersionsRequestBuilder;
import io.towline.protocol.message.common.ApiVersionsResponse;
import io.towline.server.client.QuorumClient;
import io.towline.server.client.RequestException;
import io.towline.server.client.ToolClient;
import io.towline.server.http.HttpAddressCheck;
import io.towline.server.setup.MetadataLogLocation;
import io.towline.server.setup.NodeDirectories;
import io.towline.server.setup.SettingCatalog;
import io.towline.server.setup.WitnessDirectories;
import io.towline.server.setup.WitnessNotice;
import io.towline.storage.MetaProperties;
import io.towline.storage.disk.LocalDisk;
import io.towline.storage.stock.StockDirectory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code towline preflight}. */
@Command(
    name = "preflight",
    description = {
      "Checks whether Towline can take over a node, while stock Kafka still runs on it.",
      "Changes nothing. Exits with 1 if a check fails."
    },
    footer = {"", "Example:", "  towline preflight /etc/kafka/controller.properties"})
public final class PreflightCommand implements Callable<Integer> {
  private static final Duration CERTIFICATE_WARNING_PERIOD = Duration.ofDays(30);

  @Parameters(paramLabel = "FILE", description = "The node's properties file.")
  private Path configFile;

  private final Findings findings = new Findings();
  private MetadataImage image = MetadataImage.EMPTY;
  private @Nullable String clusterId;

  @Override
  public Integer call() {
    Config config = ConfigFile.load(configFile);
    if (findings.runCheck("config", () -> checkConfig(config))) {
      if (findings.runCheck("directories", () -> checkIdentity(config))) {
        findings.runCheck("replay", () -> checkReplay(config));
        findings.runCheck(
            "logs",
            () ->
                ConversionCheck.findUnexplainedGaps(config, image)
                    .forEach(findings::reportFailure));
        for (Path directory : NodeSettings.getAllDirectories(config)) {
          findings.runCheck("disk space", () -> DiskChecks.checkSpace(config, directory, findings));
          findings.runCheck("disk latency", () -> DiskChecks.measureSync(directory, findings));
        }
      }
      findings.runCheck("http", () -> checkHttpAddress(config));
      findings.runCheck("witness", () -> checkWitness(config));
      if (findings.runCheck("security", () -> checkSecurity(config))) {
        if (findings.runCheck("peers", () -> checkPeers(config))) {
          if (config.get(NodeSettings.PROCESS_ROLES).contains(NodeSettings.Role.BROKER)) {
            findings.runCheck("brokers", () -> checkBrokers(config));
          }
          if (config.get(NodeSettings.PROCESS_ROLES).contains(NodeSettings.Role.CONTROLLER)
              && clusterId != null) {
            findings.runCheck("topics", () -> checkTopicConfigs(config));
            findings.runCheck(
                "comparison",
                () ->
                    ComparisonCheck.checkBrokers(
                        config, requireNonNull(clusterId), image, findings));
          }
        }
      }
      findings.runCheck("durability", () -> checkDurability(config));
    }
    return findings.printSummary();
  }

  private void checkConfig(Config config) {
    List<String> ignoredKeys = SettingCatalog.validate(config);
    NodePlugins.checkClasses(config);
    var _ = new Listeners(config);
    var _ = new EffectiveConfigs(config);
    findings.reportSuccess(
        "node %d, process.roles=%s"
            .formatted(
                config.get(NodeSettings.NODE_ID),
                config.values().get(NodeSettings.PROCESS_ROLES.name())));
    if (!ignoredKeys.isEmpty()) {
      findings.reportWarning(
          "Towline ignores "
              + String.join(", ", ignoredKeys)
              + (NodePlugins.hasAny(config) ? "; its plug-ins receive them" : ""));
    }
  }

  private void checkIdentity(Config config) throws IOException {
    MetadataLogLocation.requireUnchanged(config);
    for (Path directory : NodeDirectories.listStockDirectories(config)) {
      findings.reportSuccess(
          "%s has %,d bytes of segments, which the conversion reads only after a crash"
              .formatted(
                  directory,
                  new StockDirectory(LocalDisk.INSTANCE, directory)
                      .inspectSegments(/* threadCount= */ 1)));
    }
    MetaProperties.readAll(
            LocalDisk.INSTANCE,
            NodeSettings.getAllDirectories(config),
            config.get(NodeSettings.NODE_ID))
        .forEach((directory, identity) -> {
          clusterId = identity.clusterId();
          findings.reportSuccess("%s belongs to cluster %s".formatted(directory, clusterId));
        });
  }

  private void checkHttpAddress(Config config) {
    HttpAddressCheck.requireLocalHost(config);
    try {
      HttpAddressCheck.requireFreeAddress(config);
    } catch (ConfigException e) {
      // The port may belong to the running node, or to its metrics agent.
      findings.reportWarning(
          e.getMessage() + ". Towline starts only if that ends with this node's stop");
    }
  }

  private void checkWitness(Config config) throws IOException {
    WitnessDirectories.requireWritableLocations(config);
    for (WitnessNotice notice : WitnessNotice.listAll(config)) {
      if (notice.isWarning()) {
        findings.reportWarning(notice.text());
      } else {
        findings.reportSuccess(notice.text());
      }
    }
  }

  private void checkReplay(Config config) throws IOException {
    var stored = new StoredMetadata(NodeSettings.getMetadataDirectory(config));
    image = stored.replayAll();
    findings.reportSuccess(
        "to offset %,d: %,d brokers, %,d topics, %,d partitions"
            .formatted(
                image.endOffset(),
                image.getBrokers().size(),
                image.topicCount(),
                image.partitionCount()));
    stored.compareLatestSnapshot().ifPresent(this::reportComparison);
    List<String> ignoredKeys =
        new IgnoredDynamicKeys(config.get(NodeSettings.NODE_ID)).listKeys(image);
    if (!ignoredKeys.isEmpty()) {
      findings.reportWarning(
          "Towline ignores the dynamic broker keys " + String.join(", ", ignoredKeys));
    }
    TimestampChecks.checkLimits(config, image, findings);
    RemovedVersions.reportVersions(config, image, findings::reportWarning);
    NodeOverrides overrides = NodeOverrides.read(config, image);
    boolean isBroker = config.get(NodeSettings.PROCESS_ROLES).contains(NodeSettings.Role.BROKER);
    overrides.listReferencingKeys().stream()
        .filter(IgnoredDynamicKeys::isApplied)
        .flatMap(key -> overrides.findReferenceError(image, key).stream())
        .forEach(isBroker ? findings::reportFailure : findings::reportWarning);
  }

  private void reportComparison(StoredMetadata.Comparison comparison) {
    String subject =
        "the snapshot at offset %,d and Towline's replay of the log"
            .formatted(comparison.endOffset());
    if (comparison.differingTypes().isEmpty()) {
      findings.reportSuccess(
          "%s have the same %,d records".formatted(subject, comparison.recordCount()));
    } else {
      findings.reportWarning(
          "%s differ in %s; see docs/operations/swap.md"
              .formatted(subject, comparison.differingTypes()));
    }
  }

  private void checkSecurity(Config config) {
    try (var network = new NettyNetwork(config, new ClusterSecurity(config))) {
      findings.reportSuccess(
          "connects to controllers with "
              + network.listeners().getOutboundProtocol(NodeSettings.Role.CONTROLLER));
      network
          .getStatus()
          .certificateExpiries()
          .forEach((listenerName, expiry) -> {
            String text =
                "the certificate of listener %s is valid until %s".formatted(listenerName, expiry);
            if (expiry.isBefore(Instant.now())
                && StoredTlsSettings.hasReplacement(config, listenerName)) {
              findings.reportWarning(
                  text + "; a dynamic key store replaces it, so update the file");
            } else if (expiry.isBefore(Instant.now())) {
              findings.reportFailure(text + "; replace it");
            } else if (expiry.isBefore(Instant.now().plus(CERTIFICATE_WARNING_PERIOD))) {
              findings.reportWarning(text + "; renew it soon");
            } else {
              findings.reportSuccess(text);
            }
          });
    }
  }

  private void checkPeers(Config config) throws IOException {
    try (QuorumClient quorum = ConversionCheck.openQuorum(config, clusterId)) {
      for (InetSocketAddress address : QuorumOptions.getControllerAddresses(config)) {
        try {
          checkFeatures(
              address,
              quorum
                  .getClient()
                  .send(
                      address,
                      new ApiVersionsRequestBuilder()
                          .setClientSoftwareName("towline")
                          .setClientSoftwareVersion("preflight")
                          .build()));
        } catch (RequestException e) {
          findings.reportWarning(String.valueOf(e.getMessage()));
        }
      }
      QuorumClient.Leader leader = quorum.describeQuorum().leader();
      findings.reportSuccess("node %d leads epoch %d".formatted(leader.id(), leader.epoch()));
    }
  }

  /** Reads the quorum's metadata, because a new broker's directory has none. */
  private void checkBrokers(Config config) throws IOException {
    try (QuorumClient quorum = ConversionCheck.openQuorum(config, clusterId)) {
      MetadataImage current = ImageReader.readRemote(quorum);
      StockFeatureCheck.requireAdmission(current, config);
      findings.reportSuccess("no feature of the cluster keeps this broker out");
      ListenerOverrideCheck.requireFileValues(config, current);
      FollowerPermissionCheck.checkTopics(config, current, findings);
    }
  }

  private void checkTopicConfigs(Config config) throws IOException {
    try (QuorumClient quorum = ConversionCheck.openQuorum(config, clusterId)) {
      var stored = new StoredMetadata(NodeSettings.getMetadataDirectory(config));
      OrphanedConfigs.findControllerFailures(stored, quorum).forEach(findings::reportFailure);
    }
  }

  private void checkFeatures(InetSocketAddress address, ApiVersionsResponse response) {
    var levels = new TreeMap<String, Short>();
    response
        .finalizedFeatures()
        .forEach(feature -> levels.put(feature.name(), feature.maxVersionLevel()));
    String text = "%s has feature levels %s".formatted(ToolClient.formatAddress(address), levels);
    if (levels.entrySet().stream()
        .allMatch(level ->
            Feature.isSupported(Feature.getSupportedRanges(), level.getKey(), level.getValue()))) {
      findings.reportSuccess(text);
    } else {
      findings.reportFailure(text + "; Towline supports " + Feature.getSupportedRanges());
    }
  }

  private void checkDurability(Config config) {
    List<String> risks = DurabilityChecks.findDurabilityRisks(config, image);
    risks.forEach(findings::reportWarning);
    if (risks.isEmpty()) {
      findings.reportSuccess("no setting weakens acks=all");
    }
  }
}
