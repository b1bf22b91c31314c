package io.towline.broker.partition;

import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;

/**
 * Detects the end of a write's transaction while the write waits on its leader. Below {@code
 * transaction.version} 2 the next transaction has the same epoch, so a verification cannot. Such a
 * client writes only after it has added the partition, which follows all earlier markers.
 * Thread-safe.
 */
public final class TransactionWatch {
  private final PartitionReplica replica;
  private final long producerId;
  private final short producerEpoch;
  private final long arrivalEndOffset;
  private volatile boolean isDecided;

  /** Call it when the write arrives. */
  public TransactionWatch(PartitionReplica replica, long producerId, short producerEpoch) {
    this.replica = replica;
    this.producerId = producerId;
    this.producerEpoch = producerEpoch;
    arrivalEndOffset = replica.getLog().getEndOffset();
  }

  /** Records the coordinator's answer, which can report the end before its marker arrives. */
  public void recordVerification(ErrorCode error) {
    if (error == ErrorCode.CONCURRENT_TRANSACTIONS) {
      isDecided = true;
    }
  }

  /** A repeated marker of the previous transaction also counts. */
  public boolean mayHaveEnded() {
    return isDecided
        || replica.accessProducers(producers ->
            producers.mayHaveEndedSince(producerId, producerEpoch, arrivalEndOffset) ? 1 : 0)
            == 1;
  }

  /** Throws a retriable {@link ApiException} if {@link #mayHaveEnded}. */
  public void requireOpenTransaction() {
    if (mayHaveEnded()) {
      throw new ApiException(
          ErrorCode.CONCURRENT_TRANSACTIONS,
          "The transaction of producer %d may have ended since the request arrived"
              .formatted(producerId));
    }
  }
}
