package io.towline.testkit.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.towline.testkit.AdminOperations;
import io.towline.testkit.history.DataTopic;
import io.towline.testkit.history.Event.Consumed;
import io.towline.testkit.history.HistoryWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.jspecify.annotations.Nullable;

/** The partitions, configs and record format of each {@link DataTopic}. */
final class DataTopics {
  static final int REPLICATION_FACTOR = 3;
  static final int PARTITION_COUNT = 6;
  static final List<String> NAMES =
      Stream.of(DataTopic.values()).map(DataTopic::getTopicName).toList();
  static final List<TopicPartition> PARTITIONS =
      Stream.of(DataTopic.values()).flatMap(topic -> listPartitions(topic).stream()).toList();
  static final List<TopicPartition> EXPIRING_PARTITIONS =
      Stream.of(DataTopic.values())
          .filter(DataTopic::hasRetention)
          .flatMap(topic -> listPartitions(topic).stream())
          .toList();

  private static final String ID_HEADER = "id";

  private DataTopics() {}

  static List<TopicPartition> listPartitions(DataTopic topic) {
    return IntStream.range(0, PARTITION_COUNT)
        .mapToObj(index -> new TopicPartition(topic.getTopicName(), index))
        .toList();
  }

  /** Creates every topic. {@code min.insync.replicas} keeps the cluster's default. */
  static void createTopics(Admin admin) throws ExecutionException, InterruptedException {
    List<NewTopic> topics =
        Stream.of(DataTopic.values())
            .map(topic ->
                new NewTopic(topic.getTopicName(), PARTITION_COUNT, (short) REPLICATION_FACTOR)
                    .configs(buildConfigs(topic)))
            .toList();
    AdminOperations.createTopics(admin, topics);
  }

  /** Returns the header that identifies a record, a tombstone too, and holds its value's hash. */
  static Header createIdHeader(int producerId, long sequence, @Nullable String value) {
    String fields = producerId + " " + sequence + " " + hashValue(value);
    return new RecordHeader(ID_HEADER, fields.getBytes(UTF_8));
  }

  /** Records the result of one poll. */
  static void recordPoll(
      String reader, ConsumerRecords<String, String> records, HistoryWriter history) {
    for (ConsumerRecord<String, String> record : records) {
      String[] fields =
          new String(record.headers().lastHeader(ID_HEADER).value(), UTF_8).split(" ", -1);
      if (Integer.parseInt(fields[2]) != hashValue(record.value())) {
        history.appendFailure(reader, "The value's hash is not " + fields[2] + " in " + record);
      }
      history.append(
          new Consumed(
              reader,
              new TopicPartition(record.topic(), record.partition()).toString(),
              record.offset(),
              record.leaderEpoch().orElse(-1),
              Integer.parseInt(fields[0]),
              Long.parseLong(fields[1]),
              record.key(),
              record.value() == null));
    }
  }

  /** A tombstone's hash differs from that of an empty value, which is 0. */
  private static int hashValue(@Nullable String value) {
    return value == null ? -1 : value.hashCode();
  }

  private static Map<String, String> buildConfigs(DataTopic topic) {
    if (topic == DataTopic.PLAIN) {
      return Map.of("segment.ms", "20000");
    }
    var configs = new HashMap<String, String>();
    if (topic.isCompacted()) {
      configs.put("cleanup.policy", topic.hasRetention() ? "compact,delete" : "compact");
    }
    configs.put("segment.ms", "3000");
    configs.put("min.cleanable.dirty.ratio", "0.01");
    configs.put("delete.retention.ms", Long.toString(DataTopic.TOMBSTONE_RETENTION.toMillis()));
    // Under the policy "compact", this must have no effect.
    configs.put("retention.ms", Long.toString(DataTopic.RETENTION.toMillis()));
    return configs;
  }
}
