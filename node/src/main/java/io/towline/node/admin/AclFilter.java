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
import java.util.LinkedHashSet;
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
  /** Bounds the time of one request on the controller thread to about a quarter of a second. */
  private static final long MAX_COMPARISON_COUNT = 50_000_000;

  /** The fields by which filters are indexed. Null stands for any value. */
  private record IndexKey(@Nullable String resourceName, @Nullable String principal) {}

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
    return findMatches(List.of(this), acls, Integer.MAX_VALUE).getOrDefault(this, Map.of());
  }

  /**
   * Returns the matching ACLs by id for each filter that has any, in one pass over the ACLs.
   *
   * @throws ApiException if the distinct filters have more than {@code maxMatchCount} matches in
   *     all, or need too many comparisons
   */
  public static Map<AclFilter, Map<Uuid, Acl>> findMatches(
      List<AclFilter> filters, Acls acls, int maxMatchCount) {
    var search = new Search(maxMatchCount);
    for (AclFilter filter : new LinkedHashSet<>(filters)) {
      String name = filter.patternType == PatternType.MATCH.code() ? null : filter.resourceName;
      search
          .filtersByKey
          .computeIfAbsent(new IndexKey(name, filter.principal), _ -> new ArrayList<>())
          .add(filter);
    }
    acls.byId()
        .forEach((id, acl) -> {
          search.addMatches(new IndexKey(acl.resourceName(), acl.principal()), id, acl);
          search.addMatches(new IndexKey(acl.resourceName(), null), id, acl);
          search.addMatches(new IndexKey(null, acl.principal()), id, acl);
          search.addMatches(new IndexKey(null, null), id, acl);
        });
    return search.matches;
  }

  /** Throws INVALID_REQUEST if {@code matchCount} exceeds {@code maxMatchCount}. */
  public static void checkMatchCount(long matchCount, int maxMatchCount) {
    if (matchCount > maxMatchCount) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "The filters have more than %d matches in all. Send fewer or narrower filters."
              .formatted(maxMatchCount));
    }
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

  private static final class Search {
    private final Map<IndexKey, List<AclFilter>> filtersByKey = new HashMap<>();
    private final Map<AclFilter, Map<Uuid, Acl>> matches = new HashMap<>();
    private final int maxMatchCount;
    private long matchCount;
    private long comparisonCount;

    Search(int maxMatchCount) {
      this.maxMatchCount = maxMatchCount;
    }

    void addMatches(IndexKey key, Uuid id, Acl acl) {
      List<AclFilter> filters = filtersByKey.getOrDefault(key, List.of());
      comparisonCount += filters.size();
      ApiException.requireValidRequest(
          comparisonCount <= MAX_COMPARISON_COUNT,
          "The filters need more than "
              + MAX_COMPARISON_COUNT
              + " comparisons with ACLs. Send fewer filters, or name a resource or a principal in each.");
      for (AclFilter filter : filters) {
        if (filter.matches(acl)) {
          checkMatchCount(++matchCount, maxMatchCount);
          matches.computeIfAbsent(filter, _ -> new LinkedHashMap<>()).put(id, acl);
        }
      }
    }
  }
}
