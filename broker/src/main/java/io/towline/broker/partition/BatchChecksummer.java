package io.towline.broker.partition;

import io.towline.broker.partition.leader.BatchComparator;
import io.towline.broker.producer.ProducerChecksums;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordChecksum;
import io.towline.storage.log.ChecksumFile;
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
   * Reads the cached batches below {@code endOffset} that have no checksum. It blocks, so the
   * caller must not hold the replica's lock.
   */
  public static void addChecksums(PartitionReplica replica, long endOffset) {
    long[] offsets;
    synchronized (replica) {
      offsets = listMissingOffsets(replica.getReplicaLog(), endOffset);
    }
    Exception failure = null;
    for (long offset : offsets) {
      try {
        addChecksum(replica, offset);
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
  }

  /**
   * Saves the checksums of {@code source}, a log of {@code replica}, in the directory of {@code
   * target}. It blocks, so the caller must not hold the replica's lock.
   */
  public static void saveChecksums(PartitionReplica replica, ReplicaLog source, PartitionLog target)
      throws IOException {
    long[] values;
    synchronized (replica) {
      values = ProducerChecksums.encodeChecksums(source.getProducers(), source.get());
    }
    if (values.length > 0) {
      new ChecksumFile(target).writeValues(values);
    }
  }

  /** Requires the replica's lock. */
  static long[] listMissingOffsets(ReplicaLog log, long endOffset) {
    return ProducerChecksums.listMissingOffsets(
        log.getProducers(), log.get().getStartOffset(), endOffset);
  }

  private static void addChecksum(PartitionReplica replica, long offset) throws IOException {
    PartitionLog log = replica.getLog();
    RecordBatch batch =
        BatchComparator.findCompleteBatch(log.read(offset, Long.MAX_VALUE, 1, true), offset);
    if (batch == null) {
      return;
    }
    long checksum = RecordChecksum.computeChecksum(batch, batch.recordCount());
    synchronized (replica) {
      replica.getReplicaLog().getProducers().addChecksum(batch, checksum);
    }
  }
}
