package io.towline.node.admin;

import io.towline.metadata.Acl;
import io.towline.metadata.MetadataImage;
import io.towline.network.Caller;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.message.admin.DescribeAclsRequest;
import io.towline.protocol.message.admin.DescribeAclsResponse;
import io.towline.protocol.message.admin.DescribeAclsResponse.Entry;
import io.towline.protocol.message.admin.DescribeAclsResponse.Resource;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Answers DescribeAcls. */
final class AclDescriber {
  private record ResourcePattern(byte resourceType, String name, byte patternType) {}

  private AclDescriber() {}

  static DescribeAclsResponse describe(
      DescribeAclsRequest request, Caller caller, MetadataImage image) {
    var filter =
        new AclFilter(
            request.resourceTypeFilter(),
            request.resourceNameFilter(),
            request.patternTypeFilter(),
            request.principalFilter(),
            request.hostFilter(),
            request.operation(),
            request.permissionType());
    Map<ResourcePattern, List<Entry>> entries = new LinkedHashMap<>();
    try {
      if (!caller.authorizeCluster(AclOperation.DESCRIBE)) {
        throw new ApiException(ErrorCode.CLUSTER_AUTHORIZATION_FAILED);
      }
      AclFilter.requireAuthorizer(caller);
      for (Acl acl : filter.findMatches(image.acls()).values()) {
        entries
            .computeIfAbsent(
                new ResourcePattern(acl.resourceType(), acl.resourceName(), acl.patternType()),
                _ -> new ArrayList<>())
            .add(new Entry(acl.principal(), acl.host(), acl.operation(), acl.permissionType()));
      }
    } catch (ApiException e) {
      return new DescribeAclsResponse(0, e.error().code(), e.getMessage(), List.of());
    }
    List<Resource> resources = new ArrayList<>();
    entries.forEach((pattern, acls) ->
        resources.add(
            new Resource(pattern.resourceType(), pattern.name(), pattern.patternType(), acls)));
    return new DescribeAclsResponse(0, ErrorCode.NONE.code(), "", resources);
  }
}
