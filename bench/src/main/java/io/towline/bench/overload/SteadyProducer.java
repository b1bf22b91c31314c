package io.towline.bench.overload;

import io.towline.testkit.Cluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** A Java producer that sends small records to every broker at a fixed rate. */
final class SteadyProducer implements AutoCloseable {
  private static final String TOPIC = "steady";
  private static final int PARTITION_COUNT = 12;
  private static final int RECORD_BYTES = 200;

  /** The times from a record's intended send to its acknowledgement. */
  record Latencies(List<Double> valuesMs) {
    double getQuantileMs(double fraction) {
      return valuesMs.stream().sorted().toList().get((int) ((valuesMs.size() - 1) * fraction));
    }

    /** Writes one value per line, in the order of sending. */
    void writeTo(Path file) throws IOException {
      Files.write(
          file, valuesMs.stream().map(value -> String.format(Locale.ROOT, "%.2f", value)).toList());
    }
  }

  private final KafkaProducer<byte[], byte[]> producer;
  private final int recordsPerSecond;

  SteadyProducer(Cluster cluster, int recordsPerSecond)
      throws ExecutionException, InterruptedException {
    this.recordsPerSecond = recordsPerSecond;
    cluster
        .getAdmin()
        .createTopics(
            List.of(
                new NewTopic(
                    TOPIC, PARTITION_COUNT, (short) Math.min(3, cluster.getBrokers().size()))))
        .all()
        .get();
    producer = createProducer(cluster, 0);
  }

  static KafkaProducer<byte[], byte[]> createProducer(Cluster cluster, int lingerMs) {
    return new KafkaProducer<>(
        Map.of("bootstrap.servers", cluster.getBootstrapServers(), "linger.ms", lingerMs),
        new ByteArraySerializer(),
        new ByteArraySerializer());
  }

  /** Sends for {@code duration}, and throws if a record is not acknowledged. */
  Latencies measureLatencies(Duration duration) throws ExecutionException, InterruptedException {
    double[] latenciesMs = new double[Math.toIntExact(duration.toSeconds() * recordsPerSecond)];
    var results = new ArrayList<Future<?>>(latenciesMs.length);
    long startNanos = System.nanoTime();
    for (int index = 0; index < latenciesMs.length; index++) {
      int recordIndex = index;
      long intendedNanos = startNanos + TimeUnit.SECONDS.toNanos(index) / recordsPerSecond;
      LockSupport.parkNanos(intendedNanos - System.nanoTime());
      results.add(
          producer.send(
              new ProducerRecord<>(TOPIC, index % PARTITION_COUNT, null, new byte[RECORD_BYTES]),
              (_, _) ->
                  latenciesMs[recordIndex] = (double) (System.nanoTime() - intendedNanos) / 1e6));
    }
    for (Future<?> result : results) {
      result.get();
    }
    return new Latencies(Arrays.stream(latenciesMs).boxed().toList());
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }
}
