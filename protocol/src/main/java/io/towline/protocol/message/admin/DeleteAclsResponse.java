package io.towline.protocol.message.admin;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer to {@link DeleteAclsRequest}. */
@Schema(
    api = ApiKey.DELETE_ACLS,
    minVersion = 1,
    maxVersion = 3,
    flexibleSince = 2,
    hasRemovedVersions = true)
public record DeleteAclsResponse(int throttleTimeMs, List<FilterResult> filterResults)
    implements Response {
  /** The outcome for the filter at the same index. */
  public record FilterResult(
      short errorCode, @Nullable String errorMessage, List<MatchingAcl> matchingAcls) {}

  /** One removed ACL. */
  public record MatchingAcl(
      short errorCode,
      @Nullable String errorMessage,
      byte resourceType,
      String resourceName,
      @Field(since = 1, defaultValue = "3") byte patternType,
      String principal,
      String host,
      byte operation,
      byte permissionType) {}
}
