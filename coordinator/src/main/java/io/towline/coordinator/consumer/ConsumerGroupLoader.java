package io.towline.coordinator.consumer;

import io.towline.coordinator.record.LatestRecords;
import io.towline.coordinator.record.MemberKey;
import io.towline.coordinator.record.MemberValue;
import io.towline.coordinator.record.MemberValueBuilder;
import io.towline.coordinator.record.RecordType;
import io.towline.coordinator.shard.ShardContext;
import java.util.Map;
import java.util.TreeMap;

/** Rebuilds the KIP-848 groups of a shard from the records that {@link GroupWriter} wrote. */
public final class ConsumerGroupLoader {
  private final ShardContext context;
  private final Map<String, ConsumerGroup> groups = new TreeMap<>();

  private ConsumerGroupLoader(ShardContext context) {
    this.context = context;
  }

  /** Restores the groups in {@code records}, whose members get a full session to return. */
  public static Map<String, ConsumerGroup> restoreAll(ShardContext context, LatestRecords records) {
    var loader = new ConsumerGroupLoader(context);
    loader.applyRecords(records);
    loader.groups.values().forEach(ConsumerGroup::activateMembers);
    return loader.groups;
  }

  private void applyRecords(LatestRecords records) {
    records.forEach(
        RecordType.GROUP_EPOCH, (key, value) -> getGroup(key.groupId()).restoreEpoch(value));
    records.forEach(
        RecordType.TARGET_EPOCH, (key, value) -> getGroup(key.groupId()).restoreTargetEpoch(value));
    records.forEach(
        RecordType.REGEX,
        (key, value) -> getGroup(key.groupId()).regexes.restore(key.name(), value));
    records.forEach(RecordType.MEMBER, this::restoreDescription);
    records.forEach(
        RecordType.TARGET_ASSIGNMENT,
        (key, value) -> getMember(key).target = PartitionSets.flatten(value.topicPartitions()));
    records.forEach(
        RecordType.CURRENT_ASSIGNMENT, (key, value) -> getMember(key).assignment.restore(value));
  }

  private void restoreDescription(MemberKey key, MemberValue stored) {
    ConsumerGroup group = getGroup(key.groupId());
    ConsumerMember member = getMember(key);
    if (stored.classic() == null || !stored.classic().protocols().isEmpty()) {
      group.setDescription(member, stored);
      return;
    }
    // Releases up to 0.2.0 omitted the tag of a null value, which stock needs.
    group.setDescription(member, new MemberValueBuilder(stored).setClassic(null).build());
    context.runWhenWritable(() -> {
      if (member.equals(group.members.find(member.id, null))) {
        group.writer.saveDescription(member);
      }
    });
  }

  private ConsumerGroup getGroup(String groupId) {
    return groups.computeIfAbsent(groupId, _ -> new ConsumerGroup(context, groupId));
  }

  private ConsumerMember getMember(MemberKey key) {
    return getGroup(key.groupId()).getOrAddMember(key.name());
  }
}
