package io.towline.controller.partition;

import io.towline.controller.operation.ChangeSet;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.MetadataView;
import io.towline.metadata.PartitionCondition;
import io.towline.metadata.PartitionEntry;
import io.towline.protocol.Uuid;
import java.util.List;

/** The partition changes that follow from a change of a broker's state, and the periodic ones. */
public final class LeaderElections {
  private static final int MAX_RECORDS_PER_STEP = 1_000;

  private final ElectionRules rules;

  public LeaderElections(ElectionRules rules) {
    this.rules = rules;
  }

  public static boolean leadsAnyPartition(MetadataView image, int brokerId) {
    return image.getPartitionsOfBroker(brokerId).stream()
        .anyMatch(entry -> entry.partition().leader() == brokerId);
  }

  /**
   * Takes {@code brokerId} out of every ISR and replaces it as leader.
   *
   * @param departingIds the brokers, this one included, that the same operation deactivates
   */
  public void removeFromIsrs(ChangeSet changes, int brokerId, int[] departingIds) {
    for (PartitionEntry entry : changes.getImage().getPartitionsOfBroker(brokerId)) {
      if (entry.partition().isInIsr(brokerId)) {
        new PartitionChange(rules, changes, entry)
            .removeBroker(brokerId)
            .setDepartingBrokers(departingIds)
            .append(Election.CONFIGURED);
      }
    }
  }

  /** Takes a broker that may have lost records out of every ISR and every ELR. */
  public void removeFromIsrsAndElrs(ChangeSet changes, int brokerId) {
    for (PartitionEntry entry : changes.getImage().getPartitionsOfBroker(brokerId)) {
      if (entry.partition().isInIsr(brokerId)
          || BrokerIds.contains(entry.partition().elr(), brokerId)) {
        new PartitionChange(rules, changes, entry)
            .removeBroker(brokerId)
            .setUntrustedBroker(brokerId)
            .append(Election.CONFIGURED);
      }
    }
  }

  /** Takes the replicas of {@code brokerId} in {@code directoryIds} out of their ISRs. */
  public void removeOfflineReplicas(ChangeSet changes, int brokerId, List<Uuid> directoryIds) {
    for (PartitionEntry entry : changes.getImage().getPartitionsOfBroker(brokerId)) {
      if (entry.partition().isInIsr(brokerId)
          && directoryIds.contains(entry.partition().getDirectory(brokerId))) {
        new PartitionChange(rules, changes, entry)
            .removeBroker(brokerId)
            .append(Election.CONFIGURED);
      }
    }
  }

  /** Elects for the leaderless partitions of a broker that has just been unfenced. */
  public void electAfterUnfencing(ChangeSet changes, int brokerId) {
    for (PartitionEntry entry : changes.getImage().getPartitionsOfBroker(brokerId)) {
      if (!entry.partition().hasLeader()) {
        new PartitionChange(rules, changes, entry).append(Election.CONFIGURED);
      }
    }
  }

  /** Elects for some leaderless partitions, and returns whether more may remain. */
  public boolean electMissingLeaders(ChangeSet changes) {
    return runElectionStep(changes, PartitionCondition.LEADERLESS, Election.CONFIGURED);
  }

  /** Returns some partitions to their first replica, and returns whether more may remain. */
  public boolean electPreferredLeaders(ChangeSet changes) {
    return runElectionStep(changes, PartitionCondition.NOT_ON_PREFERRED_LEADER, Election.PREFERRED);
  }

  private boolean runElectionStep(
      ChangeSet changes, PartitionCondition condition, Election election) {
    for (PartitionEntry entry : changes.getImage().getPartitions(condition)) {
      if (changes.getRecordCount() >= MAX_RECORDS_PER_STEP) {
        return true;
      }
      new PartitionChange(rules, changes, entry).append(election);
    }
    return false;
  }
}
