package io.towline.protocol.message.share;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result for each share partition. */
@Schema(api = ApiKey.READ_SHARE_GROUP_STATE, flexibleSince = 0)
public record ReadShareGroupStateResponse(List<Topic> results)
    implements Response, StateMessages.Results<ReadShareGroupStateResponse.Partition> {
  public record Topic(Uuid topicId, List<Partition> partitions)
      implements StateMessages.TopicEntries<Partition> {}

  public record Partition(
      int partition,
      short errorCode,
      @Field(defaultValue = "null") @Nullable String errorMessage,
      int stateEpoch,
      long startOffset,
      List<StateBatch> stateBatches)
      implements StateMessages.Result {}
}
