package io.towline.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.towline.controller.ControllerCore;
import io.towline.controller.QuorumAccess;
import io.towline.controller.balance.BalanceCommandHandler;
import io.towline.controller.balance.load.BackgroundWork;
import io.towline.controller.cluster.ControllerRegistrar;
import io.towline.controller.comparison.BrokerChannel;
import io.towline.controller.engine.RequestOperation;
import io.towline.controller.engine.Responder;
import io.towline.controller.engine.Task;
import io.towline.controller.operation.Instants;
import io.towline.controller.operation.Priority;
import io.towline.controller.operation.RequestContext;
import io.towline.controller.operation.RequestHandler;
import io.towline.metadata.Broker;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.config.TopicConfigs;
import io.towline.network.Endpoint;
import io.towline.network.SecurityProtocol;
import io.towline.node.ActiveControllerChannel;
import io.towline.node.PeerCapabilities;
import io.towline.node.follower.MetadataListener;
import io.towline.node.follower.MetadataUpdate;
import io.towline.node.upstream.UpstreamRelay;
import io.towline.protocol.Api;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Request;
import io.towline.protocol.RequestHeader;
import io.towline.protocol.Response;
import io.towline.protocol.Uuid;
import io.towline.protocol.WireReader;
import io.towline.protocol.extension.EnvelopeSignals;
import io.towline.protocol.extension.EpochFence;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.extension.balance.BalanceCommand;
import io.towline.protocol.extension.balance.BalanceRequests;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.protocol.message.common.ApiVersionsResponseBuilder;
import io.towline.protocol.message.common.EnvelopeRequest;
import io.towline.protocol.message.common.EnvelopeResponse;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.raft.RaftListener;
import io.towline.simulator.check.SafetyViolation;
import io.towline.simulator.engine.Call;
import io.towline.simulator.quorum.QuorumCluster;
import io.towline.simulator.quorum.QuorumServer;
import io.towline.simulator.quorum.ReplicaHost;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/** The counterpart of the controller server: the production core in one simulated process. */
final class SimulatedController implements MetadataListener, BrokerChannel {
  private static final int BROKER_TIMEOUT_MS = 1_000;
  private static final Endpoint LISTENER =
      new Endpoint(QuorumCluster.LISTENER_NAME, "", 0, SecurityProtocol.PLAINTEXT);

  private final ReplicaHost host;
  private final SimulatedCluster cluster;
  private final MetadataReplay replay;
  private final ProcessThread thread;
  private final ControllerCore core;
  private final ControllerRegistrar registrar;
  private final UpstreamRelay relay;
  private final boolean enforcesFence;
  private long timerDeadlineMs = Long.MAX_VALUE;
  private Set<Integer> suspectedIds = Set.of();

  SimulatedController(ReplicaHost host, SimulatedCluster cluster) {
    this.host = host;
    this.cluster = cluster;
    replay = new MetadataReplay(host, cluster, this);
    thread = new ProcessThread(host, cluster.getFailures(), this::pollEngine);
    var quorum =
        new QuorumAccess(
            host,
            replay.getFollower()::addPendingImage,
            cluster::createBootstrapBatch,
            () -> host.getView().voterHistory().kraftVersion());
    core =
        new ControllerCore(
            cluster.createConfig(host.getNode()),
            QuorumCluster.CLUSTER_ID,
            quorum,
            this,
            BackgroundWork.INLINE,
            cluster.getScheduler().getRandom());
    var link = new SimulatedLink(host, thread);
    relay = UpstreamRelay.createOnController(link, host.getNode().getId());
    core.getHandlers().forEach(this::registerHandler);
    host.getServer().addHandler(ApiVersionsRequest.class, this::handleApiVersions);
    host.getServer().addHandler(EnvelopeRequest.class, this::handleEnvelope);
    enforcesFence = cluster.getOrDrawFenceSupport(host.getNode().getId());
    RandomGenerator random = cluster.getScheduler().getRandom();
    registrar =
        new ControllerRegistrar(
            host.getNode().getId(),
            enforcesFence ? IncarnationIds.generate(random) : Uuid.generate(random),
            List.of(
                new Endpoint(
                    QuorumCluster.LISTENER_NAME,
                    host.getNode().getMachine().getHostName(),
                    9093,
                    SecurityProtocol.PLAINTEXT)),
            cluster.createConfig(host.getNode()),
            link,
            new ActiveControllerChannel(link, "controller", SimulatedCluster.ATTEMPT_TIMEOUT_MS));
  }

  RaftListener getRaftListener() {
    return replay;
  }

  /** Sets the data topic's minimum ISR, as a config request does, if this controller is active. */
  void setMinIsr(int value) {
    setTopicConfigs(
        SimulatedCluster.DATA_TOPIC_NAME,
        Map.of(TopicConfigs.MIN_INSYNC_REPLICAS.name(), Integer.toString(value)));
  }

  /** Commits {@code configs} without their validation, if this controller is active. */
  void setTopicConfigs(String topicName, Map<String, String> configs) {
    setConfigs(ConfigResource.TOPIC, topicName, configs);
  }

  void setConfigs(byte resourceType, String name, Map<String, String> configs) {
    List<ConfigRecord> records =
        new TreeMap<>(configs)
            .entrySet().stream()
                .map(
                    entry -> new ConfigRecord(resourceType, name, entry.getKey(), entry.getValue()))
                .toList();
    thread.execute(() ->
        core.getEngine()
            .submit(
                Task.ofSingleStep(
                    "set configs",
                    Priority.NORMAL,
                    changes -> core.getMinIsrChanges().appendConfigRecords(changes, records))));
  }

  /** Gives the balancer {@code command}, if this controller is active. */
  void submitCommand(BalanceCommand command) {
    var context =
        new RequestContext(Messages.CALLER, (short) 1, null, LISTENER, /* isForwarded= */ false);
    var operation =
        new RequestOperation<>(
            new BalanceCommandHandler(core.getBalancer()),
            BalanceRequests.encodeCommand(command),
            context,
            (_, _) -> {});
    thread.execute(() -> core.getEngine().submit(operation, thread.getNowMs()));
  }

  /** Precedes {@link #reportBrokerExit} with what the heartbeat connection has shown. */
  void reportImminentExit(Broker broker, boolean isProven) {
    thread.execute(() -> core.handleImminentExit(broker.id(), broker.epoch(), isProven));
  }

  /** Reports a broker's exit, as the probe of its listener does. */
  void reportBrokerExit(Broker broker) {
    thread.execute(() -> core.handleBrokerExit(broker.id(), broker.epoch()));
  }

  @Override
  public <R extends Response> CompletableFuture<R> send(
      Broker broker, int listenerIndex, Request<R> request) {
    cluster.getScheduler().countEvent("log comparison request");
    return new SimulatedSender(
            host.getCluster()
                .getNetwork()
                .connect(host.getProcess(), broker.endpoints().getFirst().host()),
            thread)
        .send(request, BROKER_TIMEOUT_MS);
  }

  @Override
  public void handleUpdate(MetadataUpdate update) {
    cluster.getHistory().checkImage(host.getNode().getId(), update.image());
    registrar.handleUpdate(update);
  }

  @Override
  public void handleBatchLoss(int epoch) {
    thread.execute(() -> core.getEngine().handleBatchLoss(epoch));
  }

  @Override
  public void handleBatchCommit(int epoch, long endOffset) {
    thread.execute(() -> core.getEngine().handleBatchCommit(epoch, endOffset, thread.getNowMs()));
  }

  @Override
  public void handleLeaderChange(int leaderId, int epoch, MetadataImage latestImage) {
    thread.execute(() -> core.handleLeaderChange(leaderId, epoch, latestImage, readClocks()));
  }

  private <Q extends Request<R>, R extends Response> void registerHandler(
      RequestHandler<Q, R> handler) {
    host.getServer()
        .addHandler(
            handler.getRequestType(),
            call -> {
              Q request = handler.getRequestType().cast(call.getRequest());
              var connection = new SocketConnection(call, thread);
              if (!relay.tryForward(new SimulatedExchange<>(request, call, connection, thread))) {
                submitRequest(handler, request, call, (response, _) -> call.sendResponse(response));
              }
            });
  }

  private void handleApiVersions(Call call) {
    var features = new ArrayList<>(QuorumServer.API_VERSIONS.supportedFeatures());
    if (enforcesFence && EpochFence.parseEpoch(call.getClientId()) != EpochFence.ANY_EPOCH) {
      features.add(PeerCapabilities.getHandshakeFeature());
    }
    call.sendResponse(new ApiVersionsResponseBuilder().setSupportedFeatures(features).build());
  }

  private void handleEnvelope(Call call) {
    var reader =
        new WireReader(ByteBuffer.wrap(((EnvelopeRequest) call.getRequest()).requestData()));
    RequestHeader header = RequestHeader.read(reader);
    Request<?> request =
        requireNonNull(Api.findById(header.apiKey()))
            .requestCodec()
            .read(reader, header.apiVersion());
    submitForwarded(request, header.correlationId(), call);
  }

  private <R extends Response> void submitForwarded(
      Request<R> request, int correlationId, Call call) {
    var commitOffset = new AtomicLong(-1);
    Responder<R> responder =
        (response, error) -> {
          byte[] frame = Messages.encodeResponseFrame(request, correlationId, response);
          if (commitOffset.get() >= 0) {
            EnvelopeSignals.writeCommitOffset(frame, commitOffset.get());
          }
          EnvelopeResponse refusal =
              enforcesFence && EpochFence.parseEpoch(call.getClientId()) != EpochFence.ANY_EPOCH
                  ? EnvelopeSignals.createFinalRefusal()
                  : new EnvelopeResponse(null, ErrorCode.NOT_CONTROLLER.code());
          call.sendResponse(
              error == ErrorCode.NOT_CONTROLLER
                  ? refusal
                  : new EnvelopeResponse(frame, ErrorCode.NONE.code()));
        };
    submitRequest(core.getHandler(request), request, call, responder)
        .setCommitListener(commitOffset::set);
  }

  private <Q extends Request<R>, R extends Response> RequestOperation<Q, R> submitRequest(
      RequestHandler<Q, R> handler, Request<?> received, Call call, Responder<R> responder) {
    Q request = handler.getRequestType().cast(received);
    var context =
        new RequestContext(
            Messages.CALLER,
            Api.forRequest(request).maxVersion(),
            call.getClientId(),
            LISTENER,
            call.getRequest() instanceof EnvelopeRequest);
    long nowMs = thread.getNowMs();
    handler.handleArrival(request, context, nowMs);
    var operation = new RequestOperation<>(handler, request, context, responder);
    operation.limitEpoch(enforcesFence ? call.getClientId() : null);
    thread.execute(() -> core.getEngine().submit(operation, nowMs));
    return operation;
  }

  boolean suspectsBroker(int brokerId) {
    return core.getFailureDetector().getSuspicions().containsKey(brokerId);
  }

  boolean suspectsAnyBroker() {
    return !core.getFailureDetector().getSuspicions().isEmpty();
  }

  private void countNewSuspicions() {
    var suspicions = core.getFailureDetector().getSuspicions();
    suspicions.forEach((brokerId, suspicion) -> {
      if (!suspectedIds.contains(brokerId)) {
        cluster.getScheduler().countEvent("broker suspected: " + suspicion.responsiveness());
      }
    });
    suspectedIds = suspicions.keySet();
  }

  private void pollEngine() {
    countNewSuspicions();
    long deadlineMs = core.getEngine().poll(readClocks());
    if (core.getEngine().getStatistics().errorCount.sum() > 0) {
      throw new SafetyViolation(
          "Controller %d discarded an operation that failed unexpectedly"
              .formatted(host.getNode().getId()));
    }
    if (deadlineMs < timerDeadlineMs) {
      timerDeadlineMs = deadlineMs;
      thread.schedule(
          () -> timerDeadlineMs = timerDeadlineMs == deadlineMs ? Long.MAX_VALUE : timerDeadlineMs,
          deadlineMs - thread.getNowMs());
    }
  }

  private Instants readClocks() {
    return new Instants(thread.getNowMs(), thread.getWallClockMs());
  }
}
