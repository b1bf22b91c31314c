package io.towline.testkit.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.history.Event;
import io.towline.testkit.history.Event.Consumed;
import io.towline.testkit.history.Event.EndOffset;
import io.towline.testkit.history.Event.LogRestart;
import io.towline.testkit.history.Event.Produced;
import io.towline.testkit.history.Event.RefusedRetry;
import io.towline.testkit.history.Event.Setup;
import io.towline.testkit.history.History;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Broker 104 appends a record at offset 7 in epoch 3. Broker 102 refuses its retry in epoch 5. */
class RefusedRetryCheckTest {
  private static final String PARTITION = "retention_only-1";
  private static final Setup MIXED = new Setup(Set.of(), Set.of(101, 102, 104), Set.of(104));
  private static final Produced RECORD =
      new Produced(PARTITION, 0, 1, "key", false, false, -1, 0, 100);
  private static final RefusedRetry REFUSAL = new RefusedRetry(RECORD, List.of(102, 104), "error");
  private static final Consumed READ = new Consumed("tail", PARTITION, 7, 3, 0, 1, "key", false);
  private static final LogRestart RESTART = new LogRestart(PARTITION, 102, 7, 8);

  @Test
  void acceptsTheRefusalOfARecordThatOnlyStockHasStored() {
    assertAccepted(MIXED, REFUSAL, READ, RESTART);
  }

  @Test
  void rejectsTheSameHistoryWithoutStockBrokers() {
    var setup = new Setup(Set.of(), MIXED.brokerIds(), Set.of());
    assertRejected(setup, REFUSAL, READ, RESTART);
    assertRejected(setup, REFUSAL, READ, RESTART, new LogRestart(PARTITION, 104, 7, 8));
  }

  @Test
  void rejectsTheRefusalOfARecordThatTowlineHasAppended() {
    assertRejected(
        MIXED, REFUSAL, new Consumed("tail", PARTITION, 7, 5, 0, 1, "key", false), RESTART);
  }

  @Test
  void rejectsTheRefusalOfARecordThatNoConsumerHasRead() {
    assertRejected(
        MIXED, REFUSAL, new Consumed("tail", PARTITION, 7, 3, 0, 2, "key", false), RESTART);
  }

  @Test
  void rejectsTheRefusalUnlessTheLeaderHasSkippedThatOffset() {
    assertRejected(MIXED, REFUSAL, READ);
    assertRejected(MIXED, REFUSAL, READ, new LogRestart(PARTITION, 102, 8, 9));
    assertRejected(MIXED, REFUSAL, READ, new LogRestart(PARTITION, 102, 0, 7));
    assertRejected(MIXED, REFUSAL, READ, new LogRestart(PARTITION, 101, 7, 8));
    assertRejected(MIXED, REFUSAL, READ, new LogRestart("retention_only-2", 102, 7, 8));
  }

  @Test
  void rejectsTheRefusalIfAnotherTowlineReplicaMayHaveCopiedTheRecord() {
    var refusal = new RefusedRetry(RECORD, List.of(101, 102, 104), "error");
    assertRejected(MIXED, refusal, READ, RESTART);
    assertAccepted(MIXED, refusal, READ, RESTART, new LogRestart(PARTITION, 101, 0, 9));
  }

  @Test
  void rejectsTheRefusalIfAFormerTowlineLeaderMayHaveHadTheRecord() {
    assertRejected(MIXED, REFUSAL, READ, RESTART, new EndOffset(PARTITION, 101, 4, 8, 50, 51));
    assertAccepted(MIXED, REFUSAL, READ, RESTART, new EndOffset(PARTITION, 101, 2, 7, 1, 2));
  }

  private static void assertAccepted(Event... events) {
    Report report = checkHistory(events);
    assertThat(report.getViolatedRules()).doesNotContain("no fatal error");
    assertThat(report.getCount(RefusedRetryCheck.COUNT_NAME)).isEqualTo(1);
  }

  private static void assertRejected(Event... events) {
    Report report = checkHistory(events);
    assertThat(report.getViolatedRules()).contains("no fatal error");
    assertThat(report.getCount(RefusedRetryCheck.COUNT_NAME)).isZero();
  }

  private static Report checkHistory(Event... events) {
    Stream<Event> leaderReplies =
        Stream.of(
            new EndOffset(PARTITION, 104, 3, 8, 10, 11),
            new EndOffset(PARTITION, 102, 5, 8, 90, 91));
    return Report.checkHistory(
        new History(Stream.concat(Stream.of(events), leaderReplies).toList()));
  }
}
