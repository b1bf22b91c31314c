package io.towline.controller.balance.plan;

import io.towline.controller.balance.load.BrokerLoad;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Topic;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.balance.BrokerRole;
import io.towline.protocol.extension.balance.MoveReason;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;

/**
 * Everything on which a plan depends. No component may change afterwards.
 *
 * @param loads the latest sample of each broker that has one
 * @param roles by broker id
 * @param unregisteredRole the role of a replica's broker that {@code roles} lacks
 * @param exemptBrokerIds the brokers that keep their leaderships unless a repair needs them
 * @param replicationFactors the requested factors, by topic id
 * @param manualPartitions selects the indexes in a topic that only a drain or a repair may move
 * @param maxDiskPercent the usage up to which balancing fills a broker's disks
 */
public record PlanInput(
    MetadataImage image,
    Map<Integer, BrokerLoad> loads,
    Map<Integer, BrokerRole> roles,
    BrokerRole unregisteredRole,
    Set<Integer> exemptBrokerIds,
    Map<Uuid, Integer> replicationFactors,
    Function<Topic, IntPredicate> manualPartitions,
    Set<Goal> goals,
    int maxDiskPercent) {

  /** What a plan does besides evacuating brokers and changing replication factors. */
  public enum Goal {
    REPAIR_DISKS,
    REPAIR_RACKS,
    BALANCE_REPLICAS,
    BALANCE_LEADERS,
    /** Lets balancing copy between a stock and a Towline broker. */
    MIX_BROKER_KINDS
  }

  /** Returns the usage above which a broker's disks are repaired. */
  public static int getFillingPercent(int maxDiskPercent) {
    return maxDiskPercent + (100 - maxDiskPercent) / 4;
  }

  /** Returns the indexes of the volumes whose replicas must move to other brokers. */
  public static int[] listOverflowingVolumes(BrokerLoad load, int maxDiskPercent) {
    return load.volumes().listOverflowing(getFillingPercent(maxDiskPercent), maxDiskPercent);
  }

  /** Returns the usage up to which a move for {@code reason} fills a volume. */
  public static int getLimitPercent(MoveReason reason, int maxDiskPercent) {
    return reason == MoveReason.REBUILD || reason == MoveReason.DRAIN
        ? getEvacuationPercent(maxDiskPercent)
        : maxDiskPercent;
  }

  /** Returns the usage up to which a drain or a rebuild fills a broker's disks. */
  public static int getEvacuationPercent(int maxDiskPercent) {
    return maxDiskPercent + (100 - maxDiskPercent) / 2;
  }
}
