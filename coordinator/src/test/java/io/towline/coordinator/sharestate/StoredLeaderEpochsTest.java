package io.towline.coordinator.sharestate;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StoredLeaderEpochsTest {
  @ParameterizedTest
  @ValueSource(ints = {StoredLeaderEpochs.UNKNOWN, 0, 7})
  void keepsTheEpochOfAResetUnderEitherCoordinator(int leaderEpoch) {
    int storedValue = StoredLeaderEpochs.encodeUnread(leaderEpoch);

    assertThat(storedValue).isNegative();
    assertThat(StoredLeaderEpochs.decodeEpoch(storedValue, false)).isEqualTo(leaderEpoch);
    assertThat(StoredLeaderEpochs.decodeEpoch(storedValue, true)).isEqualTo(leaderEpoch);
  }

  /** T-540: a stock coordinator's reset seemed to precede every unclean election. */
  @ParameterizedTest
  @CsvSource({"0, true, -1", "0, false, 0", "1, true, 1"})
  void decodesOnlyTheZeroOfAStockCoordinatorAsUnknown(
      int storedValue, boolean hasStockCoordinator, int expectedEpoch) {
    assertThat(StoredLeaderEpochs.decodeEpoch(storedValue, hasStockCoordinator))
        .isEqualTo(expectedEpoch);
  }
}
