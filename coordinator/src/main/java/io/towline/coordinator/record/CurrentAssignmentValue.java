package io.towline.coordinator.record;

import io.towline.protocol.Field;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The partitions that one member holds on the way to its target. */
@Schema(flexibleSince = 0)
public record CurrentAssignmentValue(
    int memberEpoch,
    int previousMemberEpoch,
    byte state,
    List<Topic> assignedPartitions,
    List<Topic> partitionsPendingRevocation) {
  /** Partitions of one topic, and the member epoch at which each was assigned. */
  public record Topic(
      Uuid topicId,
      int[] partitions,
      @Field(tag = 0, defaultValue = "null") int @Nullable [] assignmentEpochs) {}
}
