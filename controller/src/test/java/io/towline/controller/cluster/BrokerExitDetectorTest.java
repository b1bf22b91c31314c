package io.towline.controller.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.AttributeMap;
import io.netty.util.DefaultAttributeMap;
import io.towline.controller.ControllerFixture;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.network.Connection;
import io.towline.network.ConnectionException;
import io.towline.node.PeerCapabilities;
import io.towline.node.follower.MetadataUpdate;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.metadata.RegisteredEndpoint;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BrokerExitDetectorTest {
  private static final MetadataImage IMAGE = new ControllerFixture().startBrokers(1).getImage();
  private static final MetadataImage TOWLINE_IMAGE = createTowlineImage();
  private static final int NODE_ID = 7;

  private static final class FakeConnection implements Connection {
    private final AttributeMap attributes = new DefaultAttributeMap();
    private final List<Runnable> closeListeners = new ArrayList<>();
    private boolean isOpen = true;
    private boolean hasReceivedFin;

    @Override
    public boolean hasReceivedFin() {
      return hasReceivedFin;
    }

    @Override
    public AttributeMap attributes() {
      return attributes;
    }

    @Override
    public long getOpenTimeMs() {
      return 0;
    }

    @Override
    public boolean isOpen() {
      return isOpen;
    }

    @Override
    public void addCloseListener(Runnable listener) {
      closeListeners.add(listener);
    }

    @Override
    public long getRoundTripMicros() {
      return 0;
    }

    @Override
    public long getUnacknowledgedBytes() {
      return 0;
    }

    @Override
    public void moveTo(EventLoop eventLoop) {
      throw new AssertionError("Unexpected move");
    }

    @Override
    public void setNextRequestListener(Runnable listener) {}

    @Override
    public void throttle(int durationMs) {
      throw new AssertionError("Unexpected throttling");
    }

    @Override
    public void close() {
      isOpen = false;
      closeListeners.forEach(Runnable::run);
    }
  }

  private final EmbeddedChannel clock = new EmbeddedChannel();
  private final FakeConnection connection = new FakeConnection();
  private final Set<Integer> exitedIds = new HashSet<>();
  private final Set<Integer> provenIds = new HashSet<>();
  private final List<Integer> fencedIds = new ArrayList<>();
  private final Set<String> probedAddresses = new HashSet<>();
  private int refusingPort;
  private ConnectionException.@Nullable Reason probeFailure;
  private final BrokerExitDetector detector =
      new BrokerExitDetector(
          NODE_ID,
          this::probe,
          clock.eventLoop(),
          (brokerId, _, isProven) -> {
            exitedIds.add(brokerId);
            if (isProven) {
              provenIds.add(brokerId);
            }
          },
          (brokerId, _) -> {
            exitedIds.add(brokerId);
            fencedIds.add(brokerId);
          });

  private CompletableFuture<Void> probe(String host, int port, int timeoutMs) {
    probedAddresses.add(host + ":" + port);
    if (port == refusingPort) {
      return CompletableFuture.failedFuture(
          new ConnectionException(ConnectionException.Reason.REFUSED, "test"));
    }
    return probeFailure == null
        ? CompletableFuture.completedFuture(null)
        : CompletableFuture.failedFuture(new ConnectionException(probeFailure, "test"));
  }

  private void sendHeartbeat() {
    detector.handleLeaderChange(NODE_ID, 1, IMAGE);
    detector.handleUpdate(new MetadataUpdate(IMAGE, 0, true));
    detector.handleHeartbeat(1, requireNonNull(IMAGE.getBroker(1)).epoch(), connection);
  }

  private void registerDuplicate(int port) {
    var listener = new RegisteredEndpoint("PLAINTEXT", "localhost", port, (short) 0);
    detector.handleDuplicateRegistration(
        new ControllerFixture().beginRegistration(1).setListeners(List.of(listener)).build());
  }

  private void runAllRetries() {
    for (int minute = 0; minute < 20; minute++) {
      clock.advanceTimeBy(1, TimeUnit.MINUTES);
      clock.runScheduledPendingTasks();
    }
  }

  @BeforeEach
  void freezeClock() {
    clock.freezeTime();
  }

  @Test
  void reportsABrokerOnceItsListenerStopsAccepting() {
    sendHeartbeat();
    sendHeartbeat();
    runAllRetries();
    connection.close();
    assertThat(exitedIds).isEmpty();
    probeFailure = ConnectionException.Reason.REFUSED;
    runAllRetries();
    assertBrokerIsFencedOnce();
    assertThat(probedAddresses).containsExactly("localhost:9092");
  }

  @Test
  void acceptsRelayedHeartbeatsOnlyWhileTheDirectConnectionIsOpen() {
    long epoch = requireNonNull(IMAGE.getBroker(1)).epoch();
    assertThat(detector.acceptRelayedHeartbeat(1, epoch)).isFalse();
    sendHeartbeat();
    assertThat(detector.acceptRelayedHeartbeat(1, epoch)).isTrue();
    connection.close();
    assertThat(detector.acceptRelayedHeartbeat(1, epoch)).isFalse();
  }

  @Test
  void learnsOfAListenerThatOpensAfterTheUnfencing() {
    probeFailure = ConnectionException.Reason.REFUSED;
    sendHeartbeat();
    probeFailure = null;
    runAllRetries();
    probeFailure = ConnectionException.Reason.REFUSED;
    connection.close();
    assertBrokerIsFencedOnce();
  }

  @Test
  void ignoresAListenerThatNeverAccepted() {
    probeFailure = ConnectionException.Reason.REFUSED;
    sendHeartbeat();
    runAllRetries();
    connection.close();
    runAllRetries();
    assertThat(exitedIds).isEmpty();
  }

  @Test
  void leavesAReconnectingOrUnreachableBrokerToItsLease() {
    sendHeartbeat();
    connection.close();
    probeFailure = ConnectionException.Reason.TIMED_OUT;
    runAllRetries();
    assertThat(exitedIds).isEmpty();
  }

  @Test
  void newLeaderReportsABrokerThatDiedWhileItWasAStandby() {
    detector.handleUpdate(new MetadataUpdate(IMAGE, 0, true));
    probeFailure = ConnectionException.Reason.REFUSED;
    runAllRetries();
    assertThat(exitedIds).isEmpty();
    detector.handleLeaderChange(NODE_ID, 2, IMAGE);
    runAllRetries();
    assertBrokerIsFencedOnce();
  }

  @Test
  void reportsABrokerWhoseRefusingAddressANewProcessClaims() {
    probeFailure = ConnectionException.Reason.REFUSED;
    sendHeartbeat();
    registerDuplicate(9092);
    assertThat(exitedIds).as("with an open heartbeat connection").isEmpty();
    connection.close();
    registerDuplicate(9093);
    assertThat(exitedIds).as("with another address").isEmpty();
    registerDuplicate(9092);
    assertBrokerIsFencedOnce();
    assertThat(probedAddresses).containsExactly("localhost:9092");
  }

  @Test
  void openHeartbeatConnectionOutweighsARefusal() {
    sendHeartbeat();
    probeFailure = ConnectionException.Reason.REFUSED;
    detector.handleLeaderChange(NODE_ID, 2, IMAGE);
    runAllRetries();
    assertThat(exitedIds).isEmpty();
  }

  @Test
  void reportsNoBrokerWhileOneOfItsListenersAccepts() {
    var controller = new ControllerFixture();
    controller.startBroker(
        controller
            .beginRegistration(1)
            .setListeners(
                List.of(
                    new RegisteredEndpoint("PROXIED", "localhost", 9091, (short) 0),
                    new RegisteredEndpoint("DIRECT", "localhost", 9092, (short) 0)))
            .build());
    detector.handleUpdate(new MetadataUpdate(controller.getImage(), 0, true));
    refusingPort = 9091;

    detector.handleLeaderChange(NODE_ID, 2, controller.getImage());
    runAllRetries();
    assertThat(exitedIds).isEmpty();

    probeFailure = ConnectionException.Reason.REFUSED;
    detector.handleLeaderChange(NODE_ID, 3, controller.getImage());
    runAllRetries();
    assertBrokerIsFencedOnce();
  }

  @Test
  void newLeaderWaitsForTheFirstHeartbeatOfAStockBroker() {
    detector.handleUpdate(new MetadataUpdate(IMAGE, 0, true));
    probeFailure = ConnectionException.Reason.REFUSED;

    detector.handleLeaderChange(NODE_ID, 2, IMAGE);
    clock.advanceTimeBy(4, TimeUnit.SECONDS);
    clock.runScheduledPendingTasks();
    detector.handleHeartbeat(1, requireNonNull(IMAGE.getBroker(1)).epoch(), connection);
    runAllRetries();

    assertThat(exitedIds).isEmpty();
  }

  @Test
  void fencesNoBrokerUntilAllThatWereKilledTogetherHaveExited() {
    List<FakeConnection> connections = connectTowlineBrokers();
    probeFailure = ConnectionException.Reason.REFUSED;
    connections.get(0).close();
    runFor(300);
    connections.get(1).close();
    runFor(300);
    assertThat(exitedIds).containsExactly(1, 2);
    assertThat(fencedIds).isEmpty();

    connections.get(2).close();
    runFor(100);
    assertThat(fencedIds).containsExactlyInAnyOrder(1, 2, 3);
  }

  @Test
  void fencesAfterTheMinimumDelayIfAnotherBrokerSendsAHeartbeat() {
    List<FakeConnection> connections = connectTowlineBrokers();
    probeFailure = ConnectionException.Reason.REFUSED;
    connections.get(0).close();
    detector.handleHeartbeat(
        2, requireNonNull(TOWLINE_IMAGE.getBroker(2)).epoch(), connections.get(1));
    runFor(80);
    assertThat(fencedIds).isEmpty();

    runFor(20);
    assertThat(fencedIds).containsExactly(1);
  }

  @Test
  void fencesAfterTheMaximumDelayIfTheOtherBrokersHang() {
    List<FakeConnection> connections = connectTowlineBrokers();
    probeFailure = ConnectionException.Reason.REFUSED;
    connections.get(0).close();
    runFor(980);
    assertThat(fencedIds).isEmpty();

    runFor(20);
    assertThat(fencedIds).containsExactly(1);
  }

  @Test
  void provesAnExitOnlyByAFinOnAHeartbeatConnectionOfThisTerm() {
    List<FakeConnection> connections = connectTowlineBrokers();
    probeFailure = ConnectionException.Reason.REFUSED;

    connections.get(0).hasReceivedFin = true;
    connections.get(0).close();
    connections.get(1).close();
    detector.handleLeaderChange(NODE_ID, 3, TOWLINE_IMAGE);
    connections.get(2).hasReceivedFin = true;
    connections.get(2).close();

    assertThat(exitedIds).containsExactly(1, 2, 3);
    assertThat(provenIds).containsExactly(1);
  }

  @Test
  void provesNoExitByRefusalsAlone() {
    detector.handleUpdate(new MetadataUpdate(TOWLINE_IMAGE, 0, true));
    probeFailure = ConnectionException.Reason.REFUSED;

    detector.handleLeaderChange(NODE_ID, 2, TOWLINE_IMAGE);
    runAllRetries();

    assertThat(exitedIds).containsExactly(1, 2, 3);
    assertThat(provenIds).isEmpty();
  }

  @Test
  void provesTheExitOfABrokerInTheFormerLeadersProcess() {
    detector.handleUpdate(new MetadataUpdate(TOWLINE_IMAGE, 0, true));
    // Node 2 keeps running after its FIN, and is behind a firewall later.
    detector.handleQuorumFin(2);
    runAllRetries();
    detector.handleQuorumFin(1);
    probeFailure = ConnectionException.Reason.REFUSED;
    runAllRetries();

    detector.handleLeaderChange(NODE_ID, 2, TOWLINE_IMAGE);
    runAllRetries();

    assertThat(exitedIds).containsExactly(1, 2, 3);
    assertThat(provenIds).containsExactly(1);
  }

  @Test
  void provesNoExitOfAStockBroker() {
    sendHeartbeat();
    probeFailure = ConnectionException.Reason.REFUSED;

    connection.hasReceivedFin = true;
    connection.close();

    assertBrokerIsFencedOnce();
    assertThat(provenIds).isEmpty();
  }

  private static MetadataImage createTowlineImage() {
    var controller = new ControllerFixture();
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      controller.startBroker(
          controller
              .beginRegistration(brokerId)
              .setFeatures(PeerCapabilities.listBrokerFeatures())
              .setIncarnationId(IncarnationIds.generate(new SplittableRandom(brokerId)))
              .build());
    }
    return controller.getImage();
  }

  /** Returns the heartbeat connections of brokers 1 to 3. */
  private List<FakeConnection> connectTowlineBrokers() {
    detector.handleLeaderChange(NODE_ID, 1, TOWLINE_IMAGE);
    detector.handleUpdate(new MetadataUpdate(TOWLINE_IMAGE, 0, true));
    var connections = new ArrayList<FakeConnection>();
    for (Broker broker : TOWLINE_IMAGE.getBrokers()) {
      connections.add(new FakeConnection());
      detector.handleHeartbeat(broker.id(), broker.epoch(), connections.getLast());
    }
    return connections;
  }

  private void runFor(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      clock.advanceTimeBy(1, TimeUnit.MILLISECONDS);
      clock.runScheduledPendingTasks();
    }
  }

  private void assertBrokerIsFencedOnce() {
    assertThat(exitedIds).containsExactly(1);
    // The fencing follows the report of the exit after 100 ms.
    runFor(100);
    assertThat(fencedIds).containsExactly(1);
  }
}
