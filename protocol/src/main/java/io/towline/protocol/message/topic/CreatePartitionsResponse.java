package io.towline.protocol.message.topic;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result for each topic in a {@link CreatePartitionsRequest}. */
@Schema(api = ApiKey.CREATE_PARTITIONS, maxVersion = 3, flexibleSince = 2)
public record CreatePartitionsResponse(int throttleTimeMs, List<Topic> results)
    implements Response {
  /** The result for one topic. */
  public record Topic(
      String name, short errorCode, @Field(defaultValue = "null") @Nullable String errorMessage) {}
}
