package io.towline.broker.activity;

import io.towline.broker.peer.PeerClient;
import io.towline.broker.replication.Peers;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.network.VersionRange;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.data.ListOffsetsRequest;
import io.towline.protocol.message.data.ListOffsetsResponse;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Asks partition leaders for their log end offsets. It asks as a broker, so that a leader does not
 * first confirm its leadership with its followers.
 */
public final class LeaderEndOffsets implements GroupLagMonitor.EndOffsetLookup {
  private static final int TIMEOUT_MS = 2_000;

  private record Query(String topicName, ListOffsetsRequest.Partition partition) {}

  private final int brokerId;
  private final Supplier<MetadataImage> images;
  private final PeerClient<Query, ListOffsetsResponse> client;

  public LeaderEndOffsets(int brokerId, Peers peers, Supplier<MetadataImage> images) {
    this.brokerId = brokerId;
    this.images = images;
    client = new PeerClient<>(peers, images, this::buildRequest, VersionRange.ALL, TIMEOUT_MS);
  }

  @Override
  public CompletableFuture<OptionalLong> findEndOffset(String topicName, int index) {
    Topic topic = images.get().getTopic(topicName);
    Partition partition = topic == null ? null : topic.getPartition(index);
    if (partition == null || !partition.hasLeader()) {
      return CompletableFuture.completedFuture(OptionalLong.empty());
    }
    var query =
        new Query(
            topicName,
            new ListOffsetsRequest.Partition(
                index, partition.leaderEpoch(), ListOffsetsRequest.LATEST));
    return client
        .sendEntry(partition.leader(), query)
        .thenApply(response ->
            response.topics().stream()
                .filter(result -> result.name().equals(topicName))
                .flatMap(result -> result.partitions().stream())
                .filter(result ->
                    result.partitionIndex() == index && result.errorCode() == ErrorCode.NONE.code())
                .mapToLong(ListOffsetsResponse.Partition::offset)
                .findFirst())
        .exceptionally(_ -> OptionalLong.empty());
  }

  private ListOffsetsRequest buildRequest(List<Query> queries) {
    List<ListOffsetsRequest.Topic> topics =
        queries.stream()
            .collect(
                Collectors.groupingBy(
                    Query::topicName, Collectors.mapping(Query::partition, Collectors.toList())))
            .entrySet()
            .stream()
            .map(entry -> new ListOffsetsRequest.Topic(entry.getKey(), entry.getValue()))
            .toList();
    return new ListOffsetsRequest(brokerId, (byte) 0, topics, TIMEOUT_MS);
  }
}
