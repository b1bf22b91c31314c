package io.towline.simulator.cluster;

import io.towline.controller.ControllerCore;
import io.towline.controller.QuorumAccess;
import io.towline.controller.comparison.BrokerChannel;
import io.towline.controller.engine.RequestOperation;
import io.towline.controller.operation.Instants;
import io.towline.controller.operation.RequestContext;
import io.towline.controller.operation.RequestHandler;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.network.Endpoint;
import io.towline.network.SecurityProtocol;
import io.towline.node.follower.MetadataListener;
import io.towline.node.follower.MetadataUpdate;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.raft.RaftListener;
import io.towline.simulator.check.SafetyViolation;
import io.towline.simulator.quorum.QuorumCluster;
import io.towline.simulator.quorum.ReplicaHost;
import java.util.concurrent.CompletableFuture;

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
  private long timerDeadlineMs = Long.MAX_VALUE;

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
            cluster.getScheduler().getRandom());
    core.getHandlers().forEach(this::registerHandler);
  }

  RaftListener getRaftListener() {
    return replay;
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
              var context =
                  new RequestContext(Messages.CALLER, call.getVersion(), null, LISTENER, false);
              long nowMs = thread.getNowMs();
              handler.handleArrival(request, context, nowMs);
              var operation =
                  new RequestOperation<>(
                      handler, request, context, (response, _) -> call.sendResponse(response));
              thread.execute(() -> core.getEngine().submit(operation, nowMs));
            });
  }

  private void pollEngine() {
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
