package io.towline.protocol.message.share;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;

/** Creates or resets share partitions. */
@Schema(api = ApiKey.INITIALIZE_SHARE_GROUP_STATE, flexibleSince = 0)
public record InitializeShareGroupStateRequest(String groupId, List<Topic> topics)
    implements Request<InitializeShareGroupStateResponse>,
        StateMessages.GroupEntries<InitializeShareGroupStateRequest.Partition> {
  public record Topic(Uuid topicId, List<Partition> partitions)
      implements StateMessages.TopicEntries<Partition> {}

  public record Partition(int partition, int stateEpoch, long startOffset)
      implements StateMessages.Entry {}
}
