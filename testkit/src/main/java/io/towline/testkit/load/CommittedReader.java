package io.towline.testkit.load;

import io.towline.testkit.Waits;
import io.towline.testkit.history.Event.CommittedRead;
import io.towline.testkit.history.HistoryWriter;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;

/** A stock {@code read_committed} consumer of the transactional topics, from offset 0. */
final class CommittedReader implements Client {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

  private final String name;
  private final HistoryWriter history;
  private final KafkaConsumer<String, String> consumer;

  CommittedReader(String name, String rack, Target target, HistoryWriter history) {
    this.name = name;
    this.history = history;
    consumer =
        target.createConsumer(
            Map.of(
                "isolation.level",
                "read_committed",
                "client.rack",
                rack,
                "auto.offset.reset",
                "none",
                "max.poll.records",
                "100000"));
    consumer.assign(TransactionLoad.PARTITIONS);
    TransactionLoad.PARTITIONS.forEach(partition -> consumer.seek(partition, 0));
  }

  @Override
  public void runStep() {
    for (ConsumerRecord<String, String> record : consumer.poll(POLL_TIMEOUT)) {
      String[] fields = record.value().split(" ", -1);
      history.append(
          new CommittedRead(
              name,
              new TopicPartition(record.topic(), record.partition()).toString(),
              record.offset(),
              record.key(),
              Long.parseLong(fields[0]),
              Integer.parseInt(fields[1])));
    }
  }

  @Override
  public void close() {
    consumer.close();
  }

  void readUpTo(Map<TopicPartition, Long> endOffsets) {
    Waits.waitUntil(
        "reader " + name + " to reach " + endOffsets,
        () -> {
          runStep();
          return endOffsets.entrySet().stream()
              .allMatch(end -> consumer.position(end.getKey()) >= end.getValue());
        });
  }
}
