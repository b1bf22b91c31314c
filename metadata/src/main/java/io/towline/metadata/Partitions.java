package io.towline.metadata;

import io.towline.metadata.collection.PackedArray;
import io.towline.metadata.collection.Varints;
import java.util.Iterator;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The partitions of one topic, packed into about 30 bytes each. It is immutable, and every read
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
    return entry == null ? null : PartitionEncoding.decode(entry, directories);
  }

  /** Returns a cursor at the partition's {@link PartitionEncoding}, or null if it is absent. */
  @Nullable Varints findEncoded(int index) {
    return entries.find(index);
  }

  /** Returns whether a partition has a replica on {@code brokerId}, without decoding the rest. */
  boolean hasReplica(int index, int brokerId) {
    Varints entry = entries.find(index);
    return entry != null && PartitionEncoding.hasReplica(entry, brokerId);
  }

  /** Returns whether a partition has a leader and as many in-sync replicas as replicas. */
  public boolean isFullyReplicated(int index) {
    Varints entry = entries.find(index);
    return entry != null && PartitionEncoding.isFullyReplicated(entry);
  }

  /** Loads what {@link #touch} reads first, and returns a meaningless number. */
  int touchPosition(int index) {
    return entries.touchPosition(index);
  }

  /** Loads a partition into the processor's cache, and returns a meaningless number. */
  int touch(int index) {
    return entries.touch(index);
  }

  /** See {@link PartitionEncoding#tryMerge}, whose result {@link #with(int, Varints)} stores. */
  PartitionEncoding.@Nullable Merge tryMerge(EncodedChange change, int localId, Varints buffer) {
    Varints entry = entries.find(change.getIndex());
    buffer.clear();
    return entry == null
        ? null
        : PartitionEncoding.tryMerge(entry, change, localId, directories, buffer);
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
    PartitionEncoding.encode(partition, directories, buffer);
    return with(index, buffer);
  }

  Partitions with(int index, Varints encodedPartition) {
    return new Partitions(entries.with(index, encodedPartition), directories);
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
}
