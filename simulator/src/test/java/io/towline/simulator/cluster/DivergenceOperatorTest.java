package io.towline.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.BrokerIds;
import io.towline.metadata.Partition;
import io.towline.protocol.Uuid;
import io.towline.simulator.cluster.DivergenceOperator.LogSummary;
import io.towline.storage.EpochCache;
import java.util.Collections;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The operator must not hide a log comparison that fails to use a proof. */
class DivergenceOperatorTest {
  private static final int LEADER_EPOCH = 5;

  /** A log has one digit for each record, which is its leader epoch. The other lists are ids. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "no proof, 000, 011, 0, 1, '', 12, true",
    "one complete replica lacks each tail, 000, 011, 011, 1, '', 12, true",
    "prefixes, 000, 00, 0, 1, '', 12, false",
    "high watermark inside a tail, 000, 011, 0, 2, '', 12, false",
    "record of the last leader's epoch, 004, 011, 0, 1, '', 12, false",
    "record of the last epoch that could commit, 003, 011, 0, 1, '', 121, false",
    "record of the epoch before that one, 002, 011, 0, 1, '', 121, true",
    "two complete replicas lack a tail, 000, 011, 0, 1, '', 13, false",
    "eligible replica, 000, 011, 0, 1, 2, 1, false"
  })
  void electsOnlyIfEitherTailMayBeCommitted(
      String name,
      String firstLog,
      String secondLog,
      String thirdLog,
      long firstHighWatermark,
      String elr,
      String lastKnownElr,
      boolean expected) {
    var partition =
        new Partition(
            parseDigits("123"),
            Collections.nCopies(3, Uuid.ZERO),
            BrokerIds.NONE,
            BrokerIds.NONE,
            BrokerIds.NONE,
            parseDigits(elr),
            parseDigits(lastKnownElr),
            Partition.NO_LEADER,
            Partition.RECOVERED,
            LEADER_EPOCH,
            /* partitionEpoch= */ 0);
    Map<Integer, LogSummary> logs =
        Map.of(
            1, createLog(firstLog, firstHighWatermark),
            2, createLog(secondLog, 0),
            3, createLog(thirdLog, 0));

    assertThat(DivergenceOperator.isUndecidable(partition, logs)).as(name).isEqualTo(expected);
  }

  private static LogSummary createLog(String recordEpochs, long highWatermark) {
    EpochCache epochs = EpochCache.EMPTY;
    long endOffset = 0;
    for (int epoch : parseDigits(recordEpochs)) {
      epochs = epochs.assign(epoch, endOffset++);
    }
    return new LogSummary(epochs, highWatermark, endOffset);
  }

  private static int[] parseDigits(String digits) {
    return digits.chars().map(Character::getNumericValue).toArray();
  }
}
