package io.towline.coordinator.record;

import io.towline.protocol.Schema;
import io.towline.protocol.message.group.TopicPartitions;
import java.util.List;

/** The partitions that a member of a share group was last given. */
@Schema(flexibleSince = 0)
public record ShareAssignmentValue(
    int memberEpoch,
    int previousMemberEpoch,
    byte state,
    List<TopicPartitions> assignedPartitions) {}
