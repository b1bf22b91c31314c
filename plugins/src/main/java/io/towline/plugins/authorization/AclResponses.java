package io.towline.plugins.authorization;

import io.towline.plugins.KafkaTypes;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.admin.CreateAclsRequest;
import io.towline.protocol.message.admin.CreateAclsResponse;
import io.towline.protocol.message.admin.DeleteAclsRequest;
import io.towline.protocol.message.admin.DeleteAclsResponse;
import io.towline.protocol.message.admin.DescribeAclsRequest;
import io.towline.protocol.message.admin.DescribeAclsResponse;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.server.authorizer.AclCreateResult;
import org.apache.kafka.server.authorizer.AclDeleteResult;
import org.apache.kafka.server.authorizer.Authorizer;
import org.jspecify.annotations.Nullable;

/** Calls the ACL methods of an authorizer, and builds the responses from their results. */
final class AclResponses {
  private AclResponses() {}

  static CompletableFuture<CreateAclsResponse> createAcls(
      Authorizer authorizer, RequestInfo info, CreateAclsRequest request) {
    List<AclBinding> bindings =
        request.creations().stream()
            .map(acl ->
                AclTypes.toBinding(
                    acl.resourceType(),
                    acl.resourceName(),
                    acl.resourcePatternType(),
                    acl.principal(),
                    acl.host(),
                    acl.operation(),
                    acl.permissionType()))
            .toList();
    List<AclBinding> validBindings = bindings.stream().filter(AclResponses::hasValidName).toList();
    Iterator<? extends CompletionStage<AclCreateResult>> stages =
        authorizer.createAcls(info, validBindings).iterator();
    var refusal =
        new AclCreateResult(
            new InvalidRequestException(
                "The resource name is empty, or a cluster's name is not "
                    + Resource.CLUSTER_NAME
                    + "."));
    return joinResults(
            bindings.stream()
                .<CompletionStage<AclCreateResult>>map(binding ->
                    hasValidName(binding)
                        ? stages.next()
                        : CompletableFuture.completedFuture(refusal))
                .toList(),
            result ->
                new CreateAclsResponse.Result(
                    getCode(result.exception()), getMessage(result.exception())))
        .thenApply(results -> new CreateAclsResponse(0, results));
  }

  static CompletableFuture<DeleteAclsResponse> deleteAcls(
      Authorizer authorizer, RequestInfo info, DeleteAclsRequest request) {
    List<AclBindingFilter> filters =
        request.filters().stream()
            .map(filter ->
                AclTypes.toFilter(
                    filter.resourceTypeFilter(),
                    filter.resourceNameFilter(),
                    filter.patternTypeFilter(),
                    filter.principalFilter(),
                    filter.hostFilter(),
                    filter.operation(),
                    filter.permissionType()))
            .toList();
    return joinResults(
            authorizer.deleteAcls(info, filters),
            result ->
                new DeleteAclsResponse.FilterResult(
                    getCode(result.exception()),
                    getMessage(result.exception()),
                    result.aclBindingDeleteResults().stream().map(AclResponses::toMatch).toList()))
        .thenApply(results -> new DeleteAclsResponse(0, results));
  }

  static DescribeAclsResponse describeAcls(Authorizer authorizer, DescribeAclsRequest request) {
    var entries = new LinkedHashMap<ResourcePattern, List<DescribeAclsResponse.Entry>>();
    for (AclBinding binding :
        authorizer.acls(
            AclTypes.toFilter(
                request.resourceTypeFilter(),
                request.resourceNameFilter(),
                request.patternTypeFilter(),
                request.principalFilter(),
                request.hostFilter(),
                request.operation(),
                request.permissionType()))) {
      CreateAclsRequest.Creation acl = AclTypes.toCreation(binding);
      entries
          .computeIfAbsent(binding.pattern(), _ -> new ArrayList<>())
          .add(
              new DescribeAclsResponse.Entry(
                  acl.principal(), acl.host(), acl.operation(), acl.permissionType()));
    }
    return new DescribeAclsResponse(
        0,
        ErrorCode.NONE.code(),
        "",
        entries.entrySet().stream()
            .map(entry ->
                new DescribeAclsResponse.Resource(
                    entry.getKey().resourceType().code(),
                    entry.getKey().name(),
                    entry.getKey().patternType().code(),
                    entry.getValue()))
            .toList());
  }

  /** As on stock, the plug-in does not see a binding that fails this. */
  private static boolean hasValidName(AclBinding binding) {
    ResourcePattern pattern = binding.pattern();
    return pattern.resourceType() == ResourceType.CLUSTER
        ? pattern.name().equals(Resource.CLUSTER_NAME)
        : !pattern.name().isEmpty();
  }

  private static DeleteAclsResponse.MatchingAcl toMatch(
      AclDeleteResult.AclBindingDeleteResult result) {
    CreateAclsRequest.Creation acl = AclTypes.toCreation(result.aclBinding());
    return new DeleteAclsResponse.MatchingAcl(
        getCode(result.exception()),
        getMessage(result.exception()),
        acl.resourceType(),
        acl.resourceName(),
        acl.resourcePatternType(),
        acl.principal(),
        acl.host(),
        acl.operation(),
        acl.permissionType());
  }

  private static <T, U> CompletableFuture<List<U>> joinResults(
      List<? extends CompletionStage<T>> stages, Function<T, U> converter) {
    List<CompletableFuture<U>> results =
        stages.stream().map(stage -> stage.toCompletableFuture().thenApply(converter)).toList();
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> results.stream().map(CompletableFuture::join).toList());
  }

  private static short getCode(Optional<? extends Throwable> failure) {
    return failure
        .map(KafkaTypes::toApiException)
        .map(ApiException::error)
        .orElse(ErrorCode.NONE)
        .code();
  }

  private static @Nullable String getMessage(Optional<? extends Throwable> failure) {
    return failure.map(KafkaTypes::toApiException).map(ApiException::getMessage).orElse(null);
  }
}
