package io.towline.broker.latency;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.node.LeadershipLease;
import io.towline.node.Responsiveness;
import io.towline.protocol.extension.BrokerCondition;
import io.towline.protocol.extension.LeaseGrant;
import io.towline.protocol.message.cluster.BrokerHeartbeatResponseBuilder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Broker 0 leads, and brokers 1 to 3 follow. */
final class LatencyMonitorTest {
  private boolean isMachineContended;
  private @Nullable String[] racks = {"a", "a", "a", "a", "a"};
  private final LeadershipLease lease = new LeadershipLease();
  private final LatencyMonitor monitor =
      new LatencyMonitor(0, 300, lease, () -> isMachineContended, brokerId -> racks[brokerId], 0);
  private final List<LatencyProbe> probes =
      IntStream.range(0, 4).mapToObj(monitor::createProbe).toList();
  private final long[] appendTimesMs = new long[probes.size()];
  private long nowMs;

  LatencyMonitorTest() {
    lease.applyResponse(
        LeaseGrant.create(600, true, false).encode(new BrokerHeartbeatResponseBuilder().build()),
        0,
        2_000);
  }

  @Test
  void attributesSlowSyncsToTheProcessorIfTimersAreLateToo() {
    runLoad(5_000, 20, 100, 2, 2, 2);
    assertThat(findCondition()).isEqualTo(BrokerCondition.CPU_BOUND);
    runLoad(10_000, 0, 100, 2, 2, 2);
    assertThat(findCondition()).isEqualTo(BrokerCondition.SLOW_DISK);
  }

  @Test
  void attributesSlowSyncsToTheProcessorIfTheMachineIsContended() {
    isMachineContended = true;
    runLoad(5_000, 0, 100, 2, 2, 2);
    assertThat(findCondition()).isEqualTo(BrokerCondition.CPU_BOUND);
  }

  @ParameterizedTest
  @CsvSource({"100, NORMAL", "2, UNRESPONSIVE"})
  void findsAStallAmongSlowLinksButNotAmongSlowDisks(int localLatencyMs, Responsiveness expected) {
    runLoad(5_000, 0, localLatencyMs, 100, 100, 100);
    runLoad(5_000, 0, localLatencyMs, 10_000, 100, 100);
    assertThat(probes.get(1).getResponsiveness(100, nowMs)).isEqualTo(expected);
  }

  @Test
  void reportsNoContentionAfterOccasionalPauses() {
    for (int count = 0; count < 10; count++) {
      nowMs += 150;
      runLoad(3_000, 0, 2, 2, 2, 2);
      assertThat(findCondition()).isEqualTo(BrokerCondition.NORMAL);
    }
  }

  @Test
  void findsNoOutlierWhileEquallySlowDisksRecoverOneByOne() {
    runLoad(10_000, 0, 200, 200, 200, 200);
    runLoad(5_000, 0, 200, 200, 2, 2);
    assertThat(findCondition()).isEqualTo(BrokerCondition.NORMAL);
    assertThat(probes.get(1).getResponsiveness(2, nowMs)).isEqualTo(Responsiveness.NORMAL);
    runLoad(5_000, 0, 200, 200, 2, 2);
    assertThat(probes.get(1).getResponsiveness(2, nowMs)).isEqualTo(Responsiveness.SLOW);
  }

  @Test
  void pacesTheRejoinsOfAReturningFollowerForALimitedTime() {
    runLoad(1_000, 0, 2, 2, 2, 2);
    LatencyProbe returning = monitor.createProbe(4);
    returning.recordRemoval(nowMs - 3_000);
    assertThat(countRejoins(returning)).isZero();
    runLoad(600, 0, 2, 2, 2, 2);
    assertThat(countRejoins(returning)).isBetween(25L, 26L);
    runLoad(3_000, 0, 2, 2, 2, 2);
    assertThat(isReturning(returning)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"2, false", "200, true"})
  void judgesAFollowerAfterALongPauseByItsLaterWaits(int latencyMs, boolean isReturning) {
    LatencyProbe returning = probes.get(3);
    runLoad(1_000, 0, 2, 2, 2, 2);
    runLoad(10_000, 0, 2, 2, 2, 20_000);
    returning.recordRemoval(nowMs - 9_000);
    returning.recordProgress(Long.MAX_VALUE, nowMs);
    assertThat(isReturning(returning)).isTrue();
    runLoad(1_000, 0, 2, 2, 2, latencyMs);
    assertThat(isReturning(returning)).isEqualTo(isReturning);
  }

  @ParameterizedTest
  @CsvSource({
    ",,,, NORMAL",
    "a, a, a, b, NORMAL",
    "a, b, b, c, NORMAL",
    "a, b, c, c, SLOW",
    "a, b, c, a, SLOW"
  })
  void attributesAConstantLatencyToDistanceUnlessItsRackIsFaster(
      @Nullable String leaderRack,
      @Nullable String firstRack,
      @Nullable String secondRack,
      @Nullable String thirdRack,
      Responsiveness expected) {
    racks = new @Nullable String[] {leaderRack, firstRack, secondRack, thirdRack};
    runLoad(2_000, 0, 2, 2, 2, 100);
    assertThat(probes.get(3).getResponsiveness(2, nowMs)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"70, 140, NORMAL", "70, 280, SLOW", "70, 10000, UNRESPONSIVE", "250, 500, NORMAL"})
  void comparesADistantFollowerWithItsOwnHistory(
      int roundTripMs, int latencyMs, Responsiveness expected) {
    Arrays.fill(racks, null);
    runLoad(2_000, 0, 2, 2, 2, roundTripMs);
    runLoad(2_400, 0, 2, 2, 2, latencyMs);
    assertThat(probes.get(3).getResponsiveness(2, nowMs)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"2, 120, NORMAL", "70, 120, NORMAL", "2, 200, SLOW", "70, 200, SLOW"})
  void judgesTheSameExcessLatencyAlikeAtAnyDistance(
      int roundTripMs, int excessMs, Responsiveness expected) {
    racks = new @Nullable String[] {"a", "b", "b", "c"};
    runLoad(2_000, 0, 2, 2, 2, roundTripMs);
    runLoad(5_000, 0, 30, 30, 30, 2 * roundTripMs + excessMs);
    assertThat(probes.get(3).getResponsiveness(30, nowMs)).isEqualTo(expected);
  }

  @Test
  void measuresNoRoundTripFromAPauseOrAFirstFetch() {
    Arrays.fill(racks, null);
    probes.get(3).awaitFirstFetch(nowMs);
    probes.get(3).recordProgress(1, nowMs);
    runLoad(2_000, 0, 2, 2, 2, 100);
    nowMs += 500;
    runLoad(5_000, 0, 2, 2, 2, 100);
    assertThat(probes.get(3).getResponsiveness(2, nowMs)).isEqualTo(Responsiveness.NORMAL);
  }

  @Test
  void attributesAPermanentIncreaseToDistanceAfterTwoWindows() {
    Arrays.fill(racks, null);
    runLoad(1_000, 0, 2, 2, 2, 2);
    runLoad(MinimumLatency.WINDOW_MS, 0, 2, 2, 2, 100);
    assertThat(probes.get(3).getResponsiveness(2, nowMs)).isEqualTo(Responsiveness.SLOW);
    runLoad(MinimumLatency.WINDOW_MS + 10_000, 0, 2, 2, 2, 100);
    assertThat(probes.get(3).getResponsiveness(2, nowMs)).isEqualTo(Responsiveness.NORMAL);
  }

  private long countRejoins(LatencyProbe probe) {
    probe.recordFetchOutsideIsr(nowMs);
    return IntStream.range(0, 1_000).filter(_ -> probe.tryAcquireRejoin(nowMs)).count();
  }

  private boolean isReturning(LatencyProbe probe) {
    probe.recordFetchOutsideIsr(nowMs);
    return probe.isReturning();
  }

  private @Nullable BrokerCondition findCondition() {
    return BrokerCondition.findIn(lease.appendCondition(List.of()));
  }

  /** Appends continuously, while each broker syncs in its entry of {@code latenciesMs}. */
  private void runLoad(int durationMs, int timerDelayMs, int... latenciesMs) {
    for (int elapsedMs = 1; elapsedMs <= durationMs; elapsedMs++) {
      nowMs++;
      for (int brokerId = 0; brokerId < probes.size(); brokerId++) {
        if (nowMs - appendTimesMs[brokerId] >= latenciesMs[brokerId]) {
          probes.get(brokerId).recordProgress(1, nowMs);
          probes.get(brokerId).recordAppend(0, nowMs);
          appendTimesMs[brokerId] = nowMs;
        }
      }
      if (elapsedMs % (LatencyMonitor.CHECK_INTERVAL_MS + timerDelayMs) == 0) {
        monitor.checkLatencies(nowMs);
      }
    }
  }
}
