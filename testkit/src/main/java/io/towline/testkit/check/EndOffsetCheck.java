package io.towline.testkit.check;

import io.towline.testkit.history.Event.EndOffset;
import io.towline.testkit.history.History;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Set;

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
    var highestByPartition = new HashMap<String, EndOffset>();
    Set<Integer> stockBrokerIds = history.getSetup().stockBrokerIds();
    for (EndOffset reply : replies) {
      EndOffset previous = previousByPartition.getOrDefault(reply.partition(), reply);
      if (previous.leaderEpoch() == reply.leaderEpoch()
          && previous.brokerId() != reply.brokerId()) {
        report.addViolation("one partition leader per epoch", previous, reply);
      }
      EndOffset highest = highestByPartition.getOrDefault(reply.partition(), reply);
      // Stock reads the high watermark before it checks that this has reached the start of its
      // epoch. If a follower's fetch comes in between, its first reply is outdated.
      boolean isStockRace =
          reply.offset() < highest.offset()
              && reply.leaderEpoch() > previous.leaderEpoch()
              && stockBrokerIds.contains(reply.brokerId());
      if (reply.offset() < highest.offset()) {
        report.addWrongAnswer(
            StockBug.OUTDATED_LEADER, isStockRace, "end offset only grows", highest, reply);
      }
      highestByPartition.put(reply.partition(), isStockRace ? highest : reply);
      previousByPartition.put(reply.partition(), reply);
    }
    report.addRequiredCount("end offsets", replies.size());
  }
}
