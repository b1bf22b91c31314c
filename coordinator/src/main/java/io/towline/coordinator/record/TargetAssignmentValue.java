package io.towline.coordinator.record;

import io.towline.protocol.Schema;
import io.towline.protocol.message.group.TopicPartitions;
import java.util.List;

/** The partitions that one member should end up with. */
@Schema(flexibleSince = 0)
public record TargetAssignmentValue(List<TopicPartitions> topicPartitions) {}
