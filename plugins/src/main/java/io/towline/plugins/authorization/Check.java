package io.towline.plugins.authorization;

import io.towline.network.Authorizer;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import org.jspecify.annotations.Nullable;

/**
 * One question to an authorizer.
 *
 * @param name null to ask whether the operation is allowed on any resource of the type
 */
record Check(AclOperation operation, ResourceType type, @Nullable String name) {
  static final Check CLUSTER_ACTION = onCluster(AclOperation.CLUSTER_ACTION);

  static Check onCluster(AclOperation operation) {
    return new Check(operation, ResourceType.CLUSTER, Authorizer.CLUSTER_NAME);
  }
}
