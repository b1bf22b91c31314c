package io.towline.node.relay;

import io.netty.handler.ssl.ClientAuth;
import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.config.NodeSettings.Role;
import io.towline.config.Setting;
import io.towline.network.Listeners;
import io.towline.network.SecurityProtocol;
import io.towline.network.tls.TlsSettings;
import io.towline.protocol.extension.RelayLevel;
import io.towline.raft.QuorumSettings;

/** The keys of the relay tree. See journal/decisions/delivery/relay-tree.md. */
public final class RelaySettings {
  public static final Setting<DeliveryMode> DELIVERY =
      Setting.defineString(
              "towline.metadata.delivery",
              "auto",
              "Where a broker fetches the metadata log: direct from the leader, from the followers among the controllers, or through a tree of brokers. With auto, it is direct below %d Towline brokers and otherwise tree."
                  .formatted(RelayTopology.MIN_AUTO_BROKER_COUNT))
          .map(DeliveryMode::parse);

  private RelaySettings() {}

  /** Returns the level that a broker registers. Any level above NONE makes it serve as a relay. */
  public static RelayLevel getRelayLevel(Config config, Listeners listeners) {
    if (config.get(NodeSettings.PROCESS_ROLES).contains(Role.CONTROLLER)
        || config.get(QuorumSettings.STRICT_STOCK_REPLIES)
        || !isBrokerListenerSecure(config, listeners)) {
      return RelayLevel.NONE;
    }
    return config.get(DELIVERY).getRelayLevel();
  }

  /**
   * The log holds credentials, so the inter-broker listener must encrypt and authenticate if the
   * controllers' does. A broker cannot tell whether theirs requires certificates, and assumes so.
   */
  private static boolean isBrokerListenerSecure(Config config, Listeners listeners) {
    SecurityProtocol controller = listeners.getOutboundProtocol(Role.CONTROLLER);
    SecurityProtocol broker = listeners.getOutboundProtocol(Role.BROKER);
    Config listenerConfig =
        Listeners.getListenerConfig(config, listeners.getOutboundName(Role.BROKER));
    boolean authenticates =
        broker.usesSasl()
            || (broker.usesTls()
                && listenerConfig.get(TlsSettings.CLIENT_AUTH) == ClientAuth.REQUIRE);
    return controller == SecurityProtocol.PLAINTEXT
        || (authenticates && (broker.usesTls() || !controller.usesTls()));
  }
}
