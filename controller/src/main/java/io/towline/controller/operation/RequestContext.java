package io.towline.controller.operation;

import io.towline.network.Caller;
import io.towline.network.Endpoint;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import org.jspecify.annotations.Nullable;

/**
 * Where a request came from.
 *
 * @param version the version of the request
 * @param isForwarded whether it arrived inside an Envelope
 */
public record RequestContext(
    Caller caller,
    short version,
    @Nullable String clientId,
    Endpoint listener,
    boolean isForwarded,
    PluginAnswers pluginAnswers) {
  public RequestContext(
      Caller caller,
      short version,
      @Nullable String clientId,
      Endpoint listener,
      boolean isForwarded) {
    this(caller, version, clientId, listener, isForwarded, PluginAnswers.NONE);
  }

  /** Fails the request unless the caller may perform {@code operation} on the cluster. */
  public void requireClusterAccess(AclOperation operation) {
    if (!caller.authorizeCluster(operation)) {
      throw new ApiException(
          ErrorCode.CLUSTER_AUTHORIZATION_FAILED,
          "%s needs %s permission on the cluster.".formatted(caller.principal(), operation));
    }
  }

  /** Fails unless the caller may perform {@code operation} on the cluster or on the topic. */
  public void requireClusterOrTopicAccess(AclOperation operation, String topicName) {
    if (!caller.isAllowedOnCluster(operation)
        && !caller.authorize(operation, ResourceType.TOPIC, topicName)) {
      throw new ApiException(ErrorCode.TOPIC_AUTHORIZATION_FAILED);
    }
  }
}
