package io.towline.testkit.check;

import io.towline.testkit.history.Event.EndOffset;
import io.towline.testkit.history.History;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;

/**
 * Checks the end offsets that brokers report: a partition has one leader in each epoch, which never
 * reports less than it has reported before, or than a leader of an earlier epoch reports.
 */
final class EndOffsetCheck {
  private EndOffsetCheck() {}

  static void checkHistory(History history, Report report) {
    // The sort is stable, so each leader's replies keep their order.
    List<EndOffset> replies =
        history.selectEvents(EndOffset.class).stream()
            .sorted(Comparator.comparingInt(EndOffset::leaderEpoch))
            .toList();
    var previousByPartition = new HashMap<String, EndOffset>();
    for (EndOffset reply : replies) {
      EndOffset previous = previousByPartition.getOrDefault(reply.partition(), reply);
      if (previous.leaderEpoch() == reply.leaderEpoch()
          && previous.brokerId() != reply.brokerId()) {
        report.addViolation("one partition leader per epoch", previous, reply);
      }
      if (reply.offset() < previous.offset()) {
        report.addViolation("end offset only grows", previous, reply);
      }
      previousByPartition.put(reply.partition(), reply);
    }
    report.addRequiredCount("end offsets", replies.size());
  }
}
