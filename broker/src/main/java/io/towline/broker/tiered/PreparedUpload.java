package io.towline.broker.tiered;

import io.towline.protocol.record.RecordBatch;
import io.towline.storage.EpochCache;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.DiskFile;
import io.towline.storage.log.BatchCursor;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.remote.ProducerReplay;
import io.towline.storage.remote.RemoteSegment;
import io.towline.storage.remote.RemoteStore;
import io.towline.storage.remote.SparseIndexes;
import io.towline.storage.segment.Segment;
import io.towline.storage.stock.LeaderEpochFile;
import io.towline.storage.stock.StockProducers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.function.LongPredicate;

/**
 * A range of a local log, with the files and indexes of its upload.
 *
 * @param segment its state is COPY_STARTED
 * @param changeCount see {@link #countChanges}
 */
record PreparedUpload(RemoteSegment segment, RemoteStore.Upload upload, long changeCount) {
  /**
   * Returns a count that grows whenever the committed bytes in the files of {@code log} may change.
   */
  static long countChanges(PartitionLog log) {
    synchronized (log) {
      return log.getSegments().getTruncationCount() + log.getSegments().getReplacementCount();
    }
  }

  /**
   * Verifies and indexes the records of {@code log} from {@code offset} to the end of their local
   * segment. It blocks.
   *
   * @param replay has the producers at {@code offset}
   * @param directory gets a copy of the records, unless they are a whole file
   */
  static PreparedUpload create(
      Disk disk,
      PartitionLog log,
      long offset,
      RemoteSegment.Id id,
      int brokerId,
      long wallClockMs,
      ProducerReplay replay,
      LongPredicate isKnownProducer,
      Path directory)
      throws IOException {
    long changeCount = countChanges(log);
    Segment local;
    long endOffset;
    EpochCache history;
    synchronized (log) {
      local = log.getSegments().find(offset);
      endOffset = local.getEndOffset();
      history = log.getEpochHistory().truncateFromEnd(endOffset);
    }
    log.flushSegments();
    disk.createDirectories(directory);
    var batches = new BatchCursor(log, offset, endOffset);
    ByteBuffer bytes = batches.next();
    // The start offset can lie inside the first batch.
    long baseOffset =
        bytes == null ? offset : Math.min(offset, RecordBatch.wrap(bytes).baseOffset());
    boolean isWholeFile = baseOffset == local.getBaseOffset();
    Path logFile = isWholeFile ? local.getPath() : new Segment(directory, baseOffset).getPath();
    var indexes = new SparseIndexes(baseOffset);
    try (DiskFile file = isWholeFile ? disk.openForRead(logFile) : disk.openForWrite(logFile)) {
      for (; bytes != null; bytes = batches.next()) {
        RecordBatch batch = RecordBatch.wrap(bytes);
        if (!isWholeFile) {
          file.write(bytes.duplicate(), indexes.getSizeBytes());
        }
        indexes.addBatch(batch);
        replay.addBatch(batch);
      }
      if (log.getStartOffset() > offset
          || file.getSize() != indexes.getSizeBytes()
          || indexes.getSizeBytes() == 0) {
        throw new IOException(
            "%s has changed while offsets %d to %d were read for their upload"
                .formatted(log.getDirectory(), offset, endOffset));
      }
    }
    replay.retainProducers(isKnownProducer);
    var content = new EnumMap<RemoteStore.IndexType, byte[]>(RemoteStore.IndexType.class);
    content.put(RemoteStore.IndexType.OFFSET, indexes.encodeOffsetIndex());
    content.put(RemoteStore.IndexType.TIMESTAMP, indexes.encodeTimeIndex());
    content.put(
        RemoteStore.IndexType.PRODUCER_SNAPSHOT,
        StockProducers.encodeSnapshot(replay.listProducers()));
    content.put(RemoteStore.IndexType.LEADER_EPOCH, LeaderEpochFile.encodeEpochs(history));
    byte[] aborts = replay.encodeTransactionIndex();
    if (aborts.length > 0) {
      content.put(RemoteStore.IndexType.TRANSACTION, aborts);
    }
    // Retention judges a segment without timestamps by the time of its last write.
    long maxTimestamp =
        indexes.getMaxTimestamp() >= 0
            ? indexes.getMaxTimestamp()
            : log.readModifiedTimeMs(local).orElse(wallClockMs);
    var segment =
        new RemoteSegment(
            id,
            baseOffset,
            endOffset,
            maxTimestamp,
            indexes.getSizeBytes(),
            history.truncateFromStart(baseOffset),
            aborts.length > 0,
            RemoteSegment.State.COPY_STARTED,
            brokerId,
            wallClockMs,
            null);
    return new PreparedUpload(
        segment, new RemoteStore.Upload(logFile, directory, content), changeCount);
  }
}
