package io.towline.coordinator.streams;

import io.towline.protocol.message.streams.TaskAssignment;
import io.towline.protocol.message.streams.TaskIds;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/** One partition of the sources of one subtopology. */
record StreamsTask(String subtopologyId, int partition) implements Comparable<StreamsTask> {
  /** How a member runs a task. Towline assigns no warm-up task, but stock may have. */
  enum Role {
    ACTIVE,
    STANDBY,
    WARMUP
  }

  static SortedMap<StreamsTask, Role> flatten(TaskAssignment assignment) {
    var roles = new TreeMap<StreamsTask, Role>();
    BiConsumer<List<TaskIds>, Role> adder =
        (tasks, role) ->
            tasks.forEach(ids ->
                Arrays.stream(ids.partitions())
                    .forEach(partition ->
                        roles.put(new StreamsTask(ids.subtopologyId(), partition), role)));
    adder.accept(assignment.warmupTasks(), Role.WARMUP);
    adder.accept(assignment.standbyTasks(), Role.STANDBY);
    adder.accept(assignment.activeTasks(), Role.ACTIVE);
    return roles;
  }

  static TaskAssignment groupByRole(SortedMap<StreamsTask, Role> roles) {
    return new TaskAssignment(
        listIds(roles, Role.ACTIVE), listIds(roles, Role.STANDBY), listIds(roles, Role.WARMUP));
  }

  static List<TaskIds> listIds(SortedMap<StreamsTask, Role> roles, Role role) {
    return roles.keySet().stream()
        .filter(task -> roles.get(task) == role)
        .collect(
            Collectors.groupingBy(StreamsTask::subtopologyId, TreeMap::new, Collectors.toList()))
        .entrySet()
        .stream()
        .map(entry ->
            new TaskIds(
                entry.getKey(),
                entry.getValue().stream().mapToInt(StreamsTask::partition).toArray()))
        .toList();
  }

  @Override
  public int compareTo(StreamsTask other) {
    int order = subtopologyId.compareTo(other.subtopologyId);
    return order != 0 ? order : Integer.compare(partition, other.partition);
  }
}
