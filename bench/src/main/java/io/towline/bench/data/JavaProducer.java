package io.towline.bench.data;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** The unmodified Java producer, to check that {@link WireProducer} loads a broker as it does. */
final class JavaProducer implements LoadProducer {
  private final LoadContext context;
  private final KafkaProducer<byte[], byte[]> producer;
  private final int[] nextSequences;

  JavaProducer(LoadContext context, int producerIndex) {
    this.context = context;
    var settings = new HashMap<String, Object>(context.workload().getSection("client.set."));
    settings.put("bootstrap.servers", context.bootstrapServers());
    settings.put("linger.ms", 0);
    settings.put("batch.size", context.workload().getInt("batch.bytes"));
    producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
    nextSequences = new int[context.tracker().getStreamsPerProducer()];
    // Loading the metadata now keeps send() from blocking the event loop.
    for (int slot = 0; slot < nextSequences.length; slot++) {
      producer.partitionsFor(
          context
              .routes()
              .getTopicName(
                  context.tracker().getPartition(producerIndex * nextSequences.length + slot)));
    }
  }

  @Override
  public void offer(int stream, int recordCount, long dueNanos) {
    for (int index = 0; index < recordCount; index++) {
      sendRecord(stream, dueNanos);
    }
  }

  private void sendRecord(int stream, long dueNanos) {
    RecordTracker tracker = context.tracker();
    Meters meters = context.meters();
    int sequence = nextSequences[stream % nextSequences.length]++;
    int partition = tracker.getPartition(stream);
    byte[] value =
        tracker
            .writeValue(ByteBuffer.allocate(tracker.getRecordBytes()), stream, sequence, dueNanos)
            .array();
    var _ =
        producer.send(
            new ProducerRecord<>(
                context.routes().getTopicName(partition),
                context.routes().getIndex(partition),
                null,
                value),
            (metadata, failure) -> {
              if (failure != null) {
                meters.reportViolation("The Java producer failed: " + failure);
                return;
              }
              tracker.acknowledged.add(stream, sequence, metadata.offset());
              Meters.recordSince(meters.produceMicros, dueNanos, System.nanoTime());
              meters.acknowledgedCount.increment();
            });
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }
}
