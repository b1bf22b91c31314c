package io.towline.testkit.check;

import io.towline.testkit.history.Event.Action;
import io.towline.testkit.history.Event.Completion;
import io.towline.testkit.history.Event.Failure;
import io.towline.testkit.history.Event.Fault;
import io.towline.testkit.history.History;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The violations that the checks found, and counts that show how much they covered. */
public final class Report {
  private static final int MAX_PRINTED_PER_RULE = 5;

  private final Map<String, List<String>> violations = new TreeMap<>();
  private final Map<String, Long> counts = new TreeMap<>();

  /** Runs every check on {@code history}. */
  public static Report checkHistory(History history) {
    var report = new Report();
    history
        .selectEvents(Failure.class)
        .forEach(failure -> report.addViolation("no fatal error", failure));
    if (history.selectEvents(Completion.class).isEmpty()) {
      report.addViolation("recovery", "The history ends before the final reads");
    }
    history
        .selectEvents(Fault.class)
        .forEach(fault -> report.addCount("faults: " + fault.kind(), 1));
    history.selectEvents(Action.class).forEach(action -> report.addCount(action.countName(), 1));
    TopicCheck.checkHistory(history, report);
    QuorumLogCheck.checkHistory(history, report);
    BrokerViewCheck.checkHistory(history, report);
    var origins = new RecordOrigins(history);
    RecordCheck.checkHistory(history, origins, report);
    EndOffsetCheck.checkHistory(history, report);
    StaleReadCheck.checkHistory(history, report);
    RetryCheck.checkHistory(history, origins, report);
    PlacementCheck.checkHistory(history, report);
    RegisterCheck.checkHistory(history, report);
    TransactionCheck.checkHistory(history, report);
    ShareCheck.checkHistory(history, report);
    return report;
  }

  /** Returns the names of the rules that the history violates. */
  public Set<String> getViolatedRules() {
    return violations.keySet();
  }

  public long getCount(String name) {
    return counts.getOrDefault(name, 0L);
  }

  @Override
  public String toString() {
    var text = new StringJoiner("\n");
    counts.forEach((name, count) -> text.add("%,12d  %s".formatted(count, name)));
    violations.forEach((rule, evidence) -> {
      text.add("VIOLATED %d times: %s".formatted(evidence.size(), rule));
      evidence.stream().limit(MAX_PRINTED_PER_RULE).forEach(line -> text.add("  " + line));
    });
    return text.add(violations.isEmpty() ? "PASS" : "FAIL").toString();
  }

  void addViolation(String rule, Object... evidence) {
    violations
        .computeIfAbsent(rule, _ -> new ArrayList<>())
        .add(Stream.of(evidence).map(String::valueOf).collect(Collectors.joining("\n    ")));
  }

  /**
   * Adds a violation, unless the answer is {@code bug}.
   *
   * @param isFromStock whether the history proves that a stock node, or one of an earlier release,
   *     gave the answer
   */
  void addWrongAnswer(StockBug bug, boolean isFromStock, String rule, Object... evidence) {
    if (isFromStock) {
      addCount("violations of \"%s\" by stock or an earlier release: %s".formatted(rule, bug), 1);
    } else {
      addViolation(rule, evidence);
    }
  }

  void addCount(String name, long count) {
    counts.merge(name, count, Long::sum);
  }

  /** Adds a count that must be positive, because its check would otherwise pass on no evidence. */
  void addRequiredCount(String name, long count) {
    addCount(name, count);
    if (count == 0) {
      addViolation("coverage", "The history has no " + name);
    }
  }
}
