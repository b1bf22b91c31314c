package io.towline.systemtests.group;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.state.Stores;

/**
 * A Kafka Streams process that counts its input by value. Arguments: the servers, a state
 * directory, and any configs as {@code key=value}.
 */
final class CountingApplication {
  static final String INPUT_TOPIC = "words";
  static final String OUTPUT_TOPIC = "counts";

  private CountingApplication() {}

  static void main(String[] arguments) {
    var builder = new StreamsBuilder();
    builder.<String, String>stream(INPUT_TOPIC)
        .groupBy((_, value) -> value)
        .count(Materialized.as(Stores.inMemoryKeyValueStore("counts")))
        .toStream()
        .mapValues(count -> count.toString())
        .to(OUTPUT_TOPIC);
    var config =
        new HashMap<>(
            Map.ofEntries(
                Map.entry("application.id", INPUT_TOPIC),
                Map.entry("bootstrap.servers", arguments[0]),
                Map.entry("state.dir", arguments[1]),
                Map.entry("processing.guarantee", "exactly_once_v2"),
                Map.entry("statestore.cache.max.bytes", "0"),
                Map.entry("default.key.serde", Serdes.StringSerde.class.getName()),
                Map.entry("default.value.serde", Serdes.StringSerde.class.getName()),
                Map.entry("session.timeout.ms", "6000"),
                Map.entry("heartbeat.interval.ms", "500")));
    Arrays.stream(arguments)
        .skip(2)
        .map(override -> override.split("=", 2))
        .forEach(pair -> config.put(pair[0], pair[1]));
    var streams = new KafkaStreams(builder.build(), new StreamsConfig(config));
    streams.setUncaughtExceptionHandler(failure -> {
      failure.printStackTrace();
      Runtime.getRuntime().halt(1);
      throw new AssertionError(failure);
    });
    streams.start();
  }
}
