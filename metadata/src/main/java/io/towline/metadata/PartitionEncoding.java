package io.towline.metadata;

import io.towline.metadata.collection.Varints;
import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.PartitionChangeRecord;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A partition as varints: its replicas, their directories, five more lists of brokers and four
 * numbers. Each list of brokers starts with its length. Only this process's memory holds it.
 */
final class PartitionEncoding {
  /**
   * What a change means for a table's counts. The conditions are {@link PartitionCondition} bits.
   */
  record Merge(int addedReplicaCount, int previousConditions, int conditions) {}

  private static final int LIST_COUNT_AFTER_ISR = 4;
  private static final int WAS_NONEMPTY = 1;
  private static final int IS_NONEMPTY = 2;

  private PartitionEncoding() {}

  static void encode(Partition partition, DirectoryCodes directories, Varints target) {
    int[] replicas = partition.replicas();
    encodeIds(replicas, target);
    for (int index = 0; index < replicas.length; index++) {
      target.append(directories.getCode(replicas[index], partition.directories().get(index)));
    }
    encodeIds(partition.isr(), target);
    encodeIds(partition.removingReplicas(), target);
    encodeIds(partition.addingReplicas(), target);
    encodeIds(partition.elr(), target);
    encodeIds(partition.lastKnownElr(), target);
    target.append(partition.leader() - Partition.NO_LEADER);
    target.append(partition.leaderRecoveryState());
    target.append(partition.leaderEpoch());
    target.append(partition.partitionEpoch());
  }

  static Partition decode(Varints source, DirectoryCodes directories) {
    int[] replicas = decodeIds(source);
    var directoryIds = new Uuid[replicas.length];
    for (int index = 0; index < directoryIds.length; index++) {
      directoryIds[index] = directories.getId(source.read());
    }
    return new Partition(
        replicas,
        Arrays.asList(directoryIds),
        decodeIds(source),
        decodeIds(source),
        decodeIds(source),
        decodeIds(source),
        decodeIds(source),
        source.read() + Partition.NO_LEADER,
        (byte) source.read(),
        source.read(),
        source.read());
  }

  static boolean hasReplica(Varints source, int brokerId) {
    for (int count = source.read(); count > 0; count--) {
      if (source.read() == brokerId) {
        return true;
      }
    }
    return false;
  }

  static boolean isFullyReplicated(Varints source) {
    int replicaCount = source.read();
    skipNumbers(source, 2 * replicaCount);
    if (source.read() != replicaCount) {
      return false;
    }
    skipNumbers(source, replicaCount);
    return readLeaderAfterIsr(source) != Partition.NO_LEADER;
  }

  static boolean hasIsrMember(Varints source, IntPredicate filter) {
    skipNumbers(source, 2 * source.read());
    for (int count = source.read(); count > 0; count--) {
      if (filter.test(source.read())) {
        return true;
      }
    }
    return false;
  }

  static int readLeader(Varints source) {
    skipNumbers(source, 2 * source.read());
    skipNumbers(source, source.read());
    return readLeaderAfterIsr(source);
  }

  private static int readLeaderAfterIsr(Varints source) {
    for (int list = 0; list < LIST_COUNT_AFTER_ISR; list++) {
      skipNumbers(source, source.read());
    }
    return source.read() + Partition.NO_LEADER;
  }

  /**
   * Does what {@link Partition#merge} does, or returns null if {@code change} is unusual or
   * concerns broker {@code localId}.
   */
  static @Nullable Merge tryMerge(
      Varints source,
      EncodedChange change,
      int localId,
      DirectoryCodes directories,
      Varints target) {
    int count = source.read();
    boolean hasReplicas = change.has(EncodedChange.REPLICAS);
    boolean hasDirectories = change.has(EncodedChange.DIRECTORIES);
    int nextCount = hasReplicas ? change.getLength(EncodedChange.REPLICAS) : count;
    if (count == 0
        || nextCount == 0
        || hasDirectories != hasReplicas
        || (hasDirectories && change.getLength(EncodedChange.DIRECTORIES) != nextCount)) {
      return null;
    }
    target.append(nextCount);
    int preferredId = 0;
    for (int index = 0; index < count; index++) {
      int brokerId = source.read();
      if (brokerId == localId) {
        return null;
      }
      preferredId = index == 0 ? brokerId : preferredId;
      if (!hasReplicas) {
        target.append(brokerId);
      }
    }
    copyNumbers(source, count, !hasReplicas, target);
    if (hasReplicas && !tryEncodeReplicas(change, localId, directories, target)) {
      return null;
    }
    mergeIds(source, change, EncodedChange.ISR, target);
    int reassignment = mergeIds(source, change, EncodedChange.REMOVING_REPLICAS, target);
    reassignment |= mergeIds(source, change, EncodedChange.ADDING_REPLICAS, target);
    int elr = mergeIds(source, change, EncodedChange.ELR, target);
    elr |= mergeIds(source, change, EncodedChange.LAST_KNOWN_ELR, target);

    int leader = source.read() + Partition.NO_LEADER;
    int nextLeader = change.getLeader();
    boolean changesLeader = nextLeader != PartitionChangeRecord.NO_LEADER_CHANGE;
    nextLeader = changesLeader ? nextLeader : leader;
    int recoveryState = change.getRecoveryState(source.read());
    if (recoveryState != Partition.RECOVERED && recoveryState != Partition.RECOVERING) {
      return null;
    }
    target.append(nextLeader - Partition.NO_LEADER);
    target.append(recoveryState);
    target.append(source.read() + (changesLeader ? 1 : 0));
    target.append(source.read() + 1);

    int nextPreferredId = hasReplicas ? change.getBrokerId(EncodedChange.REPLICAS, 0) : preferredId;
    return new Merge(
        nextCount - count,
        computeBits(leader, preferredId, reassignment, elr, WAS_NONEMPTY),
        computeBits(nextLeader, nextPreferredId, reassignment, elr, IS_NONEMPTY));
  }

  private static int computeBits(int leader, int preferredId, int reassignment, int elr, int mask) {
    return PartitionCondition.computeBits(
        leader != Partition.NO_LEADER,
        leader == preferredId,
        (reassignment & mask) != 0,
        (elr & mask) != 0);
  }

  private static boolean tryEncodeReplicas(
      EncodedChange change, int localId, DirectoryCodes directories, Varints target) {
    int count = change.getLength(EncodedChange.REPLICAS);
    for (int index = 0; index < count; index++) {
      int brokerId = change.getBrokerId(EncodedChange.REPLICAS, index);
      if (brokerId == localId) {
        return false;
      }
      target.append(brokerId);
    }
    for (int index = 0; index < count; index++) {
      target.append(
          directories.getCode(
              change.getBrokerId(EncodedChange.REPLICAS, index), change.getDirectory(index)));
    }
    return true;
  }

  /** Returns whether the list {@link #WAS_NONEMPTY} and {@link #IS_NONEMPTY}. */
  private static int mergeIds(Varints source, EncodedChange change, int tag, Varints target) {
    int count = source.read();
    boolean isReplaced = change.has(tag);
    int nextCount = isReplaced ? change.getLength(tag) : count;
    target.append(nextCount);
    copyNumbers(source, count, !isReplaced, target);
    for (int index = 0; isReplaced && index < nextCount; index++) {
      target.append(change.getBrokerId(tag, index));
    }
    return (count > 0 ? WAS_NONEMPTY : 0) | (nextCount > 0 ? IS_NONEMPTY : 0);
  }

  private static void skipNumbers(Varints source, int count) {
    for (int index = 0; index < count; index++) {
      source.read();
    }
  }

  private static void copyNumbers(Varints source, int count, boolean isKept, Varints target) {
    for (int index = 0; index < count; index++) {
      int value = source.read();
      if (isKept) {
        target.append(value);
      }
    }
  }

  private static void encodeIds(int[] brokerIds, Varints target) {
    target.append(brokerIds.length);
    for (int brokerId : brokerIds) {
      target.append(brokerId);
    }
  }

  private static int[] decodeIds(Varints source) {
    int count = source.read();
    int[] brokerIds = count == 0 ? BrokerIds.NONE : new int[count];
    for (int index = 0; index < count; index++) {
      brokerIds[index] = source.read();
    }
    return brokerIds;
  }
}
