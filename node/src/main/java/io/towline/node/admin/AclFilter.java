package io.towline.node.admin;

import io.towline.metadata.Acl;
import io.towline.metadata.Acls;
import io.towline.network.Caller;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.PatternType;
import io.towline.protocol.acl.PermissionType;
import io.towline.protocol.acl.ResourceType;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The filter of DescribeAcls and DeleteAcls. Null and ANY match everything. */
public record AclFilter(
    byte resourceType,
    @Nullable String resourceName,
    byte patternType,
    @Nullable String principal,
    @Nullable String host,
    byte operation,
    byte permissionType) {
  /**
   * Requires an authorizer, without which stored ACLs would suggest a protection that is absent.
   */
  public static void requireAuthorizer(Caller caller) {
    if (!caller.hasAuthorizer()) {
      throw new ApiException(
          ErrorCode.SECURITY_DISABLED, "This node has no authorizer.class.name.");
    }
  }

  /** Returns the matching ACLs by id, or throws {@link ApiException} if a code is unknown. */
  public Map<Uuid, Acl> findMatches(Acls acls) {
    if (ResourceType.fromCode(resourceType) == ResourceType.UNKNOWN
        || PatternType.fromCode(patternType) == PatternType.UNKNOWN
        || AclOperation.fromCode(operation) == AclOperation.UNKNOWN
        || PermissionType.fromCode(permissionType) == PermissionType.UNKNOWN) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "The filter has an unknown resource type, pattern type, operation or permission type.");
    }
    var matches = new LinkedHashMap<>(acls.byId());
    matches.values().removeIf(acl -> !matches(acl));
    return matches;
  }

  private boolean matches(Acl acl) {
    return (resourceType == ResourceType.ANY.code() || resourceType == acl.resourceType())
        && matchesPattern(acl)
        && (principal == null || principal.equals(acl.principal()))
        && (host == null || host.equals(acl.host()))
        && (operation == AclOperation.ANY.code() || operation == acl.operation())
        && (permissionType == PermissionType.ANY.code() || permissionType == acl.permissionType());
  }

  private boolean matchesPattern(Acl acl) {
    if (patternType != PatternType.MATCH.code()) {
      return (patternType == PatternType.ANY.code() || patternType == acl.patternType())
          && (resourceName == null || resourceName.equals(acl.resourceName()));
    }
    // MATCH selects every pattern that covers the named resource.
    return resourceName == null
        || (acl.patternType() == PatternType.PREFIXED.code()
            ? resourceName.startsWith(acl.resourceName())
            : resourceName.equals(acl.resourceName()) || acl.resourceName().equals("*"));
  }
}
