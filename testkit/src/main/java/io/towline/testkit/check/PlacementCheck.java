package io.towline.testkit.check;

import io.towline.testkit.history.Event.Fault;
import io.towline.testkit.history.Event.Placement;
import io.towline.testkit.history.History;
import java.util.List;

/** Checks that a broker which is stopped or fenced still gets replicas of a new topic. */
final class PlacementCheck {
  private PlacementCheck() {}

  static void checkHistory(History history, Report report) {
    var versions = new NodeVersions(history);
    List<Placement> placements = history.selectEvents(Placement.class);
    List<Fault> stops =
        history.selectEvents(Fault.class).stream()
            .filter(fault -> fault.kind().equals("broker TERMINATE"))
            .toList();
    for (Placement placement : placements) {
      if (placement.isRefused()) {
        report.addWrongAnswer(
            StockBug.REFUSED_PLACEMENT,
            versions.hasStockQuorumLeader(placement.startMicros(), placement.endMicros())
                || versions.hasEarlierReleaseController(placement.startMicros()),
            "topic creation needs only one live broker",
            placement);
      } else if (stops.stream()
          .anyMatch(stop ->
              stop.startMicros() < placement.startMicros()
                  && placement.endMicros() < stop.endMicros())) {
        report.addCount("topic placements while a broker was stopped", 1);
      }
    }
    report.addRequiredCount("topic placements", placements.size());
  }
}
