package io.towline.controller.partition;

import io.towline.controller.election.PartitionEvent;
import io.towline.controller.election.ReplicaLists;
import io.towline.controller.operation.ChangeSet;
import io.towline.metadata.Broker;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.Configs;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionCondition;
import io.towline.metadata.PartitionEntry;
import io.towline.metadata.Topic;
import io.towline.metadata.config.TopicConfigs;
import io.towline.node.PeerCapabilities;
import io.towline.node.Responsiveness;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.IncarnationIds;
import java.util.Iterator;
import java.util.Set;

/**
 * The partition changes that follow from a suspicion. Each is a clean election or an ISR change
 * above the minimum, so a wrong suspicion costs no record and no availability.
 */
public final class SuspectPartitions {
  /**
   * A partition whose leadership was taken from a suspected or fenced broker.
   *
   * @param preferredLeaderId its first replica at that time
   */
  public record MovedLeadership(Uuid topicId, int index, int preferredLeaderId) {}

  private final ElectionRules rules;
  private final Suspects suspects;

  public SuspectPartitions(ElectionRules rules, Suspects suspects) {
    this.rules = rules;
    this.suspects = suspects;
  }

  /** Replaces {@code brokerId} as leader and ISR member, and adds what it led to {@code moved}. */
  public void excludeBroker(ChangeSet changes, int brokerId, Set<MovedLeadership> moved) {
    MetadataView image = changes.getImage();
    for (PartitionEntry entry : image.getPartitionsOfBroker(brokerId)) {
      Partition partition = entry.partition();
      if (!partition.isInIsr(brokerId) || !partition.hasLeader()) {
        continue;
      }
      int leaderId =
          partition.leader() == brokerId ? findBestLeader(image, entry) : partition.leader();
      boolean isExcluded = isExcluded(image, entry.topic(), partition, leaderId, brokerId);
      if (leaderId != partition.leader()) {
        moved.add(new MovedLeadership(entry.topic().id(), entry.index(), partition.replicas()[0]));
      } else if (!isExcluded) {
        continue;
      }
      int[] isr = isExcluded ? ReplicaLists.remove(partition.isr(), brokerId) : partition.isr();
      appendChange(changes, entry, leaderId, isr);
    }
  }

  /** Adds to {@code moved} the partitions that prefer {@code brokerId} but have another leader. */
  public static void addPreferredLeaderships(
      MetadataView image, int brokerId, Set<MovedLeadership> moved) {
    if (image.countPartitions(PartitionCondition.NOT_ON_PREFERRED_LEADER) == 0) {
      return;
    }
    for (PartitionEntry entry : image.getPartitionsOfBroker(brokerId)) {
      if (entry.partition().replicas()[0] == brokerId && !entry.partition().hasPreferredLeader()) {
        moved.add(new MovedLeadership(entry.topic().id(), entry.index(), brokerId));
      }
    }
  }

  /**
   * Elects {@code brokerId} for up to {@code maxCount} of {@code moved}, and keeps in that set only
   * the partitions that are still to be returned.
   */
  public void restoreLeaderships(
      ChangeSet changes, int brokerId, Set<MovedLeadership> moved, int maxCount) {
    MetadataView image = changes.getImage();
    int recordLimit = changes.getRecordCount() + maxCount;
    Iterator<MovedLeadership> iterator = moved.iterator();
    while (iterator.hasNext() && changes.getRecordCount() < recordLimit) {
      MovedLeadership next = iterator.next();
      Topic topic = image.getTopic(next.topicId());
      Partition partition = topic == null ? null : topic.getPartition(next.index());
      if (topic == null
          || partition == null
          || !partition.hasReplica(brokerId)
          || partition.replicas()[0] != next.preferredLeaderId()
          || partition.hasPreferredLeader()) {
        // A return must not undo an operator's reassignment or election.
        iterator.remove();
      } else if (isElectable(image, partition, brokerId)) {
        var entry = new PartitionEntry(topic, next.index(), partition);
        appendChange(changes, entry, brokerId, partition.isr());
        iterator.remove();
      }
    }
  }

  /**
   * Reports a leader's valid proposal of {@code isr} to the failure detector, and returns false if
   * it adds a suspect that the partition does not need.
   */
  boolean reviewProposal(ChangeSet changes, Topic topic, Partition partition, int[] isr) {
    int leaderId = partition.leader();
    for (int brokerId : partition.isr()) {
      if (!BrokerIds.contains(isr, brokerId)) {
        suspects.recordRemoval(brokerId, leaderId, changes.getMonotonicMs());
      }
    }
    boolean isAllowed = true;
    for (int brokerId : isr) {
      if (!partition.isInIsr(brokerId)) {
        suspects.recordProposedAddition(brokerId, leaderId, changes.getMonotonicMs());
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
        // A 0.2.0 leader changes its ISR itself. Refusing its expansion raises the partition epoch,
        // upon which it proposes again without a backoff.
        && (leaderId != partition.leader() || PeerCapabilities.supportsHandover(leader))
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

  /** Returns the first ISR member that responds best, or the current leader if none is better. */
  private int findBestLeader(MetadataView image, PartitionEntry entry) {
    Partition partition = entry.partition();
    int leaderId = partition.leader();
    int minIsrSize = Math.min(rules.getMinIsr(image, entry.topic()), partition.replicas().length);
    if (partition.isr().length < minIsrSize) {
      // Nothing commits here, so the leader acknowledges acks=1 without its lease.
      return leaderId;
    }
    for (int brokerId : partition.replicas()) {
      if (suspects.getResponsiveness(brokerId).isBetterThan(suspects.getResponsiveness(leaderId))
          && isElectable(image, partition, brokerId)) {
        leaderId = brokerId;
      }
    }
    return leaderId;
  }

  private static boolean isElectable(MetadataView image, Partition partition, int brokerId) {
    Broker broker = image.getBroker(brokerId);
    return partition.isInIsr(brokerId)
        && broker != null
        && broker.canLeadReplica(partition.getDirectory(brokerId));
  }

  private void appendChange(ChangeSet changes, PartitionEntry entry, int leaderId, int[] isr) {
    PartitionWriter.applyEvent(rules, changes, entry, new PartitionEvent.MoveLeader(leaderId, isr));
  }
}
