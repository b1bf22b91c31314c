package io.towline.storage.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AbortedTransactionsTest {
  private static final long[] SEGMENT_OFFSETS = {0, 10};

  @Test
  void evictsIntoACopyThatKeepsRangesAcrossSegmentsAndAboveTheEnd() {
    var aborted = new AbortedTransactions();
    aborted.markUnverifiedBelow(4);
    aborted.markVerified(1, 2);
    aborted.addRange(1, 5, 9);
    aborted.addRange(2, 8, 10);
    aborted.addRange(1, 11, 12);
    aborted.addRange(1, 13, 15);

    AbortedTransactions copy = aborted.evictBelow(15, SEGMENT_OFFSETS);

    assertThat(copy.findFirstOffset(1, 5)).isEqualTo(AbortedTransactions.NOT_ABORTED);
    assertThat(copy.findFirstOffset(1, 11)).isEqualTo(AbortedTransactions.NOT_ABORTED);
    assertThat(copy.findFirstOffset(2, 9)).isEqualTo(8);
    assertThat(copy.findFirstOffset(1, 14)).isEqualTo(13);
    assertThat(LongStream.range(0, 20))
        .allMatch(offset -> copy.isUnverified(offset) == offset < 15);
    assertThat(copy.evictBelow(15, SEGMENT_OFFSETS)).isSameAs(copy);
    assertThat(aborted.findFirstOffset(1, 5)).isEqualTo(5);
    assertThat(aborted.isUnverified(5)).isFalse();
  }

  @Test
  void keepsTheUnverifiedOffsetsThatEndAtARemovedMarker() {
    var aborted = new AbortedTransactions();
    aborted.markUnverifiedBelow(10);
    aborted.addRange(1, 5, 9);

    aborted.removeTransactions(offset -> offset == 9);

    assertThat(aborted.findFirstOffset(1, 5)).isEqualTo(AbortedTransactions.NOT_ABORTED);
    assertThat(aborted.isUnverified(0)).isTrue();
  }
}
