package io.towline.coordinator.record;

import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;

/** A share partition: one partition of a topic, as one share group consumes it. */
@Schema(flexibleSince = Schema.NEVER)
public record ShareKey(String groupId, Uuid topicId, int partition) {
  /** Returns the key of FindCoordinator, whose hash selects the partition of the state topic. */
  public String toCoordinatorKey() {
    return groupId + ":" + topicId + ":" + partition;
  }

  /** Returns whether {@code text} is the result of {@link #toCoordinatorKey} for some key. */
  public static boolean isCoordinatorKey(String text) {
    return text.matches("(?s).+:[A-Za-z0-9_-]{22}:[0-9]{1,10}");
  }
}
