package io.towline.controller.partition;

import io.towline.controller.election.LeaderRanking;
import io.towline.controller.election.MoveCause;
import io.towline.controller.election.PartitionEvent;
import io.towline.controller.election.ReplicaLists;
import io.towline.controller.operation.ChangeSet;
import io.towline.metadata.Broker;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.Configs;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionEntry;
import io.towline.metadata.Topic;
import io.towline.metadata.config.TopicConfigs;
import io.towline.node.Responsiveness;
import io.towline.protocol.extension.IncarnationIds;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The partition changes that follow from a suspicion. Each is a clean election or an ISR change
 * above the minimum, so a wrong suspicion costs no record and no availability.
 */
public final class SuspectPartitions {
  private final ElectionRules rules;
  private final Suspects suspects;

  public SuspectPartitions(ElectionRules rules, Suspects suspects) {
    this.rules = rules;
    this.suspects = suspects;
  }

  /**
   * Returns the change that replaces suspects as the leader and as ISR members, or null if none is
   * possible.
   *
   * @param isReplaceable whether a broker is a suspect whose lease has ended
   */
  public PartitionEvent.@Nullable MoveLeader planExclusion(
      MetadataView image, PartitionEntry entry, IntPredicate isReplaceable) {
    Partition partition = entry.partition();
    if (!partition.hasLeader()) {
      return null;
    }
    int leaderId =
        isReplaceable.test(partition.leader()) ? findBestLeader(image, entry) : partition.leader();
    int[] isr = partition.isr();
    for (int brokerId : partition.isr()) {
      if (brokerId != leaderId
          && isReplaceable.test(brokerId)
          && isExcluded(image, entry.topic(), partition, leaderId, brokerId)) {
        isr = ReplicaLists.remove(isr, brokerId);
      }
    }
    return leaderId == partition.leader() && isr.length == partition.isr().length
        ? null
        : new PartitionEvent.MoveLeader(
            leaderId,
            isr,
            leaderId == partition.leader() ? MoveCause.OPTIONAL : MoveCause.EXPIRED_LEASE);
  }

  /** Appends the result of {@link #planExclusion}, and returns the partition's next state. */
  public Partition excludeSuspects(
      ChangeSet changes, PartitionEntry entry, IntPredicate isReplaceable) {
    PartitionEvent event = planExclusion(changes.getImage(), entry, isReplaceable);
    return event == null
        ? entry.partition()
        : PartitionWriter.applyEvent(rules, changes, entry, event);
  }

  /** Returns {@code entry} to {@code brokerId}. The result is null unless that is electable. */
  public PartitionWriter.@Nullable Outcome tryElectLeader(
      ChangeSet changes, PartitionEntry entry, int brokerId) {
    if (!isElectable(changes.getImage(), entry.partition(), brokerId)) {
      return null;
    }
    var event =
        new PartitionEvent.MoveLeader(brokerId, entry.partition().isr(), MoveCause.OPTIONAL);
    return PartitionWriter.applyElection(rules, changes, entry, event);
  }

  /**
   * Reports a leader's valid proposal of {@code isr} to the failure detector, and returns false if
   * it adds a suspect that the partition does not need.
   */
  boolean checkProposal(ChangeSet changes, Topic topic, Partition partition, int[] isr) {
    int leaderId = partition.leader();
    for (int brokerId : partition.isr()) {
      if (!BrokerIds.contains(isr, brokerId)) {
        suspects.recordRemoval(brokerId, leaderId, changes.getMonotonicMs());
      }
    }
    boolean isAllowed = true;
    for (int brokerId : isr) {
      if (!partition.isInIsr(brokerId)) {
        suspects.recordProposedAddition(
            brokerId, leaderId, !partition.isReassigning(), changes.getMonotonicMs());
        isAllowed &= !isExcluded(changes.getImage(), topic, partition, leaderId, brokerId);
      }
    }
    return isAllowed;
  }

  private boolean isExcluded(
      MetadataView image, Topic topic, Partition partition, int leaderId, int brokerId) {
    Responsiveness state = suspects.getResponsiveness(brokerId);
    if (state == Responsiveness.NORMAL
        || (state == Responsiveness.SLOW && partition.isAwaitedByReassignment(brokerId))) {
      return false;
    }
    // A stock leader's high watermark waits for an unfenced replica also outside the ISR.
    Broker leader = image.getBroker(leaderId);
    return leader != null
        && IncarnationIds.isFromTowline(leader.incarnationId())
        && isMinIsrKnown(image, topic, leaderId)
        && isElectable(image, partition, leaderId)
        && state.isExcludedFrom(
            image,
            brokerId,
            partition.isr(),
            rules.getMinIsr(image, topic),
            suspects::getResponsiveness);
  }

  /**
   * Without the ELR feature a leader may have a minimum of its own, and then removes members
   * itself.
   */
  private static boolean isMinIsrKnown(MetadataView image, Topic topic, int leaderId) {
    String key = TopicConfigs.MIN_INSYNC_REPLICAS.name();
    Configs configs = image.configs();
    return image.features().isElrEnabled()
        || configs.get(ConfigResource.ofTopic(topic.name())).containsKey(key)
        || (configs.get(ConfigResource.CLUSTER_DEFAULT).containsKey(key)
            && !configs.get(ConfigResource.ofBroker(leaderId)).containsKey(key));
  }

  /** Returns the best ISR member that responds better than the leader, or else the leader. */
  private int findBestLeader(MetadataView image, PartitionEntry entry) {
    Partition partition = entry.partition();
    int leaderId = partition.leader();
    int minIsrSize = Math.min(rules.getMinIsr(image, entry.topic()), partition.replicas().length);
    if (partition.isr().length < minIsrSize) {
      // Nothing commits here, so the leader acknowledges acks=1 without its lease.
      return leaderId;
    }
    int successorId =
        new LeaderRanking(rules, image, entry)
            .findBestLeader(
                partition.replicas(),
                id -> rules.isLessResponsive(leaderId, id) && isElectable(image, partition, id));
    return successorId == Partition.NO_LEADER ? leaderId : successorId;
  }

  static boolean isElectable(MetadataView image, Partition partition, int brokerId) {
    Broker broker = image.getBroker(brokerId);
    return partition.isInIsr(brokerId)
        && broker != null
        && broker.canLeadReplica(partition.getDirectory(brokerId));
  }
}
