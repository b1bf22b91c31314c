package io.towline.protocol.message.admin;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer to {@link CreateAclsRequest}. */
@Schema(
    api = ApiKey.CREATE_ACLS,
    minVersion = 1,
    maxVersion = 3,
    flexibleSince = 2,
    hasRemovedVersions = true)
public record CreateAclsResponse(int throttleTimeMs, List<Result> results) implements Response {
  /** The outcome for the creation at the same index. */
  public record Result(short errorCode, @Nullable String errorMessage) {}
}
