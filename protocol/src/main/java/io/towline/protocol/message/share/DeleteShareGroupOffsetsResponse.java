package io.towline.protocol.message.share;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result for each topic. */
@Schema(api = ApiKey.DELETE_SHARE_GROUP_OFFSETS, flexibleSince = 0)
public record DeleteShareGroupOffsetsResponse(
    int throttleTimeMs,
    short errorCode,
    @Field(defaultValue = "null") @Nullable String errorMessage,
    List<Topic> responses)
    implements Response {
  public record Topic(
      String topicName,
      Uuid topicId,
      short errorCode,
      @Field(defaultValue = "null") @Nullable String errorMessage) {}
}
