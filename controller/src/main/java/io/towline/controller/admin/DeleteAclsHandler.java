package io.towline.controller.admin;

import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.RequestContext;
import io.towline.controller.operation.RequestHandler;
import io.towline.metadata.Acl;
import io.towline.node.admin.AclFilter;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.message.admin.DeleteAclsRequest;
import io.towline.protocol.message.admin.DeleteAclsResponse;
import io.towline.protocol.message.admin.DeleteAclsResponse.FilterResult;
import io.towline.protocol.message.admin.DeleteAclsResponse.MatchingAcl;
import io.towline.protocol.metadata.RemoveAccessControlEntryRecord;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Removes ACLs. One that several filters match is reported for each, and removed once. */
final class DeleteAclsHandler implements RequestHandler<DeleteAclsRequest, DeleteAclsResponse> {
  /** Bounds the response, which lists an ACL once for each filter that matches it. */
  private static final int MAX_MATCH_COUNT = 10 * ChangeSet.MAX_ATOMIC_RECORD_COUNT;

  @Override
  public Class<DeleteAclsRequest> getRequestType() {
    return DeleteAclsRequest.class;
  }

  @Override
  public DeleteAclsResponse handle(
      DeleteAclsRequest request, RequestContext context, ChangeSet changes) {
    context.requireClusterAccess(AclOperation.ALTER);
    AclFilter.requireAuthorizer(context.caller());
    Set<Uuid> ids = new LinkedHashSet<>();
    List<FilterResult> results = new ArrayList<>();
    List<AclFilter> filters = request.filters().stream().map(DeleteAclsHandler::toFilter).toList();
    Map<AclFilter, Map<Uuid, Acl>> matchesByFilter =
        AclFilter.findMatches(filters, changes.getImage().acls(), MAX_MATCH_COUNT);
    AclFilter.checkMatchCount(
        filters.stream()
            .mapToLong(filter -> matchesByFilter.getOrDefault(filter, Map.of()).size())
            .sum(),
        MAX_MATCH_COUNT);
    for (AclFilter filter : filters) {
      try {
        filter.validateCodes();
        Map<Uuid, Acl> matches = matchesByFilter.getOrDefault(filter, Map.of());
        ids.addAll(matches.keySet());
        results.add(
            new FilterResult(
                ErrorCode.NONE.code(),
                null,
                matches.values().stream().map(DeleteAclsHandler::toMatchingAcl).toList()));
      } catch (ApiException e) {
        results.add(new FilterResult(e.error().code(), e.getMessage(), List.of()));
      }
    }
    if (ids.size() > ChangeSet.MAX_ATOMIC_RECORD_COUNT) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "The filters match %d ACLs; one request can remove at most %d."
              .formatted(ids.size(), ChangeSet.MAX_ATOMIC_RECORD_COUNT));
    }
    ids.forEach(id -> changes.append(new RemoveAccessControlEntryRecord(id)));
    return new DeleteAclsResponse(0, results);
  }

  private static AclFilter toFilter(DeleteAclsRequest.Filter filter) {
    return new AclFilter(
        filter.resourceTypeFilter(),
        filter.resourceNameFilter(),
        filter.patternTypeFilter(),
        filter.principalFilter(),
        filter.hostFilter(),
        filter.operation(),
        filter.permissionType());
  }

  private static MatchingAcl toMatchingAcl(Acl acl) {
    return new MatchingAcl(
        ErrorCode.NONE.code(),
        null,
        acl.resourceType(),
        acl.resourceName(),
        acl.patternType(),
        acl.principal(),
        acl.host(),
        acl.operation(),
        acl.permissionType());
  }
}
