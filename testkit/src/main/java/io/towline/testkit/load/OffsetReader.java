package io.towline.testkit.load;

import io.towline.testkit.Waits;
import io.towline.testkit.history.DataTopic;
import io.towline.testkit.history.Event.RegisterRead;
import io.towline.testkit.history.HistoryWriter;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** Reads a group's committed offsets with stock's admin client. */
final class OffsetReader implements Client {
  private static final Duration INTERVAL = Duration.ofMillis(200);

  private final HistoryWriter history;
  private final String groupId;
  private final Admin admin;

  OffsetReader(String groupId, Target target, HistoryWriter history) {
    this.history = history;
    this.groupId = groupId;
    admin = target.createAdmin();
  }

  @Override
  public void runStep() throws InterruptedException {
    recordOffsets();
    Waits.sleep(INTERVAL);
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }

  /** Records the committed offsets, and returns whether the coordinator answered. */
  boolean recordOffsets() throws InterruptedException {
    long startMicros = history.getTimeMicros();
    Optional<Map<TopicPartition, OffsetAndMetadata>> offsets =
        AdminCalls.waitForResult(
            admin.listConsumerGroupOffsets(groupId).partitionsToOffsetAndMetadata(), history);
    long endMicros = history.getTimeMicros();
    if (offsets.isEmpty()) {
      return false;
    }
    for (TopicPartition partition : DataTopics.listPartitions(DataTopic.PLAIN)) {
      OffsetAndMetadata offset = offsets.get().get(partition);
      String value = offset == null ? RegisterRead.UNSET : Long.toString(offset.offset());
      history.append(
          new RegisterRead(
              GroupMember.formatRegister(groupId, partition), value, startMicros, endMicros));
    }
    return true;
  }
}
