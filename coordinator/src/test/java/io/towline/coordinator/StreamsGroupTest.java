package io.towline.coordinator;

import static io.towline.coordinator.CoordinatorHarness.GROUP;
import static io.towline.coordinator.CoordinatorHarness.PARTITION_COUNT;
import static io.towline.coordinator.CoordinatorHarness.TOPIC;
import static io.towline.coordinator.CoordinatorHarness.getError;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.coordinator.shard.RequestOrder;
import io.towline.coordinator.streams.StreamsGroups;
import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.streams.InternalTopic;
import io.towline.protocol.message.streams.StreamsGroupDescribeResponse;
import io.towline.protocol.message.streams.StreamsGroupHeartbeatRequestBuilder;
import io.towline.protocol.message.streams.StreamsGroupHeartbeatResponse;
import io.towline.protocol.message.streams.StreamsGroupHeartbeatResponse.Status;
import io.towline.protocol.message.streams.TaskAssignment;
import io.towline.protocol.message.streams.TaskIds;
import io.towline.protocol.message.streams.Topology;
import io.towline.protocol.message.streams.UserEndpoint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StreamsGroupTest {
  private static final Topology TOPOLOGY =
      new Topology(
          0,
          List.of(
              new Topology.Subtopology(
                  "0",
                  List.of(TOPIC),
                  List.of(),
                  List.of(),
                  List.of("shuffle"),
                  List.of(),
                  List.of()),
              new Topology.Subtopology(
                  "1",
                  List.of(),
                  List.of(),
                  List.of(createTopic("changelog")),
                  List.of(),
                  List.of(createTopic("shuffle")),
                  List.of())));

  private final CoordinatorHarness harness =
      new CoordinatorHarness(
          "group.streams.initial.rebalance.delay.ms=0",
          "group.streams.assignment.interval.ms=0",
          "group.streams.num.standby.replicas=1");

  /** A client's thread, which runs the tasks of the last response that it has applied. */
  private final class Member {
    final String id;
    final String processId;
    String instanceId;
    int epoch;
    TaskAssignment running = new TaskAssignment(List.of(), List.of(), List.of());

    Member(String id, String processId) {
      this.id = id;
      this.processId = processId;
    }

    StreamsGroupHeartbeatRequestBuilder createRequest() {
      return new StreamsGroupHeartbeatRequestBuilder()
          .setGroupId(GROUP)
          .setMemberId(id)
          .setInstanceId(instanceId)
          .setMemberEpoch(epoch)
          .setProcessId(processId)
          .setRebalanceTimeoutMs(10_000)
          .setUserEndpoint(new UserEndpoint(processId, 80))
          .setTopology(epoch == 0 ? TOPOLOGY : null)
          .setActiveTasks(running.activeTasks())
          .setStandbyTasks(running.standbyTasks())
          .setWarmupTasks(List.of());
    }

    void sendHeartbeat(boolean losesResponse) {
      var result = send(createRequest());
      if (getError(result) != ErrorCode.NONE) {
        epoch = 0;
        running = new TaskAssignment(List.of(), List.of(), List.of());
      } else if (!losesResponse) {
        StreamsGroupHeartbeatResponse response = result.join().response();
        epoch = response.memberEpoch();
        running =
            response.activeTasks() == null
                ? running
                : new TaskAssignment(response.activeTasks(), response.standbyTasks(), List.of());
      }
    }
  }

  @Test
  void assignsNothingUntilItsInternalTopicsExistWithTheDerivedCounts() {
    var member = new Member("first", "process");
    StreamsGroups.Heartbeat heartbeat = send(member.createRequest()).join();
    assertThat(heartbeat.missingTopics())
        .map(topic -> topic.name() + ":" + topic.numPartitions())
        .containsExactly("changelog:" + PARTITION_COUNT, "shuffle:" + PARTITION_COUNT);
    assertThat(heartbeat.response().status())
        .map(Status::statusCode)
        .containsExactly(Status.MISSING_INTERNAL_TOPICS);

    harness.createTopic("changelog", new Uuid(7, 1), PARTITION_COUNT + 1);

    heartbeat = send(member.createRequest()).join();
    assertThat(heartbeat.response().status())
        .map(Status::statusCode)
        .containsExactly(Status.INCORRECTLY_PARTITIONED_TOPICS);
    assertThat(heartbeat.response().activeTasks()).isEmpty();
    assertThat(heartbeat.missingTopics()).isEmpty();
    assertThat(describeGroup().groupState()).isEqualTo("NotReady");
  }

  /** T-464: the second lost response replaced the only earlier epoch that was accepted. */
  @Test
  void acceptsAMemberThatHasMissedSeveralResponses() {
    var member = new Member("first", "process");
    member.sendHeartbeat(false);
    for (int index = 0; index < 3; index++) {
      new Member("other-" + index, "process").sendHeartbeat(false);

      assertThat(send(member.createRequest()).join().response().memberEpoch())
          .isGreaterThan(member.epoch + index);
    }
  }

  @Test
  void refusesALoopAndAChangedTopology() {
    var member = new Member("first", "process");
    var loop =
        new Topology.Subtopology(
            "0",
            List.of(),
            List.of(),
            List.of(),
            List.of("shuffle"),
            List.of(createTopic("shuffle")),
            List.of());
    assertThat(getError(send(member.createRequest().setTopology(new Topology(0, List.of(loop))))))
        .isEqualTo(ErrorCode.STREAMS_INVALID_TOPOLOGY);

    assertThat(send(member.createRequest())).isCompleted();
    harness.failOver();

    assertThat(
            getError(
                send(
                    member
                        .createRequest()
                        .setTopology(new Topology(0, TOPOLOGY.subtopologies().reversed())))))
        .isEqualTo(ErrorCode.NONE);
    assertThat(
            getError(
                send(
                    member
                        .createRequest()
                        .setTopology(new Topology(0, TOPOLOGY.subtopologies().subList(0, 1))))))
        .isEqualTo(ErrorCode.INVALID_REQUEST);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void runsNoTaskTwiceAndConvergesThroughLostResponsesAndFailovers(int seed) {
    createInternalTopics();
    var random = new Random(seed);
    var members = new ArrayList<Member>();
    for (int step = 0; step < 2_000; step++) {
      int action = random.nextInt(60);
      if (members.size() < 2 || (action == 0 && members.size() < 6)) {
        members.add(new Member("member-" + step, "process-" + random.nextInt(3)));
      } else if (action == 1) {
        var _ =
            send(
                members
                    .remove(random.nextInt(members.size()))
                    .createRequest()
                    .setTopology(null)
                    .setMemberEpoch(-1));
      } else if (action == 2) {
        harness.failOver();
      } else {
        members.get(random.nextInt(members.size())).sendHeartbeat(random.nextInt(8) == 0);
      }
      assertThat(members.stream().flatMap(member -> listNames(member.running.activeTasks())))
          .doesNotHaveDuplicates();
      assertThat(
              members.stream()
                  .flatMap(member ->
                      Stream.concat(
                              listNames(member.running.activeTasks()),
                              listNames(member.running.standbyTasks()))
                          .map(task -> member.processId + task)))
          .doesNotHaveDuplicates();
    }

    converge(members);

    var activeCounts =
        members.stream()
            .mapToLong(member -> listNames(member.running.activeTasks()).count())
            .summaryStatistics();
    assertThat(activeCounts.getSum()).isEqualTo(2L * PARTITION_COUNT);
    assertThat(activeCounts.getMax() - activeCounts.getMin()).isLessThanOrEqualTo(1);
    boolean hasTwoProcesses =
        members.stream().map(member -> member.processId).distinct().count() > 1;
    assertThat(members.stream().flatMap(member -> listNames(member.running.standbyTasks())))
        .hasSize(hasTwoProcesses ? PARTITION_COUNT : 0);
  }

  @Test
  void acceptsAnOlderEpochOnlyForATaskThatHasNotMoved() {
    createInternalTopics();
    var first = new Member("first", "one");
    converge(List.of(first));
    int formerEpoch = first.epoch;
    converge(List.of(first, new Member("second", "two")));
    harness.failOver();

    List<String> keptTasks = listNames(first.running.activeTasks()).toList();
    assertThat(keptTasks).hasSize(PARTITION_COUNT);
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      assertThat(getError(harness.commit("first", formerEpoch, partition, 1)))
          .isEqualTo(
              keptTasks.contains("0_" + partition) ? ErrorCode.NONE : ErrorCode.STALE_MEMBER_EPOCH);
    }
    assertThat(send(first.createRequest()).join().response().partitionsByUserEndpoint())
        .map(entry -> entry.userEndpoint().host())
        .containsExactly("one", "two");
  }

  @Test
  void keepsTheTasksOfAStaticMemberAndPassesOnAShutdown() {
    createInternalTopics();
    var first = new Member("first", "one");
    first.epoch =
        send(first.createRequest().setInstanceId("instance")).join().response().memberEpoch();
    var next = new Member("next", "one");
    assertThat(getError(send(next.createRequest().setInstanceId("instance"))))
        .isEqualTo(ErrorCode.UNRELEASED_INSTANCE_ID);

    assertThat(
            send(
                first
                    .createRequest()
                    .setInstanceId("instance")
                    .setMemberEpoch(-2)
                    .setShutdownApplication(true)))
        .isCompleted();

    StreamsGroupHeartbeatResponse response =
        send(next.createRequest().setInstanceId("instance")).join().response();
    assertThat(response.memberEpoch()).isEqualTo(first.epoch);
    assertThat(listNames(response.activeTasks())).hasSize(2 * PARTITION_COUNT);
    assertThat(response.status())
        .map(Status::statusCode)
        .containsExactly(Status.SHUTDOWN_APPLICATION);
  }

  @Test
  void takesOverTheOffsetsOfAnEmptyClassicGroupAndExpiresWithThem() {
    createInternalTopics();
    assertThat(harness.commit("", -1, 0, 42)).isCompleted();
    converge(List.of(new Member("first", "one")));
    harness.failOver();
    assertThat(describeGroup().members()).hasSize(1);
    assertThat(harness.fetchOffset()).isCompletedWithValue(42L);

    harness.advance(8 * 86_400_000L);
    harness.failOver();

    assertThat(harness.run(GroupShard::listGroups).join()).isEmpty();
  }

  @Test
  void refusesAHeartbeatThatItsRetryHasOvertaken() {
    var abandoned = harness.openHeartbeatConnection(ApiKey.STREAMS_GROUP_HEARTBEAT);
    var current = harness.openHeartbeatConnection(ApiKey.STREAMS_GROUP_HEARTBEAT);
    var join = new Member("first", "one").createRequest().build();
    assertThat(
            harness.run(shard ->
                shard
                    .getStreamsGroups()
                    .handleHeartbeatInOrder(join, CoordinatorHarness.createClient(1), current)))
        .isCompleted();

    assertThat(harness.run(shard -> shard.getStreamsGroups().checkHeartbeatOrder(join, abandoned)))
        .isCompletedWithValue(RequestOrder.Decision.REFUSE);
    assertThat(harness.run(shard -> shard.getStreamsGroups().checkHeartbeatOrder(join, current)))
        .isCompletedWithValue(RequestOrder.Decision.ADMIT);
  }

  @Test
  void runsNoTaskTwiceInAStaticInstanceThatRestartsWithAnotherProcessId() {
    createInternalTopics();
    List<Member> former = List.of(joinStatically("a", "former"), joinStatically("b", "former"));
    converge(former);
    for (Member member : former) {
      assertThat(send(member.createRequest().setMemberEpoch(-2))).isCompleted();
    }

    Member first = joinStatically("a", "next");
    first.sendHeartbeat(/* losesResponse= */ false);
    Member second = joinStatically("b", "next");

    List<String> standbyTasks = listNames(first.running.standbyTasks()).toList();
    assertThat(standbyTasks).isNotEmpty();
    assertThat(listNames(second.running.activeTasks())).noneMatch(standbyTasks::contains);
    converge(List.of(first, second));
    assertThat(listNames(second.running.activeTasks()))
        .containsExactlyElementsOf(listNames(former.getLast().running.activeTasks()).toList());
    assertThat(first.running.standbyTasks()).isEmpty();
  }

  @Test
  void describesTheTasksThatAwaitRevocation() {
    createInternalTopics();
    var first = new Member("first", "one");
    converge(List.of(first));
    new Member("second", "two").sendHeartbeat(/* losesResponse= */ false);
    first.sendHeartbeat(/* losesResponse= */ true);
    assertThat(listNames(first.running.activeTasks())).hasSize(2 * PARTITION_COUNT);

    long describedCount =
        describeGroup().members().stream()
            .flatMap(member -> listNames(member.assignment().activeTasks()))
            .count();

    assertThat(describedCount).isEqualTo(2L * PARTITION_COUNT);
  }

  private Member joinStatically(String instanceId, String processId) {
    var member = new Member(processId + "-" + instanceId, processId);
    member.instanceId = instanceId;
    member.sendHeartbeat(/* losesResponse= */ false);
    assertThat(member.epoch).isPositive();
    return member;
  }

  private void converge(List<Member> members) {
    for (int round = 0; round < 6; round++) {
      members.forEach(member -> member.sendHeartbeat(/* losesResponse= */ false));
    }
    assertThat(describeGroup().groupState()).isEqualTo("Stable");
  }

  private void createInternalTopics() {
    harness.createTopic("changelog", new Uuid(7, 1), PARTITION_COUNT);
    harness.createTopic("shuffle", new Uuid(7, 2), PARTITION_COUNT);
  }

  private StreamsGroupDescribeResponse.Group describeGroup() {
    return harness.run(shard -> shard.getStreamsGroups().describeGroup(GROUP)).join();
  }

  private CompletableFuture<StreamsGroups.Heartbeat> send(
      StreamsGroupHeartbeatRequestBuilder request) {
    return harness.run(shard ->
        shard
            .getStreamsGroups()
            .handleHeartbeat(request.build(), CoordinatorHarness.createClient(1)));
  }

  private static Stream<String> listNames(List<TaskIds> tasks) {
    return tasks.stream()
        .flatMap(ids ->
            Arrays.stream(ids.partitions())
                .mapToObj(partition -> ids.subtopologyId() + "_" + partition));
  }

  private static InternalTopic createTopic(String name) {
    return new InternalTopic(name, 0, (short) 0, List.of());
  }
}
