package io.towline.node.upstream;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.network.ApiRegistry;
import io.towline.node.ControllerChannel;
import io.towline.node.QuorumLink;
import io.towline.node.relay.RelaySettings;
import io.towline.protocol.extension.RelayClientId.Lane;
import io.towline.protocol.extension.RelayLevel;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.function.Supplier;

/** Assembles a broker's two roles in the relay tree: a child, and a relay of other brokers. */
public final class BrokerUpstream {
  private final RelayRouter router;
  private final UpstreamRelay relay;

  /** Takes the address of each voter from {@code voters}, by node id. */
  public BrokerUpstream(
      Config config,
      QuorumLink link,
      Supplier<MetadataImage> images,
      Supplier<Map<Integer, InetSocketAddress>> voters) {
    int brokerId = config.get(NodeSettings.NODE_ID);
    String peerListenerName = link.getBrokerListenerName();
    router =
        new RelayRouter(
            link,
            brokerId,
            new RelaySelector(
                brokerId, config.get(RelaySettings.DELIVERY), peerListenerName, images, voters));
    relay =
        UpstreamRelay.createOnBroker(
            link,
            brokerId,
            listenerName ->
                listenerName.equals(peerListenerName) && offersRelay(images.get(), brokerId));
  }

  /**
   * Returns a channel that sends the requests of {@code lane} through a relay if it can, and
   * otherwise on {@code direct}. Its futures complete on the link's thread.
   */
  public ControllerChannel createChannel(Lane lane, ControllerChannel direct) {
    return router.createChannel(lane, direct);
  }

  public void registerApis(ApiRegistry registry) {
    relay.registerApis(registry);
  }

  /** A broker registers a level only if its listener is as secure as the controllers'. */
  private static boolean offersRelay(MetadataImage image, int brokerId) {
    Broker broker = image.getBroker(brokerId);
    return broker != null && RelayLevel.read(broker.features()) != RelayLevel.NONE;
  }
}
