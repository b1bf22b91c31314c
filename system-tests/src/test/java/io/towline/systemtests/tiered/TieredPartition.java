package io.towline.systemtests.tiered;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.AdminOperations;
import io.towline.testkit.Cluster;
import io.towline.testkit.TopicAccess;
import io.towline.testkit.Waits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;

/** Writes transactions that span segments to one tiered partition, and checks what clients read. */
final class TieredPartition implements AutoCloseable {
  static final String TOPIC = "archive";

  private static final TopicPartition PARTITION = new TopicPartition(TOPIC, 0);
  private static final String PADDING = "x".repeat(3_000);
  private static final int RECORDS_PER_TRANSACTION = 7;

  private final Cluster cluster;
  private final KafkaProducer<String, String> producer;
  private final List<String> committedKeys = new ArrayList<>();
  private final List<String> openKeys = new ArrayList<>();
  private final NavigableMap<Long, Long> offsetsByTimestamp = new TreeMap<>();

  /** Later than the markers, which a search would otherwise find first. */
  private final long firstTimestamp = System.currentTimeMillis() + 1_800_000;

  TieredPartition(Cluster cluster, int brokerId) throws Exception {
    this.cluster = cluster;
    var configs =
        Map.of(
            "remote.storage.enable",
            "true",
            "local.retention.bytes",
            "1",
            "internal.segment.bytes",
            "16000");
    cluster
        .getAdmin()
        .createTopics(List.of(new NewTopic(TOPIC, Map.of(0, List.of(brokerId))).configs(configs)))
        .all()
        .get();
    producer = TopicAccess.createTransactionalProducer(cluster, "writer");
  }

  /** Commits and aborts in turn. The last transaction is aborted. */
  void writeTransactions() throws Exception {
    for (int index = 0; index < 4; index++) {
      producer.beginTransaction();
      for (int count = 0; count < RECORDS_PER_TRANSACTION; count++) {
        String key = Integer.toString(offsetsByTimestamp.size());
        long timestamp = firstTimestamp + 2L * offsetsByTimestamp.size();
        offsetsByTimestamp.put(
            timestamp,
            producer.send(new ProducerRecord<>(TOPIC, 0, timestamp, key, PADDING)).get().offset());
        openKeys.add(key);
      }
      if (index % 2 == 0) {
        producer.commitTransaction();
        committedKeys.addAll(openKeys);
      } else {
        producer.abortTransaction();
      }
      openKeys.clear();
    }
  }

  /** Waits until the leader has deleted the first record of the last transaction. */
  void waitUntilTiered() {
    long offset =
        List.copyOf(offsetsByTimestamp.values())
            .get(offsetsByTimestamp.size() - RECORDS_PER_TRANSACTION);
    cluster.waitUntil(
        "the deletion of local offset " + offset,
        () -> listOffset(OffsetSpec.earliestLocal()) > offset);
  }

  /** Makes {@code brokerId} the only replica. It must not copy the remote records. */
  void moveTo(int brokerId) throws Exception {
    AdminOperations.reassignPartition(cluster.getAdmin(), TOPIC, 0, List.of(brokerId));
    cluster.waitUntil(
        "the move to " + brokerId,
        () -> {
          TopicPartitionInfo partition =
              AdminOperations.describePartitions(cluster.getAdmin(), TOPIC).getFirst();
          return partition.replicas().size() == 1
              && partition.leader() != null
              && partition.leader().id() == brokerId;
        });
    assertThat(listOffset(OffsetSpec.earliestLocal())).isPositive();
  }

  void verifyReads() {
    verifyOffsets();
    assertThat(TopicAccess.readCommitted(cluster, TOPIC))
        .extracting(ConsumerRecord::key)
        .containsExactlyElementsOf(committedKeys);
  }

  private void verifyOffsets() {
    // A stock leader fails a search, and resets a consumer, until it has read the metadata.
    cluster.waitUntil(
        "the tiered offset",
        () -> listOffset(OffsetSpec.latestTiered()) >= listOffset(OffsetSpec.earliestLocal()) - 1);
    assertThat(listOffset(OffsetSpec.earliest())).isZero();
    offsetsByTimestamp.forEach((timestamp, offset) -> {
      if (offset % 5 == 0) {
        assertThat(listOffset(OffsetSpec.forTimestamp(timestamp - 1))).isEqualTo(offset);
      }
    });
  }

  long listOffset(OffsetSpec spec) {
    return Waits.retryUntilSuccess(
        "an offset",
        () ->
            cluster
                .getAdmin()
                .listOffsets(Map.of(PARTITION, spec))
                .partitionResult(PARTITION)
                .get()
                .offset());
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }
}
