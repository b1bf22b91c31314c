package io.towline.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.coordinator.streams.StreamsGroups;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.streams.InternalTopic;
import io.towline.protocol.message.streams.StreamsGroupHeartbeatRequestBuilder;
import io.towline.protocol.message.streams.StreamsGroupHeartbeatResponse.Status;
import io.towline.protocol.message.streams.Topology;
import io.towline.protocol.message.streams.Topology.CopartitionGroup;
import io.towline.protocol.message.streams.Topology.Subtopology;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The internal topics and the topologies that a streams group accepts (T-680, T-682). */
class StreamsTopologyTest {
  private static final List<Short> BOTH_INDEXES = List.of((short) 0, (short) 1);

  private final CoordinatorHarness harness =
      new CoordinatorHarness(
          "group.streams.initial.rebalance.delay.ms=0", "group.streams.assignment.interval.ms=0");
  private int topicCount;

  @Test
  void acceptsTheCountOfStockIfAWriterIdSortsAfterItsReaderId() {
    createTopics(4, "clicks", "regrouped");
    createTopics(2, "table", "rekeyed");
    var join =
        new Subtopology(
            "10",
            List.of("table"),
            List.of(),
            List.of(),
            List.of("regrouped"),
            List.of(createInternalTopic("rekeyed", 0)),
            List.of(new CopartitionGroup(List.of((short) 0), List.of(), List.of((short) 0))));

    List<String> problems =
        listProblems(
            createWriter("3", "clicks", "rekeyed"), join, createReader("11", "regrouped", 0));

    assertThat(problems).isEmpty();
  }

  @Test
  void acceptsTheCountOfStockForAJoinBesideAFixedRepartitionTopic() {
    createTopics(2, "requests", "payments");
    createTopics(6, "left", "right", "fixed");

    List<String> problems =
        listProblems(
            createWriter("0", "requests", "left", "fixed"),
            createWriter("1", "payments", "right"),
            createJoin(BOTH_INDEXES),
            createReader("3", "fixed", 6));

    assertThat(problems).isEmpty();
  }

  @Test
  void keepsTheCountOfAJoinWhoseSourceHasGrown() {
    createTopics(4, "requests");
    createTopics(2, "payments", "left", "right");

    List<String> problems = listProblems(createJoinTopology(BOTH_INDEXES));

    assertThat(problems).isEmpty();
  }

  @Test
  void acceptsCopartitionIndexesInAnotherOrder() {
    createTopics(2, "requests", "payments", "left", "right");
    assertThat(listProblems(createJoinTopology(BOTH_INDEXES))).isEmpty();
    assertThat(joinGroup("second", createJoinTopology(BOTH_INDEXES))).isCompleted();

    ErrorCode error =
        CoordinatorHarness.getError(
            joinGroup("third", createJoinTopology(BOTH_INDEXES.reversed())));

    assertThat(error).isEqualTo(ErrorCode.NONE);
  }

  private void createTopics(int partitionCount, String... names) {
    for (String name : names) {
      harness.createTopic(name, new Uuid(7, ++topicCount), partitionCount);
    }
  }

  private List<String> listProblems(Subtopology... subtopologies) {
    return Stream.ofNullable(joinGroup("first", subtopologies).resultNow().response().status())
        .flatMap(List::stream)
        .map(Status::statusDetail)
        .toList();
  }

  private CompletableFuture<StreamsGroups.Heartbeat> joinGroup(
      String memberId, Subtopology... subtopologies) {
    var request =
        new StreamsGroupHeartbeatRequestBuilder()
            .setGroupId(CoordinatorHarness.GROUP)
            .setMemberId(memberId)
            .setProcessId(memberId)
            .setRebalanceTimeoutMs(10_000)
            .setTopology(new Topology(0, List.of(subtopologies)))
            .setActiveTasks(List.of())
            .setStandbyTasks(List.of())
            .setWarmupTasks(List.of())
            .build();
    return harness.run(shard ->
        shard.getStreamsGroups().handleHeartbeat(request, CoordinatorHarness.createClient(1)));
  }

  private static Subtopology[] createJoinTopology(List<Short> copartitionIndexes) {
    return new Subtopology[] {
      createWriter("0", "requests", "left"),
      createWriter("1", "payments", "right"),
      createJoin(copartitionIndexes)
    };
  }

  private static Subtopology createJoin(List<Short> copartitionIndexes) {
    return new Subtopology(
        "2",
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(createInternalTopic("left", 0), createInternalTopic("right", 0)),
        List.of(new CopartitionGroup(List.of(), List.of(), copartitionIndexes)));
  }

  private static Subtopology createWriter(String id, String source, String... sinks) {
    return new Subtopology(
        id, List.of(source), List.of(), List.of(), List.of(sinks), List.of(), List.of());
  }

  private static Subtopology createReader(String id, String source, int fixedCount) {
    List<InternalTopic> sources = List.of(createInternalTopic(source, fixedCount));
    return new Subtopology(id, List.of(), List.of(), List.of(), List.of(), sources, List.of());
  }

  private static InternalTopic createInternalTopic(String name, int fixedCount) {
    return new InternalTopic(name, fixedCount, (short) 0, List.of());
  }
}
