package io.towline.coordinator.record;

import io.towline.protocol.Field;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The body of a classic consumer's assignment, which follows an int16 version. */
@Schema(maxVersion = 3, flexibleSince = Schema.NEVER)
public record ConsumerAssignment(
    List<Topic> assignedPartitions, @Field(defaultValue = "null") byte @Nullable [] userData) {
  /** Partitions of one topic. */
  public record Topic(String topic, int[] partitions) {}
}
