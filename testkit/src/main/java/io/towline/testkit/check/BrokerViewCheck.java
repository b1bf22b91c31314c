package io.towline.testkit.check;

import io.towline.testkit.history.Event.SequenceView;
import io.towline.testkit.history.Event.SequenceWrite;
import io.towline.testkit.history.History;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Checks the metadata that brokers show against a sequence of entries that one client created: each
 * view is a prefix of the committed sequence, and a broker's views only grow.
 */
final class BrokerViewCheck {
  private BrokerViewCheck() {}

  static void checkHistory(History history, Report report) {
    Set<Integer> acknowledged =
        history.selectEvents(SequenceWrite.class).stream()
            .filter(SequenceWrite::acknowledged)
            .map(SequenceWrite::index)
            .collect(Collectors.toSet());
    List<SequenceView> views = history.selectEvents(SequenceView.class);
    List<SequenceView> finalViews = views.stream().filter(SequenceView::isFinal).toList();
    for (SequenceView view : views) {
      // An acknowledged entry was committed before any later one was sent.
      if (view.missingIndexes().stream().anyMatch(acknowledged::contains)) {
        report.addViolation("broker view has no gap", view);
      }
      finalViews.stream()
          .filter(finalView -> !view.isFinal() && !containsView(finalView, view))
          .findFirst()
          .ifPresent(finalView -> report.addViolation("broker view is committed", view, finalView));
    }
    int acknowledgedEndIndex = acknowledged.stream().mapToInt(index -> index + 1).max().orElse(0);
    finalViews.stream()
        .filter(view -> view.endIndex() < acknowledgedEndIndex)
        .forEach(view ->
            report.addViolation(
                "acknowledged change survives", view, "expected endIndex " + acknowledgedEndIndex));
    var previousViews = new HashMap<Integer, SequenceView>();
    for (SequenceView view : views) {
      SequenceView previous = previousViews.put(view.brokerId(), view);
      if (previous != null && !containsView(view, previous)) {
        report.addViolation("broker view only grows", previous, view);
      }
    }
    Set<Integer> finalIds =
        finalViews.stream().map(SequenceView::brokerId).collect(Collectors.toSet());
    if (!finalIds.equals(history.getSetup().brokerIds())) {
      report.addViolation("recovery", "Final views exist only for brokers " + finalIds);
    }
    report.addRequiredCount("acknowledged sequence entries", acknowledged.size());
    report.addRequiredCount("broker views", views.size());
  }

  private static boolean containsView(SequenceView outer, SequenceView inner) {
    return outer.endIndex() >= inner.endIndex()
        && outer.missingIndexes().stream()
            .allMatch(index -> index >= inner.endIndex() || inner.missingIndexes().contains(index));
  }
}
