package io.towline.protocol.message.share;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result of each reset. */
@Schema(api = ApiKey.ALTER_SHARE_GROUP_OFFSETS, flexibleSince = 0)
public record AlterShareGroupOffsetsResponse(
    int throttleTimeMs,
    short errorCode,
    @Field(defaultValue = "null") @Nullable String errorMessage,
    List<Topic> responses)
    implements Response {
  public record Topic(String topicName, Uuid topicId, List<StateOutcome> partitions) {}
}
