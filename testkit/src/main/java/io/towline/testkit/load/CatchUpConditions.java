package io.towline.testkit.load;

import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartitionInfo;

/** What the voters and the replicas must reach once the faults have ended. */
final class CatchUpConditions {
  private CatchUpConditions() {}

  /** Returns whether every controller is a voter whose log has reached {@code highWatermark}. */
  static boolean haveVotersReached(
      long highWatermark, Set<Integer> controllerIds, Map<Integer, Long> endOffsetsByVoter) {
    return controllerIds.stream()
        .allMatch(id -> endOffsetsByVoter.getOrDefault(id, Long.MIN_VALUE) >= highWatermark);
  }

  /** Returns whether {@code partition} is not being reassigned and has every replica in sync. */
  static boolean isFullyReplicated(TopicPartitionInfo partition) {
    return partition.replicas().size() == DataTopics.REPLICATION_FACTOR
        && partition.isr().size() == DataTopics.REPLICATION_FACTOR;
  }
}
