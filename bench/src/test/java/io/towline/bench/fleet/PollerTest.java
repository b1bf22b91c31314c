package io.towline.bench.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.towline.bench.fleet.Poller.Observation;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class PollerTest {
  private static final long SKEW_MICROS = 3_600_000_000L;

  private record FixedPoller(Observation observation) implements Poller {
    @Override
    public List<Observation> readObservations() {
      return List.of(observation);
    }

    @Override
    public void close() {}
  }

  @Test
  void convertsTheTimesOfAMachineWithASkewedClock() throws Exception {
    long localMicros = ClockOffset.getEpochMicros();
    var source = new FixedPoller(new Observation(3, 42, localMicros + SKEW_MICROS));
    var server = new Threads();
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      server.startThreads(
          1,
          _ -> {
            try (Socket socket = listener.accept()) {
              PollerServer.serveRequests(
                  socket, source, () -> ClockOffset.getEpochMicros() + SKEW_MICROS);
            }
          });
      try (var poller = new RemotePoller((InetSocketAddress) listener.getLocalSocketAddress())) {
        Observation actual = poller.readObservations().getFirst();

        assertThat(actual.senderIndex()).isEqualTo(3);
        assertThat(actual.value()).isEqualTo(42);
        assertThat(actual.epochMicros())
            .isCloseTo(localMicros, within(poller.getStartOffset().roundTripMicros()));
      }
      server.stopThreads();
    }
  }

  @Test
  void interpolatesTheDriftBetweenTwoMeasurements() {
    var start = new ClockOffset(1_000, 100, 0);
    var end = new ClockOffset(2_000, 300, 0);
    assertThat(start.toLocalMicros(1_500, end)).isEqualTo(1_300);
  }

  @Test
  void timesASupersededProbeByItsSuccessorAndCountsARevertedValue() {
    var visibility =
        ProbeVisibility.joinObservations(
            List.of(new TreeSet<>(List.of(10L, 30L, 50L)), new TreeSet<>(List.of(20L))),
            List.of(
                new Observation(0, 30, 700),
                new Observation(0, 10, 800),
                new Observation(0, 30, 900)));

    assertThat(visibility).isEqualTo(new ProbeVisibility(Map.of(10L, 700L, 30L, 700L), 1));
  }
}
