package io.towline.testkit.load;

import io.towline.testkit.history.Event.Consumed;
import io.towline.testkit.history.HistoryWriter;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;

/** The topics that hold records: a plain one and a compacted one. */
final class DataTopics {
  static final int REPLICATION_FACTOR = 3;
  static final int PARTITION_COUNT = 6;
  static final String PLAIN = "events";
  static final List<String> NAMES = List.of(PLAIN, Consumed.COMPACTED_PREFIX);
  static final List<TopicPartition> PARTITIONS =
      NAMES.stream()
          .flatMap(name ->
              IntStream.range(0, PARTITION_COUNT).mapToObj(i -> new TopicPartition(name, i)))
          .toList();

  private DataTopics() {}

  /** Creates both topics. {@code min.insync.replicas} keeps the cluster's default. */
  static void createTopics(Admin admin) throws ExecutionException, InterruptedException {
    var compaction =
        Map.of(
            "cleanup.policy", "compact", "segment.ms", "3000", "min.cleanable.dirty.ratio", "0.01");
    admin
        .createTopics(
            List.of(
                new NewTopic(PLAIN, PARTITION_COUNT, (short) REPLICATION_FACTOR)
                    .configs(Map.of("segment.ms", "20000")),
                new NewTopic(Consumed.COMPACTED_PREFIX, PARTITION_COUNT, (short) REPLICATION_FACTOR)
                    .configs(compaction)))
        .all()
        .get();
  }

  static String formatValue(int producerId, long sequence) {
    return producerId + " " + sequence + " " + "x".repeat(Client.drawSkewed(1000));
  }

  /** Records the result of one poll. */
  static void recordPoll(
      String reader, ConsumerRecords<String, String> records, HistoryWriter history) {
    for (ConsumerRecord<String, String> record : records) {
      String[] fields = record.value().split(" ", -1);
      history.append(
          new Consumed(
              reader,
              new TopicPartition(record.topic(), record.partition()).toString(),
              record.offset(),
              Integer.parseInt(fields[0]),
              Long.parseLong(fields[1]),
              record.key()));
    }
  }
}
