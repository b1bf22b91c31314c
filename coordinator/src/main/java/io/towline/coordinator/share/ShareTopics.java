package io.towline.coordinator.share;

import static java.util.Objects.requireNonNull;

import io.towline.coordinator.record.ShareKey;
import io.towline.coordinator.record.ShareTopicsValue;
import io.towline.coordinator.shard.GroupMemory;
import io.towline.metadata.Topic;
import io.towline.protocol.Uuid;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Which partitions of a share group have state. A partition is recorded as initializing before its
 * state is created, so that a deletion finds all state. Only an initialized one is assigned.
 */
final class ShareTopics {
  private static final class Entry {
    final String name;
    final BitSet initializing = new BitSet();
    final BitSet initialized = new BitSet();
    boolean isDeleting;

    Entry(String name) {
      this.name = name;
    }
  }

  private final Map<Uuid, Entry> entries = new TreeMap<>();

  void restore(ShareTopicsValue value) {
    value
        .initializingTopics()
        .forEach(topic ->
            Arrays.stream(topic.partitions())
                .forEach(getOrAddEntry(topic.topicId(), topic.topicName()).initializing::set));
    value
        .initializedTopics()
        .forEach(topic ->
            Arrays.stream(topic.partitions())
                .forEach(getOrAddEntry(topic.topicId(), topic.topicName()).initialized::set));
    value
        .deletingTopics()
        .forEach(topic -> getOrAddEntry(topic.topicId(), topic.topicName()).isDeleting = true);
  }

  ShareTopicsValue toValue() {
    return new ShareTopicsValue(
        listTopics(entry -> entry.initializing),
        listTopics(entry -> entry.initialized),
        entries.entrySet().stream()
            .filter(entry -> entry.getValue().isDeleting)
            .map(entry -> new ShareTopicsValue.DeletingTopic(entry.getKey(), entry.getValue().name))
            .toList());
  }

  Set<Uuid> getTopicIds() {
    return entries.keySet();
  }

  /** Returns the indexes of the initialized partitions, without any that a restore has lost. */
  BitSet getInitialized(Topic topic) {
    Entry entry = entries.get(topic.id());
    return entry == null ? new BitSet() : entry.initialized.get(0, topic.partitionCount());
  }

  boolean isInitialized(ShareKey key) {
    Entry entry = entries.get(key.topicId());
    return entry != null && entry.initialized.get(key.partition());
  }

  void markInitializing(Topic topic, int index) {
    Entry entry = getOrAddEntry(topic.id(), topic.name());
    entry.isDeleting = false;
    entry.initializing.set(index, !entry.initialized.get(index));
  }

  void markInitialized(Uuid topicId, int index) {
    Entry entry = entries.get(topicId);
    if (entry != null) {
      entry.initializing.clear(index);
      entry.initialized.set(index);
    }
  }

  void markDeleting(Uuid topicId) {
    Entry entry = requireNonNull(entries.get(topicId));
    entry.initializing.clear();
    entry.initialized.clear();
    entry.isDeleting = true;
  }

  long estimateBytes() {
    return entries.values().stream()
        .mapToLong(entry ->
            estimateTopicBytes(
                entry.name, entry.initialized.length() + entry.initializing.length()))
        .sum();
  }

  private static long estimateTopicBytes(String name, int partitionCount) {
    return GroupMemory.PARTITION_BYTES
        + GroupMemory.estimateBytes(name)
        + (long) Integer.BYTES * partitionCount;
  }

  private Entry getOrAddEntry(Uuid topicId, String name) {
    return entries.computeIfAbsent(topicId, _ -> new Entry(name));
  }

  private List<ShareTopicsValue.Topic> listTopics(Function<Entry, BitSet> partitionsGetter) {
    return entries.entrySet().stream()
        .map(entry ->
            new ShareTopicsValue.Topic(
                entry.getKey(),
                entry.getValue().name,
                partitionsGetter.apply(entry.getValue()).stream().toArray()))
        .filter(topic -> topic.partitions().length > 0)
        .toList();
  }
}
