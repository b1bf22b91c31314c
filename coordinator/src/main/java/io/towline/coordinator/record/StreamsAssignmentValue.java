package io.towline.coordinator.record;

import io.towline.protocol.Field;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The tasks that one member holds on the way to its target. */
@Schema(flexibleSince = 0)
public record StreamsAssignmentValue(
    int memberEpoch,
    int previousMemberEpoch,
    byte state,
    List<Tasks> activeTasks,
    List<Tasks> standbyTasks,
    List<Tasks> warmupTasks,
    List<Tasks> revokingActiveTasks,
    List<Tasks> revokingStandbyTasks,
    List<Tasks> revokingWarmupTasks) {
  /**
   * Tasks of one subtopology and, if they are active, the member epoch at which each was assigned.
   */
  public record Tasks(
      String subtopologyId,
      int[] partitions,
      @Field(tag = 0, defaultValue = "null") int @Nullable [] assignmentEpochs) {}
}
