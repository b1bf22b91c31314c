package io.towline.simulator.cluster;

import io.towline.metadata.feature.Feature;
import io.towline.network.Futures;
import io.towline.network.SecurityProtocol;
import io.towline.node.ControllerChannel;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.cluster.BrokerHeartbeatRequest;
import io.towline.protocol.message.cluster.BrokerRegistrationRequest;
import io.towline.protocol.metadata.RegisteredEndpoint;
import io.towline.simulator.quorum.QuorumCluster;
import io.towline.simulator.quorum.ReplicaHost;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A model of a broker's registration and heartbeats, whose production code blocks real threads. */
final class BrokerMembership {
  private static final int HEARTBEAT_INTERVAL_MS = 250;
  private static final int TRANSITION_INTERVAL_MS = 50;

  private final ReplicaHost host;
  private final ProcessThread thread;
  private final ControllerChannel channel;
  private final LongSupplier appliedOffset;
  private @Nullable Runnable releaseListener;

  /** {@code appliedOffset} is -1 until the broker has applied its own registration. */
  BrokerMembership(ReplicaHost host, ProcessThread thread, LongSupplier appliedOffset) {
    this.host = host;
    this.thread = thread;
    this.appliedOffset = appliedOffset;
    channel = new SimulatedChannel(host, thread);
  }

  void register(Uuid directoryId, long previousEpoch, LongConsumer epochListener) {
    var request =
        new BrokerRegistrationRequest(
            host.getNode().getId(),
            QuorumCluster.CLUSTER_ID,
            Uuid.generate(host.getCluster().getScheduler().getRandom()),
            List.of(
                new RegisteredEndpoint(
                    SimulatedBroker.LISTENER_NAME,
                    host.getNode().getMachine().getHostName(),
                    9092,
                    SecurityProtocol.PLAINTEXT.id())),
            Feature.getSupportedRanges(),
            null,
            false,
            List.of(directoryId),
            previousEpoch);
    sendRegistration(request, epochListener);
  }

  void requestShutdown(Runnable listener) {
    releaseListener = listener;
  }

  private void sendRegistration(BrokerRegistrationRequest request, LongConsumer epochListener) {
    Futures.handleResult(
        channel.send(
            request,
            response -> response.errorCode() == ErrorCode.NOT_CONTROLLER.code(),
            HEARTBEAT_INTERVAL_MS),
        (response, _) -> {
          if (response == null || response.errorCode() != ErrorCode.NONE.code()) {
            thread.schedule(() -> sendRegistration(request, epochListener), HEARTBEAT_INTERVAL_MS);
          } else {
            epochListener.accept(response.brokerEpoch());
            sendHeartbeat(response.brokerEpoch());
          }
        });
  }

  private void sendHeartbeat(long epoch) {
    long offset = appliedOffset.getAsLong();
    Runnable listener = releaseListener;
    var request =
        new BrokerHeartbeatRequest(
            host.getNode().getId(), epoch, offset, offset < 0, listener != null, List.of(), null);
    Futures.handleResult(
        channel.send(
            request,
            response -> response.errorCode() == ErrorCode.NOT_CONTROLLER.code(),
            HEARTBEAT_INTERVAL_MS),
        (response, _) -> {
          if (response != null && response.errorCode() == ErrorCode.STALE_BROKER_EPOCH.code()) {
            // A delayed registration of an earlier process has replaced this one. Only a restart
            // helps.
            host.getCluster().getScheduler().countEvent("registration replaced");
            host.getNode().kill();
            host.getCluster()
                .getScheduler()
                .scheduleMs(HEARTBEAT_INTERVAL_MS, host.getNode()::start);
          } else if (response != null && response.shouldShutDown() && listener != null) {
            listener.run();
          } else {
            boolean isSteady = response != null && !response.isFenced() && listener == null;
            thread.schedule(
                () -> sendHeartbeat(epoch),
                isSteady ? HEARTBEAT_INTERVAL_MS : TRANSITION_INTERVAL_MS);
          }
        });
  }
}
