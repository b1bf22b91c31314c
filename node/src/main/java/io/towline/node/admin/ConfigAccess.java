package io.towline.node.admin;

import io.towline.config.Setting;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.TopicNames;
import io.towline.network.Caller;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;

/** Checks on the resource of a config request. Each throws {@link ApiException}. */
public final class ConfigAccess {
  private ConfigAccess() {}

  /** Requires {@code operation} on the topic or group, or on the cluster for any other resource. */
  public static void authorize(Caller caller, AclOperation operation, ConfigResource resource) {
    switch (resource.type()) {
      case ConfigResource.TOPIC ->
          require(
              caller.authorize(operation, ResourceType.TOPIC, resource.name()),
              ErrorCode.TOPIC_AUTHORIZATION_FAILED);
      case ConfigResource.GROUP ->
          require(
              caller.authorize(operation, ResourceType.GROUP, resource.name()),
              ErrorCode.GROUP_AUTHORIZATION_FAILED);
      default ->
          require(caller.authorizeCluster(operation), ErrorCode.CLUSTER_AUTHORIZATION_FAILED);
    }
  }

  /** Requires a name that is legal for the resource's type, whether or not the resource exists. */
  public static void validateName(ConfigResource resource) {
    if (resource.name().isEmpty() && resource.type() != ConfigResource.BROKER) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST, "Only a broker resource may have an empty name.");
    }
    if (resource.type() == ConfigResource.TOPIC) {
      TopicNames.validate(resource.name());
    } else if (resource.type() == ConfigResource.BROKER && !resource.name().isEmpty()) {
      parseNodeId(resource.name());
    }
  }

  public static int parseNodeId(String resourceName) {
    try {
      return (int) Setting.parseLong(resourceName, 0, Integer.MAX_VALUE);
    } catch (IllegalArgumentException e) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "Resource name '%.200s' is not a node id.".formatted(resourceName));
    }
  }

  /** Requires that {@code resourceName} is the id of the node that received the request. */
  public static void requireLocalNode(String resourceName, int nodeId) {
    int requestedId = parseNodeId(resourceName);
    if (requestedId != nodeId) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "The request for node %d was sent to node %d.".formatted(requestedId, nodeId));
    }
  }

  private static void require(boolean isAllowed, ErrorCode error) {
    if (!isAllowed) {
      throw new ApiException(error);
    }
  }
}
