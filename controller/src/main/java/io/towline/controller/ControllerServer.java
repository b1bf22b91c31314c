package io.towline.controller;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.channel.EventLoop;
import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.config.NodeSettings;
import io.towline.config.plugin.PluginExecutor;
import io.towline.controller.admin.AdminHandlers;
import io.towline.controller.cluster.BrokerExitDetector;
import io.towline.controller.cluster.ClusterSettings;
import io.towline.controller.cluster.ControllerRegistrar;
import io.towline.controller.cluster.DescribeControllersHandler;
import io.towline.controller.cluster.RollbackObserver;
import io.towline.controller.comparison.NetworkBrokerChannel;
import io.towline.controller.engine.EngineStatistics;
import io.towline.controller.engine.RequestOperation;
import io.towline.controller.engine.Task;
import io.towline.controller.operation.PluginAnswers;
import io.towline.controller.operation.Priority;
import io.towline.controller.operation.RequestContext;
import io.towline.controller.operation.RequestHandler;
import io.towline.controller.suspicion.Suspicion;
import io.towline.metadata.MetadataImage;
import io.towline.network.ApiRegistry;
import io.towline.network.Authorizer;
import io.towline.network.Exchange;
import io.towline.network.Futures;
import io.towline.network.Network;
import io.towline.network.Server;
import io.towline.node.ActiveControllerChannel;
import io.towline.node.ApiVersionsHandler;
import io.towline.node.ControllerChannel;
import io.towline.node.NetworkQuorumLink;
import io.towline.node.admin.LocalAdminApis;
import io.towline.node.follower.MetadataListener;
import io.towline.node.follower.MetadataPublisher;
import io.towline.node.follower.MetadataUpdate;
import io.towline.node.plugin.NodePlugins;
import io.towline.node.upstream.UpstreamRelay;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.extension.EpochFence;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.extension.RelayClientId;
import io.towline.protocol.extension.StatusKeys;
import io.towline.protocol.extension.balance.BalanceRequests.Query;
import io.towline.protocol.message.client.DescribeClusterRequest;
import io.towline.protocol.message.cluster.BrokerHeartbeatRequest;
import io.towline.protocol.message.cluster.BrokerHeartbeatResponse;
import io.towline.protocol.message.cluster.BrokerRegistrationRequest;
import io.towline.protocol.message.cluster.BrokerRegistrationResponse;
import io.towline.raft.MonotonicClock;
import io.towline.raft.RaftNode;
import io.towline.storage.MetaProperties;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * The controller role of a process: its listeners, its thread and its registration. The caller owns
 * the collaborators, which a broker in the same process shares. It creates this server, calls
 * {@link #start}, and then starts the Raft node with the publisher as its listener.
 */
public final class ControllerServer implements AutoCloseable {
  private static final long HISTOGRAM_INTERVAL_MS = 10_000;

  /** Exceeds two heartbeat intervals of a stock broker. */
  private static final long DEFERRED_ELECTION_TIMEOUT_MS = 5_000;

  private static final long DEFERRED_ELECTION_CHECK_INTERVAL_MS = 20;

  private final Supplier<MetadataImage> imageSource;
  private final ControllerCore core;
  private final ControllerThread thread;
  private final BackgroundThread background = new BackgroundThread(this::executeOnControllerThread);
  private final Server server;
  private final NodePlugins plugins;
  private final EnvelopeOrder envelopeOrder = new EnvelopeOrder();
  private final ChangeOrder changeOrder;
  private final ControllerChannel registrationChannel;
  private final UpstreamRelay relay;
  private final @Nullable BrokerExitDetector exitDetector;
  private final LongAdder leaderChangeCount = new LongAdder();
  private volatile boolean isActive;

  @GuardedBy("this")
  private long histogramTimeMs;

  @GuardedBy("this")
  private Histogram queueTimeMs;

  @GuardedBy("this")
  private Histogram processingTimeMicros;

  public ControllerServer(
      Config config,
      MetaProperties identity,
      Network network,
      RaftNode raft,
      MetadataPublisher publisher,
      Authorizer authorizer,
      NodePlugins plugins,
      LocalAdminApis localAdmin) {
    this.plugins = plugins;

    var random = new SplittableRandom(new SecureRandom().nextLong());
    core =
        new ControllerCore(
            config,
            identity.clusterId(),
            new QuorumAccess(
                raft,
                publisher::addPendingImage,
                raft::getBootstrapBatches,
                () -> raft.getStatus().kraftVersion()),
            new NetworkBrokerChannel(
                network, identity.clusterId(), this::executeOnControllerThread),
            background,
            random);
    thread = new ControllerThread(core.getEngine());
    queueTimeMs = core.getEngine().getStatistics().queueTimeMs.getIntervalHistogram();
    processingTimeMicros = thread.getProcessingTimeMicros().getIntervalHistogram();
    imageSource = publisher::getImage;
    histogramTimeMs = MonotonicClock.getMs() - HISTOGRAM_INTERVAL_MS;
    exitDetector =
        config.get(ClusterSettings.FAST_FENCING)
            ? new BrokerExitDetector(
                identity.nodeId(),
                network::probe,
                network.eventLoops(),
                (brokerId, brokerEpoch, isProven) ->
                    thread.execute(() -> core.handleImminentExit(brokerId, brokerEpoch, isProven)),
                (brokerId, brokerEpoch) ->
                    thread.execute(() -> core.handleBrokerExit(brokerId, brokerEpoch)))
            : null;

    server = network.createServer(NodeSettings.Role.CONTROLLER, authorizer);
    server.serveEnvelopes();
    changeOrder = new ChangeOrder(() -> raft.getStatus().logEnd().endOffset());
    raft.addLeaderListener(() ->
        envelopeOrder.handleLeaderChange(
            raft.getStatus().leaderId() == identity.nodeId(), MonotonicClock.getMs()));
    raft.registerApis(envelopeOrder.wrapRegistry(server, changeOrder));
    var link = new NetworkQuorumLink(network, raft, network.clusterEventLoops().next());
    relay = UpstreamRelay.createOnController(link, identity.nodeId());
    core.getHandlers().forEach(this::registerHandler);
    AdminHandlers.create(config, raft, core.getMinIsrChanges(), localAdmin.getLoggers())
        .forEach(this::registerHandler);
    AdminHandlers.scheduleTasks(config, core.getEngine());
    localAdmin.registerCommonApis(routeBalancerRequests(server));
    localAdmin
        .getStatusValues()
        .addValue(
            identity.nodeId(),
            StatusKeys.SUSPECTED_BROKERS,
            () -> Suspicion.formatReasons(core.getFailureDetector().getSuspicions()));
    localAdmin
        .getStatusValues()
        .addValue(
            identity.nodeId(),
            StatusKeys.HANDOVER,
            () -> raft.getStatus().handovers().describeLastHandover(MonotonicClock.getMs()));
    var describeHandler =
        new DescribeControllersHandler(
            identity.clusterId(), publisher::getImage, () -> raft.getStatus().leaderId());
    server.register(
        DescribeClusterRequest.class,
        exchange -> {
          var update = publisher.getLatestUpdate();
          if (update.isCaughtUp()
              || update.image().metadataVersion().supportsControllerRegistration()) {
            exchange.sendResponse(
                describeHandler.describeCluster(exchange.request(), createContext(exchange)));
          } else {
            // metadata.version is not known yet. Clients retry after a disconnect, but not after
            // UNSUPPORTED_VERSION.
            exchange.closeConnection();
          }
        });
    new ApiVersionsHandler(publisher::getImage, raft).register(server);

    registrationChannel = new ActiveControllerChannel(link, Integer.toString(identity.nodeId()));
    publisher.addListener(new LogListener());
    publisher.addListener(new RollbackObserver(raft::supersedeDirectory));
    if (exitDetector != null) {
      publisher.addListener(exitDetector);
      raft.addFinListener(exitDetector::handleQuorumFin);
    }
    publisher.addListener(
        new ControllerRegistrar(
            identity.nodeId(),
            IncarnationIds.generate(random),
            network.listeners().getAdvertised(NodeSettings.Role.CONTROLLER),
            config,
            link,
            registrationChannel));
  }

  /** Binds the listeners, and throws {@link ConfigException} if it cannot. */
  public void start() {
    thread.start();
    server.start();
  }

  public synchronized ControllerStatus getStatus() {
    EngineStatistics statistics = core.getEngine().getStatistics();
    long nowMs = MonotonicClock.getMs();
    if (nowMs - histogramTimeMs >= HISTOGRAM_INTERVAL_MS) {
      histogramTimeMs = nowMs;
      queueTimeMs = statistics.queueTimeMs.getIntervalHistogram();
      processingTimeMicros = thread.getProcessingTimeMicros().getIntervalHistogram();
    }
    return new ControllerStatus(
        isActive,
        leaderChangeCount.sum(),
        statistics.startedCount.sum(),
        statistics.timedOutCount.sum(),
        statistics.timedOutUrgentCount.sum(),
        statistics.errorCount.sum(),
        core.getElectionRules().getUncleanElectionCount(),
        core.getElectionRules().getElrElectionCount(),
        thread.getBusyNanos(),
        queueTimeMs.copy(),
        processingTimeMicros.copy(),
        core.getSessions().getHeartbeatAgesMs(nowMs),
        core.getFailureDetector().getSuspicionCount(),
        core.getFailureDetector().getSuspicions());
  }

  /**
   * Returns a future of the balancer's report, which is empty unless this controller is active. The
   * load is then measured for ten minutes, even if the balancer is off.
   */
  public <T extends Record> CompletableFuture<Optional<T>> queryBalancer(
      Query query, Class<T> type) {
    var preparation = new CompletableFuture<Optional<Supplier<Record>>>();
    thread.execute(() ->
        core.getEngine()
            .submit(
                Task.ofSingleStep(
                    "report balance",
                    Priority.NORMAL,
                    changes ->
                        preparation.complete(
                            Optional.of(core.getBalancer().prepareReport(changes, query)))),
                () -> preparation.complete(Optional.empty())));
    return preparation.thenCompose(
        report -> background.submit(() -> report.map(Supplier::get).map(type::cast)));
  }

  /**
   * Waits for the elections that need a broker's next heartbeat, which a stock successor would not
   * run. Call it before the Raft node hands leadership over.
   */
  public void waitForDeferredElections() {
    var completion = new CompletableFuture<Boolean>();
    if (isActive) {
      thread.execute(() -> checkDeferredElections(completion));
      var _ =
          completion
              .completeOnTimeout(false, DEFERRED_ELECTION_TIMEOUT_MS, TimeUnit.MILLISECONDS)
              .join();
    }
  }

  private void checkDeferredElections(CompletableFuture<Boolean> completion) {
    if (!core.hasDeferredElections(imageSource.get())) {
      completion.complete(true);
    } else if (!completion.isDone()) {
      CompletableFuture.delayedExecutor(
              DEFERRED_ELECTION_CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS, thread)
          .execute(() -> checkDeferredElections(completion));
    }
  }

  /** Closes the listeners. Close the Raft node first, which needs them to hand leadership over. */
  @Override
  public void close() {
    registrationChannel.close();
    thread.close();
    background.close();
    server.close();
  }

  private <Q extends Request<R>, R extends Response> void registerHandler(
      RequestHandler<Q, R> handler) {
    routeBalancerRequests(envelopeOrder.wrapRegistry(server, changeOrder))
        .register(
            handler.getRequestType(),
            exchange -> {
              if (relay.tryForward(exchange) || !admitRelayed(handler, exchange)) {
                return;
              }
              long nowMs = MonotonicClock.getMs();
              RequestContext context = createContext(exchange);
              R localResponse = handler.answerLocally(exchange.request(), context);
              if (localResponse != null) {
                exchange.sendResponse(localResponse);
                return;
              }
              handler.handleArrival(exchange.request(), context, nowMs);
              EventLoop eventLoop = exchange.eventLoop();
              var preparation = handler.findPreparation(exchange.request(), context);
              if (preparation == null) {
                submitRequest(handler, exchange, context, nowMs);
                return;
              }
              Thread.startVirtualThread(() -> {
                RequestHandler<Q, R> prepared = preparation.get();
                // A DNS lookup can outlast the shutdown of eventLoop.
                Futures.tryExecute(
                    eventLoop,
                    () -> submitRequest(prepared, exchange, context, MonotonicClock.getMs()));
              });
            });
  }

  private ApiRegistry routeBalancerRequests(ApiRegistry registry) {
    return new BalanceRouter(registry, core.getBalancer(), this::submitDirectRequest);
  }

  private <Q extends Request<R>, R extends Response> void submitDirectRequest(
      RequestHandler<Q, R> handler, Exchange<Q, R> exchange) {
    submitRequest(handler, exchange, createContext(exchange), MonotonicClock.getMs());
  }

  /** Lets a relay pipeline its requests. Returns false if it has refused {@code exchange}. */
  private <Q extends Request<R>, R extends Response> boolean admitRelayed(
      RequestHandler<Q, R> handler, Exchange<Q, R> exchange) {
    if (!RelayClientId.APIS.contains(exchange.api())
        || !RelayClientId.isRelayed(exchange.clientId())
        || !exchange.caller().isAllowedOnCluster(AclOperation.CLUSTER_ACTION)) {
      return true;
    }
    exchange.connection().allowPipelining();
    if (exitDetector != null
        && exchange.request() instanceof BrokerHeartbeatRequest heartbeat
        && !exitDetector.acceptRelayedHeartbeat(heartbeat.brokerId(), heartbeat.brokerEpoch())) {
      exchange.sendResponse(
          handler.createErrorResponse(exchange.request(), ErrorCode.NOT_CONTROLLER, null));
      return false;
    }
    return true;
  }

  private <Q extends Request<R>, R extends Response> void submitRequest(
      RequestHandler<Q, R> handler, Exchange<Q, R> exchange, RequestContext context, long nowMs) {
    // Responses are encoded on the connection's event loop, not on the controller thread.
    var operation =
        new RequestOperation<>(
            handler,
            exchange.request(),
            context,
            (response, error) ->
                exchange
                    .eventLoop()
                    .execute(() -> {
                      if (error != ErrorCode.NOT_CONTROLLER
                          && context.pluginAnswers().isIncomplete()) {
                        repeatWithAnswers(handler, exchange, context);
                      } else {
                        sendResponse(handler, exchange, response, error);
                      }
                    }));
    operation.limitEpoch(exchange.peerClientId());
    operation.setExecutionCheck(
        () -> envelopeOrder.admitRequest(exchange) && !ChangeOrder.isAbandoned(exchange));
    operation.setCommitListener(exchange::setCommitOffset);
    thread.execute(() -> core.getEngine().submit(operation, nowMs));
  }

  private <Q extends Request<R>, R extends Response> void repeatWithAnswers(
      RequestHandler<Q, R> handler, Exchange<Q, R> exchange, RequestContext context) {
    exchange
        .connection()
        .pauseUntil(
            context.pluginAnswers().fetchMissing(context.caller(), context.clientId()),
            (_, failure) -> {
              if (failure == null) {
                submitRequest(handler, exchange, context, MonotonicClock.getMs());
              } else {
                exchange.sendResponse(
                    handler.createErrorResponse(
                        exchange.request(),
                        ErrorCode.UNKNOWN_SERVER_ERROR,
                        "A plug-in has failed: %.1000s"
                            .formatted(PluginExecutor.describeFailure(failure))));
              }
            });
  }

  private <Q extends Request<R>, R extends Response> void sendResponse(
      RequestHandler<Q, R> handler, Exchange<Q, R> exchange, R response, ErrorCode error) {
    if (error == ErrorCode.NOT_CONTROLLER) {
      if (EpochFence.parseEpoch(exchange.peerClientId()) == EpochFence.ANY_EPOCH) {
        exchange.sendNotController(response);
      } else {
        exchange.sendFinalRefusal(response);
      }
      return;
    }
    int throttleTimeMs = handler.getThrottleTimeMs(response);
    // A forwarded request shares its connection with other clients; its broker delays the client.
    if (throttleTimeMs > 0 && !exchange.isForwarded()) {
      exchange.connection().throttle(throttleTimeMs);
    }
    if (exitDetector != null
        && exchange.request() instanceof BrokerHeartbeatRequest heartbeat
        && response instanceof BrokerHeartbeatResponse result
        && !result.isFenced()
        && !RelayClientId.isRelayed(exchange.clientId())) {
      exitDetector.handleHeartbeat(
          heartbeat.brokerId(), heartbeat.brokerEpoch(), exchange.connection());
    }
    if (exitDetector != null
        && exchange.request() instanceof BrokerRegistrationRequest registration
        && response instanceof BrokerRegistrationResponse refusal
        && refusal.errorCode() == ErrorCode.DUPLICATE_BROKER_REGISTRATION.code()) {
      exitDetector.handleDuplicateRegistration(registration);
    }
    exchange.sendResponse(response);
  }

  private void executeOnControllerThread(Runnable event) {
    thread.execute(event);
  }

  private RequestContext createContext(Exchange<?, ?> exchange) {
    return new RequestContext(
        exchange.caller(),
        exchange.version(),
        exchange.clientId(),
        exchange.listener(),
        exchange.isForwarded(),
        PluginAnswers.create(plugins));
  }

  /** Hands the log's events to the controller thread, in order. */
  private final class LogListener implements MetadataListener {
    private int lastLeaderEpoch = -1;

    @Override
    public void handleUpdate(MetadataUpdate update) {
      // A standby keeps no state of its own: it takes the publisher's image when it is elected.
    }

    @Override
    public void handleBatchCommit(int epoch, long endOffset) {
      thread.execute(
          () -> core.getEngine().handleBatchCommit(epoch, endOffset, MonotonicClock.getMs()));
    }

    @Override
    public void handleBatchLoss(int epoch) {
      thread.execute(() -> core.getEngine().handleBatchLoss(epoch));
    }

    @Override
    public void handleLeaderChange(int leaderId, int epoch, MetadataImage latestImage) {
      if (leaderId >= 0 && epoch > lastLeaderEpoch) {
        lastLeaderEpoch = epoch;
        leaderChangeCount.increment();
      }
      thread.execute(() -> {
        core.handleLeaderChange(leaderId, epoch, latestImage, ControllerThread.readClocks());
        isActive = core.getEngine().getActiveEpoch() >= 0;
      });
    }
  }
}
