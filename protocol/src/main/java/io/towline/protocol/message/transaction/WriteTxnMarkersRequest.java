package io.towline.protocol.message.transaction;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;

/** Asks a leader to append the control batches that end transactions in its partitions. */
@Schema(api = ApiKey.WRITE_TXN_MARKERS, minVersion = 1, maxVersion = 2, flexibleSince = 1)
public record WriteTxnMarkersRequest(List<Marker> markers)
    implements Request<WriteTxnMarkersResponse> {
  /** The end of one transaction. {@code transactionResult} is true for a commit. */
  public record Marker(
      long producerId,
      short producerEpoch,
      boolean transactionResult,
      List<Topic> topics,
      int coordinatorEpoch,
      @Field(since = 2) byte transactionVersion) {
    /**
     * Whether the coordinator has raised {@code producerEpoch} above that of the transaction's
     * batches.
     */
    public boolean endsEarlierEpoch() {
      return transactionVersion >= 2 && producerEpoch != Short.MAX_VALUE;
    }
  }

  /** Partitions of one topic. */
  public record Topic(String name, int[] partitionIndexes) {}
}
