package io.towline.broker.tiered;

import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.PartitionReplica;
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
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Verifies and indexes the batches of one upload. Its methods block, and run one at a time. */
final class UploadBuilder {
  private final Disk disk;
  private final PartitionReplica replica;
  private final PartitionLog log;
  private final RemoteSegment.Id id;
  private final Path directory;
  private final LocalBroker broker;
  private final ProducerReplay replay;
  private final long changeCount;

  /**
   * @param directory gets a copy of the records, unless they are a whole file
   * @param replay has the producers before the first batch
   */
  UploadBuilder(
      LocalBroker broker,
      Disk disk,
      PartitionReplica replica,
      PartitionLog log,
      RemoteSegment.Id id,
      Path directory,
      ProducerReplay replay) {
    this.broker = broker;
    this.disk = disk;
    this.replica = replica;
    this.log = log;
    this.id = id;
    this.directory = directory;
    this.replay = replay;
    changeCount = PreparedUpload.countChanges(log);
  }

  /** Prepares the records from {@code offset} to the end of their local segment. */
  PreparedUpload prepareLocalRange(long offset) throws IOException {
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
    // The range is below the last stable offset, so each of its transactions has a marker.
    new MarkerSearch(
            StockProducers.listOpenTransactions(replay.listProducers()), replay::addLaterAbort)
        .scanLog(log, endOffset);
    // Retention judges a segment without timestamps by the time of its last write.
    long maxTimestamp =
        indexes.getMaxTimestamp() >= 0
            ? indexes.getMaxTimestamp()
            : log.readModifiedTimeMs(local).orElse(broker.getScheduler().getWallClockMs());
    return buildUpload(
        logFile,
        indexes,
        baseOffset,
        endOffset,
        maxTimestamp,
        history.truncateFromStart(baseOffset),
        history);
  }

  /** Prepares the records of a remote segment up to the end of {@code span}. It does not block. */
  CompletableFuture<PreparedUpload> prepareRemotePrefix(
      SegmentCatalog.Span span, EpochCache history, SegmentReader reader, Executor diskExecutor) {
    RemoteSegment source = span.segment();
    Path logFile = new Segment(directory, source.baseOffset()).getPath();
    var indexes = new SparseIndexes(source.baseOffset());
    return AsyncLoop.submitCall(
            () -> {
              disk.createDirectories(directory);
              return disk.openForWrite(logFile);
            },
            diskExecutor)
        .thenCompose(file ->
            reader
                .scanBatches(
                    span,
                    source.baseOffset(),
                    batch -> {
                      file.write(batch.toBuffer(), indexes.getSizeBytes());
                      indexes.addBatch(batch);
                      replay.addBatch(batch);
                      return true;
                    })
                .handle((_, failure) -> Optional.ofNullable(failure))
                .thenCompose(failure ->
                    AsyncLoop.submitCall(
                        () -> {
                          file.close();
                          if (failure.isPresent() || indexes.getSizeBytes() == 0) {
                            throw new IOException(
                                "Cannot copy the start of the " + source, failure.orElse(null));
                          }
                          return buildUpload(
                              logFile,
                              indexes,
                              source.baseOffset(),
                              span.endOffset(),
                              indexes.getMaxTimestamp() >= 0
                                  ? indexes.getMaxTimestamp()
                                  : source.maxTimestamp(),
                              source.epochs().truncateFromEnd(span.endOffset()),
                              history.truncateFromEnd(span.endOffset()));
                        },
                        diskExecutor)));
  }

  /** {@code epochs} are those of the range, and {@code history} those of the log up to its end. */
  private PreparedUpload buildUpload(
      Path logFile,
      SparseIndexes indexes,
      long baseOffset,
      long endOffset,
      long maxTimestamp,
      EpochCache epochs,
      EpochCache history) {
    replay.retainProducers(producerId ->
        replica.accessProducers(states -> states.findEntry(producerId) == null ? 0 : 1) == 1);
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
    var segment =
        new RemoteSegment(
            id,
            baseOffset,
            endOffset,
            maxTimestamp,
            indexes.getSizeBytes(),
            epochs,
            aborts.length > 0,
            RemoteSegment.State.COPY_STARTED,
            broker.getId(),
            broker.getScheduler().getWallClockMs(),
            null);
    return new PreparedUpload(
        segment, new RemoteStore.Upload(logFile, directory, content), changeCount);
  }
}
