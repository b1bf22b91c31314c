package io.towline.simulator.search;

import io.towline.simulator.check.SafetyViolation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tries every sequence of events up to a bound, at every point of a deterministic schedule, from
 * each {@link InitialState}. It checks {@link Promises} after every step. The search is
 * breadth-first, so it reports a shortest sequence. See docs/design/simulator.md.
 */
public final class RecoverySearch {
  private static final int MAX_STEP_COUNT = 2000;

  /**
   * The size of a search.
   *
   * @param eventCount the length of the longest sequence
   * @param preemptionCount how many of its events may come while a message or a disk write is due.
   *     The others come while every voter waits for a timer
   */
  public record Bound(int eventCount, int preemptionCount) {}

  /** The numbers of distinct states in a search that found no violation. */
  public record Report(long quorumStateCount, long voterStateCount) {}

  private record Event(
      String name, Predicate<QuorumState> isPossible, Consumer<QuorumState> action) {}

  /** The last event of a sequence, which came {@code stepCount} steps after the previous one. */
  private record Trace(@Nullable Trace previous, int stepCount, String eventName) {
    @Override
    public String toString() {
      return previous == null
          ? eventName
          : "%s%n  after %d steps: %s".formatted(previous, stepCount, eventName);
    }
  }

  /** A state at which the next event can come. */
  private record Branch(QuorumState state, Trace trace, int stepCount, int preemptionCount) {}

  private final Bound bound;
  private final Map<Long, VoterState> voterStates = new ConcurrentHashMap<>();
  private final Set<Long> visitedStates = ConcurrentHashMap.newKeySet();
  private final List<Event> events = new ArrayList<>();

  private RecoverySearch(Bound bound) {
    this.bound = bound;
  }

  /**
   * Runs a search on the threads of the caller's fork-join pool.
   *
   * @throws SafetyViolation with the sequence of events, if a check or the core itself fails
   */
  public static Report run(Bound bound) {
    return new RecoverySearch(bound).searchAll();
  }

  private Report searchAll() {
    var initial = new QuorumState(voterStates);
    do {
      initial.expireShortTimers();
      while (initial.runStep()) {}
    } while (!VoterProcess.VOTER_IDS.stream()
        .allMatch(nodeId -> initial.getVoter(nodeId).getView().isCaughtUp()));
    createEvents(initial);

    List<Branch> branches = new ArrayList<>();
    for (InitialState root : InitialState.values()) {
      branches.addAll(
          runSchedule(root.deriveFrom(initial), new Trace(null, 0, "From " + root), 0, true));
    }
    for (int count = 1; count <= bound.eventCount; count++) {
      boolean hasNextEvent = count < bound.eventCount;
      branches =
          branches.parallelStream()
              .flatMap(branch -> tryEvents(branch, hasNextEvent).stream())
              .toList();
    }
    return new Report(visitedStates.size(), voterStates.size());
  }

  private void createEvents(QuorumState initial) {
    for (NetworkFault fault : NetworkFault.ALL) {
      events.add(new Event(fault.toString(), _ -> true, state -> state.setNetworkFault(fault)));
    }
    for (int nodeId : VoterProcess.VOTER_IDS) {
      DiskImage backup = initial.getVoter(nodeId).getImage();
      for (NodeEvent event : NodeEvent.values()) {
        events.add(
            new Event(
                event + " on node " + nodeId,
                state -> event.isPossible(state, nodeId),
                state -> event.apply(state, nodeId, backup)));
      }
    }
  }

  private List<Branch> tryEvents(Branch branch, boolean hasNextEvent) {
    var branches = new ArrayList<Branch>();
    for (Event event : events) {
      if (event.isPossible.test(branch.state)) {
        var state = new QuorumState(branch.state);
        var trace = new Trace(branch.trace, branch.stepCount, event.name);
        try {
          event.action.accept(state);
          branches.addAll(runSchedule(state, trace, branch.preemptionCount, hasNextEvent));
        } catch (IllegalStateException e) {
          var violation = new SafetyViolation("%s%n%s".formatted(e.getMessage(), trace));
          violation.initCause(e);
          throw violation;
        }
      }
    }
    return branches;
  }

  /** Runs {@code state} until it reaches a visited one, and returns the branches on the way. */
  private List<Branch> runSchedule(
      QuorumState state, Trace trace, int preemptionCount, boolean hasNextEvent) {
    var branches = new ArrayList<Branch>();
    int remainingCount = hasNextEvent ? bound.preemptionCount - preemptionCount : 0;
    for (int stepCount = 0; stepCount < MAX_STEP_COUNT; stepCount++) {
      QuorumState before = remainingCount > 0 ? new QuorumState(state) : state;
      boolean isIdle = !state.runStep();
      if ((isIdle || remainingCount > 0) && !markVisited(before, remainingCount)) {
        return branches;
      }
      if (isIdle) {
        if (hasNextEvent) {
          branches.add(new Branch(new QuorumState(state), trace, stepCount, preemptionCount));
        }
        state.expireShortTimers();
      } else if (remainingCount > 0) {
        branches.add(new Branch(before, trace, stepCount, preemptionCount + 1));
      }
    }
    throw new IllegalStateException(
        "Progress: no state repeats in %d steps".formatted(MAX_STEP_COUNT));
  }

  /** Returns false if {@code state} was visited with at least as many remaining preemptions. */
  private boolean markVisited(QuorumState state, int remainingCount) {
    long fingerprint = state.computeFingerprint();
    for (int count = bound.preemptionCount; count > remainingCount; count--) {
      if (visitedStates.contains(fingerprint + count)) {
        return false;
      }
    }
    return visitedStates.add(fingerprint + remainingCount);
  }
}
