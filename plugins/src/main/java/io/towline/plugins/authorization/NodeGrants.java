package io.towline.plugins.authorization;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.towline.network.Caller;
import io.towline.network.Futures;
import io.towline.protocol.ApiKey;
import io.towline.protocol.Principal;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which peers have CLUSTER_ACTION, so that heartbeats, votes and replication do not wait
 * for the authorizer. A grant is asked for again as it is used, and a denial ends it. While the
 * authorizer does not answer, a grant serves only those requests, and for a limited time.
 * Thread-safe.
 */
final class NodeGrants {
  private static final long REFRESH_AGE_NANOS = SECONDS.toNanos(1);

  /** An older grant may have been revoked at any time since its last use. */
  private static final long MAX_AGE_NANOS = SECONDS.toNanos(3);

  /** The wait for the answer about such a grant, after which the authorizer counts as hanging. */
  private static final int OLD_GRANT_TIMEOUT_MS = 1000;

  /** The wait after a change of the ACLs, which also delays heartbeats and replication. */
  private static final int ACL_CHANGE_TIMEOUT_MS = 50;

  /** A plug-in may throw for a principal that was removed, and never deny it. */
  private static final long MAX_FAILURE_DURATION_NANOS = MINUTES.toNanos(10);

  /** The APIs of the quorum, of the brokers' sessions and of replication. */
  private static final Set<ApiKey> ESSENTIAL_APIS =
      Stream.concat(
              ExpectedChecks.NODE_APIS.stream().filter(api -> api != ApiKey.ENVELOPE),
              Stream.of(
                  ApiKey.FETCH,
                  ApiKey.LIST_OFFSETS,
                  ApiKey.OFFSET_FOR_LEADER_EPOCH,
                  ApiKey.DESCRIBE_QUORUM))
          .collect(Collectors.toCollection(() -> EnumSet.noneOf(ApiKey.class)));

  /**
   * The APIs of clients whose handlers ask for CLUSTER_ACTION only to recognize a node. A denial is
   * not remembered, so each such request of a client needs a call.
   */
  private static final Set<ApiKey> CLIENT_APIS =
      EnumSet.of(
          ApiKey.LIST_GROUPS,
          ApiKey.LIST_TRANSACTIONS,
          ApiKey.LIST_OFFSETS,
          ApiKey.OFFSET_FOR_LEADER_EPOCH);

  private static final int MAX_GRANT_COUNT = 65_536;
  private static final CompletableFuture<Boolean> GRANTED = CompletableFuture.completedFuture(true);

  /** The authorizer has failed on a known peer, which must be able to retry. */
  static final class UnconfirmedGrantException extends RuntimeException {
    UnconfirmedGrantException(Throwable cause) {
      super("the authorizer has not confirmed CLUSTER_ACTION", cause, false, false);
    }
  }

  private record Peer(Principal principal, InetAddress address) {}

  /** A plug-in's principal may have more than its name. */
  private record Key(Peer peer, String listenerName, @Nullable ByteBuffer serializedPrincipal) {}

  /**
   * @param timeNanos when the authorizer last answered or failed
   * @param pendingResult null unless the authorizer is being asked again
   * @param firstFailureNanos when it first failed since its last answer, or null
   */
  private record Grant(
      long timeNanos,
      long aclVersion,
      @Nullable CompletableFuture<Boolean> pendingResult,
      @Nullable Long firstFailureNanos) {}

  private final AuthorizerPlugin plugin;
  private final LongSupplier nanoClock;
  private final Map<Key, Grant> grants = new ConcurrentHashMap<>();
  private final Set<Peer> peers = ConcurrentHashMap.newKeySet();
  private final AtomicLong aclVersion = new AtomicLong();

  NodeGrants(AuthorizerPlugin plugin, LongSupplier nanoClock) {
    this.plugin = plugin;
    this.nanoClock = nanoClock;
  }

  void recordAclChange() {
    aclVersion.incrementAndGet();
  }

  boolean isKnownNode(Principal principal, InetAddress address) {
    return peers.contains(new Peer(principal, address));
  }

  CompletableFuture<Boolean> decideClusterAction(RequestInfo request, boolean logsDenial) {
    Caller caller = request.caller();
    byte[] serialized =
        caller.builtPrincipal() == null ? null : caller.builtPrincipal().serialized();
    var key =
        new Key(
            new Peer(caller.principal(), caller.address()),
            request.listenerName(),
            serialized == null ? null : ByteBuffer.wrap(serialized));
    Grant grant = grants.get(key);
    if (grant == null) {
      return askPlugin(key, request, logsDenial);
    }
    long nowNanos = nanoClock.getAsLong();
    long ageNanos = nowNanos - grant.timeNanos();
    boolean hasSameAcls = grant.aclVersion() == aclVersion.get();
    boolean isOld = ageNanos >= MAX_AGE_NANOS;
    Long firstFailureNanos = grant.firstFailureNanos();
    boolean isConfirmed = hasSameAcls && !isOld && firstFailureNanos == null;
    boolean isExpired =
        firstFailureNanos != null && nowNanos - firstFailureNanos >= MAX_FAILURE_DURATION_NANOS;
    if (!isConfirmed
        && (isExpired || !ESSENTIAL_APIS.contains(ApiKey.findById(request.requestType())))) {
      return askPlugin(key, request, logsDenial)
          .exceptionally(failure -> {
            throw new UnconfirmedGrantException(failure);
          });
    }
    CompletableFuture<Boolean> pending = grant.pendingResult();
    if (pending != null || (hasSameAcls && ageNanos < REFRESH_AGE_NANOS)) {
      return pending == null ? GRANTED : pending;
    }
    CompletableFuture<Boolean> result =
        hasSameAcls && !isOld
            ? GRANTED
            : new CompletableFuture<Boolean>()
                .completeOnTimeout(
                    true, isOld ? OLD_GRANT_TIMEOUT_MS : ACL_CHANGE_TIMEOUT_MS, MILLISECONDS);
    var renewing = new Grant(grant.timeNanos(), grant.aclVersion(), result, firstFailureNanos);
    if (grants.replace(key, grant, renewing)) {
      Futures.handleResult(
          askPlugin(key, request, logsDenial),
          (isAllowed, failure) -> {
            if (failure != null) {
              long failureNanos = nanoClock.getAsLong();
              grants.replace(
                  key,
                  renewing,
                  new Grant(
                      failureNanos,
                      aclVersion.get(),
                      null,
                      requireNonNullElse(firstFailureNanos, failureNanos)));
            }
            result.complete(!Boolean.FALSE.equals(isAllowed));
          });
    }
    return result;
  }

  private CompletableFuture<Boolean> askPlugin(Key key, RequestInfo request, boolean logsDenial) {
    long version = aclVersion.get();
    Map<Check, Boolean> checks = Map.of(Check.CLUSTER_ACTION, logsDenial);
    boolean isClient =
        !grants.containsKey(key) && CLIENT_APIS.contains(ApiKey.findById(request.requestType()));
    return (isClient
            ? plugin.decideChecks(request, checks)
            : plugin.decideNodeChecks(request, checks))
        .thenApply(decisions -> {
          if (!decisions.getOrDefault(Check.CLUSTER_ACTION, false)) {
            grants.remove(key);
            peers.remove(key.peer());
            return false;
          }
          if (grants.size() >= MAX_GRANT_COUNT) {
            grants.clear();
            peers.clear();
          }
          grants.put(key, new Grant(nanoClock.getAsLong(), version, null, null));
          peers.add(key.peer());
          return true;
        });
  }
}
