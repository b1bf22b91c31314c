package io.towline.simulator.cluster;

import io.towline.network.ConnectionException;
import io.towline.network.Futures;
import io.towline.network.RequestSender;
import io.towline.node.ControllerChannel;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.simulator.quorum.QuorumCluster;
import io.towline.simulator.quorum.ReplicaHost;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * A broker's channel to the leader that its own Raft node knows, which resends as the real one
 * does.
 */
final class SimulatedChannel implements ControllerChannel {
  private static final int ATTEMPT_TIMEOUT_MS = 700;
  private static final int RETRY_BACKOFF_MS = 50;

  private final ReplicaHost host;
  private final ProcessThread thread;
  private final Map<Integer, RequestSender> senders = new TreeMap<>();

  SimulatedChannel(ReplicaHost host, ProcessThread thread) {
    this.host = host;
    this.thread = thread;
  }

  @Override
  public <R extends Response> CompletableFuture<R> send(
      Request<R> request, Predicate<R> isNotController, int timeoutMs) {
    var result = new CompletableFuture<R>();
    sendAttempt(request, isNotController, thread.getNowMs() + timeoutMs, result);
    return result;
  }

  @Override
  public void close() {
    senders.values().forEach(RequestSender::close);
  }

  private <R extends Response> void sendAttempt(
      Request<R> request,
      Predicate<R> isNotController,
      long deadlineMs,
      CompletableFuture<R> result) {
    Runnable retry =
        () ->
            thread.schedule(
                () -> sendAttempt(request, isNotController, deadlineMs, result), RETRY_BACKOFF_MS);
    int leaderId = host.getView().leaderId();
    if (thread.getNowMs() > deadlineMs) {
      result.completeExceptionally(
          new ConnectionException(
              ConnectionException.Reason.TIMED_OUT, "no active controller answered"));
    } else if (leaderId < 0) {
      retry.run();
    } else {
      Futures.handleResult(
          senders.computeIfAbsent(leaderId, this::connect).send(request, ATTEMPT_TIMEOUT_MS),
          (response, _) -> {
            if (response == null || isNotController.test(response)) {
              retry.run();
            } else {
              result.complete(response);
            }
          });
    }
  }

  private RequestSender connect(int nodeId) {
    QuorumCluster cluster = host.getCluster();
    return new SimulatedSender(
        cluster
            .getNetwork()
            .connect(host.getProcess(), cluster.getNode(nodeId).getMachine().getHostName()),
        thread);
  }
}
