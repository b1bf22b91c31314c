package io.towline.server.inspect;

import io.towline.broker.lifecycle.BrokerStartException;
import io.towline.broker.lifecycle.StockFeatureCheck;
import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.metadata.MetadataImage;
import io.towline.network.Network;
import io.towline.server.client.QuorumClient;
import io.towline.server.client.ToolClient;
import java.io.IOException;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides whether a stock broker's directories may be converted. */
public final class ConversionCheck {
  private static final Logger LOG = LoggerFactory.getLogger(ConversionCheck.class);

  private ConversionCheck() {}

  /** Throws if the cluster uses what only stock brokers serve. */
  public static void requireAdmission(Config config, String clusterId, Network network)
      throws IOException {
    int brokerId = config.get(NodeSettings.NODE_ID);
    MetadataImage stored =
        new StoredMetadata(NodeSettings.getMetadataDirectory(config)).replayUntilDamage();
    try {
      StockFeatureCheck.requireAdmission(stored, brokerId, network);
    } catch (BrokerStartException refusal) {
      // The stored copy lacks what the operator has deleted since the broker stopped.
      StockFeatureCheck.requireAdmission(
          readQuorumImage(config, clusterId).orElseThrow(() -> refusal), brokerId, network);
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
