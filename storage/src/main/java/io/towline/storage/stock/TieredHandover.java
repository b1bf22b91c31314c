package io.towline.storage.stock;

import io.towline.storage.EpochCache;
import io.towline.storage.disk.ChecksummedFile;
import io.towline.storage.disk.Disk;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.RemotePrefix;
import io.towline.storage.segment.Segment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;

/** Converts between a log's {@link RemotePrefix} and the files from which stock learns the same. */
final class TieredHandover {
  private TieredHandover() {}

  /**
   * Saves what precedes the first segment of a stock log that starts at or after {@code
   * checkpointedStartOffset}.
   */
  static void importPrefix(StockPartition partition, long checkpointedStartOffset)
      throws IOException {
    Disk disk = partition.disk();
    NavigableMap<Long, Path> segments = partition.listFiles(".log");
    EpochCache epochs = partition.readEpochs();
    if (segments.isEmpty() || epochs.entries().isEmpty()) {
      // An interrupted conversion has saved the prefix before it deleted the epochs.
      return;
    }
    long startOffset = Math.max(checkpointedStartOffset, epochs.entries().getFirst().startOffset());
    long endOffset = segments.firstKey();
    Path snapshot = new Segment(partition.directory(), endOffset).getSibling(".snapshot");
    List<StockProducers.Producer> producers =
        disk.exists(snapshot)
            ? StockProducers.parseFiles(disk.readAll(snapshot), new byte[0])
                .map(StockProducers::listProducers)
                .orElse(List.of())
            : List.of();
    RemotePrefix prefix =
        new RemotePrefix(
                startOffset, endOffset, epochs, StockProducers.listOpenTransactions(producers))
            .deleteBelow(startOffset);
    disk.replace(RemotePrefix.getPath(partition.directory()), prefix.encodeFile());
  }

  /**
   * Writes, without a sync, what stock cannot rebuild from the local segments: the earlier epochs,
   * by which it finds remote segments, and the transactions whose markers would otherwise abort
   * none of their remote records.
   */
  static void exportPrefix(Disk disk, PartitionLog log) throws IOException {
    RemotePrefix prefix = log.getRemotePrefix().getPrefix();
    if (prefix.equals(RemotePrefix.NONE)) {
      return;
    }
    ChecksummedFile.writeUnsynced(
        disk,
        log.getDirectory().resolve(LeaderEpochFile.NAME),
        LeaderEpochFile.encodeEpochs(log.getEpochHistory()));
    Segment first;
    synchronized (log) {
      first = log.getSegments().find(log.getStartOffset());
    }
    List<StockProducers.Producer> producers =
        prefix.openTransactions().stream()
            .filter(transaction -> transaction.firstOffset() < first.getBaseOffset())
            .map(transaction ->
                new StockProducers.Producer(
                    transaction.producerId(),
                    transaction.epoch(),
                    -1,
                    -1,
                    0,
                    -1,
                    -1,
                    transaction.firstOffset()))
            .toList();
    if (!producers.isEmpty()) {
      ChecksummedFile.writeUnsynced(
          disk, first.getSibling(".snapshot"), StockProducers.encodeSnapshot(producers));
    }
  }

  /** Deletes what {@link #exportPrefix} wrote, which would make the directory a stray. */
  static void deleteExportedFiles(StockPartition partition) throws IOException {
    Disk disk = partition.disk();
    if (disk.exists(RemotePrefix.getPath(partition.directory()))
        && partition.listFiles(".index").isEmpty()) {
      partition.deleteDerivedFiles();
    }
  }
}
