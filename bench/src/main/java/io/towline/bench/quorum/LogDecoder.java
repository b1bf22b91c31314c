package io.towline.bench.quorum;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.metadata.BrokerRegistrationChangeRecord;
import org.apache.kafka.common.metadata.ConfigRecord;
import org.apache.kafka.common.metadata.FenceBrokerRecord;
import org.apache.kafka.common.metadata.PartitionChangeRecord;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.metadata.RegisterBrokerRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.common.metadata.UnfenceBrokerRecord;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.ControlRecordUtils;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.metadata.MetadataRecordSerde;

/**
 * Decodes each committed batch once, resolves topic IDs, and hands the resulting updates to the
 * view on the control loop. Confined to the decoder loop.
 */
final class LogDecoder {
  private record Topic(String name, Uuid id, List<Partition> partitions) {}

  /** Bounds the time for which one task occupies the control loop. */
  private static final int UPDATES_PER_TASK = 128;

  private final Checks checks;
  private final EventLoop controlLoop;
  private final ClusterView view;
  private final Map<Uuid, Topic> topicsById = new HashMap<>();
  private List<ClusterView.Update> updates = new ArrayList<>();

  LogDecoder(Checks checks, EventLoop controlLoop, ClusterView view) {
    this.checks = checks;
    this.controlLoop = controlLoop;
    this.view = view;
  }

  void decodeBatch(Batch batch) {
    var recordBatch =
        MemoryRecords.readableRecords(ByteBuffer.wrap(requireNonNull(batch.bytes))).firstBatch();
    batch.bytes = null;
    if (!recordBatch.isValid()) {
      checks.reportViolation("The CRC of batch %s does not match its contents".formatted(batch));
      return;
    }
    for (var record : recordBatch) {
      if (!recordBatch.isControlBatch()) {
        var reader = new ByteBufferAccessor(record.value());
        decodeMessage(MetadataRecordSerde.INSTANCE.read(reader, record.valueSize()).message());
      } else if (ControlRecordType.parse(record.key()) == ControlRecordType.LEADER_CHANGE) {
        checks.recordLeader(
            ControlRecordUtils.deserializeLeaderChangeMessage(record).leaderId(), batch.epoch);
      }
      if (updates.size() == UPDATES_PER_TASK) {
        submitUpdates(batch, false);
      }
    }
    submitUpdates(batch, true);
  }

  private void submitUpdates(Batch batch, boolean endsBatch) {
    List<ClusterView.Update> submitted = updates;
    updates = new ArrayList<>();
    controlLoop.executeInBackground(() -> view.applyUpdates(batch, submitted, endsBatch));
  }

  private void decodeMessage(ApiMessage message) {
    switch (message) {
      case PartitionChangeRecord record -> decodePartitionChange(record);
      case PartitionRecord record -> decodePartition(record);
      case TopicRecord record -> {
        topicsById.put(
            record.topicId(), new Topic(record.name(), record.topicId(), new ArrayList<>()));
        updates.add(new ClusterView.KeyedRecord(record.name()));
      }
      case ConfigRecord record ->
          updates.add(
              new ClusterView.KeyedRecord(
                  Change.buildConfigKey(record.resourceName(), record.name(), record.value())));
      case RegisterBrokerRecord record -> addFencing(record.brokerId(), record.fenced());
      case FenceBrokerRecord record -> addFencing(record.id(), true);
      case UnfenceBrokerRecord record -> addFencing(record.id(), false);
      case BrokerRegistrationChangeRecord record when record.fenced() != 0 ->
          addFencing(record.brokerId(), record.fenced() > 0);
      default -> {}
    }
  }

  private void addFencing(int brokerId, boolean fenced) {
    updates.add(new ClusterView.Fencing(brokerId, fenced));
  }

  private void decodePartition(PartitionRecord record) {
    Topic topic = topicsById.get(record.topicId());
    if (topic == null || record.partitionId() != topic.partitions().size()) {
      checks.reportViolation(
          "Unknown topic, or repeated or skipped partition index: %s".formatted(record));
      return;
    }
    var partition = new Partition(topic.name(), topic.id(), record.partitionId());
    partition.replicas = toArray(record.replicas());
    partition.isr = toArray(record.isr());
    partition.leaderId = record.leader();
    partition.leaderEpoch = record.leaderEpoch();
    partition.partitionEpoch = record.partitionEpoch();
    topic.partitions().add(partition);
    updates.add(new ClusterView.NewPartition(partition));
  }

  private void decodePartitionChange(PartitionChangeRecord record) {
    Topic topic = topicsById.get(record.topicId());
    if (topic == null || record.partitionId() >= topic.partitions().size()) {
      checks.reportViolation("Change of an unknown partition: %s".formatted(record));
      return;
    }
    updates.add(
        new ClusterView.PartitionChange(
            topic.partitions().get(record.partitionId()),
            record.isr() == null ? null : toArray(record.isr()),
            record.replicas() == null ? null : toArray(record.replicas()),
            record.leader(),
            record.addingReplicas() == null ? null : !record.addingReplicas().isEmpty()));
  }

  private static int[] toArray(List<Integer> brokerIds) {
    var result = new int[brokerIds.size()];
    Arrays.setAll(result, brokerIds::get);
    return result;
  }
}
