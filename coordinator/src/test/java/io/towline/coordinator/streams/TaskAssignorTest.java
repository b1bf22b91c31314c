package io.towline.coordinator.streams;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.coordinator.record.StreamsMemberValueBuilder;
import io.towline.coordinator.shard.Timers;
import io.towline.protocol.message.streams.TaskOffset;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TaskAssignorTest {
  private static final List<StreamsTask> TASKS =
      IntStream.range(0, 2).mapToObj(partition -> new StreamsTask("0", partition)).toList();

  @Test
  void givesEachTaskToTheProcessWithItsMostRecentState() {
    StreamsMember first = createMember("a", "one");
    StreamsMember second = createMember("b", "two");
    first.taskOffsets = List.of(new TaskOffset("0", 0, 10), new TaskOffset("0", 1, 900));
    second.taskOffsets = List.of(new TaskOffset("0", 0, 900), new TaskOffset("0", 1, 10));

    var targets = TaskAssignor.assignTasks(List.of(first, second), TASKS, TASKS, 0, List.of());

    assertThat(targets.get(first)).containsOnlyKeys(TASKS.getLast());
    assertThat(targets.get(second)).containsOnlyKeys(TASKS.getFirst());
  }

  @Test
  void movesATaskWithinItsProcessBeforeItMovesItToAnother() {
    StreamsMember overloaded = createMember("a", "one");
    StreamsMember stranger = createMember("b", "two");
    StreamsMember sibling = createMember("c", "one");
    TASKS.forEach(task -> overloaded.target.put(task, StreamsTask.Role.ACTIVE));

    var targets =
        TaskAssignor.assignTasks(
            List.of(overloaded, stranger, sibling), TASKS, TASKS, 0, List.of());

    assertThat(targets.get(overloaded)).containsOnlyKeys(TASKS.getFirst());
    assertThat(targets.get(sibling)).containsOnlyKeys(TASKS.getLast());
  }

  private static StreamsMember createMember(String id, String processId) {
    var member = new StreamsMember(id, new HashMap<>(), new Timers(() -> 0), (_, _) -> {});
    member.description =
        new StreamsMemberValueBuilder(StreamsMember.NO_DESCRIPTION).setProcessId(processId).build();
    return member;
  }
}
