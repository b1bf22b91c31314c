package io.towline.testkit.check;

import io.towline.testkit.history.Event.EndOffset;
import io.towline.testkit.history.Event.OffsetProbe;
import io.towline.testkit.history.Event.Produced;
import io.towline.testkit.history.History;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Checks that no broker, a deposed leader included, denies a record that a client has seen
 * committed.
 */
final class StaleReadCheck {
  private StaleReadCheck() {}

  static void checkHistory(History history, Report report) {
    var versions = new NodeVersions(history);
    var producedByPartition = history.groupEvents(Produced.class, Produced::partition);
    history
        .groupEvents(EndOffset.class, EndOffset::partition)
        .forEach((partition, replies) -> {
          NavigableMap<Long, Long> endOffsetsByTime =
              indexKnownEndOffsets(producedByPartition.getOrDefault(partition, List.of()), replies);
          for (EndOffset reply : replies) {
            Map.Entry<Long, Long> known = endOffsetsByTime.lowerEntry(reply.startMicros());
            if (known != null && reply.offset() < known.getValue()) {
              report.addWrongAnswer(
                  StockBug.OUTDATED_LEADER,
                  !versions.isCurrent(reply.brokerId(), reply.startMicros()),
                  "end offset is current",
                  reply,
                  "expected at least " + known.getValue());
            }
          }
        });
    List<OffsetProbe> probes = history.selectEvents(OffsetProbe.class);
    for (OffsetProbe probe : probes) {
      if (probe.isOutOfRange()) {
        report.addWrongAnswer(
            StockBug.OUTDATED_LEADER,
            !versions.isCurrent(probe.brokerId(), probe.startMicros()),
            "acknowledged offset is in range",
            probe);
      }
    }
    report.addRequiredCount("fetches of an acknowledged offset", probes.size());
  }

  /** Returns the highest end offset that any client had seen, by the time in microseconds. */
  private static NavigableMap<Long, Long> indexKnownEndOffsets(
      List<Produced> records, List<EndOffset> replies) {
    var endOffsetsByTime = new TreeMap<Long, Long>();
    records.forEach(
        record -> endOffsetsByTime.merge(record.endMicros(), record.offset() + 1, Math::max));
    replies.forEach(reply -> endOffsetsByTime.merge(reply.endMicros(), reply.offset(), Math::max));
    long maxOffset = 0;
    for (Map.Entry<Long, Long> entry : endOffsetsByTime.entrySet()) {
      maxOffset = Math.max(maxOffset, entry.getValue());
      entry.setValue(maxOffset);
    }
    return endOffsetsByTime;
  }
}
