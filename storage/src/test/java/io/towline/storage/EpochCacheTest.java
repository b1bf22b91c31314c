package io.towline.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EpochCacheTest {
  private final EpochCache epochs = EpochCache.EMPTY.assign(2, 10).assign(2, 15).assign(5, 20);

  @ParameterizedTest
  @CsvSource({"1,1,10", "2,2,20", "4,2,20", "5,5,30", "9,5,30"})
  void findsTheEndOfTheGreatestEpochAtMostTheGivenOne(
      int epoch, int expectedEpoch, long expectedEnd) {
    assertThat(epochs.findEnd(epoch, 30))
        .hasValue(new EpochCache.EpochEnd(expectedEpoch, expectedEnd));
  }

  @Test
  void replacesAnEpochWithoutRecords() {
    assertThat(epochs.assign(3, 20).entries())
        .containsExactly(new EpochCache.Entry(2, 10), new EpochCache.Entry(3, 20));
  }

  @Test
  void refusesAnEpochBelowThatOfAnEarlierRecord() {
    assertThatThrownBy(() -> epochs.assign(3, 21))
        .hasMessageContaining("below the previous epoch=5");
  }

  @Test
  void truncatesAtEitherEnd() {
    assertThat(epochs.truncateFromEnd(20).entries()).containsExactly(new EpochCache.Entry(2, 10));
    assertThat(epochs.truncateFromStart(22).entries()).containsExactly(new EpochCache.Entry(5, 22));
    assertThat(epochs.truncateFromEnd(0).findEnd(2, 0)).isEmpty();
  }
}
