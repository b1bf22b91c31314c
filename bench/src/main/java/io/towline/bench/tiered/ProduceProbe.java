package io.towline.bench.tiered;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.towline.testkit.Waits;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Sends one record each millisecond from its own JVM, so that its latencies exclude the garbage
 * collections of the consumers.
 */
final class ProduceProbe implements AutoCloseable {
  static final String TOPIC = "tail";

  private final Process process;

  ProduceProbe(String bootstrapServers) throws IOException {
    process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xms1g",
                "-Xmx1g",
                "-Dslf4j.internal.verbosity=ERROR",
                "-cp",
                System.getProperty("java.class.path"),
                ProduceProbe.class.getName(),
                bootstrapServers)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
  }

  /** Returns the median, p99 and maximum of the latencies while {@code load} runs, in ms. */
  String measureLatencies(Runnable load) throws IOException {
    readInterval();
    load.run();
    return readInterval();
  }

  @Override
  public void close() {
    process.destroy();
  }

  /** Prints the latencies since the previous line for each line of the standard input. */
  static void main(String[] arguments) throws IOException {
    var latencies = new Recorder(3);
    Thread.ofPlatform().daemon().start(() -> sendRecords(arguments[0], latencies));
    var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    while (input.readLine() != null) {
      Histogram interval = latencies.getIntervalHistogram();
      System.out.printf(
          "p50=%.2f p99=%.2f max=%.2f count=%d%n",
          interval.getValueAtPercentile(50) / 1e6,
          interval.getValueAtPercentile(99) / 1e6,
          interval.getMaxValue() / 1e6,
          interval.getTotalCount());
    }
  }

  private String readInterval() throws IOException {
    process.outputWriter(UTF_8).append('\n').flush();
    String line = process.inputReader(UTF_8).readLine();
    if (line == null) {
      throw new IOException("The producer's process has ended");
    }
    return line;
  }

  private static void sendRecords(String bootstrapServers, Recorder latencies) {
    var properties = Map.<String, Object>of("bootstrap.servers", bootstrapServers, "linger.ms", 0);
    try (var producer =
        new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer())) {
      while (true) {
        long startNanos = System.nanoTime();
        var _ =
            producer.send(
                new ProducerRecord<>(TOPIC, new byte[ArchiveTopic.RECORD_BYTES]),
                (_, failure) -> {
                  if (failure != null) {
                    System.err.println("A send has failed: " + failure);
                    Runtime.getRuntime().halt(1);
                  }
                  latencies.recordValue(System.nanoTime() - startNanos);
                });
        Waits.sleep(Duration.ofMillis(1));
      }
    }
  }
}
