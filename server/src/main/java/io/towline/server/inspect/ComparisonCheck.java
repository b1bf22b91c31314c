package io.towline.server.inspect;

import io.towline.config.Config;
import io.towline.controller.comparison.NetworkBrokerChannel;
import io.towline.controller.partition.PartitionSettings;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.network.Futures;
import io.towline.network.transport.NettyNetwork;
import io.towline.node.security.ClusterSecurity;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.protocol.message.common.ApiVersionsResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;

/** Checks that a controller's file lets it ask the brokers about their logs. */
final class ComparisonCheck {
  private ComparisonCheck() {}

  static void checkBrokers(
      Config config, String clusterId, MetadataImage image, Findings findings) {
    List<Broker> brokers = image.getBrokers().stream().filter(Broker::isActive).toList();
    var problems = new ConcurrentSkipListMap<Integer, String>();
    try (var network = new NettyNetwork(config, new ClusterSecurity(config))) {
      var channel = new NetworkBrokerChannel(network, clusterId, () -> image, Runnable::run);
      brokers.stream()
          .map(broker ->
              queryBroker(channel, broker, 0)
                  .handle((_, failure) ->
                      failure == null
                          ? null
                          : problems.put(
                              broker.id(),
                              String.valueOf(Futures.unwrapFailure(failure).getMessage()))))
          .toList()
          .forEach(CompletableFuture::join);
    }
    if (problems.isEmpty()) {
      findings.reportSuccess(
          "this controller can query all %,d active brokers".formatted(brokers.size()));
      return;
    }
    String text =
        "this controller cannot query %,d brokers, such as %d: %s. Their partitions can stay offline after a crash; see docs/controller.md#log-comparison"
            .formatted(problems.size(), problems.firstKey(), problems.get(problems.firstKey()));
    if (config.get(PartitionSettings.ELECT_LAST_KNOWN_LEADER)) {
      findings.reportWarning(text);
    } else {
      findings.reportFailure(text);
    }
  }

  private static CompletableFuture<ApiVersionsResponse> queryBroker(
      NetworkBrokerChannel channel, Broker broker, int listenerIndex) {
    CompletableFuture<ApiVersionsResponse> response =
        channel.send(broker, listenerIndex, ApiVersionsRequest.DEFAULT);
    return listenerIndex + 1 < broker.endpoints().size()
        ? response.exceptionallyCompose(_ -> queryBroker(channel, broker, listenerIndex + 1))
        : response;
  }
}
