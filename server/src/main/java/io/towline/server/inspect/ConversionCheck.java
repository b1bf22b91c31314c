package io.towline.server.inspect;

import io.towline.broker.lifecycle.BrokerStartException;
import io.towline.broker.lifecycle.StockFeatureCheck;
import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.network.Network;
import io.towline.server.client.QuorumClient;
import io.towline.server.client.ToolClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides whether a stock broker's directories may be converted. */
public final class ConversionCheck {
  private static final Logger LOG = LoggerFactory.getLogger(ConversionCheck.class);

  private ConversionCheck() {}

  /**
   * Throws if the cluster uses what only stock brokers serve or enforce.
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
    return stored.getBroker(config.get(NodeSettings.NODE_ID));
  }

  private static void checkImage(Config config, MetadataImage image, Network network)
      throws BrokerStartException {
    StockFeatureCheck.requireAdmission(image, config.get(NodeSettings.NODE_ID), network);
    checkTimestamps(config, image);
  }

  static void checkTimestamps(Config config, MetadataImage image) throws BrokerStartException {
    var failures = new ArrayList<String>();
    TimestampChecks.checkLimits(
        config, image, failures::add, warning -> LOG.warn("Timestamp limits: {}", warning));
    if (!failures.isEmpty()) {
      throw new BrokerStartException(
          "Broker %d cannot run Towline: %s. Run towline preflight for all findings."
              .formatted(config.get(NodeSettings.NODE_ID), failures.getFirst()));
    }
  }

  private static Optional<MetadataImage> readQuorumImage(Config config, String clusterId) {
    try (var quorum =
        new QuorumClient(
            ToolClient.openWithNodeConfig(config),
            QuorumOptions.getControllerAddresses(config),
            clusterId)) {
      return Optional.of(ImageReader.readRemote(quorum));
    } catch (IOException e) {
      LOG.warn("Checked only this broker's copy of the metadata: {}", e.getMessage());
      return Optional.empty();
    }
  }
}
