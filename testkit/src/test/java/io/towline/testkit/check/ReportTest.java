package io.towline.testkit.check;

import static io.towline.testkit.history.Event.Outcome.NO_SUCH_TOPIC;
import static io.towline.testkit.history.Event.Outcome.SUCCESS;
import static io.towline.testkit.history.Event.Outcome.TOO_FEW_PARTITIONS;
import static io.towline.testkit.history.Event.Outcome.TOPIC_EXISTS;
import static io.towline.testkit.history.Event.Outcome.UNKNOWN;
import static io.towline.testkit.history.Event.TopicAction.CREATE;
import static io.towline.testkit.history.Event.TopicAction.DELETE;
import static io.towline.testkit.history.Event.TopicAction.GROW;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.history.Event;
import io.towline.testkit.history.Event.BatchReply;
import io.towline.testkit.history.Event.Completion;
import io.towline.testkit.history.Event.Consumed;
import io.towline.testkit.history.Event.EndOffset;
import io.towline.testkit.history.Event.Failure;
import io.towline.testkit.history.Event.FetchedBatch;
import io.towline.testkit.history.Event.LogStart;
import io.towline.testkit.history.Event.OffsetProbe;
import io.towline.testkit.history.Event.Outcome;
import io.towline.testkit.history.Event.Placement;
import io.towline.testkit.history.Event.Produced;
import io.towline.testkit.history.Event.QuorumFetch;
import io.towline.testkit.history.Event.RegisterRead;
import io.towline.testkit.history.Event.RegisterWrite;
import io.towline.testkit.history.Event.SequenceFailure;
import io.towline.testkit.history.Event.SequenceView;
import io.towline.testkit.history.Event.SequenceWrite;
import io.towline.testkit.history.Event.Setup;
import io.towline.testkit.history.Event.StockRefusal;
import io.towline.testkit.history.Event.TopicAction;
import io.towline.testkit.history.Event.TopicOperation;
import io.towline.testkit.history.Event.Upgrade;
import io.towline.testkit.history.History;
import io.towline.testkit.history.HistoryWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test appends events to a valid history. Controller 5 is stock; times are microseconds. */
class ReportTest {
  private static final String PLAIN = "plain-0";
  private static final String COMPACTED = "compacted-0";
  private static final String EXPIRING = "expiring-0";
  private static final long SECOND = 1_000_000;
  private static final String FINAL = Consumed.FINAL_READER;
  private static final FetchedBatch FIRST_BATCH = new FetchedBatch(0, 2, 1, 11);
  private static final List<Event> VALID_EVENTS =
      List.of(
          new Setup(Set.of(5), Set.of(101), Set.of()),
          createOperation(CREATE, 2, SUCCESS, 0, 10),
          createFetch(1, 1, 0, 2, FIRST_BATCH),
          new SequenceWrite(0, true, 0, 1),
          new SequenceWrite(1, false, 2, 3),
          new SequenceWrite(2, true, 4, 5),
          new SequenceView(101, 3, Set.of(1), true, 100),
          createProduced(PLAIN, 0, 0),
          createConsumed(FINAL, PLAIN, 0, 0),
          new EndOffset(PLAIN, 101, 2, 1, 0, 10),
          new RegisterWrite("offset/0", "1", true, true, 0, 10),
          new RegisterRead("offset/0", "1", 101, 20, 30),
          new Placement("t", false, 0, 10),
          new OffsetProbe(PLAIN, 101, 0, false, 10),
          new BatchReply(PLAIN, 101, 0, 0, false, 0, 0),
          new BatchReply(PLAIN, 101, 0, 0, false, 0, 10),
          new Completion(100 * SECOND));

  @Test
  void acceptsValidHistoryFromFile(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("history.jsonl");
    try (var writer = new HistoryWriter(file)) {
      VALID_EVENTS.forEach(writer::append);
    }
    History history = History.read(file);
    assertThat(history.events()).isEqualTo(VALID_EVENTS);
    assertThat(Report.checkHistory(history).toString()).endsWith("PASS");
  }

  @Test
  void rejectsEmptyHistoryAndFatalErrors() {
    assertThat(Report.checkHistory(new History(VALID_EVENTS.subList(0, 1))).getViolatedRules())
        .containsExactly("coverage", "recovery");
    assertViolation("coverage", new RegisterWrite("replicas/0", "[1]", true, true, 0, 10));
    assertViolation("no fatal error", new Failure("producer", "OutOfOrderSequence", 1));
  }

  @Test
  void rejectsLostChangeAndStaleRefusals() {
    String rule = "linearizable metadata";
    assertViolation(rule, createOperation(CREATE, 1, SUCCESS, 20, 30));
    assertViolation(rule, createOperation(DELETE, 0, NO_SUCH_TOPIC, 20, 30));
    assertViolation(rule, createOperation(GROW, 3, TOO_FEW_PARTITIONS, 20, 30));
    assertViolation(
        rule,
        createOperation(DELETE, 0, SUCCESS, 20, 30),
        createOperation(CREATE, 1, TOPIC_EXISTS, 40, 50));
    assertViolation(rule, new TopicOperation("t", CREATE, 1, true, 1, false, SUCCESS, 20, 30));
  }

  @Test
  void ordersConcurrentAndUnansweredOperationsFreely() {
    assertValid(
        createOperation(DELETE, 0, SUCCESS, 20, 45),
        createOperation(CREATE, 1, TOPIC_EXISTS, 40, 50));
    assertValid(
        createOperation(DELETE, 0, UNKNOWN, 20, 30),
        createOperation(CREATE, 1, TOPIC_EXISTS, 40, 50),
        createOperation(GROW, 3, NO_SUCH_TOPIC, 60, 70));
  }

  @Test
  void appliesUnansweredOperationAtMostOnce() {
    assertViolation(
        "linearizable metadata",
        createOperation(DELETE, 0, UNKNOWN, 20, 30),
        createOperation(CREATE, 1, SUCCESS, 40, 50),
        createOperation(CREATE, 1, SUCCESS, 60, 70));
  }

  @Test
  void allowsResendOfStockBrokerOnlyWhileOperationRuns() {
    var resent = new TopicOperation("t", DELETE, 0, false, 105, true, NO_SUCH_TOPIC, 20, 30);
    assertThat(findViolationsWithStockBroker(resent)).isEmpty();
    assertThat(
            findViolationsWithStockBroker(
                new TopicOperation("t", DELETE, 0, false, 105, true, SUCCESS, 20, 30),
                createOperation(CREATE, 1, SUCCESS, 40, 50),
                createOperation(CREATE, 1, SUCCESS, 60, 70)))
        .containsExactly("linearizable metadata");
  }

  @Test
  void rejectsSecondEffectOfForwardedOperation() {
    String rule = "request takes effect at most once";
    var refusedCopy = new TopicOperation("u", CREATE, 1, false, 101, true, TOPIC_EXISTS, 20, 30);
    assertThat(findViolationsWithStockBroker(refusedCopy)).containsExactly(rule);
    assertThat(findViolationsWithStockBroker(refusedCopy, new Upgrade(101, 19)))
        .containsExactly(rule);
    assertThat(findViolationsWithStockBroker(refusedCopy, new Upgrade(101, 31))).isEmpty();
    for (Outcome outcome : List.of(SUCCESS, UNKNOWN)) {
      assertViolation(
          rule,
          new TopicOperation("t", DELETE, 0, false, 101, true, outcome, 20, 55),
          createOperation(CREATE, 1, SUCCESS, 40, 50),
          createOperation(GROW, 3, NO_SUCH_TOPIC, 60, 70));
    }
  }

  @Test
  void rejectsEffectOfChangeThatTowlineControllerRefused() {
    TopicOperation read = createOperation(GROW, 3, NO_SUCH_TOPIC, 40, 50);
    assertViolation(
        "request takes effect at most once",
        createOperation(DELETE, 0, Outcome.NOT_CONTROLLER, 20, 30),
        read);
    assertValid(
        new TopicOperation("t", DELETE, 0, false, 5, false, Outcome.NOT_CONTROLLER, 20, 30), read);
  }

  @Test
  void rejectsRefusedPlacementOnceEveryControllerIsCurrent() {
    String rule = "topic creation needs only one live broker";
    var refused = new Placement("u", true, 20, 30);
    assertThat(findViolationsWithStockBroker(refused)).containsExactly(rule);
    assertThat(findViolationsWithStockBroker(refused, new Upgrade(1, 10), new Upgrade(101, 40)))
        .containsExactly(rule);
    assertThat(findViolationsWithStockBroker(refused, new Upgrade(1, 40))).isEmpty();
  }

  @Test
  void rejectsShortEndOffsetOfDeposedLeader() {
    String rule = "end offset is current";
    assertViolation(rule, new EndOffset(PLAIN, 102, 1, 0, 1, 5));
    var successor = new EndOffset(PLAIN, 102, 3, 2, 20, 30);
    assertViolation(rule, successor, new EndOffset(PLAIN, 101, 2, 1, 31, 40));
    assertValid(successor, new EndOffset(PLAIN, 101, 2, 1, 29, 40));
  }

  @Test
  void rejectsAcknowledgedOffsetOutOfRange() {
    assertViolation("acknowledged offset is in range", new OffsetProbe(PLAIN, 102, 0, true, 20));
  }

  @Test
  void rejectsSequenceErrorAndSecondOffsetOfRetry() {
    assertViolation("no sequence error", new BatchReply(PLAIN, 102, 0, 1, true, -1, 20));

    assertViolation("retry is stored once", new BatchReply(PLAIN, 102, 0, 0, false, 1, 20));
  }

  @Test
  void countsWrongAnswersOfStockBrokerButRejectsLostData() {
    assertThat(
            findViolationsWithStockBroker(
                new EndOffset(PLAIN, 105, 1, 0, 1, 5),
                new OffsetProbe(PLAIN, 105, 0, true, 20),
                new BatchReply(PLAIN, 105, 0, 1, true, -1, 20)))
        .isEmpty();
    var staleRead = new RegisterRead("offset/0", RegisterRead.UNSET, 105, 40, 50);
    assertThat(
            findViolationsWithStockBroker(
                staleRead, new RegisterRead("offset/0", "1", 101, 60, 70)))
        .isEmpty();
    assertThat(findViolationsWithStockBroker(staleRead, createProduced(PLAIN, 1, 1)))
        .containsExactly("acknowledged record survives", "read returns the latest write");
  }

  @Test
  void allowsOnlyTheFirstEndOffsetOfAStockLeaderToBeLower() {
    var first = new EndOffset(PLAIN, 105, 3, 0, 20, 21);
    assertThat(findViolationsWithStockBroker(first, new EndOffset(PLAIN, 105, 3, 1, 22, 23)))
        .isEmpty();
    assertThat(findViolationsWithStockBroker(first, new EndOffset(PLAIN, 105, 3, 0, 22, 23)))
        .containsExactly("end offset only grows");
    assertThat(findViolationsWithStockBroker(new EndOffset(PLAIN, 101, 3, 0, 20, 21)))
        .contains("end offset only grows");
  }

  @Test
  void allowsStockToConfirmALateRetryWithAnotherOffsetOnlyIfItIsStored() {
    var other = new Produced(EXPIRING, 1, 0, "other", false, true, 0, 0, 1);
    var late = new Produced(EXPIRING, 0, 0, "key", false, true, 0, 0, 50 * SECOND);
    var deletion = new LogStart(EXPIRING, 1, 45 * SECOND);
    Consumed read = createConsumed(FINAL, EXPIRING, 0, 1);
    var onlyStock = new ArrayList<>(VALID_EVENTS);
    onlyStock.set(0, new Setup(Set.of(), Set.of(101), Set.of(101)));
    assertThat(findViolations(onlyStock, other, late, deletion, read)).isEmpty();
    assertThat(findViolations(onlyStock, other, late, deletion)).contains("one record per offset");
    // A stock broker has led, but a Towline broker may have given the answer.
    var stockReply = new EndOffset(EXPIRING, 105, 3, 2, 49 * SECOND, 49 * SECOND);
    assertThat(findViolationsWithStockBroker(other, late, deletion, stockReply, read))
        .contains("one record per offset");
  }

  @Test
  void rejectsOutdatedOffsetOfTowlineCoordinatorBesideStockBrokers() {
    for (int brokerId : List.of(101, -1)) {
      assertThat(
              findViolationsWithStockBroker(
                  new RegisterRead("offset/0", RegisterRead.UNSET, brokerId, 40, 50),
                  new RegisterRead("offset/0", "1", 105, 60, 70)))
          .containsExactly("read returns the latest write");
    }
  }

  @Test
  void attributesDuplicateToStockOnlyIfStockLedItsEpoch() {
    String rule = "one offset per record";
    Consumed copy = createFinalRecord(0, 1, 3);
    assertThat(findViolationsWithStockBroker(copy, createLeaderReply(105, 3))).isEmpty();
    assertThat(findViolationsWithStockBroker(copy, createLeaderReply(101, 3)))
        .containsExactly(rule);
    assertThat(findViolationsWithStockBroker(copy, createLeaderReply(105, 4)))
        .containsExactly(rule);
    assertThat(
            findViolationsWithStockBroker(
                createProduced(PLAIN, 0, 2),
                copy,
                createFinalRecord(0, 2, 4),
                createLeaderReply(105, 4)))
        .containsExactly(rule);
  }

  @Test
  void attributesDuplicateToAStockRefusalOnlyWhileItsStoredRecordWasUnanswered() {
    var events = new ArrayList<>(VALID_EVENTS);
    events.replaceAll(event ->
        event instanceof BatchReply ? new BatchReply(PLAIN, 101, 9, 0, false, 0, 0) : event);
    events.addAll(
        List.of(
            new Produced(PLAIN, 0, 1, "key", false, true, 2, 10, 30),
            createFinalRecord(1, 1, 3),
            createFinalRecord(1, 2, 4)));
    assertThat(findViolations(events, new StockRefusal(PLAIN, 7, 2, 20))).isEmpty();
    assertThat(
            List.of(
                new StockRefusal(PLAIN, 7, 1, 20),
                new StockRefusal(PLAIN, 7, 2, 5),
                new StockRefusal(PLAIN, 7, 2, 35),
                new StockRefusal(COMPACTED, 7, 2, 20)))
        .allSatisfy(refusal ->
            assertThat(findViolations(events, refusal)).containsExactly("one offset per record"));
    for (int retryingProducerId : new int[] {0, 7}) {
      var reply = new BatchReply(PLAIN, 101, retryingProducerId, 1, false, 2, 10);
      assertThat(findViolations(events, new StockRefusal(PLAIN, 7, 2, 20), reply))
          .contains("one offset per record");
    }
  }

  @Test
  void attributesReorderingToStockOnlyIfItAcknowledgedTheLaterRecordFirst() {
    assertThat(findViolationsOfReordering(105, 20)).isEmpty();
    assertThat(findViolationsOfReordering(101, 20))
        .containsExactly("no fatal error", "producer order");
    assertThat(findViolationsOfReordering(105, 50))
        .containsExactly("no fatal error", "producer order");
  }

  @Test
  void rejectsReorderingAmongTheRecordsThatStockSkipped() {
    assertThat(
            findViolationsWithStockBroker(
                new Produced(PLAIN, 0, 1, "key", false, true, 4, 10, 40),
                new Produced(PLAIN, 0, 2, "key", false, true, 2, 11, 40),
                new Produced(PLAIN, 0, 3, "key", false, true, 1, 12, 20),
                new Produced(PLAIN, 0, 4, "key", false, true, 3, 13, 40),
                createFinalRecord(3, 1, 3),
                createFinalRecord(2, 2, 4),
                createFinalRecord(4, 3, 4),
                createFinalRecord(1, 4, 4),
                createLeaderReply(105, 3)))
        .containsExactly("producer order");
    assertThat(
            findViolationsWithStockBroker(
                new Produced(PLAIN, 0, 1, "key", false, true, 3, 10, 40),
                new Produced(PLAIN, 0, 2, "key", false, true, 2, 11, 40),
                new Produced(PLAIN, 0, 3, "key", false, true, 1, 12, 20),
                createFinalRecord(3, 1, 3),
                createFinalRecord(2, 2, 4),
                createFinalRecord(1, 3, 4),
                createLeaderReply(105, 3)))
        .containsExactly("producer order");
  }

  @Test
  void rejectsSequenceFailureOfARecordThatWasStoredInOrder() {
    var failed = new Produced(PLAIN, 0, 1, "key", false, false, -1, 10, 30);
    assertViolation("no fatal error", failed, new SequenceFailure(failed));
    assertThat(
            findViolationsWithStockBroker(
                failed,
                new SequenceFailure(failed),
                new Produced(PLAIN, 0, 2, "key", false, true, 2, 11, 20),
                createFinalRecord(1, 1, 3),
                createFinalRecord(2, 2, 3),
                createLeaderReply(105, 3)))
        .containsExactly("no fatal error");
  }

  @Test
  void attributesResendToTheLeaderThatAppendedItsFirstRecord() {
    var events = new ArrayList<>(VALID_EVENTS);
    events.set(0, new Setup(Set.of(), Set.of(101), Set.of(105)));
    events.addAll(
        List.of(
            createProduced(PLAIN, 1, 1),
            createFinalRecord(1, 1, 2),
            createFinalRecord(0, 2, 3),
            createFinalRecord(1, 3, 4)));
    assertThat(findViolations(events, createLeaderReply(105, 3))).isEmpty();
    assertThat(findViolations(events, createLeaderReply(105, 4))).contains("one offset per record");
  }

  @Test
  void attributesSecondOffsetOfRetryToTheLeaderThatAppendedIt() {
    Consumed copy = createFinalRecord(0, 1, 3);
    assertThat(
            findViolationsWithStockBroker(
                copy, createLeaderReply(105, 3), new BatchReply(PLAIN, 101, 0, 0, false, 1, 20)))
        .isEmpty();
    assertThat(
            findViolationsWithStockBroker(
                copy, createLeaderReply(101, 3), new BatchReply(PLAIN, 105, 0, 0, false, 1, 20)))
        .contains("retry is stored once");
  }

  @Test
  void attributesUnreadOffsetToStockOnlyIfStockLedEveryPossibleEpoch() {
    var events =
        new ArrayList<Event>(
            List.of(
                new Setup(Set.of(), Set.of(101, 105), Set.of(105)),
                createFinalRecord(0, 0, 3),
                createFinalRecord(2, 2, 5),
                createLeaderReply(105, 3),
                createLeaderReply(105, 5)));
    assertThat(new RecordOrigins(new History(events)).isAppendedByStock(PLAIN, 1)).isFalse();
    events.add(createLeaderReply(105, 4));
    var origins = new RecordOrigins(new History(events));
    assertThat(origins.isAppendedByStock(PLAIN, 1)).isTrue();
    assertThat(origins.isAppendedByStock(PLAIN, 3)).isFalse();
  }

  @Test
  void rejectsReorderingByTowlineLeaderBesideStockBrokers() {
    assertThat(
            findViolationsWithStockBroker(
                createProduced(PLAIN, 2, 1),
                createFinalRecord(2, 1, 2),
                createProduced(PLAIN, 1, 2),
                createFinalRecord(1, 2, 2)))
        .containsExactly("producer order");
  }

  @Test
  void attributesForwardedRefusalToStockOnlyWhileStockActsAsLeader() {
    long timeMicros = 10 * SECOND;
    var events = new ArrayList<>(VALID_EVENTS);
    events.add(new Placement("u", true, timeMicros, timeMicros));
    events.add(
        new TopicOperation("t", GROW, 3, false, 101, true, NO_SUCH_TOPIC, timeMicros, timeMicros));
    String[] rules = {"linearizable metadata", "topic creation needs only one live broker"};
    QuorumFetch stockElection = createLeaderClaim(5, 5, 2, 5 * SECOND);
    assertThat(findViolations(events)).containsExactly(rules);
    assertThat(findViolations(events, createLeaderClaim(5, 5, 2, 20 * SECOND)))
        .containsExactly(rules);
    assertThat(findViolations(events, stockElection, createLeaderClaim(1, 1, 3, 6 * SECOND)))
        .isEmpty();
    assertThat(findViolations(events, stockElection, new Event.Exit(5, 6 * SECOND)))
        .containsExactly(rules);
    assertThat(findViolations(events, stockElection, new Event.Exit(5, 4 * SECOND))).isEmpty();
    assertThat(findViolations(events, stockElection, createLeaderClaim(5, 1, 3, 6 * SECOND)))
        .containsExactly(rules);
  }

  @Test
  void rejectsBrokerWithoutFinalView() {
    var events = new ArrayList<>(VALID_EVENTS);
    events.set(0, new Setup(Set.of(), Set.of(101, 102), Set.of()));
    assertThat(findViolations(events)).containsExactly("recovery");
  }

  @Test
  void requiresEventsOfEveryProbe() {
    for (Class<? extends Event> type :
        List.of(Placement.class, OffsetProbe.class, BatchReply.class, EndOffset.class)) {
      assertThat(
              findViolations(
                  VALID_EVENTS.stream().filter(event -> !type.isInstance(event)).toList()))
          .containsExactly("coverage");
    }
  }

  @Test
  void exemptsRefusalsButNotChangesOfStockController() {
    assertValid(new TopicOperation("t", DELETE, 0, false, 5, false, NO_SUCH_TOPIC, 20, 30));
    assertViolation(
        "linearizable metadata",
        new TopicOperation("t", CREATE, 1, false, 5, false, SUCCESS, 20, 30));
  }

  @Test
  void rejectsSecondLeaderAndChangedLog() {
    assertValid(createFetch(2, 2, 0, 2, FIRST_BATCH));
    assertViolation("one leader per epoch", createFetch(2, 1, 0, 2, FIRST_BATCH));
    assertViolation("one committed log", createFetch(2, 2, 0, 2, new FetchedBatch(0, 2, 1, 12)));
    assertViolation("one committed log", createFetch(2, 2, 1, 3, new FetchedBatch(1, 3, 1, 11)));
    assertViolation(
        "committed log is never revoked", new QuorumFetch(2, 2, 2, 2, 1, List.of(), 1, -1, 0));
    assertViolation(
        "no commit by a deposed leader",
        createFetch(2, 2, 2, 3, new FetchedBatch(2, 3, 2, 12)),
        createFetch(1, 1, 3, 4, new FetchedBatch(3, 4, 1, 13)));
  }

  @Test
  void rejectsGapAndUncommittedBatchForObserver() {
    var next = new FetchedBatch(2, 3, 1, 12);
    assertViolation("observer log has no gap", createFetch(1, 1, 0, 3, next));
    assertViolation("observers get committed records only", createFetch(1, 1, 2, 2, next));
    assertValid(createFetch(5, 2, 2, 2, next));
  }

  @Test
  void rejectsBrokerViewThatIsNoCommittedPrefix() {
    assertValid(new SequenceView(102, 1, Set.of(), false, 10));
    assertViolation("broker view has no gap", new SequenceView(102, 3, Set.of(0, 1), false, 10));
    assertViolation("broker view is committed", new SequenceView(102, 2, Set.of(), false, 10));
    assertViolation("broker view only grows", new SequenceView(101, 1, Set.of(), false, 110));
    assertViolation("acknowledged change survives", new SequenceWrite(3, true, 6, 7));
  }

  @Test
  void rejectsSecondPartitionLeaderAndDecreasingEndOffset() {
    assertValid(new EndOffset(PLAIN, 102, 1, 0, 0, 20), new EndOffset(PLAIN, 102, 3, 1, 0, 30));
    assertViolation("one partition leader per epoch", new EndOffset(PLAIN, 102, 2, 1, 0, 20));
    assertViolation("end offset only grows", new EndOffset(PLAIN, 101, 2, 0, 0, 20));
    assertViolation("end offset only grows", new EndOffset(PLAIN, 102, 3, 0, 0, 20));
    assertViolation("end offset only grows", new EndOffset(PLAIN, 102, 1, 2, 0, 20));
  }

  @Test
  void rejectsLostRecord() {
    String rule = "acknowledged record survives";
    var unacknowledged = new Produced(PLAIN, 0, 1, "key", false, false, -1, 0, 0);
    assertValid(unacknowledged);
    assertViolation(rule, createProduced(PLAIN, 1, 1));
    assertViolation(
        rule,
        unacknowledged,
        createConsumed("tail", PLAIN, 0, 0),
        createConsumed("tail", PLAIN, 1, 1));
  }

  @Test
  void rejectsDuplicatedReplacedReorderedAndInventedRecords() {
    assertViolation("one offset per record", createConsumed(FINAL, PLAIN, 0, 1));
    assertViolation("only sent records are read", createConsumed(FINAL, PLAIN, 1, 1));
    assertThat(findViolations(VALID_EVENTS, createProduced(PLAIN, 1, 0)))
        .contains("one record per offset");
    assertViolation(
        "producer order",
        createProduced(PLAIN, 2, 1),
        createConsumed(FINAL, PLAIN, 2, 1),
        createProduced(PLAIN, 1, 2),
        createConsumed(FINAL, PLAIN, 1, 2));
  }

  @Test
  void allowsOnlyGroupToRepeatAndNoReaderToSkip() {
    Consumed first = createConsumed("group-a", PLAIN, 0, 0);
    assertValid(first, first);
    assertViolation("reader order", createConsumed(FINAL, PLAIN, 0, 0));
    assertViolation(
        "reader order",
        createProduced(PLAIN, 1, 1),
        createConsumed(FINAL, PLAIN, 1, 1),
        createConsumed("group-a", PLAIN, 1, 1));
  }

  @Test
  void allowsCompactionToRemoveOnlySupersededRecords() {
    Produced older = createProduced(COMPACTED, 0, 0);
    Produced newer = createProduced(COMPACTED, 1, 1);
    assertValid(older, newer, createConsumed(FINAL, COMPACTED, 1, 1));
    assertViolation(
        "acknowledged record survives", older, newer, createConsumed(FINAL, COMPACTED, 0, 0));
  }

  @Test
  void rejectsReaderThatSkipsLatestRecordOfItsKey() {
    assertViolation(
        "reader order",
        createProduced(COMPACTED, 0, 0),
        new Produced(COMPACTED, 0, 1, "other", false, true, 1, 0, 0),
        createConsumed(FINAL, COMPACTED, 0, 0),
        new Consumed(FINAL, COMPACTED, 1, 2, 0, 1, "other", false),
        new Consumed("tail", COMPACTED, 1, 2, 0, 1, "other", false));
  }

  @Test
  void separatesCompactionFromSkippedAndLostRecordsWithoutFinalReads() {
    List<Event> prefix = VALID_EVENTS.subList(0, VALID_EVENTS.size() - 1);
    Produced older = createProduced(COMPACTED, 0, 0);
    assertThat(
            findViolations(
                prefix,
                older,
                createProduced(COMPACTED, 1, 1),
                createConsumed("tail", COMPACTED, 1, 1)))
        .containsExactly("recovery");

    var otherKey = new Produced(COMPACTED, 0, 1, "other", false, true, 1, 0, 0);
    assertThat(
            findViolations(
                prefix,
                older,
                otherKey,
                new Consumed("tail", COMPACTED, 1, 2, 0, 1, "other", false)))
        .containsExactly("reader order", "recovery");
    assertThat(
            findViolations(
                prefix,
                older,
                otherKey,
                new Consumed(FINAL, COMPACTED, 1, 2, 0, 1, "other", false)))
        .containsExactly("acknowledged record survives", "reader order", "recovery");
  }

  @Test
  void allowsTombstoneToDisappearOnlyAfterItsRetention() {
    Produced value = createProduced(COMPACTED, 0, 0);
    assertValid(value, createTombstone(1, 0));
    assertViolation("acknowledged record survives", value, createTombstone(1, 50 * SECOND));
    assertViolation(
        "acknowledged record survives", createTombstone(1, 0), createProduced(COMPACTED, 2, 2));
  }

  @Test
  void takesNoUnacknowledgedTombstoneForTheCauseOfALaterRecordsLoss() {
    var tombstone = new Produced(COMPACTED, 0, 1, "key", true, false, -1, 0, 0);
    assertValid(createProduced(COMPACTED, 0, 0), tombstone);
    assertViolation("acknowledged record survives", tombstone, createProduced(COMPACTED, 2, 1));
  }

  @Test
  void rejectsValueThatOutlivesItsTombstone() {
    assertViolation(
        "deleted key stays deleted",
        createProduced(COMPACTED, 0, 0),
        createTombstone(1, 0),
        createConsumed(FINAL, COMPACTED, 0, 0));
  }

  @Test
  void allowsRetentionToRemoveOnlyExpiredRecordsBelowLogStart() {
    Produced record = createProduced(EXPIRING, 0, 0);
    var logStart = new LogStart(EXPIRING, 1, 30 * SECOND);
    assertValid(record, logStart);
    assertViolation(
        "retention removes only expired records", record, new LogStart(EXPIRING, 1, 20 * SECOND));
    assertViolation(
        "acknowledged record survives", record, createProduced(EXPIRING, 1, 1), logStart);
  }

  @Test
  void allowsLogStartToPassRecentRecordOnlyOnceItIsSuperseded() {
    Produced record = createProduced(EXPIRING, 0, 0);
    var logStart = new LogStart(EXPIRING, 1, 20 * SECOND);
    Consumed successor = createConsumed(FINAL, EXPIRING, 1, 1);
    assertValid(record, createProduced(EXPIRING, 1, 1), logStart, successor);
    var lateSuccessor =
        new Produced(EXPIRING, 0, 1, "key", false, true, 1, 21 * SECOND, 22 * SECOND);
    assertViolation(
        "retention removes only expired records", record, logStart, lateSuccessor, successor);
  }

  @Test
  void allowsNoCompactionOnATopicWithOnlyRetention() {
    String partition = "retention_only-0";
    Produced record = createProduced(partition, 0, 0);
    Produced successor = createProduced(partition, 1, 1);
    Consumed read = createConsumed(FINAL, partition, 1, 1);
    assertValid(record, successor, read, new LogStart(partition, 1, 30 * SECOND));
    assertThat(findViolations(VALID_EVENTS, record, successor, read))
        .contains("acknowledged record survives");
    assertViolation(
        "retention removes only expired records",
        record,
        successor,
        read,
        new LogStart(partition, 1, 20 * SECOND));
  }

  @Test
  void rejectsSecondCopyOfRecordThatWasRetriedAfterItsRetention() {
    Consumed first = createConsumed("tail", EXPIRING, 0, 0);
    Consumed second = createConsumed(FINAL, EXPIRING, 0, 1);
    var lateRetry = new Produced(EXPIRING, 0, 0, "key", false, true, 1, 0, 30 * SECOND);
    assertThat(findViolations(VALID_EVENTS, lateRetry, first, second))
        .contains("one offset per record");
  }

  @Test
  void rejectsLostOrInventedRegisterValue() {
    String rule = "read returns the latest write";
    var second = new RegisterWrite("offset/0", "2", true, true, 40, 50);
    assertValid(second, new RegisterRead("offset/0", "1", 101, 45, 60));
    assertViolation(rule, second, new RegisterRead("offset/0", "1", 101, 55, 60));
    assertViolation(rule, second, new RegisterRead("offset/0", "2", 101, 20, 30));
    assertViolation(rule, new RegisterRead("offset/0", RegisterRead.UNSET, 101, 20, 30));
    assertValid(
        new RegisterWrite("offset/0", "3", false, false, 20, 30),
        second,
        new RegisterRead("offset/0", "3", 101, 55, 60));
  }

  private static void assertValid(Event... events) {
    assertThat(findViolations(VALID_EVENTS, events)).isEmpty();
  }

  private static void assertViolation(String rule, Event... events) {
    assertThat(findViolations(VALID_EVENTS, events)).containsExactly(rule);
  }

  /** Broker {@code leaderId} stores sequence 3 first. Then 1 fails, and Towline stores 2. */
  private static Set<String> findViolationsOfReordering(int leaderId, long acknowledgementMicros) {
    var failed = new Produced(PLAIN, 0, 1, "key", false, false, -1, 10, 30);
    return findViolationsWithStockBroker(
        failed,
        new SequenceFailure(failed),
        new Produced(PLAIN, 0, 2, "key", false, true, 2, 11, 40),
        new Produced(PLAIN, 0, 3, "key", false, true, 1, 12, acknowledgementMicros),
        createFinalRecord(3, 1, 3),
        createFinalRecord(2, 2, 4),
        createLeaderReply(leaderId, 3));
  }

  /** Here every controller is Towline, and broker 105 is stock. */
  private static Set<String> findViolationsWithStockBroker(Event... events) {
    var prefix = new ArrayList<>(VALID_EVENTS);
    prefix.set(0, new Setup(Set.of(), Set.of(101), Set.of(105)));
    return findViolations(prefix, events);
  }

  private static Set<String> findViolations(List<Event> prefix, Event... events) {
    return Report.checkHistory(
            new History(Stream.concat(prefix.stream(), Stream.of(events)).toList()))
        .getViolatedRules();
  }

  private static TopicOperation createOperation(
      TopicAction action, int partitionCount, Outcome outcome, long startMicros, long endMicros) {
    return new TopicOperation(
        "t", action, partitionCount, false, 1, false, outcome, startMicros, endMicros);
  }

  private static QuorumFetch createFetch(
      int leaderId, int epoch, long fetchOffset, long highWatermark, FetchedBatch batch) {
    return new QuorumFetch(
        leaderId, leaderId, epoch, fetchOffset, highWatermark, List.of(batch), -1, -1, 0);
  }

  private static QuorumFetch createLeaderClaim(
      int nodeId, int leaderId, int epoch, long timeMicros) {
    return new QuorumFetch(nodeId, leaderId, epoch, 0, -1, List.of(), -1, -1, timeMicros);
  }

  private static EndOffset createLeaderReply(int brokerId, int leaderEpoch) {
    return new EndOffset(PLAIN, brokerId, leaderEpoch, 3, 20, 30);
  }

  private static Consumed createFinalRecord(long sequence, long offset, int leaderEpoch) {
    return new Consumed(FINAL, PLAIN, offset, leaderEpoch, 0, sequence, "key", false);
  }

  private static Produced createProduced(String partition, long sequence, long offset) {
    return new Produced(partition, 0, sequence, "key", false, true, offset, 0, 0);
  }

  private static Produced createTombstone(long offset, long timeMicros) {
    return new Produced(COMPACTED, 0, offset, "key", true, true, offset, timeMicros, timeMicros);
  }

  private static Consumed createConsumed(
      String reader, String partition, long sequence, long offset) {
    return new Consumed(reader, partition, offset, 2, 0, sequence, "key", false);
  }
}
