package io.towline.broker.producer;

import io.towline.storage.log.ChecksumFile;
import io.towline.storage.log.PartitionLog;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;

/**
 * Lists, saves and restores the {@link CachedChecksums} of all producers of a partition. A saved
 * checksum names its batch by offset and leader epoch, so no truncation makes it wrong.
 */
public final class ProducerChecksums {
  /** A producer id, a base offset, its leader epoch and a checksum. */
  private static final int VALUES_PER_CHECKSUM = 4;

  private ProducerChecksums() {}

  /** Returns the sorted base offsets of the cached batches without one, in the given range. */
  public static long[] listMissingOffsets(ProducerStates states, long startOffset, long endOffset) {
    var offsets = new LongArrayList();
    states.forEachEntry(
        (entry, _) -> entry.collectOffsetsWithoutChecksum(startOffset, endOffset, offsets));
    return offsets.longStream().sorted().toArray();
  }

  /**
   * Returns the values for a {@link ChecksumFile}. The start state has those of deleted batches.
   */
  public static long[] encodeChecksums(ProducerStates states, PartitionLog log) {
    var values = new LongArrayList();
    states.forEachEntry((entry, producerId) -> {
      long[] pairs = entry.getChecksums();
      for (int index = 0; index < pairs.length; index += 2) {
        long offset = pairs[index];
        if (offset >= log.getStartOffset()) {
          values.addElements(
              values.size(),
              new long[] {
                producerId, offset, log.getEpochs().getEpochAt(offset), pairs[index + 1]
              });
        }
      }
    });
    return values.toLongArray();
  }

  /** Adopts the checksums in the {@link ChecksumFile} whose batches {@code log} still has. */
  static void restoreSavedChecksums(ProducerStates states, PartitionLog log) throws IOException {
    long[] values = new ChecksumFile(log).readValues();
    for (int index = 0; index < values.length; index += VALUES_PER_CHECKSUM) {
      ProducerEntry entry = states.findEntry(values[index]);
      long offset = values[index + 1];
      if (entry != null && log.getEpochs().getEpochAt(offset) == values[index + 2]) {
        addChecksums(entry, new long[] {offset, values[index + 3]});
      }
    }
    states.recountBytes();
  }

  /** Adopts the checksums of {@code earlier}, an earlier state of the same log. */
  static void adoptChecksums(ProducerStates states, ProducerStates earlier) {
    earlier.forEachEntry((saved, producerId) -> {
      ProducerEntry entry = states.findEntry(producerId);
      if (entry != null && entry.getEpoch() == saved.getEpoch()) {
        addChecksums(entry, saved.getChecksums());
      }
    });
    states.recountBytes();
  }

  private static void addChecksums(ProducerEntry entry, long[] pairs) {
    entry.setChecksums(CachedChecksums.joinChecksums(entry.getChecksums(), pairs));
  }
}
