package io.towline.coordinator.streams;

import static java.util.Objects.requireNonNull;

import io.towline.coordinator.record.StreamsAssignmentValue;
import io.towline.coordinator.shard.MemberEpochs;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What one member holds on the way to its target. It first gives up what it must, at its old epoch.
 * Then it takes the new epoch, and gets each new task once no other member conflicts with it.
 */
final class HeldTasks {
  // The values of the state in the record.
  private static final byte STABLE = 1;
  private static final byte REVOKING = 2;
  private static final byte AWAITING_RELEASE = 3;

  final SortedMap<StreamsTask, StreamsTask.Role> assigned = new TreeMap<>();

  private final SortedMap<StreamsTask, StreamsTask.Role> revoking = new TreeMap<>();

  /** The member epoch at which each held active task was assigned. */
  private final Map<StreamsTask, Integer> activeEpochs = new HashMap<>();

  /** The members of the group that hold each task or have not yet confirmed giving it up. */
  private final Map<StreamsTask, Set<HeldTasks>> holdersByTask;

  private final Supplier<String> processId;
  final MemberEpochs memberEpochs = new MemberEpochs(-1);
  private boolean isAwaitingRelease;

  HeldTasks(Map<StreamsTask, Set<HeldTasks>> holdersByTask, Supplier<String> processId) {
    this.holdersByTask = holdersByTask;
    this.processId = processId;
  }

  void restore(StreamsAssignmentValue value) {
    memberEpochs.reset(value.memberEpoch(), value.previousMemberEpoch());
    isAwaitingRelease = value.state() != STABLE;
    restoreTasks(value.warmupTasks(), StreamsTask.Role.WARMUP, assigned);
    restoreTasks(value.standbyTasks(), StreamsTask.Role.STANDBY, assigned);
    restoreTasks(value.activeTasks(), StreamsTask.Role.ACTIVE, assigned);
    restoreTasks(value.revokingWarmupTasks(), StreamsTask.Role.WARMUP, revoking);
    restoreTasks(value.revokingStandbyTasks(), StreamsTask.Role.STANDBY, revoking);
    restoreTasks(value.revokingActiveTasks(), StreamsTask.Role.ACTIVE, revoking);
  }

  StreamsAssignmentValue toValue() {
    return new StreamsAssignmentValue(
        getEpoch(),
        memberEpochs.getPrevious(),
        isRevoking() ? REVOKING : isAwaitingRelease ? AWAITING_RELEASE : STABLE,
        listTasks(assigned, StreamsTask.Role.ACTIVE),
        listTasks(assigned, StreamsTask.Role.STANDBY),
        listTasks(assigned, StreamsTask.Role.WARMUP),
        listTasks(revoking, StreamsTask.Role.ACTIVE),
        listTasks(revoking, StreamsTask.Role.STANDBY),
        listTasks(revoking, StreamsTask.Role.WARMUP));
  }

  /** Returns the tasks that the member may run: the assigned ones and those to be revoked. */
  SortedMap<StreamsTask, StreamsTask.Role> listHeldTasks() {
    var held = new TreeMap<>(assigned);
    held.putAll(revoking);
    return held;
  }

  int getEpoch() {
    return memberEpochs.getCurrent();
  }

  boolean isRevoking() {
    return !revoking.isEmpty();
  }

  boolean isReconciled(int targetEpoch) {
    return getEpoch() == targetEpoch && !isRevoking() && !isAwaitingRelease;
  }

  /** An earlier epoch is accepted from a member that missed a response and runs nothing else. */
  boolean acceptsEpoch(int claimedEpoch, @Nullable Map<StreamsTask, StreamsTask.Role> owned) {
    return claimedEpoch == getEpoch()
        || (memberEpochs.isAfterMissedResponse(claimedEpoch)
            && owned != null
            && owned.entrySet().stream()
                .allMatch(entry ->
                    entry.getValue() == StreamsTask.Role.ACTIVE
                        ? activeEpochs.containsKey(entry.getKey())
                        : assigned.containsKey(entry.getKey())));
  }

  boolean hasRunSince(StreamsTask task, int claimedEpoch) {
    return activeEpochs.getOrDefault(task, Integer.MAX_VALUE) <= claimedEpoch;
  }

  /**
   * Takes the next step toward {@code target}, and returns whether anything changed. A standby task
   * becomes active in place, so that it keeps its state.
   *
   * @param owned what the member reports that it runs, or null if it did not say
   */
  boolean reconcile(
      int targetEpoch,
      Map<StreamsTask, StreamsTask.Role> target,
      @Nullable Map<StreamsTask, StreamsTask.Role> owned) {
    if (isReconciled(targetEpoch) || mayStillRun(owned)) {
      return false;
    }
    boolean hasChanged = releaseRevoked();
    for (StreamsTask task : List.copyOf(assigned.keySet())) {
      StreamsTask.Role role = requireNonNull(assigned.get(task));
      // A static member can return in a process that already has a copy of its task.
      if (!target.containsKey(task)
          || (role == StreamsTask.Role.ACTIVE && target.get(task) != role)
          || !isFree(task, role)) {
        revoking.put(task, assigned.remove(task));
      }
    }
    if (mayStillRun(owned)) {
      return true;
    }
    hasChanged |= releaseRevoked();
    hasChanged |= memberEpochs.advanceTo(targetEpoch);
    for (Map.Entry<StreamsTask, StreamsTask.Role> entry : target.entrySet()) {
      if (assigned.get(entry.getKey()) != entry.getValue()
          && isFree(entry.getKey(), entry.getValue())) {
        addTask(entry.getKey(), entry.getValue(), getEpoch(), assigned);
        hasChanged = true;
      }
    }
    isAwaitingRelease = !assigned.equals(target);
    return hasChanged;
  }

  /** Keeps a static member's tasks for its next incarnation, under {@code markerEpoch}. */
  void suspend(int markerEpoch) {
    releaseRevoked();
    memberEpochs.reset(markerEpoch, 0);
  }

  void releaseAll() {
    revoking.putAll(assigned);
    assigned.clear();
    releaseRevoked();
  }

  /** A task has one active copy, and one copy in each process, whose members share a directory. */
  private boolean isFree(StreamsTask task, StreamsTask.Role role) {
    return holdersByTask.getOrDefault(task, Set.of()).stream()
        .filter(holder -> !holder.equals(this))
        .noneMatch(holder ->
            (role == StreamsTask.Role.ACTIVE && holder.activeEpochs.containsKey(task))
                || holder.processId.get().equals(processId.get()));
  }

  private boolean mayStillRun(@Nullable Map<StreamsTask, StreamsTask.Role> owned) {
    return isRevoking()
        && (owned == null
            || revoking.entrySet().stream()
                .anyMatch(entry -> owned.get(entry.getKey()) == entry.getValue()));
  }

  private boolean releaseRevoked() {
    boolean wasRevoking = isRevoking();
    for (StreamsTask task : revoking.keySet()) {
      if (assigned.get(task) != StreamsTask.Role.ACTIVE) {
        activeEpochs.remove(task);
      }
      if (!assigned.containsKey(task)) {
        holdersByTask.computeIfPresent(
            task, (_, holders) -> holders.remove(this) && holders.isEmpty() ? null : holders);
      }
    }
    revoking.clear();
    return wasRevoking;
  }

  private void addTask(
      StreamsTask task,
      StreamsTask.Role role,
      int assignmentEpoch,
      Map<StreamsTask, StreamsTask.Role> roles) {
    roles.put(task, role);
    holdersByTask.computeIfAbsent(task, _ -> new HashSet<>(2)).add(this);
    if (role == StreamsTask.Role.ACTIVE) {
      activeEpochs.put(task, assignmentEpoch);
    }
  }

  private void restoreTasks(
      List<StreamsAssignmentValue.Tasks> stored,
      StreamsTask.Role role,
      Map<StreamsTask, StreamsTask.Role> roles) {
    for (StreamsAssignmentValue.Tasks tasks : stored) {
      int[] epochs = tasks.assignmentEpochs();
      for (int index = 0; index < tasks.partitions().length; index++) {
        addTask(
            new StreamsTask(tasks.subtopologyId(), tasks.partitions()[index]),
            role,
            epochs == null || index >= epochs.length ? getEpoch() : epochs[index],
            roles);
      }
    }
  }

  private List<StreamsAssignmentValue.Tasks> listTasks(
      SortedMap<StreamsTask, StreamsTask.Role> roles, StreamsTask.Role role) {
    return StreamsTask.listIds(roles, role).stream()
        .map(ids ->
            new StreamsAssignmentValue.Tasks(
                ids.subtopologyId(),
                ids.partitions(),
                role == StreamsTask.Role.ACTIVE
                    ? Arrays.stream(ids.partitions())
                        .map(partition ->
                            activeEpochs.getOrDefault(
                                new StreamsTask(ids.subtopologyId(), partition), getEpoch()))
                        .toArray()
                    : null))
        .toList();
  }
}
