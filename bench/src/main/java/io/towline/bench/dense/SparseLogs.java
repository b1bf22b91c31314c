package io.towline.bench.dense;

import io.towline.broker.producer.ProducerSnapshots;
import io.towline.broker.producer.ProducerStates;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.storage.EpochCache;
import io.towline.storage.Revision;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.DiskFile;
import io.towline.storage.disk.LocalDisk;
import io.towline.storage.log.LogCheckpoint;
import io.towline.storage.log.StateFile;
import io.towline.storage.log.StateSnapshot;
import io.towline.storage.recovery.Checkpoint;
import io.towline.storage.recovery.Parallel;
import io.towline.storage.segment.IndexFile;
import io.towline.storage.segment.PartitionMetadataFile;
import io.towline.storage.segment.Segment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;

/**
 * Fills the empty logs of a stopped broker with sparse segments and their real index files. A batch
 * has one record of zeros, so it is valid once its first bytes are written. Only the middle batch
 * of each segment is, and a read that does not find it through the index fails.
 */
record SparseLogs(int segmentCount, int segmentBytes) {
  private static final Disk DISK = LocalDisk.INSTANCE;
  private static final int BATCHES_PER_SEGMENT = 4096;
  private static final int BATCH_OVERHEAD_BYTES = 128;
  private static final int THREAD_COUNT = 4;
  private static final EpochCache EPOCHS = EpochCache.EMPTY.assign(0, 0);

  long getEndOffset() {
    return (long) segmentCount * BATCHES_PER_SEGMENT;
  }

  /** Returns the offset of the valid batch in the segment {@code segmentIndex}. */
  long getValidOffset(int segmentIndex) {
    return (long) segmentIndex * BATCHES_PER_SEGMENT + BATCHES_PER_SEGMENT / 2;
  }

  void fillLogs(Path dataDirectory) throws IOException {
    Checkpoint empty = Checkpoint.read(DISK, dataDirectory).orElseThrow();
    Parallel.forEach(empty.entries(), THREAD_COUNT, entry -> writeLog(dataDirectory, entry));
    List<LogCheckpoint> entries =
        empty.entries().stream()
            .map(entry ->
                new LogCheckpoint(
                    entry.identity(),
                    new Revision(1, 0, getEndOffset(), 0),
                    getEndOffset(),
                    entry.compaction(),
                    entry.origin(),
                    EPOCHS))
            .toList();
    new Checkpoint(
            empty.brokerEpoch(),
            empty.previousBrokerEpoch(),
            empty.isClosed(),
            empty.walStart(),
            entries,
            empty.deletedLogs(),
            empty.directoryIds())
        .write(DISK, dataDirectory);
  }

  private void writeLog(Path dataDirectory, LogCheckpoint entry) throws IOException {
    Path directory = dataDirectory.resolve(entry.identity().getDirectoryName());
    DISK.createDirectory(directory);
    PartitionMetadataFile.writeUnsynced(DISK, directory, entry.identity().topicId());
    var value = ByteBuffer.allocate(segmentBytes / BATCHES_PER_SEGMENT - BATCH_OVERHEAD_BYTES);
    ByteBuffer batch =
        new RecordBatchBuilder().append(System.currentTimeMillis(), null, value).build(0, 0);
    for (int index = 0; index < segmentCount; index++) {
      var segment = new Segment(directory, (long) index * BATCHES_PER_SEGMENT);
      try (DiskFile file = DISK.openForWrite(segment.getPath())) {
        for (int count = 0; count < BATCHES_PER_SEGMENT; count++) {
          batch.putLong(0, segment.getEndOffset());
          if (segment.getEndOffset() == getValidOffset(index)) {
            file.write(batch.slice(0, BATCH_OVERHEAD_BYTES), segment.getSizeBytes());
          }
          segment.addBatch(batch, 0);
        }
        file.write(ByteBuffer.allocate(1), segment.getSizeBytes() - 1);
      }
      IndexFile.write(DISK, segment, IndexFile.encode(segment, EPOCHS));
    }
    var producers = new ProducerStates(ProducerSnapshots.createStartStatePool());
    byte[] state = ProducerSnapshots.encode(producers, getEndOffset());
    StateFile.write(DISK, directory, new StateSnapshot(getEndOffset(), state), 0);
  }
}
