package io.towline.metadata;

import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.PartitionChangeRecord;
import io.towline.protocol.metadata.PartitionRecord;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The state of one partition. Its arrays are shared and must not be modified.
 *
 * @param directories the log directory of each element of {@code replicas}
 * @param elr the eligible leader replicas
 * @param lastKnownElr can repeat an id; see {@link #countBlockedEpochs}
 * @param leader a broker id, or {@link #NO_LEADER}
 */
public record Partition(
    int[] replicas,
    List<Uuid> directories,
    int[] isr,
    int[] removingReplicas,
    int[] addingReplicas,
    int[] elr,
    int[] lastKnownElr,
    int leader,
    byte leaderRecoveryState,
    int leaderEpoch,
    int partitionEpoch) {
  public static final int NO_LEADER = -1;
  public static final byte RECOVERED = 0;
  public static final byte RECOVERING = 1;

  public Partition {
    if (directories.size() != replicas.length) {
      throw new ReplayException(
          "%d directories for replicas %s"
              .formatted(directories.size(), Arrays.toString(replicas)));
    }
    if (leaderRecoveryState != RECOVERED && leaderRecoveryState != RECOVERING) {
      throw new ReplayException("Undefined leaderRecoveryState " + leaderRecoveryState);
    }
  }

  static Partition fromRecord(PartitionRecord record) {
    int[] replicas = record.replicas();
    return new Partition(
        replicas,
        resolveDirectories(record.directories(), replicas),
        shareIfEqual(record.isr(), replicas),
        selectBrokerIds(record.removingReplicas(), BrokerIds.NONE),
        selectBrokerIds(record.addingReplicas(), BrokerIds.NONE),
        selectBrokerIds(record.eligibleLeaderReplicas(), BrokerIds.NONE),
        selectBrokerIds(record.lastKnownElr(), BrokerIds.NONE),
        record.leader(),
        record.leaderRecoveryState(),
        record.leaderEpoch(),
        record.partitionEpoch());
  }

  /** Returns the record that recreates this partition. Empty ELR lists are absent. */
  public PartitionRecord toRecord(Uuid topicId, int index) {
    return new PartitionRecord(
        index,
        topicId,
        replicas,
        isr,
        removingReplicas,
        addingReplicas,
        leader,
        leaderRecoveryState,
        leaderEpoch,
        partitionEpoch,
        directories,
        elr.length == 0 ? null : elr,
        lastKnownElr.length == 0 ? null : lastKnownElr);
  }

  /**
   * Caps {@code minInSyncReplicas} at the count of {@code replicas} that are not being added, so
   * that the start of a reassignment blocks no write.
   */
  public static int capMinIsr(int minInSyncReplicas, int[] replicas, int[] addingReplicas) {
    return Math.max(1, Math.min(minInSyncReplicas, replicas.length - addingReplicas.length));
  }

  /**
   * Returns the ISR size with which a Towline leader commits. A stock controller includes adding
   * replicas in its cap, and a replica that it keeps eligible must miss no commit.
   */
  public int getLeaderMinIsr(int minInSyncReplicas) {
    return capMinIsr(
        minInSyncReplicas, replicas, elr.length == 0 ? addingReplicas : BrokerIds.NONE);
  }

  /** Returns whether {@code isr} has every replica that a reassignment keeps, and there is one. */
  public static boolean isTargetInSync(int[] replicas, int[] removingReplicas, int[] isr) {
    boolean hasTarget = false;
    for (int brokerId : replicas) {
      if (!BrokerIds.contains(removingReplicas, brokerId)) {
        if (!BrokerIds.contains(isr, brokerId)) {
          return false;
        }
        hasTarget = true;
      }
    }
    return hasTarget;
  }

  public boolean hasLeader() {
    return leader != NO_LEADER;
  }

  public boolean hasPreferredLeader() {
    return replicas.length > 0 && leader == replicas[0];
  }

  public boolean hasReplica(int brokerId) {
    return BrokerIds.contains(replicas, brokerId);
  }

  public boolean isInIsr(int brokerId) {
    return BrokerIds.contains(isr, brokerId);
  }

  public boolean isReassigning() {
    return addingReplicas.length > 0 || removingReplicas.length > 0;
  }

  /** Returns whether a reassignment needs {@code brokerId} in the ISR for its next step. */
  public boolean isAwaitedByReassignment(int brokerId) {
    return BrokerIds.contains(addingReplicas(), brokerId)
        || (isReassigning()
            && !BrokerIds.contains(removingReplicas(), brokerId)
            && BrokerIds.containsAll(isr(), addingReplicas()));
  }

  /** Returns whether {@code elr} or {@code lastKnownElr} has a member. */
  public boolean hasElr() {
    return elr.length > 0 || lastKnownElr.length > 0;
  }

  /** Returns {@code lastKnownElr} without its repetitions. */
  public int[] getDistinctLastKnownElr() {
    return BrokerIds.hasDuplicates(lastKnownElr)
        ? Arrays.stream(lastKnownElr).distinct().toArray()
        : lastKnownElr;
  }

  /**
   * Returns how many leader epochs directly before that of a leaderless partition are known to have
   * committed nothing. A Towline controller repeats an id in {@code lastKnownElr} for each, since
   * stock's format has no field for the count. Every controller clears that list when it elects.
   */
  public int countBlockedEpochs() {
    return lastKnownElr.length - getDistinctLastKnownElr().length;
  }

  /** Returns the directory of the replica on {@code brokerId}, which must have one. */
  public Uuid getDirectory(int brokerId) {
    return directories.get(BrokerIds.indexOf(replicas, brokerId));
  }

  Partition merge(PartitionChangeRecord change) {
    int[] nextReplicas = selectBrokerIds(change.replicas(), replicas);
    boolean changesLeader = change.leader() != PartitionChangeRecord.NO_LEADER_CHANGE;
    return new Partition(
        nextReplicas,
        change.directories() == null && nextReplicas.length == replicas.length
            ? directories
            : resolveDirectories(
                Objects.requireNonNullElse(change.directories(), directories), nextReplicas),
        shareIfEqual(selectBrokerIds(change.isr(), isr), nextReplicas),
        selectBrokerIds(change.removingReplicas(), removingReplicas),
        selectBrokerIds(change.addingReplicas(), addingReplicas),
        selectBrokerIds(change.eligibleLeaderReplicas(), elr),
        selectBrokerIds(change.lastKnownElr(), lastKnownElr),
        changesLeader ? change.leader() : leader,
        change.leaderRecoveryState() == PartitionChangeRecord.NO_RECOVERY_STATE_CHANGE
            ? leaderRecoveryState
            : change.leaderRecoveryState(),
        changesLeader ? leaderEpoch + 1 : leaderEpoch,
        partitionEpoch + 1);
  }

  Partition clearElr() {
    return new Partition(
        replicas,
        directories,
        isr,
        removingReplicas,
        addingReplicas,
        BrokerIds.NONE,
        BrokerIds.NONE,
        leader,
        leaderRecoveryState,
        leaderEpoch,
        partitionEpoch + 1);
  }

  private static int[] selectBrokerIds(int @Nullable [] value, int[] fallback) {
    return value == null ? fallback : value.length == 0 ? BrokerIds.NONE : value;
  }

  private static int[] shareIfEqual(int[] isr, int[] replicas) {
    return Arrays.equals(isr, replicas) ? replicas : isr;
  }

  private static List<Uuid> resolveDirectories(List<Uuid> directories, int[] replicas) {
    // Records from before directory assignment carry none, however the replica count changes.
    return directories.size() != replicas.length
            && directories.stream().allMatch(DirectoryIds.MIGRATING::equals)
        ? Collections.nCopies(replicas.length, DirectoryIds.MIGRATING)
        : directories;
  }

  @Override
  public boolean equals(@Nullable Object object) {
    return object instanceof Partition other
        && partitionEpoch == other.partitionEpoch
        && leaderEpoch == other.leaderEpoch
        && leader == other.leader
        && leaderRecoveryState == other.leaderRecoveryState
        && Arrays.equals(replicas, other.replicas)
        && Arrays.equals(isr, other.isr)
        && Arrays.equals(removingReplicas, other.removingReplicas)
        && Arrays.equals(addingReplicas, other.addingReplicas)
        && Arrays.equals(elr, other.elr)
        && Arrays.equals(lastKnownElr, other.lastKnownElr)
        && directories.equals(other.directories);
  }

  @Override
  public int hashCode() {
    return Objects.hash(partitionEpoch, leaderEpoch, leader, Arrays.hashCode(replicas));
  }

  @Override
  public String toString() {
    return "Partition[replicas=%s, isr=%s, removing=%s, adding=%s, elr=%s, lastKnownElr=%s, leader=%d, leaderRecoveryState=%d, leaderEpoch=%d, partitionEpoch=%d, directories=%s]"
        .formatted(
            Arrays.toString(replicas),
            Arrays.toString(isr),
            Arrays.toString(removingReplicas),
            Arrays.toString(addingReplicas),
            Arrays.toString(elr),
            Arrays.toString(lastKnownElr),
            leader,
            leaderRecoveryState,
            leaderEpoch,
            partitionEpoch,
            directories);
  }
}
