package io.towline.coordinator;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.record.RecordBatch;
import java.util.function.Consumer;

/**
 * A producer whose transaction is verified to include a partition of {@code __consumer_offsets}.
 */
public interface TransactionalWriter {
  long producerId();

  short producerEpoch();

  /**
   * Appends {@code batch}, and calls back on the coordinator's thread once it is committed or may
   * never be.
   *
   * @throws ApiException if the append is refused, as it is if the transaction has ended since the
   *     verification
   */
  void appendBatch(RecordBatch batch, int leaderEpoch, Consumer<ErrorCode> callback);
}
