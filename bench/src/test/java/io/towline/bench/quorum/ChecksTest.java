package io.towline.bench.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Each check of the benchmark must be able to fail. */
class ChecksTest {
  private final Checks checks = new Checks();
  private final SharedLog log = new SharedLog(checks, 1, _ -> {});
  private final ChangeTracker tracker = new ChangeTracker(checks);

  @Test
  void reportsTwoLeadersOfOneEpoch() {
    checks.recordLeader(1, 7);
    checks.recordLeader(2, 7);
    assertThat(checks.getViolations()).containsExactly("Epoch 7 has two leaders: 1 and 2");
  }

  @Test
  void reportsAReplacedCommittedOffset() {
    log.commitBatch(createBatch(0, 5));
    log.commitBatch(createBatch(4, 6));
    assertThat(checks.getViolations()).singleElement().asString().contains("overlap");
  }

  @Test
  void reportsAGapInTheCommittedLog() {
    log.commitBatch(createBatch(0, 5));
    log.commitBatch(createBatch(7, 8));
    log.checkContiguous();
    assertThat(checks.getViolations()).containsExactly("No observer received offsets 5..6");
  }

  @Test
  void reportsAnAcknowledgedChangeThatIsNotInTheLog() {
    tracker.recordResponse(new Change(Change.Kind.CREATE_TOPIC, 0), (short) 0, 0);
    tracker.checkCommitted(tracker.getUnmatchedChanges(), 5);
    assertThat(checks.getViolations())
        .singleElement()
        .asString()
        .contains("not in the committed log", "highWatermark=5");
  }

  @Test
  void leavesAChangeThatIsAcknowledgedDuringACheckToTheNextCheck() {
    var earlierChanges = tracker.getUnmatchedChanges();
    tracker.recordResponse(new Change(Change.Kind.CREATE_TOPIC, 0), (short) 0, 0);
    tracker.checkCommitted(earlierChanges, 5);
    assertThat(checks.getViolations()).isEmpty();

    tracker.checkCommitted(tracker.getUnmatchedChanges(), 6);
    assertThat(checks.getViolations()).singleElement().asString().contains("highWatermark=6");
  }

  @Test
  void reportsAChangeThatIsCommittedTwice() {
    var change = new Change(Change.Kind.CREATE_TOPIC, 0);
    tracker.recordCommit(change, createBatch(0, 1));
    tracker.recordCommit(change, createBatch(1, 2));
    assertThat(checks.getViolations()).singleElement().asString().contains("2 times");
  }

  private static Batch createBatch(long baseOffset, long endOffset) {
    return new Batch(baseOffset, endOffset, 1, 0, new byte[0], 1);
  }
}
