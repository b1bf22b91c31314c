package io.towline.coordinator.consumer;

import io.towline.coordinator.record.CurrentAssignmentValue;
import io.towline.coordinator.shard.MemberEpochs;
import io.towline.metadata.PartitionKey;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What one member holds on the way to its target. A member first gives up what it must, at its old
 * epoch. Then it takes the new epoch, and gets each new partition once no other member holds it.
 */
final class MemberAssignment {
  // The values of the state in the record.
  private static final byte STABLE = 0;
  private static final byte REVOKING = 1;
  private static final byte AWAITING_RELEASE = 2;

  /**
   * Added to the stored assignment epoch of a regained partition. Stock takes the sum for a future
   * epoch, and so admits that partition's commits only at the member's current epoch.
   */
  private static final int REGAINED_FLAG = 1 << 30;

  /** The partitions that any member of the group holds or has not yet confirmed giving up. */
  private final Set<PartitionKey> heldInGroup;

  /** Each partition with the member epoch at which it was assigned. */
  private final SortedMap<PartitionKey, Integer> assigned = new TreeMap<>();

  private final SortedMap<PartitionKey, Integer> revoking = new TreeMap<>();

  /** The held partitions that are marked for {@link RegainedPartitions}. */
  private final Set<PartitionKey> regained = new HashSet<>();

  /**
   * The partitions whose offsets the member has fetched under its id, including those that it has
   * released since its latest fetch.
   */
  private final Set<PartitionKey> fetched = new HashSet<>();

  /** Whether the member has rejoined after its removal, and its application may not know that. */
  private boolean hasUnnoticedExpiry;

  final MemberEpochs memberEpochs = new MemberEpochs(0);
  private boolean isAwaitingRelease;

  MemberAssignment(Set<PartitionKey> heldInGroup) {
    this.heldInGroup = heldInGroup;
  }

  void restore(CurrentAssignmentValue stored) {
    memberEpochs.reset(stored.memberEpoch(), stored.previousMemberEpoch());
    isAwaitingRelease = stored.state() != STABLE;
    restorePartitions(stored.assignedPartitions(), assigned);
    restorePartitions(stored.partitionsPendingRevocation(), revoking);
  }

  CurrentAssignmentValue toValue() {
    byte state = isRevoking() ? REVOKING : isAwaitingRelease ? AWAITING_RELEASE : STABLE;
    return new CurrentAssignmentValue(
        getEpoch(), memberEpochs.getPrevious(), state, toTopics(assigned), toTopics(revoking));
  }

  int getEpoch() {
    return memberEpochs.getCurrent();
  }

  /** Returns the partitions that the member may consume: assigned ones and those to be revoked. */
  Set<PartitionKey> listHeld() {
    var held = new TreeSet<>(assigned.keySet());
    held.addAll(revoking.keySet());
    return held;
  }

  Set<PartitionKey> getAssigned() {
    return assigned.keySet();
  }

  Set<PartitionKey> getRegained() {
    return regained;
  }

  /**
   * Marks the partitions of a rejoined member, and those that it gains until {@link
   * #clearRegained}.
   */
  void markAllRegained() {
    hasUnnoticedExpiry = true;
    regained.addAll(assigned.keySet());
  }

  /** Returns whether any of {@code partitions} was marked. */
  boolean clearRegained(Set<PartitionKey> partitions) {
    boolean hasChanged = regained.removeAll(partitions);
    hasUnnoticedExpiry &= !hasChanged;
    return hasChanged;
  }

  /** Records a fetch of the offsets of {@code partitions} under the member's id. */
  void recordFetch(Set<PartitionKey> partitions) {
    fetched.addAll(partitions);
    fetched.removeIf(partition -> !holdsPartition(partition));
  }

  boolean isRevoking() {
    return !revoking.isEmpty();
  }

  boolean isReconciled(int targetEpoch) {
    return getEpoch() == targetEpoch && !isRevoking() && !isAwaitingRelease;
  }

  /** Returns whether the member has a partition to give up or one that it could now take. */
  boolean canProgress(int targetEpoch, Set<PartitionKey> target) {
    return getEpoch() != targetEpoch
        || isRevoking()
        || (isAwaitingRelease && !heldInGroup.containsAll(target));
  }

  /**
   * Returns whether a heartbeat may carry {@code claimedEpoch}. An earlier epoch is accepted from a
   * member that missed a response, unless it owns something that it should not.
   */
  boolean acceptsEpoch(int claimedEpoch, @Nullable Set<PartitionKey> owned) {
    return claimedEpoch == getEpoch()
        || (memberEpochs.isAfterMissedResponse(claimedEpoch)
            && owned != null
            && owned.stream().allMatch(this::holdsPartition));
  }

  boolean holdsPartition(PartitionKey partition) {
    return assigned.containsKey(partition) || revoking.containsKey(partition);
  }

  /** Returns whether the member has held {@code partition} without interruption since an epoch. */
  boolean hasHeldSince(PartitionKey partition, int claimedEpoch) {
    return assigned.getOrDefault(partition, revoking.getOrDefault(partition, Integer.MAX_VALUE))
        <= claimedEpoch;
  }

  /**
   * Takes the next step toward {@code target}, and returns whether anything changed.
   *
   * @param owned what the member reports that it consumes, or null if it did not say
   */
  boolean reconcile(int targetEpoch, Set<PartitionKey> target, @Nullable Set<PartitionKey> owned) {
    if (isReconciled(targetEpoch) || mayStillConsume(owned)) {
      return false;
    }
    boolean hasChanged = releaseRevoked();
    for (PartitionKey partition : List.copyOf(assigned.keySet())) {
      if (!target.contains(partition)) {
        revoking.put(partition, Objects.requireNonNull(assigned.remove(partition)));
      }
    }
    if (mayStillConsume(owned)) {
      return true;
    }
    hasChanged |= releaseRevoked();
    hasChanged |= memberEpochs.advanceTo(targetEpoch);
    for (PartitionKey partition : target) {
      if (heldInGroup.add(partition)) {
        assigned.put(partition, getEpoch());
        if (fetched.remove(partition) || hasUnnoticedExpiry) {
          regained.add(partition);
        }
        hasChanged = true;
      }
    }
    isAwaitingRelease = assigned.size() < target.size();
    return hasChanged;
  }

  /** Keeps a static member's partitions for its next incarnation, under {@code markerEpoch}. */
  void suspend(int markerEpoch) {
    releaseRevoked();
    memberEpochs.reset(markerEpoch, 0);
  }

  /**
   * Holds those of {@code owned} that no member was assigned: a cooperative member is revoking
   * them.
   */
  void addRevoking(Set<PartitionKey> owned) {
    for (PartitionKey partition : owned) {
      if (heldInGroup.add(partition)) {
        revoking.put(partition, getEpoch());
      }
    }
  }

  /** Records that the target has changed within its epoch. */
  void markOutdated() {
    isAwaitingRelease = true;
  }

  void releaseAll() {
    releaseRevoked();
    assigned.keySet().forEach(heldInGroup::remove);
  }

  private boolean mayStillConsume(@Nullable Set<PartitionKey> owned) {
    return isRevoking() && (owned == null || revoking.keySet().stream().anyMatch(owned::contains));
  }

  private boolean releaseRevoked() {
    boolean wasRevoking = isRevoking();
    revoking.keySet().forEach(heldInGroup::remove);
    revoking.keySet().forEach(regained::remove);
    revoking.clear();
    return wasRevoking;
  }

  private void restorePartitions(
      List<CurrentAssignmentValue.Topic> topics, Map<PartitionKey, Integer> epochs) {
    for (CurrentAssignmentValue.Topic topic : topics) {
      int[] storedEpochs = topic.assignmentEpochs();
      for (int index = 0; index < topic.partitions().length; index++) {
        var partition = new PartitionKey(topic.topicId(), topic.partitions()[index]);
        int storedEpoch = storedEpochs == null ? getEpoch() : storedEpochs[index];
        epochs.put(partition, storedEpoch % REGAINED_FLAG);
        if (storedEpoch >= REGAINED_FLAG) {
          regained.add(partition);
        }
      }
    }
    heldInGroup.addAll(epochs.keySet());
  }

  private int encodeEpoch(PartitionKey partition, Map<PartitionKey, Integer> epochs) {
    return epochs.getOrDefault(partition, 0) + (regained.contains(partition) ? REGAINED_FLAG : 0);
  }

  private List<CurrentAssignmentValue.Topic> toTopics(Map<PartitionKey, Integer> epochs) {
    return PartitionSets.groupByTopic(epochs.keySet()).stream()
        .map(topic ->
            new CurrentAssignmentValue.Topic(
                topic.topicId(),
                topic.partitions(),
                Arrays.stream(topic.partitions())
                    .map(index -> encodeEpoch(new PartitionKey(topic.topicId(), index), epochs))
                    .toArray()))
        .toList();
  }
}
