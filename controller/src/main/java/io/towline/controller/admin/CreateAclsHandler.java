package io.towline.controller.admin;

import static io.towline.protocol.ApiException.requireValidRequest;

import io.netty.util.NetUtil;
import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Lookups;
import io.towline.controller.operation.Priority;
import io.towline.controller.operation.RequestContext;
import io.towline.controller.operation.RequestHandler;
import io.towline.metadata.Acl;
import io.towline.metadata.MetadataView;
import io.towline.metadata.config.ReleaseRules;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.network.Authorizer;
import io.towline.node.admin.AclFilter;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.PatternType;
import io.towline.protocol.acl.PermissionType;
import io.towline.protocol.acl.ResourceType;
import io.towline.protocol.message.admin.CreateAclsRequest;
import io.towline.protocol.message.admin.CreateAclsResponse;
import io.towline.protocol.message.admin.CreateAclsResponse.Result;
import java.net.Inet4Address;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Adds ACLs. One that already exists succeeds without a record. */
final class CreateAclsHandler implements RequestHandler<CreateAclsRequest, CreateAclsResponse> {
  private static final Pattern CIDR = Pattern.compile("([^/]+)/(\\d{1,3})");

  @Override
  public Class<CreateAclsRequest> getRequestType() {
    return CreateAclsRequest.class;
  }

  @Override
  public CreateAclsResponse handle(
      CreateAclsRequest request, RequestContext context, ChangeSet changes) {
    context.requireClusterAccess(AclOperation.ALTER);
    AclFilter.requireAuthorizer(context.caller());
    List<Result> results = new ArrayList<>();
    for (CreateAclsRequest.Creation creation : request.creations()) {
      var acl =
          new Acl(
              creation.resourceType(),
              creation.resourceName(),
              creation.resourcePatternType(),
              creation.principal(),
              creation.host(),
              creation.operation(),
              creation.permissionType());
      try {
        validateAcl(acl, changes.getImage());
      } catch (ApiException e) {
        results.add(new Result(e.error().code(), e.getMessage()));
        continue;
      }
      if (!changes.getImage().acls().idsByAcl().containsKey(acl)) {
        changes.append(acl.toRecord(Uuid.generate(changes.getRandom())));
      }
      results.add(new Result(ErrorCode.NONE.code(), ""));
    }
    return new CreateAclsResponse(0, results);
  }

  @Override
  public Priority getPriority(CreateAclsRequest request) {
    return Priority.forRecordCount(request.creations().size());
  }

  private static void validateAcl(Acl acl, MetadataView image) {
    ResourceType resourceType = ResourceType.fromCode(acl.resourceType());
    AclOperation operation = AclOperation.fromCode(acl.operation());
    requireValidRequest(
        resourceType != ResourceType.UNKNOWN && resourceType != ResourceType.ANY,
        () -> "resourceType=%d is not a concrete type.".formatted(acl.resourceType()));
    requireValidRequest(
        operation != AclOperation.UNKNOWN && operation != AclOperation.ANY,
        () -> "operation=%d is not a concrete operation.".formatted(acl.operation()));
    ReleaseRules.validateAclOperation(image, operation);
    requireValidRequest(
        acl.patternType() == PatternType.LITERAL.code()
            || acl.patternType() == PatternType.PREFIXED.code(),
        "The pattern type must be LITERAL or PREFIXED.");
    requireValidRequest(
        acl.permissionType() == PermissionType.ALLOW.code()
            || acl.permissionType() == PermissionType.DENY.code(),
        "The permission type must be ALLOW or DENY.");
    requireValidRequest(
        resourceType != ResourceType.CLUSTER || acl.resourceName().equals(Authorizer.CLUSTER_NAME),
        "The cluster resource must be named " + Authorizer.CLUSTER_NAME);
    requireValidRequest(
        !acl.resourceName().isEmpty() && !acl.host().isEmpty(),
        "The resource name and the host must not be empty.");
    requireValidRequest(
        acl.principal().contains(":"),
        "The principal must have the form TYPE:NAME, such as User:alice.");
    if (acl.host().contains("/")) {
      Lookups.requireSupport(image, MetadataVersion::supportsCidrAcls, "CIDR hosts in ACLs");
      requireValidRequest(
          isCidr(acl.host()), "The host must be an address, *, or a range such as 10.0.0.0/8.");
      requireValidRequest(
          !isMappedRange(acl.host()),
          "The host is an IPv4-mapped IPv6 range. Use IPv4 notation, such as 10.0.0.0/8.");
    }
  }

  /** A client that connects from such an address has its IPv4 form. */
  private static boolean isMappedRange(String range) {
    String address = range.substring(0, range.indexOf('/'));
    return address.contains(":")
        && NetUtil.createInetAddressFromIpAddressString(address) instanceof Inet4Address;
  }

  private static boolean isCidr(String host) {
    Matcher matcher = CIDR.matcher(host);
    byte[] address =
        matcher.matches() ? NetUtil.createByteArrayFromIpAddressString(matcher.group(1)) : null;
    return address != null && Integer.parseInt(matcher.group(2)) <= address.length * Byte.SIZE;
  }
}
