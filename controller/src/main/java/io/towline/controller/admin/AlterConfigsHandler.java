package io.towline.controller.admin;

import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Priority;
import io.towline.controller.operation.RequestContext;
import io.towline.controller.operation.RequestHandler;
import io.towline.protocol.message.admin.AlterConfigsRequest;
import io.towline.protocol.message.admin.AlterConfigsRequest.Resource;
import io.towline.protocol.message.admin.AlterConfigsResponse;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Replaces all overrides of resources: keys that the request omits are deleted. */
record AlterConfigsHandler(ConfigEditor editor)
    implements RequestHandler<AlterConfigsRequest, AlterConfigsResponse> {
  @Override
  public Class<AlterConfigsRequest> getRequestType() {
    return AlterConfigsRequest.class;
  }

  @Override
  public AlterConfigsResponse handle(
      AlterConfigsRequest request, RequestContext context, ChangeSet changes) {
    return new AlterConfigsResponse(
        0,
        editor.apply(
            request.resources(),
            AlterConfigsHandler::computeValues,
            request.validateOnly(),
            context,
            changes));
  }

  @Override
  public Priority getPriority(AlterConfigsRequest request) {
    return Priority.forRecordCount(request.resources().size());
  }

  private static Map<String, @Nullable String> computeValues(
      Resource resource, Map<String, String> previous) {
    Map<String, @Nullable String> values = new LinkedHashMap<>();
    previous.keySet().forEach(name -> values.put(name, null));
    resource.configs().forEach(entry -> values.put(entry.name(), entry.value()));
    return values;
  }
}
