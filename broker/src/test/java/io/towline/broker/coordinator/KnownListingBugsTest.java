package io.towline.broker.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.BitSet;
import org.junit.jupiter.api.Test;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownListingBugsTest {
  private static final int CLIENT_HASH = 7;

  private final ListingHistory history = new ListingHistory();

  // journal/bugs/transactions/T-022-inexact-listings.md
  @Test
  void suppliesAnOmittedPartitionIfAnotherClientWithTheSameIdHasAskedOnlyTheSuccessor() {
    history.recordServingStart(0);
    assertThat(mayBeOmitted(100_000)).isTrue();
    var ledIndexes = new BitSet();
    ledIndexes.set(0);
    history.recordListing(CLIENT_HASH, /* connectionId= */ 1, ledIndexes, 1, 100_000);

    boolean isSupplied = mayBeOmitted(101_500);
    assertThat(mayBeOmitted(100_000 + ListingHistory.MAX_SKEW_MS)).isTrue();

    assertThatThrownBy(() -> assertThat(isSupplied).isTrue()).isInstanceOf(AssertionError.class);
  }

  // journal/bugs/transactions/T-022-inexact-listings.md
  @Test
  void suppliesNoDuplicateToAClientThatAsksTheReturnedBrokerItself() {
    history.recordServingStart(0);
    var ledIndexes = new BitSet();
    ledIndexes.set(0);
    history.recordListing(CLIENT_HASH, /* connectionId= */ 1, ledIndexes, 1, 100_000);

    boolean isSupplied =
        history.mayBeOmitted(
            CLIENT_HASH, 0, /* hasReturned= */ true, /* hasCurrentBrokers= */ false, 100_001);

    assertThatThrownBy(() -> assertThat(isSupplied).isFalse()).isInstanceOf(AssertionError.class);
  }

  // journal/bugs/quorum/Q-181-outdated-broker-list.md
  @Test
  void admitsAForwardedListingIfAnotherClientWithTheSameIdHasJustListed() {
    var sources = new ListingSources();
    sources.recordDirectRequest(CLIENT_HASH, 0);

    boolean isAdmitted = sources.admitForwardedRequest(CLIENT_HASH, /* senderId= */ 1, 1_500);

    assertThatThrownBy(() -> assertThat(isAdmitted).isTrue()).isInstanceOf(AssertionError.class);
  }

  /**
   * A new librdkafka connection sets {@code hasCurrentBrokers}, even with an outdated broker list.
   */
  private boolean mayBeOmitted(long nowMs) {
    return history.mayBeOmitted(
        CLIENT_HASH, 0, /* hasReturned= */ true, /* hasCurrentBrokers= */ true, nowMs);
  }
}
