package io.towline.raft.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.raft.LogPosition;
import io.towline.raft.core.model.SnapshotFile;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SnapshotRefreshTest {
  private static final SnapshotFile SNAPSHOT = new SnapshotFile(new LogPosition(100, 1), 16 << 20);
  private static final int OBSERVER_COUNT = 300;

  private int requestCount;
  private final SnapshotRefresh refresh = new SnapshotRefresh(() -> requestCount++);

  @Test
  void requestsOneSnapshotPerPeriodForManyObservers() {
    assertThat(countImmediateOffers(4 << 20, 0)).isEqualTo(SnapshotRefresh.IMMEDIATE_OFFER_COUNT);
    assertThat(countImmediateOffers(4 << 20, SnapshotRefresh.PERIOD_MS - 1)).isZero();
    assertThat(requestCount).isOne();
    assertThat(countImmediateOffers(4 << 20, SnapshotRefresh.PERIOD_MS)).isPositive();
    assertThat(requestCount).isEqualTo(2);
  }

  @Test
  void shortLogAfterSnapshotDefersNoOffer() {
    assertThat(countImmediateOffers((4 << 20) - 1, 0)).isEqualTo(OBSERVER_COUNT);
    assertThat(requestCount).isZero();
  }

  @Test
  void catchUpWaitsForASnapshotOnlyUntilTheTimeout() {
    assertThat(refresh.deferCatchUp(null, 0)).isTrue();
    assertThat(refresh.deferCatchUp(null, SnapshotRefresh.PERIOD_MS - 1)).isTrue();
    assertThat(requestCount).isOne();
    assertThat(refresh.deferCatchUp(null, SnapshotRefresh.PERIOD_MS)).isTrue();
    assertThat(requestCount).isEqualTo(2);
    assertThat(refresh.deferCatchUp(null, SnapshotRefresh.MAX_WAIT_MS)).isFalse();
    assertThat(refresh.deferCatchUp(SNAPSHOT, SnapshotRefresh.MAX_WAIT_MS)).isTrue();
  }

  private long countImmediateOffers(long logBytes, long nowMs) {
    return IntStream.range(0, OBSERVER_COUNT)
        .filter(_ -> !refresh.deferOffer(SNAPSHOT, logBytes, nowMs))
        .count();
  }
}
