package io.towline.broker.admin;

import static io.towline.protocol.ApiException.requireValidRequest;
import static java.util.Objects.requireNonNull;

import io.towline.broker.forward.Forwarder;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImage;
import io.towline.network.Caller;
import io.towline.network.Exchange;
import io.towline.node.admin.LoggerConfigs;
import io.towline.protocol.ApiException;
import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.message.admin.AlterConfigsRequest;
import io.towline.protocol.message.admin.AlterConfigsResponse;
import io.towline.protocol.message.admin.AlterConfigsResult;
import io.towline.protocol.message.admin.IncrementalAlterConfigsRequest;
import io.towline.protocol.message.admin.IncrementalAlterConfigsResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks AlterConfigs and IncrementalAlterConfigs, applies logger changes, and forwards the
 * remaining resources to the active controller. It may block, to read a key store or to ask a stock
 * broker.
 */
record ConfigChangeHandler(
    Supplier<MetadataImage> images,
    BrokerConfigChecks brokerChecks,
    StockConfigCheck stockCheck,
    LoggerConfigs loggers,
    Forwarder forwarder) {
  void handleIncremental(
      Exchange<IncrementalAlterConfigsRequest, IncrementalAlterConfigsResponse> exchange) {
    IncrementalAlterConfigsRequest request = exchange.request();
    var local = new ArrayList<AlterConfigsResult>();
    List<IncrementalAlterConfigsRequest.Resource> remaining =
        handleLocalResources(
            request.resources(), resource -> resource, exchange, request.validateOnly(), local);
    if (remaining.isEmpty()) {
      exchange.sendResponse(new IncrementalAlterConfigsResponse(0, local));
    } else {
      forwarder.forwardInstead(
          exchange,
          new IncrementalAlterConfigsRequest(remaining, request.validateOnly()),
          response ->
              new IncrementalAlterConfigsResponse(
                  response.throttleTimeMs(), mergeResults(response.responses(), local)));
    }
  }

  void handleReplacement(Exchange<AlterConfigsRequest, AlterConfigsResponse> exchange) {
    AlterConfigsRequest request = exchange.request();
    var local = new ArrayList<AlterConfigsResult>();
    List<AlterConfigsRequest.Resource> remaining =
        handleLocalResources(
            request.resources(),
            ConfigChangeHandler::toOperations,
            exchange,
            request.validateOnly(),
            local);
    if (remaining.isEmpty()) {
      exchange.sendResponse(new AlterConfigsResponse(0, local));
    } else {
      forwarder.forwardInstead(
          exchange,
          new AlterConfigsRequest(remaining, request.validateOnly()),
          response ->
              new AlterConfigsResponse(
                  response.throttleTimeMs(), mergeResults(response.responses(), local)));
    }
  }

  /** Adds the results that are decided here to {@code local}, and returns the other resources. */
  private <T> List<T> handleLocalResources(
      List<T> resources,
      Function<T, IncrementalAlterConfigsRequest.Resource> converter,
      Exchange<?, ?> exchange,
      boolean validateOnly,
      List<AlterConfigsResult> local) {
    Map<ConfigResource, Long> counts =
        resources.stream()
            .map(converter)
            .collect(
                Collectors.groupingBy(
                    ConfigChangeHandler::toConfigResource, Collectors.counting()));
    boolean isIncremental = exchange.api() == ApiKey.INCREMENTAL_ALTER_CONFIGS;
    var remaining = new ArrayList<T>();
    for (T original : resources) {
      IncrementalAlterConfigsRequest.Resource resource = converter.apply(original);
      try {
        requireValidRequest(
            counts.getOrDefault(toConfigResource(resource), 0L) == 1,
            "A resource may appear only once in a request.");
        checkOperations(resource.configs());
        if (resource.resourceType() == ConfigResource.BROKER_LOGGER && isIncremental) {
          local.add(
              loggers.alterLevels(
                  resource, validateOnly, exchange.caller(), AclOperation.ALTER_CONFIGS));
        } else {
          checkResource(resource, exchange.caller(), isIncremental);
          remaining.add(original);
        }
      } catch (ApiException e) {
        local.add(
            new AlterConfigsResult(
                e.error().code(),
                e.getMessage(),
                resource.resourceType(),
                resource.resourceName()));
      }
    }
    return remaining;
  }

  private static void checkOperations(List<IncrementalAlterConfigsRequest.Operation> operations) {
    var keys = new HashSet<String>();
    for (IncrementalAlterConfigsRequest.Operation operation : operations) {
      requireValidRequest(
          keys.add(operation.name()), "Key %.200s appears twice.".formatted(operation.name()));
      requireValidRequest(
          operation.value() != null
              || operation.configOperation() == IncrementalAlterConfigsRequest.DELETE,
          "Key %.200s has a null value.".formatted(operation.name()));
    }
  }

  private void checkResource(
      IncrementalAlterConfigsRequest.Resource resource, Caller caller, boolean isIncremental) {
    switch (resource.resourceType()) {
      case ConfigResource.TOPIC, ConfigResource.GROUP, ConfigResource.CLIENT_METRICS -> {}
      case ConfigResource.BROKER -> checkBroker(resource, caller, isIncremental);
      default ->
          throw new ApiException(
              ErrorCode.INVALID_REQUEST, "Unknown resourceType=" + resource.resourceType());
    }
  }

  private void checkBroker(
      IncrementalAlterConfigsRequest.Resource resource, Caller caller, boolean isIncremental) {
    if (!caller.authorizeCluster(AclOperation.ALTER_CONFIGS)) {
      throw new ApiException(ErrorCode.CLUSTER_AUTHORIZATION_FAILED);
    }
    var result =
        new HashMap<String, String>(
            isIncremental ? images.get().configs().get(toConfigResource(resource)) : Map.of());
    var changes = new HashMap<String, String>();
    for (IncrementalAlterConfigsRequest.Operation operation : resource.configs()) {
      // The controller computes the outcome of a list operation; its items are checked as a value.
      if (operation.configOperation() == IncrementalAlterConfigsRequest.DELETE) {
        result.remove(operation.name());
      } else if (operation.configOperation() != IncrementalAlterConfigsRequest.SUBTRACT) {
        changes.put(operation.name(), requireNonNull(operation.value()));
      }
    }
    result.putAll(changes);
    brokerChecks.validateChanges(images.get(), resource.resourceName(), changes, result);
    if (resource.resourceName().isEmpty()) {
      stockCheck.validateChange(images.get(), resource);
    }
  }

  private static IncrementalAlterConfigsRequest.Resource toOperations(
      AlterConfigsRequest.Resource resource) {
    return new IncrementalAlterConfigsRequest.Resource(
        resource.resourceType(),
        resource.resourceName(),
        resource.configs().stream()
            .map(entry ->
                new IncrementalAlterConfigsRequest.Operation(
                    entry.name(), IncrementalAlterConfigsRequest.SET, entry.value()))
            .toList());
  }

  private static ConfigResource toConfigResource(IncrementalAlterConfigsRequest.Resource resource) {
    return new ConfigResource(resource.resourceType(), resource.resourceName());
  }

  private static List<AlterConfigsResult> mergeResults(
      List<AlterConfigsResult> remote, List<AlterConfigsResult> local) {
    return Stream.concat(remote.stream(), local.stream()).toList();
  }
}
