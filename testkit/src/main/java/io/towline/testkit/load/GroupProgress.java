package io.towline.testkit.load;

import io.towline.testkit.Waits;
import io.towline.testkit.history.Event.Consumed;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;

/** How far the members of one group have read. */
final class GroupProgress {
  private final String protocol;
  private final Map<TopicPartition, Long> nextOffsets = new ConcurrentHashMap<>();

  /** Describes the group of {@code protocol}, which is {@code classic} or {@code consumer}. */
  GroupProgress(String protocol) {
    this.protocol = protocol;
  }

  String getProtocol() {
    return protocol;
  }

  String getGroupId() {
    return Consumed.GROUP_PREFIX + protocol;
  }

  void addRecords(ConsumerRecords<String, String> records) {
    records
        .nextOffsets()
        .forEach((partition, next) -> nextOffsets.merge(partition, next.offset(), Math::max));
  }

  void waitUntilRead(TopicPartition partition, long endOffset) {
    Waits.waitUntil(
        getGroupId() + " to reach " + partition + "@" + endOffset,
        () -> hasRead(partition, endOffset));
  }

  boolean hasRead(TopicPartition partition, long endOffset) {
    return nextOffsets.getOrDefault(partition, 0L) >= endOffset;
  }
}
