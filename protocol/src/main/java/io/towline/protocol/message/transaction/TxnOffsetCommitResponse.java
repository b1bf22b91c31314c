package io.towline.protocol.message.transaction;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.group.PartitionError;
import java.util.List;

/** The outcome for each position. */
@Schema(api = ApiKey.TXN_OFFSET_COMMIT, maxVersion = 6, flexibleSince = 3)
public record TxnOffsetCommitResponse(int throttleTimeMs, List<Topic> topics) implements Response {
  /** The outcomes in one topic. */
  public record Topic(
      @Field(until = 5) String name,
      @Field(since = 6) Uuid topicId,
      List<PartitionError> partitions) {}
}
