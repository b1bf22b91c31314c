package io.towline.broker.partition;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.broker.partition.leader.BatchComparator;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordChecksum;
import io.towline.storage.log.DeletedBatchReader;
import io.towline.storage.log.PartitionLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the producer state the {@link RecordChecksum} of each cached batch that leaves the log, so
 * that a retry can still be compared with it. An active producer's batches leave the cache first,
 * so appends and replication compute nothing. Thread-safe.
 */
public final class BatchChecksummer {
  private static final Logger LOG = LoggerFactory.getLogger(BatchChecksummer.class);

  /** While this many deletions wait for the disk, a further one leaves no checksums. */
  private static final int MAX_PENDING_DELETION_COUNT = 16;

  private interface BatchSource {
    ByteBuffer readBatch(long offset) throws IOException;
  }

  private final ReplicaLog replicaLog;
  private final PartitionReplica replicaLock;

  /** Held during reads, and taken before {@code replicaLock}. */
  private final Object readLock = new Object();

  @GuardedBy("this")
  private final ArrayDeque<Runnable> pendingDeletions = new ArrayDeque<>(0);

  BatchChecksummer(ReplicaLog replicaLog, PartitionReplica replicaLock) {
    this.replicaLog = replicaLog;
    this.replicaLock = replicaLock;
  }

  /** Must precede the deletion below {@code startOffset}, under the replica's lock. */
  void prepareDeletion(long startOffset, Executor diskExecutor) {
    PartitionLog log = replicaLog.get();
    long[] offsets =
        replicaLog.getProducers().listOffsetsWithoutChecksum(log.getStartOffset(), startOffset);
    synchronized (this) {
      if (offsets.length == 0 || pendingDeletions.size() >= MAX_PENDING_DELETION_COUNT) {
        return;
      }
      var reader = new DeletedBatchReader(log, offsets);
      pendingDeletions.add(() -> {
        try (reader) {
          addChecksums(offsets, reader::readBatch);
        } catch (IOException e) {
          LOG.warn("Cannot close the deleted segments of {}", replicaLog, e);
        }
        synchronized (replicaLock) {
          replicaLog.saveStartState();
        }
      });
    }
    diskExecutor.execute(this::completeDeletions);
  }

  /** Blocks until the batches of all earlier deletions have been read. */
  public void completeDeletions() {
    synchronized (readLock) {
      for (Runnable deletion = pollDeletion(); deletion != null; deletion = pollDeletion()) {
        deletion.run();
      }
    }
  }

  /** Blocks until the committed batches, which a compaction may rewrite, have been read. */
  void prepareCompaction() {
    completeDeletions();
    PartitionLog log = replicaLog.get();
    long[] offsets;
    synchronized (replicaLock) {
      offsets =
          replicaLog
              .getProducers()
              .listOffsetsWithoutChecksum(log.getStartOffset(), log.getHighWatermark());
    }
    addChecksums(offsets, offset -> log.read(offset, Long.MAX_VALUE, 1, true));
  }

  private synchronized @Nullable Runnable pollDeletion() {
    return pendingDeletions.poll();
  }

  private void addChecksums(long[] offsets, BatchSource source) {
    Exception failure = null;
    for (long offset : offsets) {
      try {
        RecordBatch batch = BatchComparator.findCompleteBatch(source.readBatch(offset), offset);
        if (batch != null) {
          long checksum = RecordChecksum.computeChecksum(batch, batch.recordCount());
          synchronized (replicaLock) {
            replicaLog.getProducers().addChecksum(batch, checksum);
          }
          replicaLog.get().getRecoveryFiles().markStateOutdated();
        }
      } catch (IOException | MalformedInputException e) {
        failure = e;
      }
    }
    if (failure != null) {
      LOG.warn(
          "Cannot read a producer's recent batch in {}, so only its sequences identify a retry: {}",
          replicaLog,
          failure.toString());
    }
  }
}
