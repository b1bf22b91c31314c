package io.towline.protocol.message.share;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;

/** Deletes share partitions. */
@Schema(api = ApiKey.DELETE_SHARE_GROUP_STATE, flexibleSince = 0)
public record DeleteShareGroupStateRequest(String groupId, List<Topic> topics)
    implements Request<DeleteShareGroupStateResponse>,
        StateMessages.GroupEntries<DeleteShareGroupStateRequest.Partition> {
  public record Topic(Uuid topicId, List<Partition> partitions)
      implements StateMessages.TopicEntries<Partition> {}

  public record Partition(int partition) implements StateMessages.Entry {}
}
