package io.towline.protocol.message.group;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The outcome for each deleted group. */
@Schema(api = ApiKey.DELETE_GROUPS, maxVersion = 3, flexibleSince = 2)
public record DeleteGroupsResponse(int throttleTimeMs, List<Result> results) implements Response {
  /** The outcome for one group. */
  public record Result(
      String groupId,
      short errorCode,
      @Field(since = 3, defaultValue = "null") @Nullable String errorMessage) {}
}
