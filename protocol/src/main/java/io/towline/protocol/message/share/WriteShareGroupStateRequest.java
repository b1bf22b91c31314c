package io.towline.protocol.message.share;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;

/** Adds changes to share partitions. */
@Schema(api = ApiKey.WRITE_SHARE_GROUP_STATE, maxVersion = 1, flexibleSince = 0)
public record WriteShareGroupStateRequest(String groupId, List<Topic> topics)
    implements Request<WriteShareGroupStateResponse>,
        StateMessages.GroupEntries<WriteShareGroupStateRequest.Partition> {
  public record Topic(Uuid topicId, List<Partition> partitions)
      implements StateMessages.TopicEntries<Partition> {}

  public record Partition(
      int partition,
      int stateEpoch,
      int leaderEpoch,
      long startOffset,
      @Field(since = 1, defaultValue = "-1") int deliveryCompleteCount,
      List<StateBatch> stateBatches)
      implements StateMessages.Entry {}
}
