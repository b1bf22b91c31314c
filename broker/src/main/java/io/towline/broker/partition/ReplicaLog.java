package io.towline.broker.partition;

import io.towline.broker.partition.follower.LogReplicator;
import io.towline.broker.partition.follower.LogStrays;
import io.towline.broker.producer.MissingBatches;
import io.towline.broker.producer.MissingMarkers;
import io.towline.broker.producer.ProducerRecovery;
import io.towline.broker.producer.ProducerSnapshots;
import io.towline.broker.producer.ProducerStates;
import io.towline.config.resource.MemoryPool;
import io.towline.metadata.TopicNames;
import io.towline.protocol.Records;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.log.LogOrigin;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.RemotePrefix;
import io.towline.storage.space.FreeSpace;
import io.towline.storage.space.SpaceUse;
import io.towline.storage.store.LogStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A partition's log together with the producer state that follows from it. Its replica's lock
 * guards it.
 */
public final class ReplicaLog {
  private final LogStore store;
  private final PartitionLog log;
  private final MemoryPool producerPool;
  private final AbortMemory abortMemory;
  private ProducerStates producers;
  private @Nullable RecordDeleter deleter;
  private final LogStrays strays;
  private final LogReplicator replicator;

  /** Whether the recovery found no state of the deleted records, and nothing was appended since. */
  private boolean lacksStartState;

  private ReplicaLog(
      LogStore store, PartitionLog log, MemoryPool producerPool, ProducerStates producers) {
    this.producerPool = producerPool;
    abortMemory = new AbortMemory(producerPool);
    this.store = store;
    this.log = log;
    this.producers = producers;
    strays = new LogStrays(store, log);
    replicator = new LogReplicator(this, strays);
  }

  /** Creates an empty log without touching the disk. */
  public static ReplicaLog create(
      LogStore store, PartitionId id, String topic, MemoryPool producerPool) {
    return new ReplicaLog(
        store,
        store.create(id.topicId(), topic, id.index()),
        producerPool,
        new ProducerStates(producerPool));
  }

  /** Creates an empty log of the same partition in {@code target}. */
  public ReplicaLog createMoveTarget(LogStore target) {
    return create(
        target,
        new PartitionId(log.getTopicId(), log.getPartition()),
        log.getTopic(),
        producerPool);
  }

  /** Reads the producer state of an existing log from disk. */
  public static ReplicaLog recover(
      LogStore store, PartitionLog log, long wallClockMs, MemoryPool producerPool)
      throws IOException {
    if (log.getOrigin() == LogOrigin.MISSING_SEGMENTS) {
      var saved =
          new ReplicaLog(
              store,
              log,
              producerPool,
              ProducerRecovery.readSavedStates(log, wallClockMs, producerPool));
      MissingMarkers.restoreMarkers(log, saved.producers);
      saved.replaceProducers(ProducerStates::new);
    }
    var recovered =
        new ReplicaLog(
            store,
            log,
            producerPool,
            ProducerRecovery.recoverStates(log, wallClockMs, producerPool));
    if (log.getStartOffset() > 0 && log.getRecoveredState().isEmpty()) {
      recovered.lacksStartState = true;
      recovered.producers.setMissing(new MissingBatches(log.getStartOffset(), wallClockMs));
    }
    return recovered;
  }

  public PartitionLog get() {
    return log;
  }

  public LogStrays getStrays() {
    return strays;
  }

  public LogReplicator getReplicator() {
    return replicator;
  }

  public LogStore getStore() {
    return store;
  }

  @Override
  public String toString() {
    return log.getTopic() + "-" + log.getPartition();
  }

  /** Whether the records of {@code copy} are still the same as this log's at their offsets. */
  public boolean hasPrefix(ReplicaLog copy) {
    long endOffset = copy.log.getEndOffset();
    return endOffset <= log.getStartOffset()
        || (endOffset <= log.getEndOffset()
            && log.getEpochs().getEpochAt(endOffset - 1) == copy.log.getEpochs().getLastEpoch());
  }

  /**
   * Extends this copy by {@code batches}, which were read after its end from one segment of {@code
   * source}, when that started at {@code startOffset}.
   */
  public void appendCopy(ReplicaLog source, long startOffset, ByteBuffer batches) {
    long baseOffset =
        batches.hasRemaining() ? RecordBatch.wrap(batches).baseOffset() : Long.MAX_VALUE;
    long firstOffset = Math.min(startOffset, baseOffset);
    // A batch overlaps an empty copy if the source starts inside that batch.
    if (firstOffset > log.getEndOffset() || baseOffset < log.getEndOffset()) {
      log.restartAt(firstOffset);
    }
    if (batches.hasRemaining()) {
      // Retention deletes whole segments, and the copy has no limits of its own yet.
      if (source.log.startsSegment(log.getEndOffset())) {
        log.roll();
      }
      log.append(batches);
    }
  }

  public void copyRemotePrefix(ReplicaLog source) {
    log.getRemotePrefix().savePrefixIfChanged(source.log.getRemotePrefix().getPrefix());
  }

  /** Completes this copy of {@code source} from memory, and returns whether that was possible. */
  boolean completeFrom(ReplicaLog source) {
    long endOffset = source.log.getEndOffset();
    if (!source.hasPrefix(this)) {
      return false;
    }
    ByteBuffer tail = Records.EMPTY.toBuffer();
    if (log.getEndOffset() < endOffset) {
      Records cached =
          source.log.readCached(log.getEndOffset(), endOffset, Integer.MAX_VALUE, true);
      tail = Objects.requireNonNullElse(cached, Records.EMPTY).toBuffer();
      if (!tail.hasRemaining() || RecordBatch.split(tail).getLast().endOffset() != endOffset) {
        return false;
      }
    }
    // The tail or the high watermark can make a recovery choose this log, so they come last.
    long startOffset = source.log.getStartOffset();
    copyRemotePrefix(source);
    deletePrefix(startOffset, source.encodeStateBefore(startOffset));
    appendCopy(source, startOffset, tail);
    if (source.log.startsSegment(endOffset)) {
      log.roll();
    }
    // The first batch of the tail can start below startOffset.
    log.deletePrefix(startOffset);
    log.setHighWatermark(source.log.getHighWatermark());
    // The followers' copies continue from this log.
    log.getSegments()
        .countImportedCompactions(source.log.getSegments().getImportedCompactionCount());
    strays.takeOver(source.strays);
    // The source keeps a state that matches its own end, in case a crash leaves it as the longer
    // copy.
    producers = source.producers;
    source.producers = new ProducerStates(new MemoryPool(Long.MAX_VALUE));
    ProducerSnapshots.decode(
        ByteBuffer.wrap(ProducerSnapshots.encode(producers, endOffset)),
        endOffset,
        source.producers);
    return true;
  }

  public long getProducerBytes() {
    return producers.getSizeBytes();
  }

  public ProducerStates getProducers() {
    return producers;
  }

  public long getLastStableOffset() {
    return Math.max(
        log.getLogStartOffset(),
        producers.getTransactions().advanceFirstUnstableOffset(log.getHighWatermark()));
  }

  void attach(PartitionReplica replica) {
    deleter = replica.getDeleter();
    log.setStateProvider(new ReplicaStateProvider(this, replica));
  }

  public void append(RecordBatch batch, long highWatermark, long wallClockMs) {
    long startOffset = log.getStartOffset();
    if (startOffset > 0 && startOffset == log.getEndOffset()) {
      // If the directory is lost, the write-ahead log restores this log as intact, so it needs the
      // state too.
      byte[] state = encodeStateBefore(startOffset);
      synchronized (log) {
        log.getStartState().saveState(startOffset, state);
        log.getRemotePrefix().savePrefix(log.getRemotePrefix().getPrefix());
        log.append(batch.toBuffer());
      }
    } else {
      log.append(batch.toBuffer());
    }
    lacksStartState = false;
    producers.add(batch, highWatermark, wallClockMs);
  }

  /**
   * Returns what a follower that restarts at {@code startOffset} cannot learn from the log: the
   * producer state of the deleted records, as the value of one record. It accompanies
   * OFFSET_OUT_OF_RANGE, with which other implementations ignore records.
   */
  Records encodeDeletedProducers(long startOffset) {
    return ProducerSnapshots.wrapState(encodeStateBefore(startOffset));
  }

  /** Adds another replica's producer state at {@code offset}, which is in {@code batches}. */
  void mergeProducers(List<RecordBatch> batches, long offset) {
    mergeProducers(
        ProducerSnapshots.unwrapState(batches, offset, ProducerSnapshots.createStartStatePool()));
  }

  public void mergeProducers(ProducerStates other) {
    producers.mergeFrom(other, log.getStartOffset());
    byte[] startState = encodeStateBefore(log.getStartOffset());
    synchronized (log) {
      log.getStartState().saveState(log.getStartOffset(), startState);
    }
    log.getRecoveryFiles().markStateOutdated();
  }

  /** See {@link RecordDeleter#advanceStartOffset}. */
  public void advanceStartOffset(long offset) {
    if (offset > log.getLogStartOffset()) {
      Objects.requireNonNull(deleter, "The log is not attached to a replica")
          .advanceStartOffset(offset);
    }
  }

  /**
   * Deletes the local records below {@code offset}, and keeps {@code prefix} in their place. The
   * {@link BatchChecksummer} must have read them.
   */
  public void deleteLocalRecords(long offset, RemotePrefix prefix) {
    log.getRemotePrefix().savePrefix(prefix);
    if (offset > log.getStartOffset()) {
      deletePrefix(offset, encodeStateBefore(offset));
    }
  }

  private void deletePrefix(long offset, byte[] state) {
    synchronized (log) {
      log.getStartState().saveState(offset, state);
      log.deletePrefix(offset);
    }
  }

  private byte[] encodeStateBefore(long offset) {
    return ProducerSnapshots.encodeStartState(
        producers.copyBefore(offset, ProducerSnapshots.createStartStatePool()), offset);
  }

  /**
   * Whether a replica may append {@code batch}. A producer's has a stricter limit on the leader.
   */
  public boolean hasSpace(RecordBatch batch) {
    return hasSpaceForRecords() || batch.isControl();
  }

  public boolean hasSpaceForRecords() {
    FreeSpace space = store.getSpace();
    return space.allowsWrite(SpaceUse.REPLICATION)
        || (TopicNames.isInternal(log.getTopic()) && space.allowsWrite(SpaceUse.INTERNAL));
  }

  AbortMemory getAbortMemory() {
    return abortMemory;
  }

  /** Releases the producer state, and creates the next from the pool that has counted it. */
  public void replaceProducers(Function<MemoryPool, ProducerStates> factory) {
    producerPool.release(producers.getSizeBytes() + producers.recountTransactionBytes());
    producers = new ProducerStates(producerPool);
    producers = factory.apply(producerPool);
  }

  /**
   * Discards all local records, and continues after {@code prefix}. The producer state must be that
   * at {@code offset}.
   */
  public void restartAt(long offset, RemotePrefix prefix) {
    byte[] state = encodeStateBefore(offset);
    synchronized (log) {
      log.getRemotePrefix().savePrefix(prefix);
      log.getStartState().saveState(offset, state);
      log.restartAt(offset);
    }
    log.setHighWatermark(offset);
  }

  public boolean lacksStartState() {
    return lacksStartState;
  }

  /** Ends the requests for the state of the deleted records. */
  public void markStartStateResolved() {
    lacksStartState = false;
  }
}
