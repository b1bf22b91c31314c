package io.towline.coordinator.streams;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Where the state of each task is. The members of a process share its state directory. */
final class FormerHosts {
  private static final long ACTIVE_OFFSET = Long.MAX_VALUE;

  /** Reports are not stored, so a standby copy without one counts as caught up. */
  private static final long UNREPORTED_STANDBY_OFFSET = ACTIVE_OFFSET - 1;

  private final Map<String, List<StreamsMember>> membersByProcess = new HashMap<>();

  /** By task and process id, the offset of that process's state. */
  private final Map<StreamsTask, Map<String, Long>> stateOffsets = new HashMap<>();

  FormerHosts(List<StreamsMember> members) {
    for (StreamsMember member : members) {
      membersByProcess.computeIfAbsent(member.getProcessId(), _ -> new ArrayList<>()).add(member);
      member.taskOffsets.forEach(report ->
          getOffsets(new StreamsTask(report.subtopologyId(), report.partition()))
              .merge(
                  member.getProcessId(),
                  Math.min(report.offset(), UNREPORTED_STANDBY_OFFSET),
                  Math::max));
    }
    for (StreamsMember member : members) {
      member.target.forEach((task, role) -> {
        if (role == StreamsTask.Role.ACTIVE) {
          getOffsets(task).put(member.getProcessId(), ACTIVE_OFFSET);
        } else {
          getOffsets(task).putIfAbsent(member.getProcessId(), UNREPORTED_STANDBY_OFFSET);
        }
      });
    }
  }

  /**
   * Returns the members whose process has state of {@code task}, the most recent state first. In a
   * process, the member with {@code task} in its target comes first.
   */
  List<StreamsMember> listHosts(StreamsTask task) {
    return stateOffsets.getOrDefault(task, Map.of()).entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .flatMap(entry ->
            membersByProcess.getOrDefault(entry.getKey(), List.of()).stream()
                .sorted(Comparator.comparing(member -> !member.target.containsKey(task))))
        .toList();
  }

  private Map<String, Long> getOffsets(StreamsTask task) {
    return stateOffsets.computeIfAbsent(task, _ -> new LinkedHashMap<>());
  }
}
