package io.towline.protocol.message.common;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import org.jspecify.annotations.Nullable;

/** Asks which API versions and features a listener supports. */
@Schema(api = ApiKey.API_VERSIONS, maxVersion = 5, flexibleSince = 3)
public record ApiVersionsRequest(
    @Field(since = 3) String clientSoftwareName,
    @Field(since = 3) String clientSoftwareVersion,
    @Field(since = 5, defaultValue = "null") @Nullable String clusterId,
    @Field(since = 5, defaultValue = "-1") int nodeId)
    implements Request<ApiVersionsResponse> {
  /** What a node sends. It has stock's values, so that its frame has exactly stock's bytes. */
  public static final ApiVersionsRequest DEFAULT =
      new ApiVersionsRequest("apache-kafka-java", "4.4.0", null, -1);
}
