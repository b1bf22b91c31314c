package io.towline.plugins.authorization;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.config.Setting;
import io.towline.config.plugin.PluginExecutor;
import io.towline.metadata.Acls;
import io.towline.network.Futures;
import io.towline.network.Listeners;
import io.towline.node.security.SecuritySettings;
import io.towline.plugins.KafkaTypes;
import io.towline.plugins.LatestValueFeed;
import io.towline.plugins.PluginClasses;
import io.towline.plugins.PluginMonitoring;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.ClusterResource;
import org.apache.kafka.common.Endpoint;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.AuthorizerNotReadyException;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.metadata.authorizer.ClusterMetadataAuthorizer;
import org.apache.kafka.metadata.authorizer.StandardAcl;
import org.apache.kafka.server.authorizer.Action;
import org.apache.kafka.server.authorizer.AuthorizationResult;
import org.apache.kafka.server.authorizer.Authorizer;
import org.apache.kafka.server.authorizer.AuthorizerServerInfo;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The instance of an operator's {@link Authorizer}, its threads and its copy of the ACLs.
 * Thread-safe; never blocks.
 */
final class AuthorizerPlugin implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AuthorizerPlugin.class);
  private static final int CLIENT_THREAD_COUNT = 32;
  private static final int NODE_THREAD_COUNT = 8;
  private static final CompletableFuture<?> STARTED = CompletableFuture.completedFuture(null);

  private final PluginExecutor clientExecutor;

  /** The requests of nodes do not queue behind those of clients. */
  private final PluginExecutor nodeExecutor;

  private final Authorizer plugin;
  private final Map<String, CompletableFuture<?>> startsByListener = new HashMap<>();
  private final @Nullable LatestValueFeed<Acls> aclFeed;

  /** It belongs to the feed. */
  private boolean hasLoadedAcls;

  private volatile boolean isClosed;

  private record ServerInfo(
      ClusterResource clusterResource,
      int brokerId,
      Collection<Endpoint> endpoints,
      Endpoint interBrokerEndpoint,
      Collection<String> earlyStartListeners)
      implements AuthorizerServerInfo {}

  AuthorizerPlugin(Config config, String clusterId, Metrics metrics) {
    Setting<String> setting = SecuritySettings.AUTHORIZER_CLASS;
    clientExecutor = new PluginExecutor("authorizer", CLIENT_THREAD_COUNT, config);
    nodeExecutor = new PluginExecutor("node-authorizer", NODE_THREAD_COUNT, config);
    ServerInfo server = describeServer(config, clusterId);
    plugin =
        clientExecutor.start(
            config,
            setting,
            () -> {
              Authorizer instance =
                  PluginMonitoring.attachMetrics(
                      PluginClasses.createConfigured(config, setting, Authorizer.class),
                      metrics,
                      setting,
                      config);
              instance
                  .start(server)
                  .forEach((endpoint, start) ->
                      startsByListener.put(endpoint.listener(), start.toCompletableFuture()));
              if (instance instanceof ClusterMetadataAuthorizer replica
                  && config
                      .get(NodeSettings.PROCESS_ROLES)
                      .contains(NodeSettings.Role.CONTROLLER)) {
                replica.setAclMutator(new AclWriter());
              }
              return instance;
            });
    aclFeed =
        plugin instanceof ClusterMetadataAuthorizer replica
            ? new LatestValueFeed<>(
                "authorizer-acls",
                config,
                0,
                (previous, next) -> updateAcls(replica, previous, next))
            : null;
    startsByListener.forEach(this::haltOnFailure);
  }

  CompletableFuture<?> getStartup(String listenerName) {
    return startsByListener.getOrDefault(listenerName, STARTED);
  }

  /** Returns whether the ACLs have changed. */
  boolean publishAcls(Acls acls) {
    return aclFeed != null && aclFeed.publish(acls);
  }

  /** Calls the plug-in once it has the latest ACLs. */
  <T> CompletableFuture<T> callPlugin(Function<Authorizer, T> call) {
    return callPlugin(clientExecutor, call);
  }

  /**
   * Decides {@code checks}, whose values tell whether the plug-in should log a denial. It fails
   * with {@link AuthorizerNotReadyException} while the plug-in starts.
   */
  CompletableFuture<Map<Check, Boolean>> decideChecks(
      RequestInfo request, Map<Check, Boolean> checks) {
    return decideChecks(clientExecutor, request, checks);
  }

  /** Decides on the threads that are reserved for the requests of nodes. */
  CompletableFuture<Map<Check, Boolean>> decideNodeChecks(
      RequestInfo request, Map<Check, Boolean> checks) {
    return decideChecks(nodeExecutor, request, checks);
  }

  private CompletableFuture<Map<Check, Boolean>> decideChecks(
      PluginExecutor executor, RequestInfo request, Map<Check, Boolean> checks) {
    if (getStartup(request.listenerName()).state() != Future.State.SUCCESS) {
      return CompletableFuture.failedFuture(new AuthorizerNotReadyException());
    }
    return callPlugin(executor, _ -> askPlugin(request, checks))
        .whenComplete((_, failure) -> {
          if (failure != null && !isStarting(failure)) {
            LOG.warn(
                "The authorizer has failed on a request of {}: {}",
                request.caller().principal(),
                PluginExecutor.describeFailure(failure));
          }
        });
  }

  static boolean isStarting(Throwable failure) {
    return Futures.unwrapFailure(failure) instanceof AuthorizerNotReadyException;
  }

  @Override
  public void close() {
    isClosed = true;
    if (aclFeed != null) {
      aclFeed.close();
    }
    nodeExecutor.close();
    clientExecutor.closeAfter(plugin);
  }

  /** Such a listener never serves a request, but its broker would lead partitions. */
  private void haltOnFailure(String listenerName, CompletableFuture<?> start) {
    Futures.handleResult(
        start,
        (_, failure) -> {
          if (failure != null && !isClosed) {
            throw new IllegalStateException(
                "The authorizer has failed to start for listener " + listenerName, failure);
          }
        });
  }

  private <T> CompletableFuture<T> callPlugin(
      PluginExecutor executor, Function<Authorizer, T> call) {
    Callable<T> task = () -> call.apply(plugin);
    return aclFeed == null
        ? executor.submit(task)
        : aclFeed.getDelivery().thenCompose(_ -> executor.submit(task));
  }

  private Map<Check, Boolean> askPlugin(RequestInfo request, Map<Check, Boolean> checks) {
    var decisions = new HashMap<Check, Boolean>();
    var namedChecks = new ArrayList<Check>();
    var actions = new ArrayList<Action>();
    checks.forEach((check, logsDenial) -> {
      var operation = AclOperation.fromCode(check.operation().code());
      var type = ResourceType.fromCode(check.type().code());
      if (check.name() == null) {
        decisions.put(
            check,
            plugin.authorizeByResourceType(request, operation, type)
                == AuthorizationResult.ALLOWED);
      } else {
        namedChecks.add(check);
        actions.add(
            new Action(
                operation,
                new ResourcePattern(type, check.name(), PatternType.LITERAL),
                1,
                /* logIfAllowed= */ true,
                logsDenial));
      }
    });
    List<AuthorizationResult> results =
        actions.isEmpty() ? List.of() : plugin.authorize(request, actions);
    for (int index = 0; index < namedChecks.size(); index++) {
      decisions.put(namedChecks.get(index), results.get(index) == AuthorizationResult.ALLOWED);
    }
    return decisions;
  }

  private void updateAcls(ClusterMetadataAuthorizer replica, @Nullable Acls previous, Acls next) {
    if (previous == null) {
      var snapshot = new HashMap<Uuid, StandardAcl>();
      next.byId()
          .forEach((id, acl) ->
              snapshot.put(Uuid.fromString(id.toString()), AclTypes.toStandardAcl(acl)));
      replica.loadSnapshot(snapshot);
    } else {
      var changedIds = next.byId().findChangedKeys(previous.byId());
      // A removal comes first, since the plug-in refuses an ACL that equals one that it has.
      changedIds.stream()
          .filter(previous.byId()::containsKey)
          .forEach(id -> replica.removeAcl(Uuid.fromString(id.toString())));
      changedIds.forEach(id ->
          Optional.ofNullable(next.byId().get(id))
              .ifPresent(acl ->
                  replica.addAcl(Uuid.fromString(id.toString()), AclTypes.toStandardAcl(acl))));
    }
    if (!hasLoadedAcls) {
      replica.completeInitialLoad();
      hasLoadedAcls = true;
    }
  }

  private static ServerInfo describeServer(Config config, String clusterId) {
    var listeners = new Listeners(config);
    Function<NodeSettings.Role, List<Endpoint>> lister =
        role ->
            listeners.getBound(role).stream()
                .map(bound ->
                    new Endpoint(
                        bound.listenerName(),
                        KafkaTypes.toProtocol(bound),
                        bound.host(),
                        bound.port()))
                .toList();
    List<Endpoint> controllerEndpoints = lister.apply(NodeSettings.Role.CONTROLLER);
    List<Endpoint> brokerEndpoints = lister.apply(NodeSettings.Role.BROKER);
    Endpoint peerEndpoint =
        brokerEndpoints.stream()
            .filter(endpoint ->
                endpoint.listener().equals(listeners.getOutboundName(NodeSettings.Role.BROKER)))
            .findFirst()
            .orElseGet(() ->
                (brokerEndpoints.isEmpty() ? controllerEndpoints : brokerEndpoints).getFirst());
    return new ServerInfo(
        new ClusterResource(clusterId),
        config.get(NodeSettings.NODE_ID),
        Stream.concat(brokerEndpoints.stream(), controllerEndpoints.stream()).toList(),
        peerEndpoint,
        controllerEndpoints.stream().map(Endpoint::listener).toList());
  }
}
