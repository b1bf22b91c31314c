package io.towline.protocol.message.share;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.fetch.FetchResponse;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The results of acknowledgements. */
@Schema(api = ApiKey.SHARE_ACKNOWLEDGE, minVersion = 1, maxVersion = 2, flexibleSince = 0)
public record ShareAcknowledgeResponse(
    int throttleTimeMs,
    short errorCode,
    @Field(defaultValue = "null") @Nullable String errorMessage,
    @Field(since = 2) int acquisitionLockTimeoutMs,
    List<Topic> responses,
    List<FetchResponse.NodeEndpoint> nodeEndpoints)
    implements Response {
  public record Topic(Uuid topicId, List<Partition> partitions) {}

  public record Partition(
      int partitionIndex,
      short errorCode,
      @Field(defaultValue = "null") @Nullable String errorMessage,
      CurrentLeader currentLeader) {}
}
