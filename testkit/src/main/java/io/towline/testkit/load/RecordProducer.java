package io.towline.testkit.load;

import io.towline.testkit.Waits;
import io.towline.testkit.history.Event.Produced;
import io.towline.testkit.history.Event.SequenceFailure;
import io.towline.testkit.history.HistoryWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.OutOfOrderSequenceException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.serialization.StringSerializer;

/** An idempotent stock producer with {@code acks=all} that favors a few partitions and keys. */
final class RecordProducer implements Client {
  private static final int KEY_COUNT = 2000;
  private static final int MAX_RECORDS_PER_STEP = 8 * DataTopics.NAMES.size();
  private static final int MAX_VALUE_LENGTH = 1000;
  private static final int RECORDS_PER_TOMBSTONE = 10;
  private static final Duration INTERVAL = Duration.ofMillis(20);

  private final HistoryWriter history;
  private final int producerId;
  private final KafkaProducer<String, String> producer;
  private final Map<TopicPartition, Long> acknowledgedOffsets;
  private long nextSequence;

  /**
   * Creates a producer that keeps each partition's highest offset in {@code acknowledgedOffsets}.
   */
  RecordProducer(
      int producerId,
      Duration requestTimeout,
      Map<TopicPartition, Long> acknowledgedOffsets,
      Target target,
      HistoryWriter history) {
    this.acknowledgedOffsets = acknowledgedOffsets;
    this.history = history;
    this.producerId = producerId;
    var properties =
        Map.of(
            "acks",
            "all",
            "enable.idempotence",
            "true",
            "linger.ms",
            "0",
            "request.timeout.ms",
            Long.toString(requestTimeout.toMillis()));
    producer =
        new KafkaProducer<>(
            target.buildClientProperties(properties),
            new StringSerializer(),
            new StringSerializer());
  }

  @Override
  public void runStep() {
    for (int remaining = Client.drawSkewed(MAX_RECORDS_PER_STEP); remaining >= 0; remaining--) {
      sendRecord();
    }
    Waits.sleep(INTERVAL);
  }

  @Override
  public void close() {
    // Records that are still unanswered then fail with an error that is not retriable.
    producer.close(Waits.TIMEOUT);
  }

  private void sendRecord() {
    var random = ThreadLocalRandom.current();
    String topic = DataTopics.NAMES.get(random.nextInt(DataTopics.NAMES.size()));
    var partition = new TopicPartition(topic, Client.drawSkewed(DataTopics.PARTITION_COUNT));
    String key = "key-" + Client.drawSkewed(KEY_COUNT);
    long sequence = nextSequence++;
    boolean isTombstone = random.nextInt(RECORDS_PER_TOMBSTONE) == 0;
    String value = isTombstone ? null : sequence + "x".repeat(Client.drawSkewed(MAX_VALUE_LENGTH));
    List<Header> headers = List.of(DataTopics.createIdHeader(producerId, sequence, value));
    long startMicros = history.getTimeMicros();
    var _ =
        producer.send(
            new ProducerRecord<>(topic, partition.partition(), key, value, headers),
            (metadata, error) -> {
              boolean acknowledged = error == null;
              var record =
                  new Produced(
                      partition.toString(),
                      producerId,
                      sequence,
                      key,
                      isTombstone,
                      acknowledged,
                      acknowledged ? metadata.offset() : -1,
                      startMicros,
                      history.getTimeMicros());
              history.append(record);
              if (acknowledged) {
                acknowledgedOffsets.merge(partition, metadata.offset(), Math::max);
              } else if (error instanceof OutOfOrderSequenceException) {
                history.append(new SequenceFailure(record));
              } else if (!(error instanceof RetriableException)) {
                history.appendFailure("producer " + producerId + " of " + partition, error);
              }
            });
  }
}
