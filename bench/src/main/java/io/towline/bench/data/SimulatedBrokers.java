package io.towline.bench.data;

import io.towline.metadata.feature.Feature;
import io.towline.network.Futures;
import io.towline.network.SecurityProtocol;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.cluster.BrokerHeartbeatRequest;
import io.towline.protocol.message.cluster.BrokerRegistrationRequest;
import io.towline.protocol.message.cluster.BrokerRegistrationResponse;
import io.towline.protocol.metadata.RegisteredEndpoint;
import io.towline.testkit.Cluster;
import io.towline.testkit.PortBlock;
import io.towline.testkit.WireConnection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Registered, unfenced brokers without a process, which let a few real brokers serve the metadata
 * of a large cluster. Each advertises a real broker's address, so clients can use any listed one.
 */
final class SimulatedBrokers implements AutoCloseable {
  private static final int FIRST_ID = 1001;
  private static final int REGISTRATION_VERSION = 4;
  private static final int HEARTBEAT_VERSION = 1;

  private final WireConnection controller;
  private final Map<Integer, Long> epochs = new TreeMap<>();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  SimulatedBrokers(Cluster cluster, int brokerCount) throws IOException {
    controller = new WireConnection(cluster.findLeader());
    for (int index = 0; index < brokerCount; index++) {
      register(cluster, FIRST_ID + index);
    }
    sendHeartbeats();
    var _ =
        timer.scheduleWithFixedDelay(
            () -> Futures.runOrHalt(this::sendHeartbeats), 1, 1, TimeUnit.SECONDS);
  }

  /** Returns {@code replicaCount} distinct ids, starting at the broker with {@code firstIndex}. */
  List<Integer> selectReplicas(int firstIndex, int replicaCount) {
    return IntStream.range(firstIndex, firstIndex + replicaCount)
        .mapToObj(index -> FIRST_ID + index % epochs.size())
        .toList();
  }

  @Override
  public void close() throws IOException {
    timer.close();
    controller.close();
  }

  private void register(Cluster cluster, int brokerId) throws IOException {
    var random = new Random();
    int port = cluster.getBrokers().get(brokerId % cluster.getBrokers().size()).getPort();
    BrokerRegistrationResponse response =
        controller.send(
            new BrokerRegistrationRequest(
                brokerId,
                cluster.getClusterId(),
                Uuid.generate(random),
                List.of(
                    new RegisteredEndpoint(
                        "BROKER", PortBlock.HOST, port, SecurityProtocol.PLAINTEXT.id())),
                Feature.getSupportedRanges(),
                /* rack= */ null,
                false,
                List.of(Uuid.generate(random)),
                /* previousBrokerEpoch= */ -1),
            REGISTRATION_VERSION);
    if (response.errorCode() != ErrorCode.NONE.code()) {
      throw new IOException(
          "Cannot register brokerId=%d: %s"
              .formatted(brokerId, ErrorCode.forCode(response.errorCode())));
    }
    epochs.put(brokerId, response.brokerEpoch());
  }

  private void sendHeartbeats() {
    try {
      for (var entry : epochs.entrySet()) {
        long epoch = entry.getValue();
        controller.send(
            new BrokerHeartbeatRequest(entry.getKey(), epoch, epoch, false, false, List.of(), null),
            HEARTBEAT_VERSION);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
