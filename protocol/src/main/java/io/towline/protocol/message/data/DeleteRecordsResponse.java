package io.towline.protocol.message.data;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;

/** The answer to a {@link DeleteRecordsRequest}. */
@Schema(api = ApiKey.DELETE_RECORDS, maxVersion = 2, flexibleSince = 2)
public record DeleteRecordsResponse(int throttleTimeMs, List<Topic> topics) implements Response {
  /** The results in one topic. */
  public record Topic(String name, List<Partition> partitions) {}

  /** The lowest start offset among the partition's live replicas. */
  public record Partition(int partitionIndex, long lowWatermark, short errorCode) {}
}
