package io.towline.coordinator;

import io.towline.coordinator.record.LatestRecords;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.record.RecordBatch;
import java.util.function.Consumer;

/**
 * One partition of {@code __consumer_offsets} in one leader epoch. Callbacks run on the
 * coordinator's thread.
 */
public interface CoordinatorLog {
  /**
   * Reads the whole partition in the background, and calls back once all that it read is committed.
   * Never calls back if the leadership ends first.
   */
  void load(Consumer<LatestRecords> callback);

  /**
   * Appends {@code batch} and calls back, in order, once it is committed or may never be.
   *
   * @throws ApiException if the append is refused
   */
  void append(RecordBatch batch, Consumer<ErrorCode> callback);
}
