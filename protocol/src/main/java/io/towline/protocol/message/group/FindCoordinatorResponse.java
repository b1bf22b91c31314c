package io.towline.protocol.message.group;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One coordinator up to version 3, and one for each key after that. */
@Schema(api = ApiKey.FIND_COORDINATOR, maxVersion = 6, flexibleSince = 3)
public record FindCoordinatorResponse(
    @Field(since = 1) int throttleTimeMs,
    @Field(until = 3) short errorCode,
    @Field(since = 1, until = 3) @Nullable String errorMessage,
    @Field(until = 3) int nodeId,
    @Field(until = 3) String host,
    @Field(until = 3) int port,
    @Field(since = 4) List<Coordinator> coordinators)
    implements Response {
  /** The broker for one key. */
  public record Coordinator(
      String key,
      int nodeId,
      String host,
      int port,
      short errorCode,
      @Nullable String errorMessage) {}
}
