package io.towline.testkit.check;

import io.towline.testkit.history.Event.FetchedBatch;
import io.towline.testkit.history.Event.QuorumFetch;
import io.towline.testkit.history.History;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Checks what observers fetched from the controllers: one leader in each epoch, and one committed
 * log that every leader serves without gaps and never revokes.
 */
final class QuorumLogCheck {
  private final Report report;
  private final Map<Integer, QuorumFetch> firstFetchByEpoch = new HashMap<>();
  private final NavigableMap<Long, FetchedBatch> committedByBaseOffset = new TreeMap<>();
  private long comparedCount;

  private QuorumLogCheck(Report report) {
    this.report = report;
  }

  static void checkHistory(History history, Report report) {
    var check = new QuorumLogCheck(report);
    Set<Integer> stockControllerIds = history.getSetup().stockControllerIds();
    for (QuorumFetch fetch : history.selectEvents(QuorumFetch.class)) {
      check.checkLeader(fetch);
      check.checkBatches(fetch, stockControllerIds.contains(fetch.nodeId()));
    }
    check.checkEpochOrder();
    report.addRequiredCount("epochs with a leader", check.firstFetchByEpoch.size());
    report.addRequiredCount("committed metadata batches", check.committedByBaseOffset.size());
    report.addCount("metadata batches compared between leaders", check.comparedCount);
  }

  private void checkLeader(QuorumFetch fetch) {
    if (fetch.leaderId() >= 0) {
      QuorumFetch first = firstFetchByEpoch.putIfAbsent(fetch.epoch(), fetch);
      if (first != null && first.leaderId() != fetch.leaderId()) {
        report.addViolation("one leader per epoch", first, fetch);
      }
    }
  }

  private void checkBatches(QuorumFetch fetch, boolean isStock) {
    if (fetch.divergingOffset() >= 0
        || (fetch.snapshotOffset() >= 0 && fetch.snapshotOffset() < fetch.fetchOffset())) {
      report.addViolation("committed log is never revoked", fetch);
    }
    long expectedOffset = fetch.fetchOffset();
    for (FetchedBatch batch : fetch.batches()) {
      if (batch.baseOffset() != expectedOffset) {
        report.addViolation("observer log has no gap", fetch);
      }
      expectedOffset = batch.endOffset();
      if (batch.endOffset() <= fetch.highWatermark()) {
        addCommitted(batch, fetch);
      } else if (!isStock) {
        report.addViolation("observers get committed records only", fetch);
      }
    }
  }

  private void addCommitted(FetchedBatch batch, QuorumFetch fetch) {
    Map.Entry<Long, FetchedBatch> last = committedByBaseOffset.lowerEntry(batch.endOffset());
    if (last == null || last.getValue().endOffset() <= batch.baseOffset()) {
      committedByBaseOffset.put(batch.baseOffset(), batch);
    } else if (last.getValue().equals(batch)) {
      comparedCount++;
    } else {
      report.addViolation("one committed log", last.getValue(), batch, "nodeId=" + fetch.nodeId());
    }
  }

  private void checkEpochOrder() {
    int previousEpoch = 0;
    for (FetchedBatch batch : committedByBaseOffset.values()) {
      if (batch.epoch() < previousEpoch) {
        report.addViolation("no commit by a deposed leader", batch, "after epoch " + previousEpoch);
      }
      previousEpoch = batch.epoch();
    }
  }
}
