package io.towline.broker.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A successor that has returned answers the former coordinators of partition 0. */
class ListingHistoryTest {
  private static final int CLIENT_HASH = 7;
  private static final long NOW_MS = 100_000;

  private final ListingHistory history = new ListingHistory();
  private boolean mayKnowBroker = true;
  private boolean hasMoveEnded = true;

  @BeforeEach
  void recordListingBeforeMove() {
    history.recordServingStart(0);
    history.recordListing(CLIENT_HASH, 1, new BitSet(), 1, NOW_MS - 20_000).run();
  }

  @Test
  void pairsAListingWithOneRequestToEachFormerCoordinator() {
    recordListingAsLeader(NOW_MS);

    assertThat(selectOmitted(1)).isEmpty();
    assertThat(selectOmitted(2)).isEmpty();
    assertThat(selectOmitted(1)).containsExactly(0);
  }

  @Test
  void distrustsPairingWhileAnotherConnectionHasAnUnpairedListing() {
    history.recordListing(CLIENT_HASH, 1, new BitSet(), 1, NOW_MS).run();
    history.recordListing(CLIENT_HASH, 2, new BitSet(), 1, NOW_MS);
    assertThat(history.isPairingAmbiguous(CLIENT_HASH, NOW_MS)).isFalse();

    history.recordListing(CLIENT_HASH, 1, new BitSet(), 1, NOW_MS);
    assertThat(history.isPairingAmbiguous(CLIENT_HASH, NOW_MS)).isTrue();
  }

  @Test
  void suppliesAPartitionToAClientThatHasSkippedTheSuccessor() {
    recordListingAsLeader(NOW_MS - 10_000);

    assertThat(selectOmitted(1)).containsExactly(0);
  }

  @Test
  void suppliesAnOmittedPartitionToARequestThatMaySpanTheMove() {
    recordListingAsLeader(NOW_MS);
    hasMoveEnded = false;

    assertThat(selectOmitted(1)).containsExactly(0);
  }

  // Expected to fail: journal/bugs/transactions/T-022-inexact-listings.md
  @Test
  void suppliesAnOmittedPartitionIfAnotherClientWithTheSameIdHasAskedOnlyTheSuccessor() {
    assertThat(selectOmitted(1)).containsExactly(0);
    recordListingAsLeader(NOW_MS);

    List<Integer> supplied = selectOmitted(1);

    assertThatThrownBy(() -> assertThat(supplied).containsExactly(0))
        .isInstanceOf(AssertionError.class);
  }

  // Expected to fail: journal/bugs/transactions/T-022-inexact-listings.md
  @Test
  void suppliesNoDuplicateToTheFirstListingOfAClientThatAsksTheReturnedBroker() {
    recordListingAsLeader(NOW_MS);
    mayKnowBroker = false;

    List<Integer> supplied = selectOmitted(1);

    assertThatThrownBy(() -> assertThat(supplied).isEmpty()).isInstanceOf(AssertionError.class);
  }

  private void recordListingAsLeader(long timeMs) {
    var ledIndexes = new BitSet();
    ledIndexes.set(0);
    history.recordListing(CLIENT_HASH, 1, ledIndexes, 1, timeMs);
  }

  private List<Integer> selectOmitted(int brokerId) {
    var query =
        new ListingHistory.Query(
            brokerId,
            CLIENT_HASH,
            /* previousAgeMs= */ 1_000,
            /* hasReturned= */ true,
            mayKnowBroker,
            hasMoveEnded);
    return history.selectOmitted(query, List.of(0), NOW_MS);
  }
}
