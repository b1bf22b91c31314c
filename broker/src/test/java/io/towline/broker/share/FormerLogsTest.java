package io.towline.broker.share;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.extension.ShareLogEpochs;
import io.towline.storage.EpochCache;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

      ShareLogEpochs stored = FormerLogs.describeEpochs(createHistory(former), former.size());

      assertThat(FormerLogs.findCommonEnd(createHistory(current), current.size(), stored))
          .as("former=%s current=%s", former, current)
          .isEqualTo(expectedOffset);
    }
  }

  @Test
  void findsNoLossInALogWhoseStartHasPassedTheStoredEpochs() {
    ShareLogEpochs stored = FormerLogs.describeEpochs(createHistory(List.of(0, 0, 1)), 3);

    assertThat(FormerLogs.findCommonEnd(EpochCache.EMPTY.assign(7, 50), 60, stored)).isEqualTo(3);
    assertThat(FormerLogs.findCommonEnd(EpochCache.EMPTY, 60, stored)).isEqualTo(3);
  }

  @Test
  void findsALossBelowAPositionAtTheLogStart() {
    EpochCache purged = createHistory(List.of(0, 0, 1, 1)).assign(2, 4).truncateFromStart(4);

    ShareLogEpochs stored = FormerLogs.describeEpochs(purged, 4);

    assertThat(stored.coversOffsetsBelow(4)).isTrue();
    assertThat(FormerLogs.findCommonEnd(createHistory(List.of(0, 0, 3, 3, 3)), 5, stored))
        .isEqualTo(2);
    // This replica has lost no record, and has seen neither the deletion nor epoch 2.
    assertThat(FormerLogs.findCommonEnd(createHistory(List.of(0, 0, 1, 1, 3)), 5, stored))
        .isEqualTo(4);
  }

  @Test
  void findsALossBelowThePositionInAnEmptiedLogWithoutEpochs() {
    ShareLogEpochs stored =
        FormerLogs.describeEpochs(
            new RetainedEpochs(ShareLogEpochs.UNKNOWN, 4)
                .mergeHistory(EpochCache.EMPTY, 4, /* leaderEpoch= */ 2),
            4);

    assertThat(stored.coversOffsetsBelow(4)).isTrue();
    assertThat(FormerLogs.findCommonEnd(createHistory(List.of(0, 0, 3, 3, 3)), 5, stored))
        .isEqualTo(2);
    // These logs have lost no record.
    assertThat(FormerLogs.findCommonEnd(createHistory(List.of(0, 0, 1, 1, 3)), 5, stored))
        .isEqualTo(4);
    assertThat(FormerLogs.findCommonEnd(EpochCache.EMPTY.assign(3, 4), 5, stored)).isEqualTo(4);
    assertThat(FormerLogs.findCommonEnd(EpochCache.EMPTY, 4, stored)).isEqualTo(4);
  }

  /** T-751. The group has received the records below {@code position} before the deletion. */
  @ParameterizedTest
  @CsvSource({"4, 2", "3, 2", "1, 1", "0, 0"})
  void findsThatAnOlderLogHasReplacedDeletedRecords(long position, long expectedOffset) {
    EpochCache history = createHistory(List.of(0, 0, 1, 1));
    var retained = new RetainedEpochs(FormerLogs.describeEpochs(history, position), position);

    ShareLogEpochs stored =
        FormerLogs.describeEpochs(
            retained.mergeHistory(history.truncateFromStart(4), 4, LEADER_EPOCH), 4);

    assertThat(FormerLogs.findCommonEnd(createHistory(List.of(0, 0, 0, 0)), 4, stored))
        .isEqualTo(expectedOffset);
    assertThat(FormerLogs.findCommonEnd(history, 4, stored)).isEqualTo(4);
  }

  /** Leaders of one log load the state in turn, and each may have deleted any part of it. */
  @Test
  void skipsNoRecordOfADivergedLogAndRepeatsNoneOfTheSameLogAfterDeletions() {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 5_000; round++) {
      var log = new ArrayList<Integer>();
      var diverged = new ArrayList<Integer>();
      ShareLogEpochs stored = ShareLogEpochs.UNKNOWN;
      int position = 0;
      int receivedEndOffset = 0;
      int divergedEpoch = 2 * random.nextInt(ShareLogEpochs.MAX_EPOCH_COUNT) + 1;
      int commonEndOffset = 0;
      for (int epoch = 0; epoch < 2 * ShareLogEpochs.MAX_EPOCH_COUNT; epoch += 2) {
        log.addAll(Collections.nCopies(random.nextInt(1, 4), epoch));
        if (epoch + 1 == divergedEpoch) {
          commonEndOffset = log.size();
          diverged.addAll(log);
          diverged.addAll(Collections.nCopies(20, random.nextBoolean() ? epoch : divergedEpoch));
        }
        int startOffset = random.nextInt(log.size() + 1);
        EpochCache history =
            startOffset == log.size() && random.nextBoolean()
                ? EpochCache.EMPTY
                : createHistory(log).truncateFromStart(startOffset);
        var retained = new RetainedEpochs(stored, position);
        int firstOffset = Math.max(position, startOffset);
        position = random.nextInt(firstOffset, log.size() + 1);
        receivedEndOffset = position > firstOffset ? position : receivedEndOffset;
        stored =
            FormerLogs.describeEpochs(retained.mergeHistory(history, log.size(), epoch), position);
      }

      assertThat(FormerLogs.findCommonEnd(createHistory(log), log.size(), stored))
          .as("log=%s stored=%s", log, stored)
          .isGreaterThanOrEqualTo(receivedEndOffset);
      assertThat(FormerLogs.findCommonEnd(createHistory(diverged), diverged.size(), stored))
          .as("log=%s diverged=%s stored=%s", log, diverged, stored)
          .isLessThanOrEqualTo(commonEndOffset);
    }
  }

  private static EpochCache createHistory(List<Integer> epochs) {
    EpochCache history = EpochCache.EMPTY;
    for (int offset = 0; offset < epochs.size(); offset++) {
      history = history.assign(epochs.get(offset), offset);
    }
    return history;
  }
}
