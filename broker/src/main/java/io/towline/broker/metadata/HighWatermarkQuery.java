package io.towline.broker.metadata;

import static io.towline.broker.metadata.MetadataReadIndex.TIMEOUT_MS;
import static io.towline.broker.metadata.MetadataReadIndex.UNKNOWN_OFFSET;

import io.towline.node.ActiveControllerChannel;
import io.towline.node.ControllerChannel;
import io.towline.node.QuorumLink;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.raft.core.wire.MetadataPartition;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Asks the active controller for the metadata log's high watermark. On a stock or 0.3.0 controller,
 * DescribeQuorum needs Describe on the cluster, which a broker's principal may lack. After a
 * denial, a Fetch without a replica id replaces it: that needs only ClusterAction, but a deposed
 * leader answers it too.
 */
public final class HighWatermarkQuery implements AutoCloseable {
  private final QuorumLink link;
  private final ControllerChannel describeChannel;

  /** Separate, because a leader moves a connection that fetches to another event loop. */
  private final ControllerChannel fetchChannel;

  public HighWatermarkQuery(QuorumLink link, ControllerChannel describeChannel, int brokerId) {
    this.link = link;
    this.describeChannel = describeChannel;
    fetchChannel = new ActiveControllerChannel(link, Integer.toString(brokerId));
  }

  /** After an error, the future fails or has {@link MetadataReadIndex#UNKNOWN_OFFSET}. */
  public CompletableFuture<Long> sendQuery() {
    return QuorumPosition.sendQuery(describeChannel, TIMEOUT_MS)
        .thenCompose(response ->
            response.errorCode() == ErrorCode.CLUSTER_AUTHORIZATION_FAILED.code()
                ? sendFetch()
                : CompletableFuture.completedFuture(
                    QuorumPosition.readResponse(response)
                        .map(QuorumPosition::highWatermark)
                        .orElse(UNKNOWN_OFFSET)));
  }

  @Override
  public void close() {
    fetchChannel.close();
  }

  private CompletableFuture<Long> sendFetch() {
    return link.findLeader()
        .map(leader ->
            fetchChannel
                .send(buildFetch(leader.epoch()), _ -> false, TIMEOUT_MS)
                .thenApply(HighWatermarkQuery::readHighWatermark))
        .orElseGet(() -> CompletableFuture.completedFuture(UNKNOWN_OFFSET));
  }

  private static FetchRequest buildFetch(int leaderEpoch) {
    FetchRequest.Partition partition =
        new FetchRequestBuilder.Partition()
            .setCurrentLeaderEpoch(leaderEpoch)
            .setLastFetchedEpoch(0)
            .build();
    return new FetchRequestBuilder()
        .setReplicaId(-1)
        .setMaxBytes(1)
        .setTopics(
            List.of(
                new FetchRequest.Topic(
                    MetadataPartition.TOPIC_NAME, Uuid.METADATA_TOPIC_ID, List.of(partition))))
        .build();
  }

  private static long readHighWatermark(FetchResponse response) {
    return response.responses().stream()
        .flatMap(topic -> topic.partitions().stream())
        .filter(partition -> partition.errorCode() == ErrorCode.NONE.code())
        .mapToLong(FetchResponse.Partition::highWatermark)
        .findFirst()
        .orElse(UNKNOWN_OFFSET);
  }
}
