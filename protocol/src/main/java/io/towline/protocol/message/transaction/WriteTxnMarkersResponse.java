package io.towline.protocol.message.transaction;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;

/** The outcome for each marker and partition. */
@Schema(api = ApiKey.WRITE_TXN_MARKERS, minVersion = 1, maxVersion = 2, flexibleSince = 1)
public record WriteTxnMarkersResponse(List<Marker> markers) implements Response {
  /** The outcomes for one producer. */
  public record Marker(long producerId, List<Topic> topics) {}

  /** The outcomes in one topic. */
  public record Topic(String name, List<Partition> partitions) {}

  /** The outcome for one partition. */
  public record Partition(int partitionIndex, short errorCode) {}
}
