package io.towline.metadata;

import io.towline.metadata.collection.HashTrie;
import io.towline.metadata.collection.Varints;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.protocol.Uuid;
import java.util.List;
import java.util.SortedMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Read access to the cluster's metadata, from an image or from a builder that is being changed.
 *
 * <p>Everything returned is immutable, with one exception: a {@link Topic} that {@code getTopic}
 * returns from a builder must be looked up again after a record has changed that topic.
 */
public abstract sealed class MetadataView permits MetadataImage, MetadataImageBuilder {
  // Only a builder assigns these after construction.
  long endOffset;
  long snapshotEndOffset;
  TopicTable topicTable;
  Features features = Features.EMPTY;
  Cluster cluster = Cluster.EMPTY;
  Configs configs = Configs.EMPTY;
  Acls acls = Acls.EMPTY;
  Credentials credentials = Credentials.EMPTY;
  HashTrie<QuotaEntity, SortedMap<String, Double>> quotas = HashTrie.createEmpty();
  long nextProducerId;
  MetadataSize size = MetadataSize.EMPTY;

  /** The state before the open transaction, or null if none is open. */
  @Nullable MetadataImage transactionStart;

  MetadataView(TopicTable topicTable) {
    this.topicTable = topicTable;
  }

  /** Takes everything except the topics and the offset from {@code source}. */
  final void copyComponents(MetadataView source) {
    snapshotEndOffset = source.snapshotEndOffset;
    features = source.features;
    cluster = source.cluster;
    configs = source.configs;
    acls = source.acls;
    credentials = source.credentials;
    quotas = source.quotas;
    size = source.size;
    nextProducerId = source.nextProducerId;
    transactionStart = source.transactionStart;
  }

  /** Returns the topics in a form that no later record affects. */
  abstract TopicTable freezeTopics();

  /** Returns the offset after the last record that this state includes. */
  public final long endOffset() {
    return endOffset;
  }

  /** Returns the end offset of the snapshot from which this state was replayed, or 0. */
  public final long snapshotEndOffset() {
    return snapshotEndOffset;
  }

  public final boolean isInTransaction() {
    return transactionStart != null;
  }

  public final Features features() {
    return features;
  }

  public final MetadataVersion metadataVersion() {
    return features.metadataVersion();
  }

  public final Cluster cluster() {
    return cluster;
  }

  public final Configs configs() {
    return configs;
  }

  public final Acls acls() {
    return acls;
  }

  public final Credentials credentials() {
    return credentials;
  }

  /** Returns each entity's quota values by key. */
  public final HashTrie<QuotaEntity, SortedMap<String, Double>> quotas() {
    return quotas;
  }

  public final MetadataSize size() {
    return size;
  }

  /** Returns the estimated heap of this state, in constant time. */
  public final long estimateSizeBytes() {
    return topicTable.sizeBytes() + size.entryBytes() + size.tokenBytes();
  }

  /** Returns the first producer id that has not been allocated. */
  public final long nextProducerId() {
    return nextProducerId;
  }

  public final @Nullable Broker getBroker(int brokerId) {
    return cluster.brokers().get(brokerId);
  }

  /** Returns the registered brokers in order of id. */
  public final List<Broker> getBrokers() {
    return cluster.brokers().streamValues().toList();
  }

  public final @Nullable Topic getTopic(String name) {
    return topicTable.getTopic(name);
  }

  public final @Nullable Topic getTopic(Uuid topicId) {
    return topicTable.getTopic(topicId);
  }

  public final @Nullable Partition getPartition(Uuid topicId, int index) {
    Topic topic = topicTable.getTopic(topicId);
    return topic == null ? null : topic.getPartition(index);
  }

  /** Returns all topics in order of creation. */
  public final Iterable<Topic> getTopics() {
    return freezeTopics().topicsBySlot();
  }

  /** Returns the {@link Topic#slot} that the next new topic gets. */
  public final int getNextTopicSlot() {
    return topicTable.getNextSlot();
  }

  public final int topicCount() {
    return topicTable.topicsBySlot().size();
  }

  public final int partitionCount() {
    return topicTable.partitionCount();
  }

  /** Returns another topic's name that equals {@code name} if periods count as underscores. */
  public final @Nullable String findCollidingTopicName(String name) {
    return topicTable.findCollidingName(name);
  }

  /** Returns the partitions that have a replica on {@code brokerId}, by topic and then index. */
  public final List<PartitionEntry> getPartitionsOfBroker(int brokerId) {
    return freezeTopics().listPartitions(brokerId);
  }

  /** Returns the partitions that match {@code condition}, by topic and then index. */
  public final List<PartitionEntry> getPartitions(PartitionCondition condition) {
    return freezeTopics().listPartitions(condition);
  }

  /** Returns the partitions of {@code brokerId} that match {@code condition}. */
  public final List<PartitionEntry> getPartitionsOfBroker(
      int brokerId, PartitionCondition condition) {
    return countPartitions(condition) == 0
        ? List.of()
        : freezeTopics().listPartitions(brokerId, condition);
  }

  /**
   * Returns ascending keys for {@link #findEntry} that include every partition of {@code
   * brokerIds}. They may repeat, and may include other partitions. Unlike a list of entries, they
   * retain no image.
   */
  public final long[] listPartitionKeys(int[] brokerIds) {
    return topicTable.listKeys(brokerIds);
  }

  /** Returns the ascending keys of the partitions that match {@code condition}. */
  public final long[] listPartitionKeys(PartitionCondition condition) {
    return topicTable.listKeys(condition);
  }

  /**
   * Returns the partition with {@code key}, or null if it has been deleted. The key must be from
   * this state or from one that it was built from.
   */
  public final @Nullable PartitionEntry findEntry(long key) {
    return topicTable.findEntry(key);
  }

  /**
   * Returns whether the partition with {@code key} exists and has a leader that matches {@code
   * filter}. Unlike {@link #findEntry}, it decodes nothing else.
   */
  public final boolean hasLeader(long key, IntPredicate filter) {
    Varints entry = topicTable.findEncodedPartition(key);
    int leaderId = entry == null ? Partition.NO_LEADER : PartitionEncoding.readLeader(entry);
    return leaderId != Partition.NO_LEADER && filter.test(leaderId);
  }

  /** Like {@link #hasLeader}, for any member of the ISR. */
  public final boolean hasIsrMember(long key, IntPredicate filter) {
    Varints entry = topicTable.findEncodedPartition(key);
    return entry != null && PartitionEncoding.hasIsrMember(entry, filter);
  }

  /** Returns a key for {@link #prefetchPartitions} only, since it may be that of another topic. */
  public final long findProbableKey(Uuid topicId, int index) {
    return TopicTable.createKey(topicTable.findProbableSlot(topicId), index);
  }

  /** Loads scattered partitions into the processor's cache, faster than their lookups would. */
  public final void prefetchPartitions(long[] keys) {
    for (int start = 0; start < keys.length; start += PartitionPrefetcher.BLOCK_KEY_COUNT) {
      topicTable.prefetchBlock(keys, start);
    }
  }

  public final int countPartitions(PartitionCondition condition) {
    return topicTable.countPartitions(condition);
  }

  public final int countPartitionsOfBroker(int brokerId) {
    return topicTable.countPartitions(brokerId);
  }
}
