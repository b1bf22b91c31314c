package io.towline.testkit.load;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.data.ListOffsetsRequest;
import io.towline.protocol.message.data.ListOffsetsResponse;
import io.towline.testkit.Waits;
import io.towline.testkit.history.Event.EndOffset;
import io.towline.testkit.history.HistoryWriter;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/** Asks one broker for the end offset of every partition that it claims to lead. */
final class EndOffsetReader implements Client {
  private static final Duration INTERVAL = Duration.ofMillis(100);
  private static final int LIST_OFFSETS_VERSION = 5;
  private static final List<ListOffsetsRequest.Partition> LOOKUPS =
      IntStream.range(0, DataTopics.PARTITION_COUNT)
          .mapToObj(index -> new ListOffsetsRequest.Partition(index, -1, ListOffsetsRequest.LATEST))
          .toList();
  private static final ListOffsetsRequest REQUEST =
      new ListOffsetsRequest(
          -1,
          (byte) 0,
          DataTopics.NAMES.stream()
              .map(name -> new ListOffsetsRequest.Topic(name, LOOKUPS))
              .toList(),
          0);

  private final HistoryWriter history;
  private final int brokerId;
  private final NodeChannel channel;

  EndOffsetReader(int brokerId, Target target, HistoryWriter history) {
    this.history = history;
    this.brokerId = brokerId;
    channel = target.createChannel(brokerId, Target.REQUEST_TIMEOUT);
  }

  @Override
  public void runStep() {
    long startMicros = history.getTimeMicros();
    channel.send(REQUEST, LIST_OFFSETS_VERSION).stream()
        .flatMap(response -> response.topics().stream())
        .forEach(topic ->
            topic.partitions().forEach(reply -> recordReply(topic.name(), reply, startMicros)));
    Waits.sleep(INTERVAL);
  }

  @Override
  public void close() {
    channel.close();
  }

  private void recordReply(String topic, ListOffsetsResponse.Partition reply, long startMicros) {
    String partition = new TopicPartition(topic, reply.partitionIndex()).toString();
    ErrorCode error = ErrorCode.forCode(reply.errorCode());
    if (error == ErrorCode.NONE) {
      history.append(
          new EndOffset(
              partition,
              brokerId,
              reply.leaderEpoch(),
              reply.offset(),
              startMicros,
              history.getTimeMicros()));
    } else if (!error.isRetriable()) {
      history.appendFailure("ListOffsets of " + partition + " on broker " + brokerId, error);
    }
  }
}
