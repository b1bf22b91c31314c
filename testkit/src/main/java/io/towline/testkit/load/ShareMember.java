package io.towline.testkit.load;

import io.towline.testkit.Waits;
import io.towline.testkit.history.Event.ShareAcknowledgement;
import io.towline.testkit.history.Event.ShareDelivery;
import io.towline.testkit.history.HistoryWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaShareConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** A stock share consumer that accepts the records of each poll. */
final class ShareMember implements Client {
  private static final Duration INTERVAL = Duration.ofMillis(100);
  private static final String NAME = "java";

  private final HistoryWriter history;
  private final KafkaShareConsumer<String, String> consumer;

  ShareMember(Target target, HistoryWriter history) {
    this.history = history;
    consumer =
        new KafkaShareConsumer<>(
            target.buildClientProperties(
                Map.of("group.id", ShareLoad.GROUP_ID, "default.api.timeout.ms", "5000")),
            new StringDeserializer(),
            new StringDeserializer());
    consumer.subscribe(List.of(ShareLoad.TOPIC));
  }

  @Override
  public void runStep() {
    var deliveries = new ArrayList<ShareDelivery>();
    for (ConsumerRecord<String, String> record : consumer.poll(INTERVAL)) {
      // The client buffers responses, so the start of the request is unknown.
      deliveries.add(
          new ShareDelivery(
              NAME,
              new TopicPartition(record.topic(), record.partition()).toString(),
              record.offset(),
              /* startMicros= */ 0,
              history.getTimeMicros()));
    }
    deliveries.forEach(history::append);
    long startMicros = history.getTimeMicros();
    var confirmedPartitions =
        consumer.commitSync().entrySet().stream()
            .filter(result -> result.getValue().isEmpty())
            .map(result -> result.getKey().topicPartition().toString())
            .collect(Collectors.toSet());
    long endMicros = history.getTimeMicros();
    for (ShareDelivery delivery : deliveries) {
      boolean isConfirmed = confirmedPartitions.contains(delivery.partition());
      history.append(
          new ShareAcknowledgement(
              delivery, /* isFinal= */ true, isConfirmed, startMicros, endMicros));
    }
    Waits.sleep(INTERVAL);
  }

  @Override
  public void close() {
    consumer.close();
  }
}
