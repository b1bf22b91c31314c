package io.towline.controller.partition;

import io.towline.controller.operation.ChangeSet;
import io.towline.metadata.Topic;
import io.towline.metadata.config.BalanceStore;
import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.ConfigRecord;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;

/** Collects the partitions whose replicas one request chooses, so that balancing leaves them. */
public final class ManualAssignments {
  private final Map<Uuid, BitSet> indexesByTopicId = new LinkedHashMap<>();

  /** Adds the partitions from {@code firstIndex} to {@code endIndex}, exclusive. */
  public void addPartitions(Uuid topicId, int firstIndex, int endIndex) {
    indexesByTopicId.computeIfAbsent(topicId, _ -> new BitSet()).set(firstIndex, endIndex);
  }

  /**
   * Appends one record for each topic, as the request's last. They follow in a step of their own if
   * the batch is full, since a request that fits a stock controller's batch must succeed.
   */
  public void appendRecords(ChangeSet changes) {
    if (indexesByTopicId.isEmpty() || !BalanceStore.hasSwitch(changes.getImage())) {
      return;
    }
    if (changes.getRecordCount() + indexesByTopicId.size() <= ChangeSet.MAX_ATOMIC_RECORD_COUNT) {
      appendMarks(changes);
    } else {
      changes.continueWith(next -> {
        next.allowSplit();
        appendMarks(next);
      });
    }
  }

  private void appendMarks(ChangeSet changes) {
    indexesByTopicId.forEach((topicId, indexes) -> {
      Topic topic = changes.getImage().getTopic(topicId);
      ConfigRecord record =
          topic == null
              ? null
              : BalanceStore.createManualRecord(
                  changes.getImage(), topicId, topic.partitionCount(), indexes);
      if (record != null) {
        changes.append(record);
      }
    });
  }
}
