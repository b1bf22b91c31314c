package io.towline.broker.share;

import static io.towline.protocol.message.share.AcknowledgementBatch.ACCEPT;
import static io.towline.protocol.message.share.AcknowledgementBatch.REJECT;
import static io.towline.protocol.message.share.AcknowledgementBatch.RELEASE;
import static io.towline.protocol.message.share.AcknowledgementBatch.RENEW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.coordinator.sharestate.StateBatches;
import io.towline.protocol.ApiException;
import io.towline.protocol.message.share.AcknowledgementBatch;
import io.towline.protocol.message.share.AcquiredRecords;
import io.towline.protocol.message.share.StateBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InFlightRecordsTest {
  private static final int LOCK_DURATION_MS = 1_000;
  private static final int MAX_LOCK_COUNT = 100;

  private SharePolicy policy = createPolicy(true, "");
  private InFlightRecords records = new InFlightRecords(() -> policy, 0, List.of());

  @Test
  void locksWholeBatchesUnlessTheMemberAsksForALimit() {
    assertThat(acquire("first", 0, 9, 3, false)).containsExactly(createRange(0, 9, 1));
    assertThat(acquire("second", 10, 19, 3, true)).containsExactly(createRange(10, 12, 1));
    assertThat(acquire("third", 10, 19, 50, true)).containsExactly(createRange(13, 19, 1));
  }

  @Test
  void countsOnlyLockedRecordsTowardTheLimit() {
    acquire("slow", 0, 0, 1, true);
    assertThat(acquire("fast", 1, 500, 500, true)).containsExactly(createRange(1, 99, 1));
    assertThat(records.findAvailableOffset()).isEqualTo(-1);

    acknowledge("fast", 1, 99, ACCEPT);

    assertThat(records.findAvailableOffset()).isEqualTo(100);
    assertThat(List.of(records.getStartOffset(), (long) records.getCompleteCount()))
        .containsExactly(0L, 99L);
    acknowledge("slow", 0, 0, ACCEPT);
    assertThat(List.of(records.getStartOffset(), (long) records.getCompleteCount()))
        .containsExactly(100L, 0L);
  }

  /** T-141: the stored batches grew with each offset behind a locked one. */
  @Test
  void storesAdjacentCompleteOffsetsAsOneBatch() {
    acquire("slow", 0, 0, 1, true);
    List<StateBatch> stored = List.of();
    for (long offset = 1; offset < 400; offset += 4) {
      acquire("fast", offset, offset + 3, 4, true);
      acknowledge("fast", offset, offset, RELEASE);
      acknowledge("fast", offset + 1, offset + 1, REJECT);
      acknowledge("fast", offset + 2, offset + 3, ACCEPT);
      acquire("fast", offset, offset + 1, 4, true);
      acknowledge("fast", offset, offset, ACCEPT);
      stored = StateBatches.mergeBatches(stored, records.takeChanges(), 0);
    }

    assertThat(stored).containsExactly(new StateBatch(1, 400, StateBatch.ARCHIVED, (short) 2));
    assertThat(records.getRangeCount()).isEqualTo(2);
  }

  @Test
  void appliesNoAcknowledgementOfARequestThatLacksOneLock() {
    acquire("first", 0, 1, 2, true);
    acquire("second", 2, 3, 2, true);
    var batches =
        List.of(
            new AcknowledgementBatch(0, 1, new byte[] {ACCEPT}),
            new AcknowledgementBatch(2, 2, new byte[] {ACCEPT}));

    assertThatThrownBy(() -> records.applyAcknowledgements("first", batches, 0))
        .hasMessageContaining("from 2 to 2");
    assertThatThrownBy(() -> acknowledge("second", 2, Long.MAX_VALUE, ACCEPT))
        .isInstanceOf(ApiException.class);

    assertThat(records.hasChanges()).isFalse();
  }

  @Test
  void releasesALockAtItsDeadlineUnlessItIsRenewed() {
    acquire("first", 0, 1, 2, true);
    records.applyAcknowledgements(
        "first", List.of(new AcknowledgementBatch(1, 1, new byte[] {RENEW})), 500);

    records.expireLocks(LOCK_DURATION_MS);

    assertThat(records.takeChanges())
        .containsExactly(new StateBatch(0, 0, StateBatch.AVAILABLE, (short) 1));
    assertThat(records.findNextDeadlineMs()).isEqualTo(1_500);
    assertThatThrownBy(() -> acknowledge("first", 0, 0, ACCEPT)).isInstanceOf(ApiException.class);
    policy = createPolicy(false, "");
    assertThatThrownBy(() -> acknowledge("first", 1, 1, RENEW)).hasMessageContaining("not enabled");
  }

  /** T-465: with a limit of 2, no record became a suspect. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 5})
  void archivesOnlyTheRecordThatKeepsCrashingItsConsumer(int deliveryLimit) {
    policy =
        new SharePolicy(
            LOCK_DURATION_MS, deliveryLimit, MAX_LOCK_COUNT, false, true, "earliest", "", false);
    var acceptedOffsets = new TreeSet<Long>();
    for (int round = 0; round < 100 && records.getStartOffset() < 16; round++) {
      List<AcquiredRecords> acquired = acquire("member", 0, 15, 500, false);
      if (acquired.stream()
          .anyMatch(range -> range.firstOffset() <= 5 && range.lastOffset() >= 5)) {
        records.releaseLocksOf("member");
      } else {
        acquired.forEach(
            range -> acknowledge("member", range.firstOffset(), range.lastOffset(), ACCEPT));
        acquired.forEach(range ->
            LongStream.rangeClosed(range.firstOffset(), range.lastOffset())
                .forEach(acceptedOffsets::add));
      }
    }

    assertThat(records.getStartOffset()).isEqualTo(16);
    assertThat(acceptedOffsets).hasSize(15).doesNotContain(5L);
  }

  /** T-621: with a limit of 2, each released record took a fetch of its own. */
  @Test
  void redeliversRecordsTogetherAfterOneRelease() {
    policy =
        new SharePolicy(LOCK_DURATION_MS, 2, MAX_LOCK_COUNT, false, true, "earliest", "", false);
    acquire("member", 0, 15, 500, false);
    acknowledge("member", 0, 15, RELEASE);

    assertThat(acquire("member", 0, 15, 500, false)).containsExactly(createRange(0, 15, 2));
  }

  // Expected to fail: journal/bugs/transactions/T-621-slow-redelivery-at-limit-two.md
  @Test
  void redeliversAbandonedRecordsTogetherAtALimitOfTwo() {
    policy =
        new SharePolicy(LOCK_DURATION_MS, 2, MAX_LOCK_COUNT, false, true, "earliest", "", false);
    acquire("first", 0, 15, 500, true);
    records.releaseLocksOf("first");

    List<AcquiredRecords> acquired = acquire("second", 0, 15, 500, true);

    assertThat(acquired).isNotEmpty();
    assertThatThrownBy(() -> assertThat(acquired).containsExactly(createRange(0, 15, 2)))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void completesARejectedRecordOnlyAfterItsDeadLetter() {
    policy = createPolicy(true, "dlq.jobs");
    acquire("first", 0, 2, 3, true);

    acknowledge("first", 0, 2, REJECT, ACCEPT, RELEASE);

    var loaded = new InFlightRecords(() -> policy, records.getStartOffset(), records.takeChanges());
    assertThat(loaded.takeDeadLetters()).containsExactly(new DeadLetter(0, 0, (short) 1, null));
    assertThat(records.getStartOffset()).isZero();
    records.takeDeadLetters().forEach(records::completeDeadLetter);
    assertThat(records.getStartOffset()).isEqualTo(2);
  }

  @Test
  void deliversTheGapsOfAStoredStateAndKeepsLocksBelowTheLogStart() {
    records =
        new InFlightRecords(
            () -> policy,
            10,
            List.of(
                new StateBatch(12, 13, StateBatch.ACKNOWLEDGED, (short) 1),
                new StateBatch(14, 14, StateBatch.AVAILABLE, (short) 2)));
    assertThat(acquire("first", 0, 15, 50, false))
        .containsExactly(createRange(10, 11, 1), createRange(14, 14, 3), createRange(15, 15, 1));

    records.skipRange(0, 19);
    acknowledge("first", 10, 11, ACCEPT);

    assertThat(List.of(records.getStartOffset(), records.findAvailableOffset()))
        .containsExactly(14L, 20L);
  }

  private List<AcquiredRecords> acquire(
      String memberId, long firstOffset, long lastOffset, int maxCount, boolean splitsBatches) {
    var acquired = new ArrayList<AcquiredRecords>();
    records.acquireRange(
        firstOffset,
        lastOffset,
        new Acquisition(memberId, 0, maxCount, 1 << 20, splitsBatches),
        acquired);
    return acquired;
  }

  private void acknowledge(String memberId, long firstOffset, long lastOffset, byte... types) {
    records.applyAcknowledgements(
        memberId, List.of(new AcknowledgementBatch(firstOffset, lastOffset, types)), 0);
  }

  private static AcquiredRecords createRange(long firstOffset, long lastOffset, int deliveryCount) {
    return new AcquiredRecords(firstOffset, lastOffset, (short) deliveryCount);
  }

  private static SharePolicy createPolicy(boolean allowsRenewal, String deadLetterTopic) {
    return new SharePolicy(
        LOCK_DURATION_MS,
        5,
        MAX_LOCK_COUNT,
        false,
        allowsRenewal,
        "earliest",
        deadLetterTopic,
        false);
  }
}
