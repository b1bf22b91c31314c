package io.towline.testkit.load;

import io.towline.testkit.Waits;
import io.towline.testkit.history.HistoryWriter;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;

/**
 * A stock consumer of every partition from offset 0. It fails if a log is truncated under it, or if
 * a log that has no retention starts after its position.
 */
final class RecordReader implements Client {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

  private final HistoryWriter history;
  private final String name;
  private final KafkaConsumer<String, String> consumer;

  RecordReader(String name, Target target, HistoryWriter history) {
    this.history = history;
    this.name = name;
    consumer =
        target.createConsumer(Map.of("auto.offset.reset", "none", "max.poll.records", "100000"));
    consumer.assign(DataTopics.PARTITIONS);
    DataTopics.PARTITIONS.forEach(partition -> consumer.seek(partition, 0));
  }

  @Override
  public void runStep() {
    try {
      DataTopics.recordPoll(name, consumer.poll(POLL_TIMEOUT), history);
    } catch (OffsetOutOfRangeException e) {
      if (e instanceof LogTruncationException
          || !DataTopics.EXPIRING_PARTITIONS.containsAll(e.partitions())) {
        throw e;
      }
      // If the position was past the end instead, the check sees records repeat.
      consumer.seekToBeginning(e.partitions());
    }
  }

  @Override
  public void close() {
    consumer.close();
  }

  /** Reads up to the current end offsets, and returns them. */
  Map<TopicPartition, Long> readToEnd() {
    Map<TopicPartition, Long> endOffsets =
        Waits.retryUntilSuccess("end offsets", () -> consumer.endOffsets(DataTopics.PARTITIONS));
    Waits.waitUntil(
        "reader " + name + " to reach " + endOffsets,
        () -> {
          runStep();
          return endOffsets.entrySet().stream()
              .allMatch(end -> consumer.position(end.getKey()) >= end.getValue());
        });
    return endOffsets;
  }
}
