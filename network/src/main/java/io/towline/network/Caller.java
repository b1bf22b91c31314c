package io.towline.network;

import io.towline.protocol.Principal;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import java.net.InetAddress;
import org.jspecify.annotations.Nullable;

/**
 * Who sent a request, and what they may do. Thread-safe.
 *
 * @param builtPrincipal null unless the listener has a {@link PrincipalBuilder}
 */
public record Caller(
    Principal principal,
    InetAddress address,
    Authorizer authorizer,
    PrincipalBuilder.@Nullable BuiltPrincipal builtPrincipal) {
  public Caller(Principal principal, InetAddress address, Authorizer authorizer) {
    this(principal, address, authorizer, null);
  }

  /** Decides an action that the request asks for, and logs a denial. */
  public boolean authorize(AclOperation operation, ResourceType type, String name) {
    return authorizer.authorize(principal, address, operation, type, name);
  }

  /** Decides an action on the cluster, and logs a denial. */
  public boolean authorizeCluster(AclOperation operation) {
    return authorize(operation, ResourceType.CLUSTER, Authorizer.CLUSTER_NAME);
  }

  /** Decides without logging, to filter a listing or to try the first of two permissions. */
  public boolean isAllowed(AclOperation operation, ResourceType type, String name) {
    return authorizer.isAllowed(principal, address, operation, type, name);
  }

  /** Decides an action on the cluster without logging. */
  public boolean isAllowedOnCluster(AclOperation operation) {
    return isAllowed(operation, ResourceType.CLUSTER, Authorizer.CLUSTER_NAME);
  }

  /** Whether {@code operation} is allowed on at least one resource of {@code type}. */
  public boolean isAllowedOnAny(AclOperation operation, ResourceType type) {
    return authorizer.isAllowedOnAny(principal, address, operation, type);
  }

  /** Whether an authorizer is configured; the ACL APIs answer SECURITY_DISABLED otherwise. */
  public boolean hasAuthorizer() {
    return !authorizer.equals(Authorizer.DISABLED);
  }

  /** Returns the bit set of an {@code authorizedOperations} response field. */
  public int getAuthorizedOperations(ResourceType type, String name) {
    int bits = 0;
    for (AclOperation operation : type.getOperations()) {
      if (isAllowed(operation, type, name)) {
        bits |= 1 << operation.code();
      }
    }
    return bits;
  }
}
