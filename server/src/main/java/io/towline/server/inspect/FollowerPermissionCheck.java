package io.towline.server.inspect;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.network.Futures;
import io.towline.network.Listeners;
import io.towline.network.transport.NettyNetwork;
import io.towline.node.security.ClusterSecurity;
import io.towline.node.security.SecuritySettings;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.extension.ClientIds;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.message.data.ListOffsetsRequest;
import io.towline.protocol.message.data.ListOffsetsResponse;
import io.towline.protocol.metadata.RegisteredEndpoint;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;

/** Checks that a broker may ask a stock leader for the start offsets of its topics. */
final class FollowerPermissionCheck {
  private static final int TIMEOUT_MS = 10_000;

  /** No partition has this index, so the request reads no log. */
  private static final List<ListOffsetsRequest.Partition> UNUSED_PARTITION =
      List.of(new ListOffsetsRequest.Partition(Integer.MAX_VALUE, -1, ListOffsetsRequest.EARLIEST));

  private FollowerPermissionCheck() {}

  static void checkTopics(Config config, MetadataImage image, Findings findings) {
    int brokerId = config.get(NodeSettings.NODE_ID);
    var topicNames = new TreeSet<String>();
    image.getPartitionsOfBroker(brokerId).forEach(entry -> topicNames.add(entry.topic().name()));
    String listenerName = new Listeners(config).getOutboundName(NodeSettings.Role.BROKER);
    Optional<RegisteredEndpoint> stockPeer =
        image.getBrokers().stream()
            .filter(broker -> broker.id() != brokerId && isActiveStock(broker))
            .flatMap(broker -> broker.endpoints().stream())
            .filter(endpoint -> endpoint.name().equals(listenerName))
            .findFirst();
    if (config.get(SecuritySettings.AUTHORIZER_CLASS).isEmpty()
        || topicNames.isEmpty()
        || stockPeer.isEmpty()) {
      return;
    }
    var request =
        new ListOffsetsRequest(
            brokerId,
            (byte) 0,
            topicNames.stream()
                .map(name -> new ListOffsetsRequest.Topic(name, UNUSED_PARTITION))
                .toList(),
            TIMEOUT_MS);
    try (var network = new NettyNetwork(config, new ClusterSecurity(config))) {
      reportDenials(
          network
              .createClient(NodeSettings.Role.BROKER, ClientIds.TOOL)
              .createSender(stockPeer.get().host(), stockPeer.get().port())
              .send(request, TIMEOUT_MS)
              .join(),
          findings);
    } catch (CompletionException e) {
      findings.reportWarning(
          "cannot check this broker's permissions on a stock broker: "
              + Futures.unwrapFailure(e).getMessage());
    }
  }

  private static boolean isActiveStock(Broker broker) {
    return broker.isActive() && !IncarnationIds.isFromTowline(broker.incarnationId());
  }

  private static void reportDenials(ListOffsetsResponse response, Findings findings) {
    List<String> deniedNames =
        response.topics().stream()
            .filter(topic ->
                topic.partitions().stream()
                    .anyMatch(partition ->
                        partition.errorCode() == ErrorCode.TOPIC_AUTHORIZATION_FAILED.code()))
            .map(ListOffsetsResponse.Topic::name)
            .toList();
    if (deniedNames.isEmpty()) {
      findings.reportSuccess("this broker may describe its topics");
    } else {
      findings.reportWarning(
          "this broker lacks Describe on %,d of its topics, such as %s. A replica that falls below a stock leader's start offset then never joins the ISR; grant it"
              .formatted(deniedNames.size(), deniedNames.getFirst()));
    }
  }
}
