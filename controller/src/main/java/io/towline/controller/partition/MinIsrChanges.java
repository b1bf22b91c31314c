package io.towline.controller.partition;

import static java.util.Objects.requireNonNull;

import io.towline.controller.election.ReplicaLists;
import io.towline.controller.election.UnlistedReplicas;
import io.towline.controller.operation.ChangeSet;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionCondition;
import io.towline.metadata.PartitionEntry;
import io.towline.metadata.PartitionKey;
import io.towline.metadata.Topic;
import io.towline.metadata.config.EffectiveConfigs;
import io.towline.metadata.config.TopicConfigs;
import io.towline.metadata.feature.Feature;
import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.ClearElrRecord;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.FeatureLevelRecord;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Handles each change of an effective minimum ISR. A replica outside the ISR is known to have every
 * committed record only while the leader and the controller apply the same minimum.
 */
public final class MinIsrChanges {
  private static final String ALL_TOPICS = "";

  /** Above this, one record clears every topic, so that the change fits one batch. */
  private static final int MAX_CLEARED_TOPIC_COUNT = 1_000;

  /** Bounds the entries of deleted topics. */
  private static final int MAX_TRACKED_TOPIC_COUNT = 10_000;

  private final ElectionRules rules;
  private final EffectiveConfigs configs;
  private final IntToLongFunction appliedOffsets;
  private final Runnable elrRestorer;

  /** The offsets of the changes after {@link #lastChangeOffset}, each of which is for one topic. */
  private final Map<Uuid, Long> changeOffsetsByTopicId = new HashMap<>();

  /** No other change has a higher offset. */
  private long lastChangeOffset;

  /**
   * Takes the source of the last metadata offset that each broker has applied, by broker id.
   *
   * @param elrRestorer queues a pass over the leaderless partitions, which writes their ELRs again
   */
  public MinIsrChanges(
      ElectionRules rules,
      EffectiveConfigs configs,
      IntToLongFunction appliedOffsets,
      Runnable elrRestorer) {
    this.elrRestorer = elrRestorer;
    this.rules = rules;
    this.configs = configs;
    this.appliedOffsets = appliedOffsets;
  }

  /** Begins a term as the active controller. Any record of {@code image} may be a change. */
  public void activate(MetadataView image) {
    recordChangeOfAllTopics(image);
  }

  /** Appends {@code records}. Each is handled before the next, which may hide its effect. */
  public void appendConfigRecords(ChangeSet changes, List<ConfigRecord> records) {
    boolean hasClearedElr = false;
    for (ConfigRecord record : records) {
      if (!record.name().equals(TopicConfigs.MIN_INSYNC_REPLICAS.name())
          || !changes.getImage().features().isElrEnabled()) {
        changes.append(record);
        continue;
      }
      String topicName =
          record.resourceType() == ConfigResource.TOPIC ? record.resourceName() : ALL_TOPICS;
      int previousValue = getMinIsr(changes.getImage(), topicName);
      changes.append(record);
      if (getMinIsr(changes.getImage(), topicName) != previousValue) {
        handleChange(changes, topicName);
        hasClearedElr = true;
      }
    }
    if (hasClearedElr && changes.getImage().countPartitions(PartitionCondition.LEADERLESS) > 0) {
      elrRestorer.run();
    }
  }

  /**
   * Appends {@code record}. Without the ELR feature, each broker has its own minimum and nothing
   * maintains the lists, so they are cleared when it is enabled or disabled.
   */
  public void appendFeatureRecord(ChangeSet changes, FeatureLevelRecord record) {
    boolean wasEnabled = changes.getImage().features().isElrEnabled();
    boolean togglesElr =
        record.name().equals(Feature.ELR.featureName())
            && wasEnabled != (record.featureLevel() > 0);
    // A ClearElrRecord is valid only while the feature is enabled.
    if (togglesElr && wasEnabled) {
      clearEligibility(changes, List.of(ALL_TOPICS), _ -> true, /* isElrValid= */ true);
    }
    changes.append(record);
    if (togglesElr && !wasEnabled) {
      clearEligibility(changes, List.of(ALL_TOPICS), _ -> true, /* isElrValid= */ false);
    }
    if (togglesElr) {
      recordChangeOfAllTopics(changes.getImage());
    }
  }

  /** Returns whether {@code brokerId} has reported that it applies the minimum of {@code topic}. */
  public boolean isAppliedBy(Topic topic, int brokerId) {
    return appliedOffsets.applyAsLong(brokerId)
        >= changeOffsetsByTopicId.getOrDefault(topic.id(), lastChangeOffset);
  }

  private void recordChangeOfAllTopics(MetadataView image) {
    changeOffsetsByTopicId.clear();
    lastChangeOffset = image.endOffset() - 1;
  }

  private int getMinIsr(MetadataView image, String topicName) {
    return configs.getTopicValue(image, topicName, TopicConfigs.MIN_INSYNC_REPLICAS);
  }

  private void handleChange(ChangeSet changes, String topicName) {
    MetadataView image = changes.getImage();
    Topic topic = image.getTopic(topicName);
    if (topic != null) {
      clearTopicEligibility(changes, topic);
      changeOffsetsByTopicId.put(topic.id(), image.endOffset() - 1);
      if (changeOffsetsByTopicId.size() > MAX_TRACKED_TOPIC_COUNT) {
        recordChangeOfAllTopics(image);
      }
      return;
    }
    var affectedNames = new TreeSet<String>();
    Iterator<PartitionEntry> entries = image.getPartitions(PartitionCondition.HAS_ELR).iterator();
    for (int slot = -1; entries.hasNext() && affectedNames.size() <= MAX_CLEARED_TOPIC_COUNT; ) {
      Topic next = entries.next().topic();
      if (next.slot() != slot && usesDefault(image, next.id())) {
        affectedNames.add(next.name());
      }
      slot = next.slot();
    }
    boolean clearsAll = affectedNames.size() > MAX_CLEARED_TOPIC_COUNT;
    clearEligibility(
        changes,
        clearsAll ? List.of(ALL_TOPICS) : List.copyOf(affectedNames),
        topicId -> clearsAll || usesDefault(image, topicId),
        /* isElrValid= */ true);
    recordChangeOfAllTopics(image);
  }

  private static boolean usesDefault(MetadataView image, Uuid topicId) {
    Topic topic = image.getTopic(topicId);
    return topic == null
        || !image
            .configs()
            .get(ConfigResource.ofTopic(topic.name()))
            .containsKey(TopicConfigs.MIN_INSYNC_REPLICAS.name());
  }

  /** Visits only {@code topic}, because one request can change thousands of topics. */
  private void clearTopicEligibility(ChangeSet changes, Topic topic) {
    List<PartitionEntry> entries =
        IntStream.range(0, topic.partitionCount())
            .mapToObj(index -> new PartitionEntry(topic, index, topic.requirePartition(index)))
            .toList();
    Map<PartitionKey, UnlistedReplicas> members =
        findKeptReplicas(entries.stream(), /* isElrValid= */ true);
    entries.forEach(entry -> rules.getUnverifiedReplicas().removePartition(PartitionKey.of(entry)));
    changes.recordVisits(entries.size());
    appendClearRecords(changes, List.of(topic.name()), members);
  }

  private void clearEligibility(
      ChangeSet changes, List<String> topicNames, Predicate<Uuid> isAffected, boolean isElrValid) {
    Map<PartitionKey, UnlistedReplicas> members =
        findKeptReplicas(
            changes.getImage().getPartitions(PartitionCondition.LEADERLESS).stream()
                .filter(entry -> isAffected.test(entry.topic().id())),
            isElrValid);
    rules.getUnverifiedReplicas().removeTopics(isAffected);
    appendClearRecords(changes, topicNames, members);
  }

  /**
   * A leaderless partition commits nothing under any minimum, so its replicas keep their status.
   */
  private Map<PartitionKey, UnlistedReplicas> findKeptReplicas(
      Stream<PartitionEntry> entries, boolean isElrValid) {
    var members = new HashMap<PartitionKey, UnlistedReplicas>();
    entries
        .filter(entry -> !entry.partition().hasLeader())
        .forEach(entry -> {
          var key = PartitionKey.of(entry);
          members.put(
              key,
              new UnlistedReplicas(
                  rules
                      .getUnlistedReplicas(entry)
                      .getCompleteReplicas(entry.partition(), isElrValid),
                  isElrValid ? listEligibleReplicas(key, entry.partition()) : BrokerIds.NONE));
        });
    return members;
  }

  private void appendClearRecords(
      ChangeSet changes, List<String> topicNames, Map<PartitionKey, UnlistedReplicas> members) {
    MetadataView image = changes.getImage();
    UnverifiedReplicas unverified = rules.getUnverifiedReplicas();
    topicNames.forEach(topicName -> changes.append(new ClearElrRecord(topicName)));
    members.forEach((key, kept) ->
        unverified.setReplicas(
            key, requireNonNull(image.getPartition(key.topicId(), key.index())), kept));
  }

  /**
   * Returns the eligible replicas of a leaderless partition without an ISR, its last leader first.
   */
  private int[] listEligibleReplicas(PartitionKey key, Partition partition) {
    if (partition.isr().length > 0) {
      return BrokerIds.NONE;
    }
    int[] eligibleIds =
        rules.getUnverifiedReplicas().getReplicas(key, partition).getEligibleReplicas(partition);
    return ReplicaLists.filter(
        ReplicaLists.union(partition.getDistinctLastKnownElr(), eligibleIds),
        brokerId -> BrokerIds.contains(eligibleIds, brokerId));
  }
}
