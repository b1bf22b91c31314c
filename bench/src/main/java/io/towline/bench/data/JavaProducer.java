package io.towline.bench.data;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** The unmodified Java producer, to check that {@link WireProducer} loads a broker as it does. */
final class JavaProducer implements LoadProducer {
  /** Far more than its five requests in flight, and less than would block {@code send}. */
  private static final int MAX_OUTSTANDING_BYTES = 1 << 20;

  private final LoadContext context;
  private final int firstStream;
  private final AtomicInteger outstandingCount = new AtomicInteger();
  private final KafkaProducer<byte[], byte[]> producer;
  private final int[] nextSequences;

  JavaProducer(LoadContext context, int producerIndex) {
    this.context = context;
    var settings = new HashMap<String, Object>(context.workload().getSection("client.set."));
    settings.put("bootstrap.servers", context.bootstrapServers());
    settings.putIfAbsent("linger.ms", 0);
    settings.put("batch.size", context.workload().getInt("batch.bytes"));
    producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
    nextSequences = new int[context.tracker().getStreamsPerProducer()];
    firstStream = producerIndex * nextSequences.length;
    // Loading the metadata now keeps send() from blocking the event loop.
    for (int slot = 0; slot < nextSequences.length; slot++) {
      producer.partitionsFor(
          context.routes().getTopicName(context.tracker().getPartition(firstStream + slot)));
    }
  }

  @Override
  public void offer(int stream, int recordCount, long dueNanos) {
    for (int index = 0; index < recordCount; index++) {
      sendRecord(stream, dueNanos);
    }
  }

  @Override
  public int saturate() {
    int count =
        Math.ceilDiv(MAX_OUTSTANDING_BYTES, context.tracker().getRecordBytes())
            - outstandingCount.get();
    for (int index = 0; index < count; index++) {
      sendRecord(firstStream + index % nextSequences.length, System.nanoTime());
    }
    return count;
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
    outstandingCount.incrementAndGet();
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
              outstandingCount.decrementAndGet();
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
