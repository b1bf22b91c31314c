package io.towline.broker.produce;

import io.towline.broker.partition.AppendOutcome;
import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.PartitionId;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.network.RequestSender;
import io.towline.network.VersionRange;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.record.RecordBatch;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Learns the outcome of an append from the partition's leader, by a Fetch at the batch's end. */
record LeaderOutcomes(LocalBroker broker, ForwardingChannels channels) implements ForwardingHooks {
  private static final int FIRST_TOPIC_ID_VERSION = 13;

  @Override
  public CompletableFuture<AppendOutcome> fetchOutcome(PartitionId id, RecordBatch batch) {
    MetadataImage image = broker.getImage();
    Partition partition = image.getPartition(id.topicId(), id.index());
    if (partition == null) {
      return CompletableFuture.completedFuture(AppendOutcome.UNKNOWN);
    }
    Broker leader = partition.hasLeader() ? image.getBroker(partition.leader()) : null;
    RequestSender sender = leader == null ? null : channels.getSender(this, leader);
    if (sender == null || partition.leaderEpoch() <= batch.leaderEpoch()) {
      return CompletableFuture.completedFuture(AppendOutcome.PENDING);
    }
    FetchRequest.Partition position =
        new FetchRequestBuilder.Partition()
            .setPartition(id.index())
            .setCurrentLeaderEpoch(partition.leaderEpoch())
            .setFetchOffset(batch.endOffset())
            .setLastFetchedEpoch(batch.leaderEpoch())
            .setPartitionMaxBytes(1)
            .build();
    FetchRequest request =
        new FetchRequestBuilder()
            .setTopics(List.of(new FetchRequest.Topic("", id.topicId(), List.of(position))))
            .build();
    return sender
        .send(request, VersionRange.atLeast(FIRST_TOPIC_ID_VERSION), ProduceForwarder.TIMEOUT_MS)
        .handle((response, _) -> parseOutcome(response, batch.endOffset()));
  }

  private static AppendOutcome parseOutcome(@Nullable FetchResponse response, long endOffset) {
    FetchResponse.Partition result =
        response == null
            ? null
            : response.responses().stream()
                .flatMap(topic -> topic.partitions().stream())
                .findFirst()
                .orElse(null);
    if (result == null) {
      return AppendOutcome.PENDING;
    }
    ErrorCode error = ErrorCode.forCode(result.errorCode());
    if (error != ErrorCode.NONE) {
      return error.isRetriable() ? AppendOutcome.PENDING : AppendOutcome.UNKNOWN;
    }
    if (result.divergingEpoch().endOffset() >= 0) {
      return AppendOutcome.TRUNCATED;
    }
    return result.highWatermark() >= endOffset ? AppendOutcome.COMMITTED : AppendOutcome.PENDING;
  }
}
