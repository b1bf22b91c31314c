package io.towline.network;

import io.towline.config.NodeSettings;
import io.towline.protocol.ApiKey;
import io.towline.protocol.Principal;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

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

  /** Decides an action that a request asks for, and logs a denial. */
  default boolean authorize(
      Principal principal,
      InetAddress address,
      AclOperation operation,
      ResourceType type,
      String name) {
    if (isAllowed(principal, address, operation, type, name)) {
      return true;
    }
    LoggerFactory.getLogger(Caller.class)
        .info(
            "Denied {} on {} '{}' to {} from {}: the ACLs do not allow it",
            operation,
            type,
            "%.300s".formatted(name),
            principal,
            address.getHostAddress());
    return false;
  }

  /**
   * Returns those of {@code names} on which {@code operation} is allowed. Unlike the other methods,
   * it may be called after the request has been answered.
   */
  default CompletableFuture<List<String>> filterAllowed(
      Principal principal,
      InetAddress address,
      AclOperation operation,
      ResourceType type,
      List<String> names) {
    return CompletableFuture.completedFuture(
        names.stream()
            .filter(name -> isAllowed(principal, address, operation, type, name))
            .toList());
  }

  /**
   * Returns what a server calls in place of {@code handler}, so that decisions that take time can
   * precede it.
   */
  default <Q extends Request<R>, R extends Response> Consumer<Exchange<Q, R>> wrapHandler(
      NodeSettings.Role role, ApiKey api, Consumer<Exchange<Q, R>> handler) {
    return handler;
  }

  /** Returns a future that completes once requests on the listener can be decided. */
  default CompletableFuture<?> getStartup(String listenerName) {
    return CompletableFuture.completedFuture(null);
  }

  /** Whether a decision can change without a change of the ACLs in the metadata log. */
  default boolean hasExternalState() {
    return false;
  }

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
