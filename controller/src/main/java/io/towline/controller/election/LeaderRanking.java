package io.towline.controller.election;

import io.towline.metadata.Broker;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionEntry;
import io.towline.metadata.Topic;
import io.towline.metadata.TopicNames;
import io.towline.protocol.extension.IncarnationIds;
import java.util.function.IntPredicate;

/** The order of one partition's candidates, which every election uses. */
public record LeaderRanking(ElectionInputs inputs, MetadataView image, PartitionEntry entry) {
  /**
   * Returns whether {@code brokerId} would be a stock transaction coordinator, which can break the
   * atomicity of transactions. Other topics have no such rank, because it would put all leaderships
   * on the first Towline brokers.
   */
  public static boolean isStockCoordinator(MetadataView image, Topic topic, int brokerId) {
    Broker broker =
        topic.name().equals(TopicNames.TRANSACTION_STATE) ? image.getBroker(brokerId) : null;
    return broker != null && !IncarnationIds.isFromTowline(broker.incarnationId());
  }

  /** Compares the responsiveness, then {@link #isStockCoordinator}, and then the free space. */
  public boolean isWorseLeader(int brokerId, int otherId) {
    if (inputs.isLessResponsive(brokerId, otherId)) {
      return true;
    }
    boolean isStock = isStockCoordinator(image, entry.topic(), brokerId);
    boolean isWorse =
        isStock == isStockCoordinator(image, entry.topic(), otherId)
            ? inputs.isFull(image, entry.partition(), brokerId)
                && !inputs.isFull(image, entry.partition(), otherId)
            : isStock;
    return isWorse && !inputs.isLessResponsive(otherId, brokerId);
  }

  /** Returns the best candidate among {@code replicas}, the first of equal ones, or -1. */
  public int findBestLeader(int[] replicas, IntPredicate isCandidate) {
    int leaderId = Partition.NO_LEADER;
    for (int brokerId : replicas) {
      if ((leaderId == Partition.NO_LEADER || isWorseLeader(leaderId, brokerId))
          && isCandidate.test(brokerId)) {
        leaderId = brokerId;
      }
    }
    return leaderId;
  }
}
