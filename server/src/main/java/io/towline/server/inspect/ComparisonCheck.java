package io.towline.server.inspect;

import io.towline.config.Config;
import io.towline.controller.comparison.BrokerChannel;
import io.towline.controller.comparison.NetworkBrokerChannel;
import io.towline.controller.partition.PartitionSettings;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.network.Futures;
import io.towline.network.transport.NettyNetwork;
import io.towline.node.security.ClusterSecurity;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;

/** Checks that a controller's file lets it ask the brokers about their logs. */
final class ComparisonCheck {
  /** In the reserved range, so no topic has it. */
  private static final Uuid UNUSED_TOPIC_ID = new Uuid(0, 99);

  private ComparisonCheck() {}

  static void checkBrokers(
      Config config, String clusterId, MetadataImage image, Findings findings) {
    List<Broker> brokers = image.getBrokers().stream().filter(Broker::isActive).toList();
    var problems = new ConcurrentSkipListMap<Integer, String>();
    try (var network = new NettyNetwork(config, new ClusterSecurity(config))) {
      var channel = new NetworkBrokerChannel(network, clusterId, Runnable::run);
      brokers.stream()
          .map(broker ->
              queryBroker(channel, broker, buildProbe(image, broker), 0)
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
        "this controller cannot query %,d brokers, such as %d: %s. Their partitions can stay offline after a crash; see docs/design/controller.md#log-comparison"
            .formatted(problems.size(), problems.firstKey(), problems.get(problems.firstKey()));
    if (config.get(PartitionSettings.ELECT_LAST_KNOWN_LEADER)) {
      findings.reportWarning(text);
    } else {
      findings.reportFailure(text);
    }
  }

  /** Fails unless a listener of {@code broker} answers {@code probe} without a denial. */
  static CompletableFuture<Void> queryBroker(
      BrokerChannel channel, Broker broker, FetchRequest probe, int listenerIndex) {
    CompletableFuture<Void> result =
        channel.send(broker, listenerIndex, probe).thenAccept(ComparisonCheck::requirePermission);
    return listenerIndex + 1 < broker.endpoints().size()
        ? result.exceptionallyCompose(_ -> queryBroker(channel, broker, probe, listenerIndex + 1))
        : result;
  }

  /**
   * Returns a Fetch that reads no record and needs the permissions of a comparison: READ on each
   * topic of a stock broker, and for Towline CLUSTER_ACTION, as a follower's Fetch does.
   */
  static FetchRequest buildProbe(MetadataImage image, Broker broker) {
    boolean isTowline = IncarnationIds.isFromTowline(broker.incarnationId());
    var indexesByTopicId = new LinkedHashMap<Uuid, Integer>();
    if (isTowline) {
      indexesByTopicId.put(UNUSED_TOPIC_ID, 0);
    } else {
      image
          .getPartitionsOfBroker(broker.id())
          .forEach(entry -> indexesByTopicId.putIfAbsent(entry.topic().id(), entry.index()));
    }
    var topics = new ArrayList<FetchRequest.Topic>();
    indexesByTopicId.forEach((topicId, index) -> {
      FetchRequest.Partition partition =
          new FetchRequestBuilder.Partition()
              .setPartition(index)
              .setFetchOffset(Long.MAX_VALUE)
              .build();
      topics.add(new FetchRequest.Topic("", topicId, List.of(partition)));
    });
    int senderId = isTowline ? Integer.MAX_VALUE : FetchRequest.ANY_REPLICA_READER_ID;
    return new FetchRequestBuilder()
        .setReplicaId(senderId)
        .setReplicaState(new FetchRequest.ReplicaState(senderId, -1))
        .setTopics(topics)
        .build();
  }

  private static void requirePermission(FetchResponse response) {
    Stream.concat(
            Stream.of(response.errorCode()),
            response.responses().stream()
                .flatMap(topic -> topic.partitions().stream())
                .map(FetchResponse.Partition::errorCode))
        .map(ErrorCode::forCode)
        .filter(error ->
            error == ErrorCode.TOPIC_AUTHORIZATION_FAILED
                || error == ErrorCode.CLUSTER_AUTHORIZATION_FAILED)
        .findFirst()
        .ifPresent(error -> {
          throw new IllegalStateException(error.name());
        });
  }
}
