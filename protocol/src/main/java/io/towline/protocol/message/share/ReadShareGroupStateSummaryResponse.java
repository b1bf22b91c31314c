package io.towline.protocol.message.share;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result for each share partition. */
@Schema(api = ApiKey.READ_SHARE_GROUP_STATE_SUMMARY, maxVersion = 1, flexibleSince = 0)
public record ReadShareGroupStateSummaryResponse(List<Topic> results)
    implements Response, StateMessages.Results<ReadShareGroupStateSummaryResponse.Partition> {
  public record Topic(Uuid topicId, List<Partition> partitions)
      implements StateMessages.TopicEntries<Partition> {}

  public record Partition(
      int partition,
      short errorCode,
      @Field(defaultValue = "null") @Nullable String errorMessage,
      int stateEpoch,
      int leaderEpoch,
      long startOffset,
      @Field(since = 1, defaultValue = "-1") int deliveryCompleteCount)
      implements StateMessages.Result {}
}
