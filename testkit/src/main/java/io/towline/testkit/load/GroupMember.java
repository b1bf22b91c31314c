package io.towline.testkit.load;

import io.towline.testkit.Waits;
import io.towline.testkit.history.DataTopic;
import io.towline.testkit.history.Event.RegisterWrite;
import io.towline.testkit.history.HistoryWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;

/** A stock consumer in a group that commits its offsets after each poll. */
final class GroupMember implements Client {
  private static final Duration INTERVAL = Duration.ofMillis(100);

  /**
   * Stock's {@code poll} checks that a position is valid and then advances it, without a lock. It
   * fails so if another thread of the client learns of a new leader in between.
   */
  private static final String POSITION_RACE_MESSAGE =
      "Cannot set a new position without a valid current position";

  private final HistoryWriter history;
  private final String groupId;
  private final Target target;
  private final GroupProgress group;
  private KafkaConsumer<String, String> consumer;

  GroupMember(GroupProgress group, Target target, HistoryWriter history) {
    this.history = history;
    groupId = group.getGroupId();
    this.target = target;
    this.group = group;
    consumer = joinGroup();
  }

  private KafkaConsumer<String, String> joinGroup() {
    KafkaConsumer<String, String> member =
        target.createConsumer(
            Map.of(
                "group.id",
                groupId,
                "group.protocol",
                group.getProtocol(),
                "auto.offset.reset",
                "earliest",
                "max.poll.records",
                "10000"));
    member.subscribe(List.of(DataTopic.PLAIN.getTopicName()));
    return member;
  }

  static String formatRegister(String groupId, TopicPartition partition) {
    return "offset/" + groupId + "/" + partition;
  }

  @Override
  public void runStep() {
    ConsumerRecords<String, String> records;
    try {
      records = consumer.poll(INTERVAL);
    } catch (TimeoutException _) {
      // The coordinator gave retriable errors for the whole timeout of an offset fetch.
      history.appendAction("timeouts of a group member");
      return;
    } catch (IllegalStateException e) {
      if (!POSITION_RACE_MESSAGE.equals(e.getMessage())) {
        throw e;
      }
      // The failed poll may have dropped records, so resume from the committed offsets.
      history.appendAction("restarts of a group member");
      consumer.close();
      consumer = joinGroup();
      return;
    }
    DataTopics.recordPoll(groupId, records, history);
    group.addRecords(records);
    if (!records.isEmpty()) {
      commitOffsets(records.nextOffsets());
    }
    Waits.sleep(INTERVAL);
  }

  @Override
  public void close() {
    consumer.close();
  }

  private void commitOffsets(Map<TopicPartition, OffsetAndMetadata> offsets) {
    long startMicros = history.getTimeMicros();
    boolean acknowledged = tryCommit(offsets);
    long endMicros = history.getTimeMicros();
    // The client resends after a timeout, and the first copy can still arrive later.
    boolean definite =
        acknowledged
            && endMicros - startMicros < TimeUnit.MICROSECONDS.convert(Target.REQUEST_TIMEOUT);
    offsets.forEach((partition, offset) ->
        history.append(
            new RegisterWrite(
                formatRegister(groupId, partition),
                Long.toString(offset.offset()),
                acknowledged,
                definite,
                startMicros,
                endMicros)));
  }

  private boolean tryCommit(Map<TopicPartition, OffsetAndMetadata> offsets) {
    try {
      consumer.commitSync(offsets);
      return true;
    } catch (RetriableException | CommitFailedException | RebalanceInProgressException _) {
      return false;
    }
  }
}
