package io.towline.metadata;

import io.towline.metadata.collection.PackedArray;
import io.towline.metadata.collection.Varints;
import io.towline.protocol.Uuid;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The partitions of one topic, packed into about 25 bytes each. It is immutable, and every read
 * decodes a new {@link Partition}. See journal/decisions/delivery/packed-image.md.
 */
public final class Partitions implements Iterable<Partition> {
  /** Receives one index whose partitions differ. */
  @FunctionalInterface
  interface DifferenceVisitor {
    void visit(int index, @Nullable Partition previous, @Nullable Partition current);
  }

  /** A snapshot may list partitions out of order, but a damaged index must not exhaust the heap. */
  private static final int MAX_INDEX_GAP = 1 << 20;

  private static final int IS_RECOVERING = 1;
  private static final int HAS_OWN_ISR = 1 << 1;
  private static final int IS_REASSIGNING = 1 << 2;
  private static final int HAS_ELR = 1 << 3;
  private static final int FLAG_COUNT = 4;

  private final PackedArray entries;
  private final DirectoryCodes directories;

  private Partitions(PackedArray entries, DirectoryCodes directories) {
    this.entries = entries;
    this.directories = directories;
  }

  static Partitions createEmpty(DirectoryCodes directories) {
    return new Partitions(PackedArray.EMPTY, directories);
  }

  public int size() {
    return entries.size();
  }

  /** Returns a number above the index of every partition. */
  public int getIndexLimit() {
    return entries.getIndexLimit();
  }

  public @Nullable Partition get(int index) {
    Varints entry = entries.find(index);
    return entry == null ? null : decode(entry);
  }

  /** Returns whether a partition has a replica on {@code brokerId}, without decoding the rest. */
  boolean hasReplica(int index, int brokerId) {
    Varints entry = entries.find(index);
    if (entry != null) {
      for (int count = entry.read() >>> FLAG_COUNT; count > 0; count--) {
        if (entry.read() == brokerId) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the partitions in order of index. */
  public Stream<Partition> streamValues() {
    return IntStream.range(0, getIndexLimit()).mapToObj(this::get).filter(Objects::nonNull);
  }

  @Override
  public Iterator<Partition> iterator() {
    return streamValues().iterator();
  }

  /** Returns a copy with {@code partition}, which it encodes in {@code buffer}. */
  Partitions with(int index, Partition partition, Varints buffer) {
    if (index < 0 || index - size() > MAX_INDEX_GAP) {
      throw new ReplayException(
          "Invalid partition index %d in a topic of %d partitions".formatted(index, size()));
    }
    buffer.clear();
    encode(partition, buffer);
    return new Partitions(entries.with(index, buffer), directories);
  }

  Partitions clear() {
    return createEmpty(directories);
  }

  /** Visits the partitions that differ from {@code previous}, in order of index. */
  void compareWith(Partitions previous, DifferenceVisitor visitor) {
    entries.visitChanges(
        previous.entries,
        directories.equals(previous.directories),
        index -> {
          Partition before = previous.get(index);
          Partition after = get(index);
          if (!Objects.equals(before, after)) {
            visitor.visit(index, before, after);
          }
        });
  }

  private void encode(Partition partition, Varints entry) {
    int[] replicas = partition.replicas();
    int flags =
        (partition.leaderRecoveryState() == Partition.RECOVERING ? IS_RECOVERING : 0)
            | (Arrays.equals(partition.isr(), replicas) ? 0 : HAS_OWN_ISR)
            | (partition.isReassigning() ? IS_REASSIGNING : 0)
            | (partition.hasElr() ? HAS_ELR : 0);
    entry.append(replicas.length << FLAG_COUNT | flags);
    for (int brokerId : replicas) {
      entry.append(brokerId);
    }
    for (int index = 0; index < replicas.length; index++) {
      entry.append(directories.getCode(replicas[index], partition.directories().get(index)));
    }
    encodeIds(partition.isr(), flags & HAS_OWN_ISR, entry);
    encodeIds(partition.removingReplicas(), flags & IS_REASSIGNING, entry);
    encodeIds(partition.addingReplicas(), flags & IS_REASSIGNING, entry);
    encodeIds(partition.elr(), flags & HAS_ELR, entry);
    encodeIds(partition.lastKnownElr(), flags & HAS_ELR, entry);
    entry.append(partition.leader() - Partition.NO_LEADER);
    entry.append(partition.leaderEpoch());
    entry.append(partition.partitionEpoch());
  }

  private static void encodeIds(int[] brokerIds, int presenceFlag, Varints entry) {
    if (presenceFlag != 0) {
      entry.append(brokerIds.length);
      for (int brokerId : brokerIds) {
        entry.append(brokerId);
      }
    }
  }

  private Partition decode(Varints entry) {
    int flags = entry.read();
    int[] replicas = decodeIds(flags >>> FLAG_COUNT, entry);
    return new Partition(
        replicas,
        decodeDirectories(replicas.length, entry),
        (flags & HAS_OWN_ISR) == 0 ? replicas : decodeIds(entry.read(), entry),
        decodeIds((flags & IS_REASSIGNING) == 0 ? 0 : entry.read(), entry),
        decodeIds((flags & IS_REASSIGNING) == 0 ? 0 : entry.read(), entry),
        decodeIds((flags & HAS_ELR) == 0 ? 0 : entry.read(), entry),
        decodeIds((flags & HAS_ELR) == 0 ? 0 : entry.read(), entry),
        entry.read() + Partition.NO_LEADER,
        (flags & IS_RECOVERING) == 0 ? Partition.RECOVERED : Partition.RECOVERING,
        entry.read(),
        entry.read());
  }

  private static int[] decodeIds(int count, Varints entry) {
    if (count == 0) {
      return BrokerIds.NONE;
    }
    int[] brokerIds = new int[count];
    for (int index = 0; index < count; index++) {
      brokerIds[index] = entry.read();
    }
    return brokerIds;
  }

  private List<Uuid> decodeDirectories(int count, Varints entry) {
    var ids = new Uuid[count];
    for (int index = 0; index < count; index++) {
      ids[index] = directories.getId(entry.read());
    }
    return Arrays.asList(ids);
  }
}
