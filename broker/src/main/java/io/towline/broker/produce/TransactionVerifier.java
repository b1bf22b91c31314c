package io.towline.broker.produce;

import io.towline.protocol.ErrorCode;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Asks a producer's transaction coordinator whether a partition is part of its transaction. */
public interface TransactionVerifier {
  /**
   * The verification of one partition.
   *
   * @param verifyOnly false if the coordinator is to add the partition, as Produce 12 and later and
   *     TxnOffsetCommit 5 and later imply
   */
  record Query(
      String transactionalId,
      long producerId,
      short producerEpoch,
      boolean verifyOnly,
      String topic,
      int partitionIndex) {}

  /**
   * Calls back once on {@code executor} with the coordinator's error, where PRODUCER_FENCED is
   * INVALID_PRODUCER_EPOCH, or with COORDINATOR_NOT_AVAILABLE. TRANSACTION_ABORTABLE means that the
   * partition was not added. Queries that are made in one task of {@code executor} share a request.
   * Any thread may call it.
   */
  void verifyPartition(Query query, Executor executor, Consumer<ErrorCode> callback);
}
