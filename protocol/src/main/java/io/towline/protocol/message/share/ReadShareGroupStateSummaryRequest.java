package io.towline.protocol.message.share;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;

/** Reads the start offsets of share partitions. */
@Schema(api = ApiKey.READ_SHARE_GROUP_STATE_SUMMARY, maxVersion = 1, flexibleSince = 0)
public record ReadShareGroupStateSummaryRequest(String groupId, List<Topic> topics)
    implements Request<ReadShareGroupStateSummaryResponse>,
        StateMessages.GroupEntries<ReadShareGroupStateSummaryRequest.Partition> {
  public record Topic(Uuid topicId, List<Partition> partitions)
      implements StateMessages.TopicEntries<Partition> {}

  public record Partition(int partition, int leaderEpoch) implements StateMessages.Entry {}
}
