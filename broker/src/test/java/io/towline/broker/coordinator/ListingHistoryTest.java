package io.towline.broker.coordinator;

import static io.towline.broker.coordinator.ListingHistory.OVERLAP_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.extension.ListingDelegation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The delegation of the only partition, which the coordinator led before its absence. */
class ListingHistoryTest {
  private static final int CLIENT_HASH = 123_456_789;

  private final ListingHistory coordinator = new ListingHistory();
  private final ListingHistory delegate = new ListingHistory();

  @Test
  void obligesTheDelegateForOneOverlapPeriod() {
    assertThat(delegatePartition(0)).isTrue();

    assertThat(delegate.hasAccepted(CLIENT_HASH, 0, OVERLAP_MS - 1)).isTrue();
    assertThat(delegate.hasAccepted(CLIENT_HASH, 0, OVERLAP_MS)).isFalse();
    assertThat(delegate.hasAccepted(CLIENT_HASH + 1, 0, 0)).isFalse();
    assertThat(coordinator.mayBeOmitted(CLIENT_HASH, 0, OVERLAP_MS - 1)).isTrue();
  }

  @Test
  void acceptsAfterAResponseWithThePartition() {
    delegate.recordRequest(CLIENT_HASH, List.of(0), 1, 0);

    assertThat(delegatePartition(1_000)).isTrue();
  }

  @Test
  void refusesAfterAnOmissionUntilTheIdIsIdle() {
    askDelegate();

    assertThat(delegatePartition(OVERLAP_MS - 1)).isFalse();
    assertThat(delegatePartition(OVERLAP_MS)).isFalse();
    assertThat(delegatePartition(2 * OVERLAP_MS)).isTrue();
  }

  @Test
  void refusesIfAnotherClientWithTheIdHasAskedOnlyTheCoordinator() {
    coordinator.recordRequest(CLIENT_HASH, List.of(0), 1, 0);
    askDelegate();

    assertThat(delegatePartition(1_000)).isFalse();
  }

  @Test
  void keepsAnObligationAndAcceptsNoOtherAfterAnEviction() {
    assertThat(delegatePartition(0)).isTrue();

    for (int hash = 0; hash < ListingHistory.MAX_CLIENT_COUNT; hash++) {
      delegate.recordRequest(hash, List.of(), 1, 0);
    }

    assertThat(delegate.hasAccepted(CLIENT_HASH, 0, OVERLAP_MS - 1)).isTrue();
    assertThat(delegatePartition(OVERLAP_MS - 1)).isFalse();
  }

  @Test
  void refusesAPartitionThatTheTopicLacks() {
    assertThat(delegate.acceptDelegation(new ListingDelegation(CLIENT_HASH, 1), 1, 0)).isFalse();
  }

  private void askDelegate() {
    delegate.recordRequest(CLIENT_HASH, List.of(), 1, 0);
  }

  private boolean delegatePartition(long nowMs) {
    String state = new ListingDelegation(CLIENT_HASH, 0).encode();
    ListingDelegation delegation = ListingDelegation.decodeAll(List.of(state)).getFirst();
    boolean isAccepted = delegate.acceptDelegation(delegation, 1, nowMs);
    if (isAccepted) {
      coordinator.recordDelegation(delegation, 1, nowMs);
    }
    return isAccepted;
  }
}
