package io.towline.coordinator.consumer;

import io.towline.coordinator.record.GroupEpochValue;
import io.towline.coordinator.record.GroupKey;
import io.towline.coordinator.record.MemberKey;
import io.towline.coordinator.record.RecordType;
import io.towline.coordinator.record.TargetAssignmentValue;
import io.towline.coordinator.record.TargetEpochValue;
import io.towline.coordinator.shard.ShardContext;

/** Writes the state of one KIP-848 group to its shard's log. */
record GroupWriter(ShardContext context, String groupId) {
  void saveEpoch(int epoch, long metadataHash) {
    context.write(
        RecordType.GROUP_EPOCH, new GroupKey(groupId), new GroupEpochValue(epoch, metadataHash));
  }

  void saveTargetEpoch(int targetEpoch, long timestampMs) {
    context.write(
        RecordType.TARGET_EPOCH,
        new GroupKey(groupId),
        new TargetEpochValue(targetEpoch, timestampMs));
  }

  void deleteGroup() {
    context.write(RecordType.TARGET_EPOCH, new GroupKey(groupId), null);
    context.write(RecordType.PARTITION_METADATA, new GroupKey(groupId), null);
    context.write(RecordType.GROUP_EPOCH, new GroupKey(groupId), null);
  }

  void saveDescription(ConsumerMember member) {
    context.write(RecordType.MEMBER, new MemberKey(groupId, member.id), member.description);
  }

  void saveMember(ConsumerMember member) {
    saveDescription(member);
    saveTarget(member);
    saveAssignment(member);
  }

  void saveTarget(ConsumerMember member) {
    context.write(
        RecordType.TARGET_ASSIGNMENT,
        new MemberKey(groupId, member.id),
        new TargetAssignmentValue(PartitionSets.groupByTopic(member.target)));
  }

  void saveAssignment(ConsumerMember member) {
    context.write(
        RecordType.CURRENT_ASSIGNMENT,
        new MemberKey(groupId, member.id),
        member.assignment.toValue());
  }

  void deleteMember(ConsumerMember member) {
    var key = new MemberKey(groupId, member.id);
    context.write(RecordType.CURRENT_ASSIGNMENT, key, null);
    context.write(RecordType.TARGET_ASSIGNMENT, key, null);
    context.write(RecordType.MEMBER, key, null);
  }
}
