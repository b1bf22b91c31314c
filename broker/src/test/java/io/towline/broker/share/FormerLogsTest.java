package io.towline.broker.share;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.extension.ShareLogEpochs;
import io.towline.storage.EpochCache;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FormerLogsTest {
  private static final int LEADER_EPOCH = 100;

  /**
   * Each log is the list of its records' epochs. Any replica can be elected, or copy the leader.
   */
  @Test
  void findsTheFirstOffsetAtWhichTwoLogsDiffer() {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 5_000; round++) {
      List<List<Integer>> logs =
          new ArrayList<>(List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>()));
      for (int epoch = 0; epoch < ShareLogEpochs.MAX_EPOCH_COUNT; epoch++) {
        List<Integer> leaderLog = logs.get(random.nextInt(logs.size()));
        for (int count = random.nextInt(4); count > 0; count--) {
          leaderLog.add(epoch);
          int followerIndex = random.nextInt(logs.size());
          if (!logs.get(followerIndex).equals(leaderLog) && random.nextBoolean()) {
            logs.set(followerIndex, new ArrayList<>(leaderLog));
          }
        }
      }
      List<Integer> former = logs.get(0);
      List<Integer> current = logs.get(1);
      if (former.isEmpty()) {
        continue;
      }
      int shorterSize = Math.min(former.size(), current.size());
      int expectedOffset =
          IntStream.range(0, shorterSize)
              .filter(offset -> !former.get(offset).equals(current.get(offset)))
              .findFirst()
              .orElse(shorterSize);

      ShareLogEpochs stored =
          FormerLogs.describeEpochs(createHistory(former), former.size(), LEADER_EPOCH);

      assertThat(FormerLogs.findCommonEnd(createHistory(current), current.size(), stored))
          .as("former=%s current=%s", former, current)
          .isEqualTo(expectedOffset);
    }
  }

  @Test
  void findsNoLossInALogWhoseStartHasPassedTheStoredEpochs() {
    ShareLogEpochs stored =
        FormerLogs.describeEpochs(createHistory(List.of(0, 0, 1)), 3, LEADER_EPOCH);

    assertThat(FormerLogs.findCommonEnd(EpochCache.EMPTY.assign(7, 50), 60, stored)).isEqualTo(3);
    assertThat(FormerLogs.findCommonEnd(EpochCache.EMPTY, 60, stored)).isEqualTo(3);
  }

  @Test
  void findsALossBelowAPositionAtTheLogStart() {
    EpochCache purged = createHistory(List.of(0, 0, 1, 1)).assign(2, 4).truncateFromStart(4);

    ShareLogEpochs stored = FormerLogs.describeEpochs(purged, 4, LEADER_EPOCH);

    assertThat(stored.coversOffsetsBelow(4)).isTrue();
    assertThat(FormerLogs.findCommonEnd(createHistory(List.of(0, 0, 3, 3, 3)), 5, stored))
        .isEqualTo(2);
    // This replica has lost no record, and has seen neither the deletion nor epoch 2.
    assertThat(FormerLogs.findCommonEnd(createHistory(List.of(0, 0, 1, 1, 3)), 5, stored))
        .isEqualTo(4);
  }

  @Test
  void findsALossBelowThePositionInAnEmptiedLogWithoutEpochs() {
    ShareLogEpochs stored = FormerLogs.describeEpochs(EpochCache.EMPTY, 4, /* leaderEpoch= */ 2);

    assertThat(stored.coversOffsetsBelow(4)).isTrue();
    assertThat(FormerLogs.findCommonEnd(createHistory(List.of(0, 0, 3, 3, 3)), 5, stored))
        .isEqualTo(2);
    // These logs have lost no record.
    assertThat(FormerLogs.findCommonEnd(createHistory(List.of(0, 0, 1, 1, 3)), 5, stored))
        .isEqualTo(4);
    assertThat(FormerLogs.findCommonEnd(EpochCache.EMPTY.assign(3, 4), 5, stored)).isEqualTo(4);
    assertThat(FormerLogs.findCommonEnd(EpochCache.EMPTY, 4, stored)).isEqualTo(4);
  }

  // Expected to fail: journal/bugs/transactions/T-751-position-at-log-start.md
  @Test
  void findsThatAnOlderLogHasReplacedDeletedRecords() {
    EpochCache purged = createHistory(List.of(0, 0, 1, 1)).truncateFromStart(4);
    ShareLogEpochs stored = FormerLogs.describeEpochs(purged, 4, LEADER_EPOCH);

    long commonEndOffset = FormerLogs.findCommonEnd(createHistory(List.of(0, 0, 0, 0)), 4, stored);

    assertThatThrownBy(() -> assertThat(commonEndOffset).isEqualTo(2))
        .isInstanceOf(AssertionError.class);
  }

  private static EpochCache createHistory(List<Integer> epochs) {
    EpochCache history = EpochCache.EMPTY;
    for (int offset = 0; offset < epochs.size(); offset++) {
      history = history.assign(epochs.get(offset), offset);
    }
    return history;
  }
}
