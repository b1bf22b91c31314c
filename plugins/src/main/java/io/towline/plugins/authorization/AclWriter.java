package io.towline.plugins.authorization;

import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.message.admin.CreateAclsRequest;
import io.towline.protocol.message.admin.CreateAclsResponse;
import io.towline.protocol.message.admin.DeleteAclsRequest;
import io.towline.protocol.message.admin.DeleteAclsResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.controller.ControllerRequestContext;
import org.apache.kafka.metadata.authorizer.AclMutator;
import org.apache.kafka.server.authorizer.AclCreateResult;
import org.apache.kafka.server.authorizer.AclDeleteResult;

/**
 * Writes the ACL changes of an authorizer that keeps its ACLs in the metadata log, through the
 * controller's handlers.
 */
final class AclWriter implements AclMutator {
  /**
   * Stock's interface passes nothing of the request on, but the plug-in calls it on the request's
   * thread.
   */
  private static final ScopedValue<Function<Request<?>, CompletableFuture<Response>>> HANDLER =
      ScopedValue.newInstance();

  /** Runs {@code call}, whose writes go to {@code handler}. */
  static <T> T callWithHandler(
      Function<Request<?>, CompletableFuture<Response>> handler, Supplier<T> call) {
    return ScopedValue.where(HANDLER, handler).call(call::get);
  }

  @Override
  public CompletableFuture<List<AclCreateResult>> createAcls(
      ControllerRequestContext context, List<AclBinding> bindings) {
    return sendRequest(new CreateAclsRequest(bindings.stream().map(AclTypes::toCreation).toList()))
        .thenApply(response ->
            ((CreateAclsResponse) response)
                .results().stream()
                    .map(result ->
                        result.errorCode() == 0
                            ? AclCreateResult.SUCCESS
                            : new AclCreateResult(
                                Errors.forCode(result.errorCode())
                                    .exception(result.errorMessage())))
                    .toList());
  }

  @Override
  public CompletableFuture<List<AclDeleteResult>> deleteAcls(
      ControllerRequestContext context, List<AclBindingFilter> filters) {
    return sendRequest(new DeleteAclsRequest(filters.stream().map(AclTypes::toDeletion).toList()))
        .thenApply(response ->
            ((DeleteAclsResponse) response)
                .filterResults().stream().map(AclWriter::toResult).toList());
  }

  private static CompletableFuture<Response> sendRequest(Request<?> request) {
    return HANDLER.isBound()
        ? HANDLER.get().apply(request)
        : CompletableFuture.failedFuture(
            new InvalidRequestException(
                "An authorizer can change ACLs only on the thread that calls its createAcls or deleteAcls."));
  }

  private static AclDeleteResult toResult(DeleteAclsResponse.FilterResult result) {
    if (result.errorCode() != 0) {
      return new AclDeleteResult(
          Errors.forCode(result.errorCode()).exception(result.errorMessage()));
    }
    return new AclDeleteResult(
        result.matchingAcls().stream()
            .map(acl ->
                new AclDeleteResult.AclBindingDeleteResult(
                    AclTypes.toBinding(
                        acl.resourceType(),
                        acl.resourceName(),
                        acl.patternType(),
                        acl.principal(),
                        acl.host(),
                        acl.operation(),
                        acl.permissionType())))
            .toList());
  }
}
