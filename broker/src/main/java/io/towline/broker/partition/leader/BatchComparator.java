package io.towline.broker.partition.leader;

import io.towline.broker.client.ClientProfile;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.producer.AppendResult;
import io.towline.broker.producer.BatchComparison;
import io.towline.broker.producer.BatchComparison.Match;
import io.towline.broker.producer.BatchSummary;
import io.towline.broker.producer.ProducerEntry;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.Records;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordChecksum;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Compares a received batch with the one that a replica has stored, or with its checksum. */
public final class BatchComparator {
  /** No validation has bounded an invalid batch. Beyond this size, it counts as different. */
  private static final int MAX_INVALID_BATCH_BYTES = 8 << 20;

  private BatchComparator() {}

  /** Returns the result without I/O if the stored batch is in memory and has the same bytes. */
  public static @Nullable BatchComparison tryCompareBytes(
      PartitionReplica replica, long offset, RecordBatch batch) {
    Records cached = replica.getLog().readCached(offset, Long.MAX_VALUE, 1, true);
    RecordBatch stored = cached == null ? null : findCompleteBatch(cached.toBuffer(), offset);
    return stored != null && sliceClientBytes(stored).equals(sliceClientBytes(batch))
        ? new BatchComparison(offset, Match.EQUAL, true, stored.baseTimestamp(), false)
        : null;
  }

  /**
   * Compares {@code batch} with the batch at {@code offset}, or with its checksum. It may block.
   *
   * @param isValid false if {@code batch} has failed validation, and so may be malformed
   */
  public static BatchComparison compareRecords(
      PartitionReplica replica,
      long offset,
      RecordBatch batch,
      boolean isValid,
      ClientProfile client,
      RefusedRetries refusals)
      throws IOException {
    if (offset == BatchComparison.UNKNOWN_OFFSET) {
      return searchOriginal(replica, batch, isValid, client, refusals);
    }
    int recordCount = batch.lastOffsetDelta() + 1;
    RecordBatch stored =
        findCompleteBatch(replica.getLog().read(offset, Long.MAX_VALUE, 1, true), offset);
    if (stored != null) {
      int sharedCount = Math.min(stored.recordCount(), recordCount);
      long checksum = RecordChecksum.computeChecksum(stored, sharedCount);
      return new BatchComparison(
          offset,
          matchChecksum(checksum, batch, sharedCount, isValid, client),
          /* isReadable= */ true,
          // A delete horizon replaces the base timestamp.
          stored.hasDeleteHorizon() ? stored.maxTimestamp() : stored.baseTimestamp(),
          false);
    }
    BatchSummary summary;
    synchronized (replica) {
      ProducerEntry entry = replica.getReplicaLog().getProducers().findEntry(batch.producerId());
      summary = entry == null ? null : entry.findSummary(offset);
    }
    Match match =
        summary == null || summary.recordCount() > recordCount
            ? Match.UNKNOWN
            : matchChecksum(summary.checksum(), batch, summary.recordCount(), isValid, client);
    RefusedRetries.FirstAttempt first =
        isValid ? refusals.recordAttempt(replica, offset, batch) : RefusedRetries.FirstAttempt.NONE;
    return new BatchComparison(
        offset,
        match,
        /* isReadable= */ false,
        summary == null ? Long.MAX_VALUE : Math.max(summary.maxTimestamp(), first.baseTimestamp()),
        match != Match.EQUAL && first.isSuperseded());
  }

  private static BatchComparison searchOriginal(
      PartitionReplica replica,
      RecordBatch batch,
      boolean isValid,
      ClientProfile client,
      RefusedRetries refusals)
      throws IOException {
    long offset = BatchComparison.UNKNOWN_OFFSET;
    BatchSearch search = BatchSearch.searchLog(replica.getLog(), batch);
    RecordBatch stored = search.stored();
    if (stored != null
        && stored.lastOffsetDelta() == batch.lastOffsetDelta()
        && BatchComparison.hasAllRecords(stored)) {
      long checksum = RecordChecksum.computeChecksum(stored, stored.recordCount());
      if (matchChecksum(checksum, batch, stored.recordCount(), isValid, client) == Match.EQUAL) {
        var original = new AppendResult(stored.baseOffset(), stored.maxTimestamp());
        return new BatchComparison(
            offset, Match.EQUAL, true, stored.maxTimestamp(), false, original);
      }
    }
    return new BatchComparison(
        offset,
        search.isAbsent() ? Match.ABSENT : Match.UNKNOWN,
        /* isReadable= */ false,
        Long.MAX_VALUE,
        isValid && refusals.recordAttempt(replica, offset, batch).isSuperseded());
  }

  /**
   * Returns null unless {@code bytes} start with a batch at {@code offset} with all its records.
   */
  public static @Nullable RecordBatch findCompleteBatch(ByteBuffer bytes, long offset) {
    RecordBatch stored = bytes.hasRemaining() ? RecordBatch.wrap(bytes) : null;
    return stored != null && stored.baseOffset() == offset && BatchComparison.hasAllRecords(stored)
        ? stored
        : null;
  }

  private static Match matchChecksum(
      long expected, RecordBatch batch, int recordCount, boolean isValid, ClientProfile client) {
    try {
      long actual =
          RecordChecksum.computeChecksum(
              batch, recordCount, isValid ? Integer.MAX_VALUE : MAX_INVALID_BATCH_BYTES);
      return BatchComparison.hasAllRecords(batch)
              && RecordChecksum.areEqual(
                  expected, actual, /* includesHeaders= */ !client.rewritesRetryHeaders())
          ? Match.EQUAL
          : Match.DIFFERENT;
    } catch (MalformedInputException _) {
      return Match.DIFFERENT;
    }
  }

  /** Omits the offset and the leader epoch, which the leader assigns. */
  private static ByteBuffer sliceClientBytes(RecordBatch batch) {
    return batch.toBuffer().position(RecordBatch.MAGIC_INDEX);
  }
}
