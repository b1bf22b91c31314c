package io.towline.protocol.message.share;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;

/** Reads share partitions, and fences their earlier leaders. */
@Schema(api = ApiKey.READ_SHARE_GROUP_STATE, flexibleSince = 0)
public record ReadShareGroupStateRequest(String groupId, List<Topic> topics)
    implements Request<ReadShareGroupStateResponse>,
        StateMessages.GroupEntries<ReadShareGroupStateRequest.Partition> {
  public record Topic(Uuid topicId, List<Partition> partitions)
      implements StateMessages.TopicEntries<Partition> {}

  public record Partition(int partition, int leaderEpoch) implements StateMessages.Entry {}
}
