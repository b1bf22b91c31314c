package io.towline.broker.partition;

import io.towline.broker.partition.leader.BatchComparator;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordChecksum;
import io.towline.storage.log.PartitionLog;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the producer state the {@link RecordChecksum} of each cached batch before that leaves the
 * log, so that a retry can still be compared with it. An active producer's batches leave the cache
 * first, so appends and replication compute nothing.
 */
public final class BatchChecksummer {
  private static final Logger LOG = LoggerFactory.getLogger(BatchChecksummer.class);

  private BatchChecksummer() {}

  /**
   * Reads the cached batches below {@code endOffset} that have no checksum, and returns whether it
   * added any. It blocks, so the caller must not hold the replica's lock.
   */
  public static boolean addChecksums(PartitionReplica replica, long endOffset) {
    long[] offsets;
    synchronized (replica) {
      offsets = listMissingOffsets(replica.getReplicaLog(), endOffset);
    }
    boolean hasAdded = false;
    Exception failure = null;
    for (long offset : offsets) {
      try {
        hasAdded |= addChecksum(replica, offset);
      } catch (IOException | MalformedInputException e) {
        failure = e;
      }
    }
    if (failure != null) {
      LOG.warn(
          "Cannot read a producer's recent batch in {}, so only its sequences identify a retry: {}",
          replica,
          failure.toString());
    }
    return hasAdded;
  }

  /** Requires the replica's lock. */
  static long[] listMissingOffsets(ReplicaLog log, long endOffset) {
    return log.getProducers().listOffsetsWithoutChecksum(log.get().getStartOffset(), endOffset);
  }

  private static boolean addChecksum(PartitionReplica replica, long offset) throws IOException {
    PartitionLog log = replica.getLog();
    RecordBatch batch =
        BatchComparator.findCompleteBatch(log.read(offset, Long.MAX_VALUE, 1, true), offset);
    if (batch == null) {
      return false;
    }
    long checksum = RecordChecksum.computeChecksum(batch, batch.recordCount());
    synchronized (replica) {
      replica.getReplicaLog().getProducers().addChecksum(batch, checksum);
    }
    return true;
  }
}
