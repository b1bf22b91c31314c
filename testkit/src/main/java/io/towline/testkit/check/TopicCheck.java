package io.towline.testkit.check;

import io.towline.testkit.history.Event.Outcome;
import io.towline.testkit.history.Event.TopicOperation;
import io.towline.testkit.history.History;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Checks that the operations on each topic are linearizable, including refusals and validations:
 * some order that respects real time gives every recorded answer. The state of a topic is its
 * partition count, or 0 while it does not exist.
 */
final class TopicCheck {
  /**
   * A stock broker abandons a request without an answer no sooner than this. An abandoned copy can
   * still be in the network when the client has the answer to the resent one.
   */
  private static final long MIN_ABANDON_MICROS = 400_000;

  /** One execution of an operation. With {@code UNKNOWN}, it may also never have happened. */
  private record Attempt(TopicOperation operation, Outcome outcome, long endMicros) {}

  private record SearchState(BitSet ordered, int partitionCount) {}

  private final List<Attempt> attempts = new ArrayList<>();
  private final Set<SearchState> visited = new HashSet<>();

  /**
   * Lists the executions that {@code operations} may have had.
   *
   * @param runsAtMostOnce whether the operation's node promises no effect other than the one that
   *     it reports
   */
  private TopicCheck(
      List<TopicOperation> operations,
      NodeVersions versions,
      Predicate<TopicOperation> runsAtMostOnce) {
    for (TopicOperation operation : operations) {
      boolean isRead = operation.validateOnly() || operation.outcome() != Outcome.SUCCESS;
      boolean mayBeFromStock =
          operation.forwarded()
              ? versions.hasStockQuorumLeader(operation.startMicros(), operation.endMicros())
              : versions.isStock(operation.nodeId());
      if (!operation.outcome().isAnswer()) {
        if (operation.outcome() == Outcome.UNKNOWN || !runsAtMostOnce.test(operation)) {
          addOptionalAttempt(operation, Long.MAX_VALUE);
        }
      } else if (!(isRead && mayBeFromStock)) {
        // A deposed stock leader answers from its old state, so its reads prove nothing.
        attempts.add(new Attempt(operation, operation.outcome(), operation.endMicros()));
      }
      if (operation.forwarded() && !runsAtMostOnce.test(operation)) {
        // After a failover the broker resends a change that the former leader may have committed.
        boolean mayBeAbandoned =
            operation.outcome() == Outcome.UNKNOWN
                || operation.endMicros() - operation.startMicros() >= MIN_ABANDON_MICROS;
        addOptionalAttempt(operation, mayBeAbandoned ? Long.MAX_VALUE : operation.endMicros());
      }
    }
  }

  static void checkHistory(History history, Report report) {
    var versions = new NodeVersions(history);
    Predicate<TopicOperation> isCurrent =
        operation -> versions.isCurrent(operation.nodeId(), operation.startMicros());
    history
        .groupEvents(TopicOperation.class, TopicOperation::topic)
        .forEach((_, operations) -> {
          if (!new TopicCheck(operations, versions, isCurrent).findOrder(new BitSet(), 0)) {
            boolean isExplainedByResend =
                new TopicCheck(operations, versions, _ -> false).findOrder(new BitSet(), 0);
            report.addViolation(
                isExplainedByResend ? "request takes effect at most once" : "linearizable metadata",
                operations.toArray());
          }
        });
    List<TopicOperation> operations = history.selectEvents(TopicOperation.class);
    operations.forEach(operation -> report.addCount("topic operations: " + operation.outcome(), 1));
    report.addRequiredCount(
        "answered topic operations",
        operations.stream().filter(operation -> operation.outcome().isAnswer()).count());
  }

  private void addOptionalAttempt(TopicOperation operation, long endMicros) {
    if (!operation.validateOnly()) {
      attempts.add(new Attempt(operation, Outcome.UNKNOWN, endMicros));
    }
  }

  /** Searches depth-first for an order of the attempts that are not in {@code ordered}. */
  private boolean findOrder(BitSet ordered, int partitionCount) {
    if (!visited.add(new SearchState(ordered, partitionCount))) {
      return false;
    }
    int[] remaining = IntStream.range(0, attempts.size()).filter(i -> !ordered.get(i)).toArray();
    OptionalLong firstEndMicros =
        IntStream.of(remaining)
            .mapToObj(attempts::get)
            .filter(attempt -> attempt.outcome() != Outcome.UNKNOWN)
            .mapToLong(Attempt::endMicros)
            .min();
    if (firstEndMicros.isEmpty()) {
      return true;
    }
    for (int index : remaining) {
      Attempt attempt = attempts.get(index);
      TopicOperation operation = attempt.operation();
      Outcome expected = computeOutcome(operation, partitionCount);
      // An optional attempt matters only where it changes the state.
      Outcome required = attempt.outcome() == Outcome.UNKNOWN ? Outcome.SUCCESS : attempt.outcome();
      if (operation.startMicros() <= firstEndMicros.getAsLong() && expected == required) {
        var next = (BitSet) ordered.clone();
        next.set(index);
        // Optional attempts that ended before this one started can no longer happen.
        IntStream.of(remaining)
            .filter(other -> attempts.get(other).endMicros() < operation.startMicros())
            .forEach(next::set);
        boolean isChange = expected == Outcome.SUCCESS && !operation.validateOnly();
        if (findOrder(next, isChange ? operation.partitionCount() : partitionCount)) {
          return true;
        }
      }
    }
    return false;
  }

  private static Outcome computeOutcome(TopicOperation operation, int partitionCount) {
    return switch (operation.action()) {
      case CREATE -> partitionCount == 0 ? Outcome.SUCCESS : Outcome.TOPIC_EXISTS;
      case DELETE -> partitionCount == 0 ? Outcome.NO_SUCH_TOPIC : Outcome.SUCCESS;
      case GROW -> {
        if (partitionCount == 0) {
          yield Outcome.NO_SUCH_TOPIC;
        }
        yield operation.partitionCount() > partitionCount
            ? Outcome.SUCCESS
            : Outcome.TOO_FEW_PARTITIONS;
      }
    };
  }
}
