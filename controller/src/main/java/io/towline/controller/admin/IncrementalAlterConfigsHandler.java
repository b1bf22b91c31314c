package io.towline.controller.admin;

import io.towline.config.Setting;
import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Priority;
import io.towline.controller.operation.RequestContext;
import io.towline.controller.operation.RequestHandler;
import io.towline.controller.operation.RequestItems;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.config.BrokerConfigs;
import io.towline.metadata.config.ConfigKey;
import io.towline.metadata.config.TopicConfigs;
import io.towline.node.admin.LoggerConfigs;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.message.admin.AlterConfigsResult;
import io.towline.protocol.message.admin.IncrementalAlterConfigsRequest;
import io.towline.protocol.message.admin.IncrementalAlterConfigsRequest.Operation;
import io.towline.protocol.message.admin.IncrementalAlterConfigsRequest.Resource;
import io.towline.protocol.message.admin.IncrementalAlterConfigsResponse;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Sets, deletes, appends to and subtracts from single keys, and changes this node's log levels. */
record IncrementalAlterConfigsHandler(ConfigEditor editor, LoggerConfigs loggers)
    implements RequestHandler<IncrementalAlterConfigsRequest, IncrementalAlterConfigsResponse> {
  @Override
  public Class<IncrementalAlterConfigsRequest> getRequestType() {
    return IncrementalAlterConfigsRequest.class;
  }

  @Override
  public @Nullable IncrementalAlterConfigsResponse answerLocally(
      IncrementalAlterConfigsRequest request, RequestContext context) {
    return request.resources().stream().allMatch(IncrementalAlterConfigsHandler::isLogger)
        ? new IncrementalAlterConfigsResponse(0, alterLoggers(request, context))
        : null;
  }

  @Override
  public IncrementalAlterConfigsResponse handle(
      IncrementalAlterConfigsRequest request, RequestContext context, ChangeSet changes) {
    List<Resource> resources =
        request.resources().stream().filter(resource -> !isLogger(resource)).toList();
    var results =
        new ArrayList<>(
            editor.apply(
                resources,
                IncrementalAlterConfigsHandler::computeValues,
                request.validateOnly(),
                context,
                changes));
    results.addAll(alterLoggers(request, context));
    return new IncrementalAlterConfigsResponse(0, results);
  }

  @Override
  public Priority getPriority(IncrementalAlterConfigsRequest request) {
    return Priority.forRecordCount(request.resources().size());
  }

  private List<AlterConfigsResult> alterLoggers(
      IncrementalAlterConfigsRequest request, RequestContext context) {
    return request.resources().stream()
        .filter(IncrementalAlterConfigsHandler::isLogger)
        .map(resource ->
            loggers.alterLevels(
                resource, request.validateOnly(), context.caller(), AclOperation.CLUSTER_ACTION))
        .toList();
  }

  private static boolean isLogger(Resource resource) {
    return resource.resourceType() == ConfigResource.BROKER_LOGGER;
  }

  private static Map<String, @Nullable String> computeValues(
      Resource resource, Map<String, String> previous) {
    Map<String, @Nullable String> values = new LinkedHashMap<>();
    // Of several operations on one key, only the last counts.
    for (List<Operation> operations :
        RequestItems.groupByKey(resource.configs(), Operation::name)) {
      Operation operation = operations.getLast();
      String value =
          switch (operation.configOperation()) {
            case IncrementalAlterConfigsRequest.SET -> requireValue(operation);
            case IncrementalAlterConfigsRequest.DELETE -> null;
            case IncrementalAlterConfigsRequest.APPEND, IncrementalAlterConfigsRequest.SUBTRACT ->
                editList(resource.resourceType(), operation, previous);
            default ->
                throw new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    "Unknown config operation %d.".formatted(operation.configOperation()));
          };
      values.put(operation.name(), value);
    }
    return values;
  }

  private static String requireValue(Operation operation) {
    if (operation.value() == null) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST, "Key %.200s has a null value.".formatted(operation.name()));
    }
    return operation.value();
  }

  private static String editList(
      byte resourceType, Operation operation, Map<String, String> previous) {
    String defaultText = findListDefault(resourceType, operation.name());
    if (defaultText == null) {
      throw new ApiException(
          ErrorCode.INVALID_CONFIG,
          "%.200s is not a list-typed topic or broker key.".formatted(operation.name()));
    }
    String value = requireValue(operation);
    List<String> items =
        new ArrayList<>(
            List.of(previous.getOrDefault(operation.name(), defaultText).split(",", 0)));
    items.removeIf(String::isEmpty);
    for (String item : value.split(",", 0)) {
      if (operation.configOperation() == IncrementalAlterConfigsRequest.SUBTRACT) {
        items.remove(item);
      } else if (!items.contains(item)) {
        items.add(item);
      }
    }
    return String.join(",", items);
  }

  private static @Nullable String findListDefault(byte resourceType, String name) {
    if (resourceType == ConfigResource.BROKER) {
      return BrokerConfigs.findListDefault(name);
    }
    ConfigKey<?> key = resourceType == ConfigResource.TOPIC ? TopicConfigs.KEYS.find(name) : null;
    return key != null && key.setting().type() == Setting.Type.LIST
        ? key.setting().defaultText()
        : null;
  }
}
