package io.towline.controller.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.AttributeMap;
import io.netty.util.DefaultAttributeMap;
import io.towline.controller.ControllerFixture;
import io.towline.metadata.Broker;
import io.towline.network.Connection;
import io.towline.network.ConnectionException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BrokerExitDetectorTest {
  private static final Broker BROKER = new ControllerFixture().startBrokers(1).getBroker(1);

  private static final class FakeConnection implements Connection {
    private final AttributeMap attributes = new DefaultAttributeMap();
    private final List<Runnable> closeListeners = new ArrayList<>();
    private boolean isOpen = true;

    @Override
    public AttributeMap attributes() {
      return attributes;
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
    public long getUnacknowledgedBytes() {
      return 0;
    }

    @Override
    public void moveTo(EventLoop eventLoop) {
      throw new AssertionError("Unexpected move");
    }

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
  private final List<Integer> exitedIds = new ArrayList<>();
  private final Set<String> probedAddresses = new HashSet<>();
  private ConnectionException.@Nullable Reason probeFailure;
  private final BrokerExitDetector detector =
      new BrokerExitDetector(
          this::probe, clock.eventLoop(), (brokerId, _) -> exitedIds.add(brokerId));

  private CompletableFuture<Void> probe(String host, int port, int timeoutMs) {
    probedAddresses.add(host + ":" + port);
    return probeFailure == null
        ? CompletableFuture.completedFuture(null)
        : CompletableFuture.failedFuture(new ConnectionException(probeFailure, "test"));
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
    detector.watchBroker(BROKER, connection);
    detector.watchBroker(BROKER, connection);
    connection.close();
    assertThat(exitedIds).isEmpty();
    probeFailure = ConnectionException.Reason.REFUSED;
    runAllRetries();
    assertThat(exitedIds).containsExactly(1);
    assertThat(probedAddresses).containsExactly("localhost:9092");
  }

  @Test
  void learnsOfAListenerThatOpensAfterTheUnfencing() {
    probeFailure = ConnectionException.Reason.REFUSED;
    detector.watchBroker(BROKER, connection);
    probeFailure = null;
    runAllRetries();
    probeFailure = ConnectionException.Reason.REFUSED;
    connection.close();
    assertThat(exitedIds).containsExactly(1);
  }

  @Test
  void ignoresAListenerThatNeverAccepted() {
    probeFailure = ConnectionException.Reason.REFUSED;
    detector.watchBroker(BROKER, connection);
    runAllRetries();
    connection.close();
    runAllRetries();
    assertThat(exitedIds).isEmpty();
  }

  @Test
  void leavesAReconnectingOrUnreachableBrokerToItsLease() {
    detector.watchBroker(BROKER, connection);
    connection.close();
    probeFailure = ConnectionException.Reason.TIMED_OUT;
    runAllRetries();
    assertThat(exitedIds).isEmpty();
  }
}
