package io.towline.coordinator.streams;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Gives all members equal numbers of active tasks, and moves as few as that allows. A task that
 * moves goes where its state is, if there is room. No process gets two copies of a task.
 */
final class TaskAssignor {
  private final List<StreamsMember> members;
  private final Map<StreamsMember, SortedMap<StreamsTask, StreamsTask.Role>> targets =
      new HashMap<>();
  private final Map<StreamsTask, List<StreamsMember>> copies = new HashMap<>();

  private final FormerHosts formerHosts;

  private TaskAssignor(List<StreamsMember> members) {
    this.members = members;
    members.forEach(member -> targets.put(member, new TreeMap<>()));
    formerHosts = new FormerHosts(members);
  }

  /** Copies of a task avoid members with an equal value of any of {@code spreadTags}. */
  static Map<StreamsMember, SortedMap<StreamsTask, StreamsTask.Role>> assignTasks(
      List<StreamsMember> members,
      List<StreamsTask> tasks,
      List<StreamsTask> statefulTasks,
      int standbyCount,
      List<String> spreadTags) {
    var assignor = new TaskAssignor(members);
    if (!members.isEmpty()) {
      assignor.assignActiveTasks(tasks);
      long processCount = members.stream().map(StreamsMember::getProcessId).distinct().count();
      for (int copyCount = 1; copyCount <= standbyCount && copyCount < processCount; copyCount++) {
        int maxLoad = Math.ceilDiv(tasks.size() + copyCount * statefulTasks.size(), members.size());
        assignor.addStandbyCopies(statefulTasks, maxLoad, spreadTags);
      }
    }
    return assignor.targets;
  }

  private void assignActiveTasks(List<StreamsTask> tasks) {
    int minLoad = tasks.size() / members.size();
    int extraCount = tasks.size() % members.size();
    // Partitions before subtopologies, so that a member keeps some tasks of each subtopology.
    var unassigned =
        new LinkedHashSet<>(
            tasks.stream().sorted(Comparator.comparingInt(StreamsTask::partition)).toList());
    for (boolean onlyActive : List.of(true, false)) {
      for (StreamsTask task : List.copyOf(unassigned)) {
        for (StreamsMember host : formerHosts.listHosts(task)) {
          int load = getLoad(host);
          if ((!onlyActive || host.target.get(task) == StreamsTask.Role.ACTIVE)
              && (load < minLoad || (load == minLoad && extraCount > 0))) {
            extraCount -= load == minLoad ? 1 : 0;
            addCopy(host, task, StreamsTask.Role.ACTIVE);
            unassigned.remove(task);
            break;
          }
        }
      }
    }
    var queue =
        new PriorityQueue<>(
            Comparator.comparingInt(this::getLoad).thenComparing(StreamsMember::getId));
    queue.addAll(members);
    for (StreamsTask task : new TreeSet<>(unassigned)) {
      StreamsMember member = queue.remove();
      addCopy(member, task, StreamsTask.Role.ACTIVE);
      queue.add(member);
    }
  }

  private void addStandbyCopies(List<StreamsTask> tasks, int maxLoad, List<String> spreadTags) {
    var byLoad =
        new TreeSet<>(Comparator.comparingInt(this::getLoad).thenComparing(StreamsMember::getId));
    byLoad.addAll(members);
    var unassigned = new LinkedHashSet<>(tasks);
    for (boolean onlyFormer : List.of(true, false)) {
      for (StreamsTask task : List.copyOf(unassigned)) {
        Predicate<StreamsMember> isAllowed =
            member ->
                getCopies(task).stream()
                    .noneMatch(copy -> copy.getProcessId().equals(member.getProcessId()));
        Predicate<StreamsMember> isSpread =
            isAllowed.and(member ->
                member.description.clientTags().stream()
                    .filter(tag -> spreadTags.contains(tag.key()))
                    .noneMatch(tag ->
                        getCopies(task).stream()
                            .anyMatch(copy -> copy.description.clientTags().contains(tag))));
        Optional<StreamsMember> host =
            onlyFormer
                ? formerHosts.listHosts(task).stream()
                    .filter(isSpread)
                    .filter(member -> getLoad(member) < maxLoad)
                    .findFirst()
                : byLoad.stream()
                    .filter(isSpread)
                    .findFirst()
                    .or(() -> byLoad.stream().filter(isAllowed).findFirst());
        host.ifPresent(member -> {
          byLoad.remove(member);
          addCopy(member, task, StreamsTask.Role.STANDBY);
          byLoad.add(member);
          unassigned.remove(task);
        });
      }
    }
  }

  private void addCopy(StreamsMember member, StreamsTask task, StreamsTask.Role role) {
    requireNonNull(targets.get(member)).put(task, role);
    getCopies(task).add(member);
  }

  private List<StreamsMember> getCopies(StreamsTask task) {
    return copies.computeIfAbsent(task, _ -> new ArrayList<>());
  }

  private int getLoad(StreamsMember member) {
    return requireNonNull(targets.get(member)).size();
  }
}
