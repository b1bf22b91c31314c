package io.towline.network;

import io.towline.protocol.Principal;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import java.net.InetAddress;

/** Access decisions. Handlers reach them through {@link Caller}. Thread-safe; never blocks. */
public interface Authorizer {
  /** The name of the only resource of type {@link ResourceType#CLUSTER}. */
  String CLUSTER_NAME = "kafka-cluster";

  /** Used when {@code authorizer.class.name} is empty. */
  Authorizer DISABLED = (_, _, _, _, _) -> true;

  boolean isAllowed(
      Principal principal,
      InetAddress address,
      AclOperation operation,
      ResourceType type,
      String name);

  /**
   * Whether a denial to {@code principal} is a decision, and not due to ACLs that are still
   * loading. Once true, it stays true.
   */
  default boolean canDecide(Principal principal) {
    return true;
  }

  /**
   * Whether {@code operation} is allowed on at least one resource of {@code type}. The default asks
   * for the wildcard name only.
   */
  default boolean isAllowedOnAny(
      Principal principal, InetAddress address, AclOperation operation, ResourceType type) {
    return isAllowed(principal, address, operation, type, "*");
  }
}
