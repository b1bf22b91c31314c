package io.towline.controller.topic;

import static java.util.stream.Collectors.joining;

import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.metadata.config.ExtensionStore;
import io.towline.protocol.metadata.ConfigRecord;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stored name of a deleted topic that some broker may still serve.
 *
 * @param value the topic id, a colon and the distinct {@link #listIsrs ISRs}, as in {@code
 *     ID:1,2;2,3}. The ISRs are omitted if they exceed the size limit of a value
 */
record TopicTombstone(String name, String value) {
  private static final ExtensionStore STORE =
      ExtensionStore.createSharded("towline.deleted.", String::hashCode);

  static TopicTombstone fromTopic(Topic topic) {
    String prefix = topic.id() + ":";
    String value =
        listIsrs(topic).stream()
            .map(isr -> isr.stream().map(String::valueOf).collect(joining(",")))
            .collect(joining(";", prefix, ""));
    return new TopicTombstone(
        topic.name(), value.length() <= ExtensionStore.MAX_VALUE_BYTES ? value : prefix);
  }

  static @Nullable TopicTombstone findByName(MetadataView image, String name) {
    String value = STORE.findValue(image, name);
    return value == null ? null : new TopicTombstone(name, value);
  }

  /** Returns the names that have a tombstone. Later records do not affect the stream. */
  static Stream<String> streamNames(MetadataView image) {
    return STORE.streamEntries(image).map(Map.Entry::getKey);
  }

  /**
   * Returns the distinct sets of brokers of which a leader of {@code topic} needs every member to
   * commit a write. The ELR replaces an empty ISR, whose last leader may not know of its removal.
   */
  static List<List<Integer>> listIsrs(Topic topic) {
    return topic.partitions().streamValues().map(TopicTombstone::getLastIsr).distinct().toList();
  }

  private static List<Integer> getLastIsr(Partition partition) {
    int[] brokerIds =
        Stream.of(partition.isr(), partition.elr())
            .filter(ids -> ids.length > 0)
            .findFirst()
            .orElse(partition.replicas());
    return Arrays.stream(brokerIds).sorted().boxed().toList();
  }

  /** Returns the stored ISRs. Without them, each broker of {@code image} counts as an ISR. */
  List<List<Integer>> parseIsrs(MetadataView image) {
    try {
      return Arrays.stream(value.substring(value.indexOf(':') + 1).split(";", -1))
          .map(isr -> Arrays.stream(isr.split(",", -1)).map(Integer::valueOf).toList())
          .toList();
    } catch (NumberFormatException _) {
      return image.getBrokers().stream().map(broker -> List.of(broker.id())).toList();
    }
  }

  ConfigRecord createRecord() {
    return STORE.createRecord(name, value);
  }

  ConfigRecord createRemovalRecord() {
    return STORE.createRecord(name, null);
  }
}
