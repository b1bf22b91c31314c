package io.towline.testkit.load;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.testkit.Waits;
import io.towline.testkit.history.DataTopic;
import io.towline.testkit.history.Event.OffsetProbe;
import io.towline.testkit.history.HistoryWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/** Fetches the latest acknowledged offset of each partition from one broker, whatever its role. */
final class OffsetProber implements Client {
  private static final Duration INTERVAL = Duration.ofMillis(100);
  private static final int FETCH_VERSION = 12;

  private final HistoryWriter history;
  private final int brokerId;
  private final Map<TopicPartition, Long> acknowledgedOffsets;
  private final NodeChannel channel;

  OffsetProber(
      int brokerId,
      Map<TopicPartition, Long> acknowledgedOffsets,
      Target target,
      HistoryWriter history) {
    this.history = history;
    this.brokerId = brokerId;
    this.acknowledgedOffsets = acknowledgedOffsets;
    channel = target.createChannel(brokerId, Target.REQUEST_TIMEOUT);
  }

  @Override
  public void runStep() {
    // Only retention moves the start of a log, so every earlier offset of these stays in range.
    probeTopic(DataTopic.PLAIN);
    probeTopic(DataTopic.COMPACTED);
    Waits.sleep(INTERVAL);
  }

  @Override
  public void close() {
    channel.close();
  }

  private void probeTopic(DataTopic topic) {
    List<TopicPartition> partitions = DataTopics.listPartitions(topic);
    List<FetchRequest.Partition> positions =
        partitions.stream()
            .map(partition ->
                new FetchRequestBuilder.Partition()
                    .setPartition(partition.partition())
                    .setFetchOffset(acknowledgedOffsets.getOrDefault(partition, 0L))
                    .setPartitionMaxBytes(1)
                    .build())
            .toList();
    var request =
        new FetchRequestBuilder()
            .setTopics(List.of(new FetchRequest.Topic(topic.getTopicName(), Uuid.ZERO, positions)))
            .build();
    long startMicros = history.getTimeMicros();
    List<FetchResponse.Partition> replies =
        channel.send(request, FETCH_VERSION).stream()
            .flatMap(response -> response.responses().stream())
            .flatMap(result -> result.partitions().stream())
            .toList();
    for (FetchResponse.Partition reply : replies) {
      String partition = partitions.get(reply.partitionIndex()).toString();
      long offset = positions.get(reply.partitionIndex()).fetchOffset();
      ErrorCode error = ErrorCode.forCode(reply.errorCode());
      if (error == ErrorCode.NONE || error == ErrorCode.OFFSET_OUT_OF_RANGE) {
        history.append(
            new OffsetProbe(partition, brokerId, offset, error != ErrorCode.NONE, startMicros));
      } else if (!error.isRetriable()) {
        history.appendFailure("Fetch of " + partition + " on broker " + brokerId, error);
      }
    }
  }
}
