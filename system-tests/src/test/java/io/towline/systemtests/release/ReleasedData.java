package io.towline.systemtests.release;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.data.ProduceResponse;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.WireConnection;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * What every archive in {@code fixtures/releases} holds. Released archives never change, so neither
 * may these values.
 */
final class ReleasedData {
  static final Path ARCHIVE_DIRECTORY =
      Distribution.getRepositoryRoot().resolve("fixtures/releases");

  /**
   * Has indexed segments, a saved producer state, and a tail that only the write-ahead log holds.
   */
  static final String EVENTS = "events";

  /** Is compacted, and has a tombstone. */
  static final String TABLE = "table";

  /** Was created after the last checkpoint, and has no directory. */
  static final String RECENT = "recent";

  /**
   * From 0.2.0: has a committed and an aborted transaction before the last checkpoint, and a
   * committed and an open one after it. The second committed one has offset 1 for the group of this
   * name.
   */
  static final String LEDGER = "ledger";

  /** The producer of offset 0 of {@link #EVENTS}, which only the saved state remembers. */
  static final long SAVED_PRODUCER_ID = 1_000_001;

  /** The producer of the offsets of {@link #EVENTS} from 1. */
  static final long ACTIVE_PRODUCER_ID = 1_000_002;

  static final int EVENTS_START_OFFSET = 2;
  static final int EVENTS_END_OFFSET = 30;

  /** Each value of {@code group.protocol} has a group of that name, which read all events. */
  static final List<String> GROUP_PROTOCOLS = List.of("classic", "consumer");

  private static final long EVENT_TIMESTAMP_BASE_MS = 1_700_000_000_000L;
  private static final int PRODUCE_VERSION = 12;

  private ReleasedData() {}

  static ClusterBuilder describeCluster(Path directory) {
    return new ClusterBuilder(directory)
        .addControllers(1, Distribution.TOWLINE)
        .addBrokers(1, Distribution.TOWLINE)
        .setProperty("log.retention.ms", "-1")
        .setProperty("offsets.retention.minutes", Integer.toString(Integer.MAX_VALUE))
        .setProperty("offsets.topic.num.partitions", "1")
        .setProperty("transaction.state.log.num.partitions", "1")
        .setProperty("group.initial.rebalance.delay.ms", "0");
  }

  /** Every tenth value is large enough to bypass the write-ahead log. */
  static String getEventValue(long offset) {
    return offset + "-" + "x".repeat(offset % 10 == 3 ? 80_000 : 10);
  }

  static long getEventTimestampMs(long offset) {
    return EVENT_TIMESTAMP_BASE_MS + offset;
  }

  /**
   * Sends the batch that belongs at {@code offset} of {@link #EVENTS}, and returns its base offset.
   */
  static long sendEvent(Cluster cluster, int offset) throws IOException {
    ByteBuffer batch =
        new RecordBatchBuilder()
            .setProducer(
                offset == 0 ? SAVED_PRODUCER_ID : ACTIVE_PRODUCER_ID,
                (short) 0,
                Math.max(0, offset - 1))
            .append(
                getEventTimestampMs(offset),
                UTF_8.encode("event"),
                UTF_8.encode(getEventValue(offset)))
            .build(0, -1);
    var topic =
        new ProduceRequest.Topic(
            EVENTS, Uuid.ZERO, List.of(new ProduceRequest.Partition(0, new Records.Memory(batch))));
    try (var connection = new WireConnection(cluster.getBrokers().getFirst())) {
      ProduceResponse.Partition result =
          connection
              .send(new ProduceRequest(null, (short) -1, 30_000, List.of(topic)), PRODUCE_VERSION)
              .responses()
              .getFirst()
              .partitionResponses()
              .getFirst();
      if (result.errorCode() != ErrorCode.NONE.code()) {
        throw new IOException(
            "Cannot write offset=%d: %s".formatted(offset, ErrorCode.forCode(result.errorCode())));
      }
      return result.baseOffset();
    }
  }

  static KafkaConsumer<String, String> createConsumer(
      Cluster cluster, Map<String, String> overrides) {
    var properties = new HashMap<String, Object>(overrides);
    properties.put("bootstrap.servers", cluster.getBootstrapServers());
    properties.put("auto.offset.reset", "earliest");
    properties.put("enable.auto.commit", "false");
    return new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer());
  }

  /** Returns each record of partition 0 of {@code topic} as {@code offset:key=value}. */
  static List<String> readRecords(Cluster cluster, String topic) {
    var partition = new TopicPartition(topic, 0);
    var records = new ArrayList<String>();
    try (var consumer = createConsumer(cluster, Map.of("isolation.level", "read_committed"))) {
      consumer.assign(List.of(partition));
      Long endOffset = requireNonNull(consumer.endOffsets(List.of(partition)).get(partition));
      cluster.waitUntil(
          "the end of " + topic,
          () -> {
            consumer
                .poll(Duration.ofMillis(100))
                .forEach(record ->
                    records.add(record.offset() + ":" + record.key() + "=" + record.value()));
            return consumer.position(partition) >= endOffset;
          });
    }
    return records;
  }
}
