package io.towline.bench.fleet;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;

/**
 * Gives each probe sender one key of one topic. Senders share topics, because a poll costs a stock
 * broker more for each topic than for each key.
 */
final class ProbeConfigs {
  static final List<String> TOPICS =
      IntStream.range(0, 8).mapToObj(index -> "probe-" + index).toList();

  /** Each accepts an epoch time, without effect on an empty topic. */
  static final List<String> KEYS =
      List.of(
          "retention.ms",
          "retention.bytes",
          "delete.retention.ms",
          "file.delete.delay.ms",
          "segment.ms",
          "max.compaction.lag.ms",
          "message.timestamp.before.max.ms",
          "message.timestamp.after.max.ms");

  static final int SENDER_COUNT = TOPICS.size() * KEYS.size();

  /** Lower than every probe's value, unlike some defaults. */
  private static final String INITIAL_VALUE = "1000000000";

  private ProbeConfigs() {}

  static List<NewTopic> buildTopics() {
    Map<String, String> configs =
        KEYS.stream().collect(Collectors.toMap(key -> key, _ -> INITIAL_VALUE));
    return TOPICS.stream().map(name -> new NewTopic(name, 1, (short) 3).configs(configs)).toList();
  }

  static String getTopic(int senderIndex) {
    return TOPICS.get(senderIndex % TOPICS.size());
  }

  static String getKey(int senderIndex) {
    return KEYS.get(senderIndex / TOPICS.size());
  }

  static int getSenderIndex(String topic, int keyIndex) {
    return keyIndex * TOPICS.size() + TOPICS.indexOf(topic);
  }
}
