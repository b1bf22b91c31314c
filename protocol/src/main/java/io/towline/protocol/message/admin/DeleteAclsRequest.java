package io.towline.protocol.message.admin;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Removes the ACLs that match any filter. */
@Schema(
    api = ApiKey.DELETE_ACLS,
    minVersion = 1,
    maxVersion = 3,
    flexibleSince = 2,
    hasRemovedVersions = true)
public record DeleteAclsRequest(List<Filter> filters) implements Request<DeleteAclsResponse> {
  /** One filter. Null and ANY match everything. */
  public record Filter(
      byte resourceTypeFilter,
      @Nullable String resourceNameFilter,
      @Field(since = 1, defaultValue = "3") byte patternTypeFilter,
      @Nullable String principalFilter,
      @Nullable String hostFilter,
      byte operation,
      byte permissionType) {}
}
