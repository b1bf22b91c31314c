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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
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
    validateCodes();
    return findMatches(List.of(this), acls).getOrDefault(this, Map.of());
  }

  /** Returns the matching ACLs by id for each filter that has any, in one pass over the ACLs. */
  public static Map<AclFilter, Map<Uuid, Acl>> findMatches(List<AclFilter> filters, Acls acls) {
    var filtersByName = new HashMap<String, List<AclFilter>>();
    var otherFilters = new ArrayList<AclFilter>();
    for (AclFilter filter : filters) {
      if (filter.resourceName == null || filter.patternType == PatternType.MATCH.code()) {
        otherFilters.add(filter);
      } else {
        filtersByName.computeIfAbsent(filter.resourceName, _ -> new ArrayList<>()).add(filter);
      }
    }
    var matches = new HashMap<AclFilter, Map<Uuid, Acl>>();
    acls.byId()
        .forEach((id, acl) -> {
          addMatches(filtersByName.getOrDefault(acl.resourceName(), List.of()), id, acl, matches);
          addMatches(otherFilters, id, acl, matches);
        });
    return matches;
  }

  /** Throws {@link ApiException} if a code is unknown. */
  public void validateCodes() {
    if (ResourceType.fromCode(resourceType) == ResourceType.UNKNOWN
        || PatternType.fromCode(patternType) == PatternType.UNKNOWN
        || AclOperation.fromCode(operation) == AclOperation.UNKNOWN
        || PermissionType.fromCode(permissionType) == PermissionType.UNKNOWN) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "The filter has an unknown resource type, pattern type, operation or permission type.");
    }
  }

  private static void addMatches(
      List<AclFilter> filters, Uuid id, Acl acl, Map<AclFilter, Map<Uuid, Acl>> matches) {
    for (AclFilter filter : filters) {
      if (filter.matches(acl)) {
        matches.computeIfAbsent(filter, _ -> new LinkedHashMap<>()).put(id, acl);
      }
    }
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
