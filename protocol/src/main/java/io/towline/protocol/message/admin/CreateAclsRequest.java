package io.towline.protocol.message.admin;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;

/** Adds ACLs. */
@Schema(
    api = ApiKey.CREATE_ACLS,
    minVersion = 1,
    maxVersion = 3,
    flexibleSince = 2,
    hasRemovedVersions = true)
public record CreateAclsRequest(List<Creation> creations) implements Request<CreateAclsResponse> {
  /** One ACL. */
  public record Creation(
      byte resourceType,
      String resourceName,
      @Field(since = 1, defaultValue = "3") byte resourcePatternType,
      String principal,
      String host,
      byte operation,
      byte permissionType) {}
}
