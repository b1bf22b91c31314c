package io.towline.broker.fetch;

import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.message.fetch.FetchResponse.AbortedTransaction;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.batch.AbortedTransactions;
import io.towline.storage.batch.Batches;
import io.towline.storage.log.AbortScan;
import io.towline.storage.log.PartitionLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * Lists the aborted transactions of a fetch response from its batches. A consumer discards a listed
 * producer's records up to its next abort marker, so a range whose marker compaction has removed
 * must not be listed.
 */
public final class AbortedRanges {
  private AbortedRanges() {}

  /**
   * Makes {@code aborted} exact for {@code records}, and returns false if that needs the disk and
   * must not block.
   *
   * @throws ApiException if {@code log} was truncated meanwhile
   */
  public static boolean verifyOutcomes(
      PartitionLog log, AbortedTransactions aborted, Records records, boolean mayBlock)
      throws IOException {
    List<RecordBatch> unverified = listUnverifiedBatches(aborted, records);
    if (unverified.isEmpty() || !mayBlock) {
      return unverified.isEmpty();
    }
    if (!AbortScan.verifyRange(
        log,
        aborted,
        unverified.getFirst().baseOffset(),
        unverified.getLast().endOffset(),
        /* maxBytes= */ Long.MAX_VALUE,
        () -> false)) {
      throw new ApiException(ErrorCode.NOT_LEADER_OR_FOLLOWER);
    }
    return true;
  }

  /** Returns the transactional batches of {@code records} whose outcome needs a scan of the log. */
  private static List<RecordBatch> listUnverifiedBatches(
      AbortedTransactions aborted, Records records) {
    if (aborted.findUnverifiedOffset(0) == Long.MAX_VALUE) {
      return List.of();
    }
    return Batches.listBuffers(records).stream()
        .flatMap(bytes -> RecordBatch.split(bytes).stream())
        .filter(batch -> batch.isTransactional() && aborted.isUnverified(batch.baseOffset()))
        .toList();
  }

  /**
   * Returns those of {@code aborted} that have a record or marker in {@code records}, in the order
   * of their first ones there. kafkajs needs that order: it takes one range for each record.
   */
  static List<AbortedTransaction> findRanges(AbortedTransactions aborted, Records records) {
    if (aborted.isEmpty()) {
      return List.of();
    }
    var ranges = new LinkedHashMap<Long, AbortedTransaction>();
    for (ByteBuffer bytes : Batches.listBuffers(records)) {
      for (RecordBatch batch : RecordBatch.split(bytes)) {
        long firstOffset = aborted.findFirstOffset(batch);
        if (firstOffset != AbortedTransactions.NOT_ABORTED && batch.recordCount() > 0) {
          ranges.put(firstOffset, new AbortedTransaction(batch.producerId(), firstOffset));
        }
      }
    }
    return List.copyOf(ranges.values());
  }
}
