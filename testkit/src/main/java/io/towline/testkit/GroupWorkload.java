package io.towline.testkit;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * The only member of a group, which commits after each poll. It fails if it skips a record, or
 * receives one below an acknowledged commit. The topic must have no gaps.
 */
public final class GroupWorkload extends Workload {
  private final KafkaConsumer<String, String> consumer;

  @GuardedBy("this")
  private final Map<Integer, Long> nextOffsets = new HashMap<>();

  @GuardedBy("this")
  private final Map<Integer, Long> committedOffsets = new HashMap<>();

  private final AtomicLong commitCount = new AtomicLong();

  private GroupWorkload(KafkaConsumer<String, String> consumer) {
    super(Duration.ofMillis(20));
    this.consumer = consumer;
  }

  /** Starts to consume {@code topic} with the {@code group.protocol} named {@code protocol}. */
  public static GroupWorkload start(ClientAccess cluster, String topic, String protocol) {
    var properties = new HashMap<String, Object>(cluster.buildClientProperties(Security.NODE_USER));
    properties.putAll(
        Map.of(
            "group.id",
            topic + "-" + protocol,
            "group.protocol",
            protocol,
            "auto.offset.reset",
            "earliest",
            "enable.auto.commit",
            "false"));
    var workload =
        new GroupWorkload(
            new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer()));
    workload.consumer.subscribe(List.of(topic));
    workload.startSteps();
    return workload;
  }

  @Override
  public long getAcknowledgedCount() {
    return commitCount.get();
  }

  @Override
  synchronized void runStep(int index) {
    ConsumerRecords<String, String> records = consumer.poll(Duration.ofMillis(200));
    for (ConsumerRecord<String, String> record : records) {
      long committedOffset = committedOffsets.getOrDefault(record.partition(), 0L);
      long nextOffset = nextOffsets.getOrDefault(record.partition(), 0L);
      if (record.offset() < committedOffset || record.offset() > nextOffset) {
        throw new AssertionError(
            "Expected an offset from %d to %d, found %s"
                .formatted(committedOffset, nextOffset, record));
      }
      nextOffsets.merge(record.partition(), record.offset() + 1, Math::max);
    }
    if (!records.isEmpty()) {
      try {
        consumer.commitSync(records.nextOffsets(), Waits.TIMEOUT);
        records
            .nextOffsets()
            .forEach(
                (partition, next) -> committedOffsets.put(partition.partition(), next.offset()));
        commitCount.incrementAndGet();
      } catch (CommitFailedException | RebalanceInProgressException _) {
        // The member joins again in its next poll.
      }
    }
  }

  @Override
  synchronized void closeClient() {
    consumer.close(CloseOptions.timeout(Duration.ZERO));
  }
}
