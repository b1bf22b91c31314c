package io.towline.plugins.authorization;

import io.towline.network.Authorizer;
import io.towline.protocol.Principal;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * The authorizer of one run of a handler. It denies what is not decided yet, and notes that.
 * Thread-safe.
 */
final class RequestDecisions implements Authorizer {
  private final AuthorizerPlugin plugin;
  private final RequestInfo request;
  private final Map<Check, Decision> decisions;

  /** Each check that the handler lacked, and whether its denial should be logged. */
  private final Map<Check, Boolean> missingChecks = new ConcurrentHashMap<>();

  /**
   * Each decided check that the handler was refused, and whether the request asked for its action.
   * Otherwise the handler only filters its response.
   */
  private final Map<Check, Boolean> refusedChecks = new ConcurrentHashMap<>();

  private volatile boolean hasAllowed;

  RequestDecisions(AuthorizerPlugin plugin, RequestInfo request, Map<Check, Decision> decisions) {
    this.plugin = plugin;
    this.request = request;
    this.decisions = decisions;
  }

  Map<Check, Boolean> getMissingChecks() {
    return missingChecks;
  }

  /** Whether the handler has received a permission, so that it may have had an effect. */
  boolean hasAllowed() {
    return hasAllowed;
  }

  /** Whether the response may omit something without an error, because the plug-in has failed. */
  boolean hasFilteredByFailure() {
    return !refusedChecks.isEmpty()
        && refusedChecks.entrySet().stream()
            .anyMatch(
                entry -> !entry.getValue() && decisions.get(entry.getKey()) == Decision.FAILED);
  }

  /** Returns the denied actions of the request that the plug-in has not logged. */
  Map<Check, Boolean> listUnloggedDenials() {
    return refusedChecks.isEmpty()
        ? Map.of()
        : refusedChecks.entrySet().stream()
            .filter(entry ->
                entry.getValue() && decisions.get(entry.getKey()) == Decision.DENIED_WITHOUT_LOG)
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  @Override
  public boolean hasExternalState() {
    return true;
  }

  @Override
  public boolean isAllowed(
      Principal principal,
      InetAddress address,
      AclOperation operation,
      ResourceType type,
      String name) {
    return decideCheck(new Check(operation, type, name), /* logsDenial= */ false);
  }

  @Override
  public boolean authorize(
      Principal principal,
      InetAddress address,
      AclOperation operation,
      ResourceType type,
      String name) {
    return decideCheck(new Check(operation, type, name), /* logsDenial= */ true);
  }

  @Override
  public boolean isAllowedOnAny(
      Principal principal, InetAddress address, AclOperation operation, ResourceType type) {
    return decideCheck(new Check(operation, type, null), /* logsDenial= */ false);
  }

  @Override
  public CompletableFuture<List<String>> filterAllowed(
      Principal principal,
      InetAddress address,
      AclOperation operation,
      ResourceType type,
      List<String> names) {
    Map<Check, Boolean> checks =
        names.stream()
            .distinct()
            .collect(Collectors.toMap(name -> new Check(operation, type, name), _ -> false));
    return plugin
        .decideChecks(request, checks)
        .thenApply(results ->
            names.stream()
                .filter(name -> results.getOrDefault(new Check(operation, type, name), false))
                .toList());
  }

  private boolean decideCheck(Check check, boolean logsDenial) {
    Decision decision = decisions.get(check);
    if (decision == null) {
      missingChecks.merge(check, logsDenial, Boolean::logicalOr);
      return false;
    }
    if (decision == Decision.ALLOWED) {
      hasAllowed = true;
      return true;
    }
    refusedChecks.merge(check, logsDenial, Boolean::logicalOr);
    return false;
  }
}
