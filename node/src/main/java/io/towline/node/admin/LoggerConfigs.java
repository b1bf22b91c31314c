package io.towline.node.admin;

import io.towline.network.Caller;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.message.admin.AlterConfigsResult;
import io.towline.protocol.message.admin.IncrementalAlterConfigsRequest;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The logger resource of the config APIs. Changes affect this process only and are not logged. */
public final class LoggerConfigs {
  private static final Logger LOG = LoggerFactory.getLogger(LoggerConfigs.class);
  private static final List<String> LEVELS =
      List.of("TRACE", "DEBUG", "INFO", "WARN", "ERROR", "FATAL");

  private final int nodeId;
  private final LogLevels levels;

  public LoggerConfigs(int nodeId, LogLevels levels) {
    this.nodeId = nodeId;
    this.levels = levels;
  }

  /**
   * Applies all operations of a logger resource, or none.
   *
   * @param permission the cluster permission that the role requires
   */
  public AlterConfigsResult alterLevels(
      IncrementalAlterConfigsRequest.Resource resource,
      boolean validateOnly,
      Caller caller,
      AclOperation permission) {
    try {
      if (!caller.authorizeCluster(permission)) {
        throw new ApiException(ErrorCode.CLUSTER_AUTHORIZATION_FAILED);
      }
      Set<String> loggerNames = getLevels(resource.resourceName()).keySet();
      resource.configs().forEach(operation -> validate(operation, loggerNames));
    } catch (ApiException e) {
      return new AlterConfigsResult(
          e.error().code(), e.getMessage(), resource.resourceType(), resource.resourceName());
    }
    if (!validateOnly) {
      for (IncrementalAlterConfigsRequest.Operation operation : resource.configs()) {
        String level =
            operation.configOperation() == IncrementalAlterConfigsRequest.SET
                ? operation.value()
                : null;
        LOG.warn(
            "{} set the level of logger {} to {}",
            caller.principal(),
            operation.name(),
            level == null ? "that of its parent" : level);
        levels.setLevel(operation.name(), level);
      }
    }
    return new AlterConfigsResult(
        ErrorCode.NONE.code(), null, resource.resourceType(), resource.resourceName());
  }

  /** Returns the levels, or throws {@link ApiException} if {@code resourceName} is another node. */
  SortedMap<String, String> getLevels(String resourceName) {
    ConfigAccess.requireLocalNode(resourceName, nodeId);
    return levels.getLevels();
  }

  private static void validate(
      IncrementalAlterConfigsRequest.Operation operation, Set<String> loggerNames) {
    boolean isSet = operation.configOperation() == IncrementalAlterConfigsRequest.SET;
    if (!isSet && operation.configOperation() != IncrementalAlterConfigsRequest.DELETE) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST, "A logger's level can only be set or deleted.");
    }
    if (!loggerNames.contains(operation.name())) {
      throw new ApiException(
          ErrorCode.INVALID_CONFIG, "Logger %.200s does not exist.".formatted(operation.name()));
    }
    if (isSet && (operation.value() == null || !LEVELS.contains(operation.value()))) {
      throw new ApiException(
          ErrorCode.INVALID_CONFIG,
          "The level of logger %s must be one of %s.".formatted(operation.name(), LEVELS));
    }
    if (!isSet && operation.name().equals(LogLevels.ROOT)) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST, "The level of the root logger cannot be deleted.");
    }
  }
}
