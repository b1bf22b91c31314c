package io.towline.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.towline.controller.partition.LeaderElections;
import io.towline.metadata.Broker;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.metadata.log.RecordFraming;
import io.towline.protocol.metadata.BrokerRegistrationChangeRecord;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.metadata.NoOpRecord;
import io.towline.protocol.metadata.PartitionChangeRecord;
import io.towline.protocol.metadata.RegisterBrokerRecord;
import io.towline.protocol.record.RecordBatch;
import io.towline.simulator.check.SafetyViolation;
import io.towline.simulator.engine.Scheduler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Every committed state of the metadata, record by record, from a replay that no node takes part
 * in. Nodes' images and clients' answers are checked against it.
 */
final class MetadataHistory {
  /** The state at each end offset. */
  private final List<MetadataImage> images = new ArrayList<>(List.of(MetadataImage.EMPTY));

  private final Scheduler scheduler;
  private final List<Consumer<MetadataRecord>> recordListeners = new ArrayList<>();

  MetadataHistory(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void addRecordListener(Consumer<MetadataRecord> listener) {
    recordListeners.add(listener);
  }

  MetadataImage getLatestImage() {
    return images.getLast();
  }

  /** Returns the states from {@code startImage} on, in one of which a request took effect. */
  List<MetadataImage> getImagesSince(MetadataImage startImage) {
    return images.subList((int) startImage.endOffset(), images.size());
  }

  /** Adds those of a node's committed batches that no node has delivered before. */
  void addBatches(ByteBuffer batches) {
    for (RecordBatch batch : RecordBatch.split(batches)) {
      if (batch.baseOffset() == getLatestImage().endOffset()) {
        RecordFraming.readBatches(batch.toBuffer()).forEach(this::addRecord);
        while (getLatestImage().endOffset() < batch.endOffset()) {
          images.add(getLatestImage().withEndOffset(images.size()));
        }
      }
    }
  }

  /** Checks that a node's image is the committed state at its offset. */
  void checkImage(int nodeId, MetadataImage image) {
    MetadataImage expected = images.get((int) image.endOffset());
    boolean isEqual =
        image.topicCount() == expected.topicCount()
            && image.partitionCount() == expected.partitionCount()
            && image.nextProducerId() == expected.nextProducerId();
    for (Topic topic : expected.getTopics()) {
      for (int index = 0; index < topic.partitionCount(); index++) {
        isEqual &= topic.requirePartition(index).equals(image.getPartition(topic.id(), index));
      }
    }
    for (Broker broker : expected.cluster().brokers()) {
      Broker actual = image.getBroker(broker.id());
      isEqual &= actual != null && actual.toRecord().equals(broker.toRecord());
    }
    if (!isEqual) {
      throw new SafetyViolation(
          "Prefix: the image of node %d at offset %d is not a replay of the log"
              .formatted(nodeId, image.endOffset()));
    }
  }

  private void addRecord(MetadataRecord record) {
    MetadataImage previous = getLatestImage();
    MetadataImageBuilder builder = previous.toBuilder();
    builder.replay(record);
    MetadataImage image = builder.build();
    images.add(image);
    recordListeners.forEach(listener -> listener.accept(record));
    switch (record) {
      case NoOpRecord _ -> {}
      case PartitionChangeRecord change ->
          checkChange(
              image,
              change,
              requireNonNull(previous.getPartition(change.topicId(), change.partitionId())));
      case RegisterBrokerRecord registration -> checkBroker(image, registration.brokerId(), record);
      case BrokerRegistrationChangeRecord change -> checkBroker(image, change.brokerId(), record);
      default -> scheduler.trace(() -> "committed " + record);
    }
  }

  private void checkChange(MetadataImage image, PartitionChangeRecord change, Partition previous) {
    Topic topic = requireNonNull(image.getTopic(change.topicId()));
    Partition partition = topic.requirePartition(change.partitionId());
    scheduler.trace(
        () -> "committed %s-%d %s".formatted(topic.name(), change.partitionId(), partition));
    boolean isValid =
        BrokerIds.containsAll(partition.replicas(), partition.isr())
            && BrokerIds.containsAll(partition.replicas(), partition.elr())
            && BrokerIds.containsAll(partition.replicas(), partition.lastKnownElr())
            && Arrays.stream(partition.elr()).noneMatch(partition::isInIsr)
            && (!partition.hasLeader() || partition.isInIsr(partition.leader()));
    if (!isValid) {
      throw new SafetyViolation(
          "%s-%d is inconsistent: %s".formatted(topic.name(), change.partitionId(), partition));
    }
    if (partition.hasLeader() && partition.leader() != previous.leader()) {
      scheduler.countEvent(
          BrokerIds.contains(previous.elr(), partition.leader()) && !previous.hasLeader()
              ? "partition leader elected from the ELR"
              : "partition leader elected");
    }
    if (partition.countBlockedEpochs() > previous.countBlockedEpochs()) {
      scheduler.countEvent("blocked epoch recorded");
    }
    if (previous.isReassigning() && !partition.isReassigning()) {
      scheduler.countEvent("reassignment ended");
    }
  }

  private void checkBroker(MetadataImage image, int brokerId, MetadataRecord record) {
    Broker broker = requireNonNull(image.getBroker(brokerId));
    scheduler.trace(() ->
        "committed %s: broker %d epoch=%d fenced=%b"
            .formatted(
                record.getClass().getSimpleName(), brokerId, broker.epoch(), broker.isFenced()));
    if (broker.isFenced() && LeaderElections.leadsAnyPartition(image, brokerId)) {
      throw new SafetyViolation(
          "Broker %d is fenced at offset %d but still leads a partition"
              .formatted(brokerId, image.endOffset()));
    }
  }
}
