package io.towline.protocol.message.data;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;

/** Advances the start offsets of logs. */
@Schema(api = ApiKey.DELETE_RECORDS, maxVersion = 2, flexibleSince = 2)
public record DeleteRecordsRequest(List<Topic> topics, int timeoutMs)
    implements Request<DeleteRecordsResponse> {
  /** The partitions of one topic. */
  public record Topic(String name, List<Partition> partitions) {}

  /** The new start offset, or -1 for the high watermark. */
  public record Partition(int partitionIndex, long offset) {}
}
