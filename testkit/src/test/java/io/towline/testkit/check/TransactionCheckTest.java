package io.towline.testkit.check;

import static io.towline.testkit.history.Event.TransactionOutcome.ABORTED;
import static io.towline.testkit.history.Event.TransactionOutcome.COMMITTED;
import static io.towline.testkit.history.Event.TransactionOutcome.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.history.Event;
import io.towline.testkit.history.Event.CommittedRead;
import io.towline.testkit.history.Event.FinalOffsets;
import io.towline.testkit.history.Event.Setup;
import io.towline.testkit.history.Event.Transaction;
import io.towline.testkit.history.Event.TransactionOutcome;
import io.towline.testkit.history.Event.TransactionalOffset;
import io.towline.testkit.history.Event.TransactionalWrite;
import io.towline.testkit.history.History;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * Each history extends a valid one. Transaction N writes offset N of two partitions, and ends at
 * time N. Broker 105 is stock.
 */
class TransactionCheckTest {
  private static final String PLAIN = "ledger-0";
  private static final String COMPACTED = TransactionalWrite.COMPACTED_TOPIC + "-0";
  private static final String ATOMICITY = "a transaction is atomic";

  @Test
  void acceptsEitherOutcomeOfAnUnansweredCommit() {
    assertThat(findViolations(createTransaction(3, UNKNOWN, false))).isEmpty();
    assertThat(
            findViolations(
                createTransaction(3, UNKNOWN, false),
                createRead("tail", 3, 0),
                createRead("tail", 3, 1),
                createOffset(3)))
        .isEmpty();
  }

  @Test
  void reportsAnAbortedRecordOrOffset() {
    assertThat(findViolations(createRead("tail", 2, 0))).containsExactly("no aborted read");
    assertThat(findViolations(createOffset(2))).containsExactly("no aborted read");
  }

  @Test
  void reportsALostOrPartialTransaction() {
    Transaction unknown = createTransaction(3, UNKNOWN, false);
    assertThat(findViolations(createTransaction(3, COMMITTED, false), createOffset(3)))
        .containsExactly(ATOMICITY);
    assertThat(findViolations(unknown, createRead("tail", 3, 0), createOffset(3)))
        .containsExactly(ATOMICITY);
    assertThat(
            findViolations(
                unknown, createRead("tail", 3, 0), createRead("tail", 3, 1), createOffset(1)))
        .containsExactly(ATOMICITY);
  }

  @Test
  void acceptsOnlyASupersededRecordOfTheCompactedTopicAsMissing() {
    var events =
        new ArrayList<Event>(
            List.of(
                createTransaction(3, COMMITTED, false),
                createOffset(3),
                createRead("tail", 3, 0),
                createRead("tail", 3, 1),
                createRead("final", 3, 0),
                createRead("final", 3, 1)));
    assertThat(findViolations(events.toArray(Event[]::new))).containsExactly(ATOMICITY);
    events.add(createRead("final", 1, 0));
    assertThat(findViolations(events.toArray(Event[]::new))).isEmpty();
  }

  @Test
  void reportsACommitOrARecordOfAFencedProducer() {
    String rule = "a fenced producer commits nothing";
    assertThat(findViolations(createTransaction(3, COMMITTED, true))).containsExactly(rule);
    assertThat(findViolations(createTransaction(3, UNKNOWN, true), createRead("tail", 3, 0)))
        .containsExactly(rule);
  }

  @Test
  void reportsADuplicate() {
    assertThat(findViolations(createRead("tail", 1, 0)))
        .containsExactly("a transactional record is read once");
  }

  @Test
  void reportsAnOutdatedOffset() {
    assertThat(findViolations(createOffset(0), createOffset(1)))
        .containsExactly("a stable offset includes every acknowledged commit");
  }

  @Test
  void acceptsAnOutdatedOffsetOfAStockCoordinatorExceptInTheFinalRead() {
    var outdated = new TransactionalOffset("billing", 0, 105, 100);
    assertThat(findViolations(outdated, createOffset(1))).isEmpty();
    assertThat(findViolations(outdated)).containsExactly(ATOMICITY);
  }

  @Test
  void reportsAHangingTransaction() {
    assertThat(findViolations(new FinalOffsets(COMPACTED, 2, 9)))
        .containsExactly("no hanging transaction");
  }

  private static Set<String> findViolations(Event... added) {
    var events =
        new ArrayList<Event>(
            List.of(
                new Setup(Set.of(), Set.of(101, 105), Set.of(105)),
                createTransaction(1, COMMITTED, false),
                createTransaction(2, ABORTED, false),
                createRead("tail", 1, 0),
                createRead("tail", 1, 1),
                new TransactionalOffset("billing", 1, 101, 2),
                new FinalOffsets(PLAIN, 9, 9)));
    events.addAll(List.of(added));
    var report = new Report();
    TransactionCheck.checkHistory(new History(events), report);
    return report.getViolatedRules();
  }

  private static Transaction createTransaction(
      long number, TransactionOutcome outcome, boolean isFenced) {
    var writes =
        List.of(
            new TransactionalWrite(PLAIN, "key", number),
            new TransactionalWrite(COMPACTED, "key", number));
    return new Transaction(
        number, "billing", writes, /* hasOffset= */ true, isFenced, outcome, number);
  }

  private static CommittedRead createRead(String reader, long number, int index) {
    return new CommittedRead(reader, index == 0 ? PLAIN : COMPACTED, number, "key", number, index);
  }

  private static TransactionalOffset createOffset(long number) {
    return new TransactionalOffset("billing", number, 101, 100);
  }
}
