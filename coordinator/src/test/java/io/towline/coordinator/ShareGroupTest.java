package io.towline.coordinator;

import static io.towline.coordinator.CoordinatorHarness.GROUP;
import static io.towline.coordinator.CoordinatorHarness.PARTITION_COUNT;
import static io.towline.coordinator.CoordinatorHarness.TOPIC;
import static io.towline.coordinator.CoordinatorHarness.TOPIC_ID;
import static io.towline.coordinator.CoordinatorHarness.getError;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.coordinator.record.ShareKey;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.share.ShareGroupHeartbeatRequest;
import io.towline.protocol.message.share.ShareGroupHeartbeatResponse;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShareGroupTest {
  private final CoordinatorHarness harness = new CoordinatorHarness("group.share.max.size=20");

  @Test
  void recordsAnInitializationBeforeItIsSentAndAssignsOnlyAfterIt() {
    harness.holdAppends();
    var join = join("first");
    assertThat(harness.shareStates.takeCalls()).isEmpty();
    harness.releaseAppends(ErrorCode.NONE);
    assertThat(listPartitions(join)).isEmpty();

    List<ScriptedShareStates.Call> calls = harness.shareStates.takeCalls();
    calls.getFirst().complete(ErrorCode.COORDINATOR_NOT_AVAILABLE);
    calls.forEach(call -> call.complete(ErrorCode.NONE));
    harness.advance(0);
    harness.failOver();
    assertThat(listPartitions(join("first"))).isEmpty();

    assertThat(completeCalls())
        .hasSize(PARTITION_COUNT)
        .allMatch(
            call -> call.startOffset() == -1 && call.stateEpoch() > calls.getFirst().stateEpoch());
    assertThat(listPartitions(join("first"))).hasSize(PARTITION_COUNT);
  }

  @Test
  void givesEachMemberAPartitionAndEachPartitionAMember() {
    assertThat(join("member-0")).isCompleted();
    completeCalls();
    for (int memberCount = 1; memberCount <= 20; memberCount++) {
      assertThat(join("member-" + (memberCount - 1))).isCompleted();
      harness.failOver();
      List<List<Integer>> assignments =
          IntStream.range(0, memberCount)
              .mapToObj(index -> listPartitions(join("member-" + index)))
              .toList();

      assertThat(assignments).allMatch(partitions -> !partitions.isEmpty());
      assertThat(assignments.stream().flatMap(List::stream))
          .hasSize(Math.max(memberCount, PARTITION_COUNT))
          .containsAll(IntStream.range(0, PARTITION_COUNT).boxed().toList());
    }
    assertThat(getError(join("excess"))).isEqualTo(ErrorCode.GROUP_MAX_SIZE_REACHED);
  }

  @Test
  void keepsAnEmptyGroupUntilAllItsStateIsDeleted() {
    assertThat(join("first")).isCompleted();
    completeCalls();
    harness.advance(30 * 86_400_000L);

    var failed = harness.runDeferred(shard -> shard.deleteGroupWithState(GROUP));
    harness.shareStates.takeCalls().forEach(call -> call.complete(ErrorCode.NOT_COORDINATOR));
    harness.advance(0);
    assertThat(failed).isCompletedWithValue(ErrorCode.COORDINATOR_NOT_AVAILABLE);
    harness.failOver();
    var deletion = harness.runDeferred(shard -> shard.deleteGroupWithState(GROUP));

    assertThat(completeCalls()).hasSize(PARTITION_COUNT);
    assertThat(deletion).isCompletedWithValue(ErrorCode.NONE);
    harness.failOver();
    assertThat(harness.run(GroupShard::listGroups).join()).isEmpty();
  }

  @Test
  void admitsNoMemberDuringAReset() {
    var reset =
        harness.runDeferred(shard ->
            shard
                .getShareGroups()
                .alterOffsets(GROUP, Map.of(new ShareKey(GROUP, TOPIC_ID, 0), 5L)));
    assertThat(getError(join("first"))).isEqualTo(ErrorCode.COORDINATOR_LOAD_IN_PROGRESS);

    completeCalls();

    assertThat(reset).isCompleted();
    assertThat(listPartitions(join("first"))).containsExactly(0);
    assertThat(completeCalls())
        .hasSize(PARTITION_COUNT - 1)
        .allMatch(call -> call.startOffset() == 0);
  }

  private List<ScriptedShareStates.Call> completeCalls() {
    List<ScriptedShareStates.Call> calls = harness.shareStates.takeCalls();
    calls.forEach(call -> call.complete(ErrorCode.NONE));
    harness.advance(0);
    return calls;
  }

  private CompletableFuture<ShareGroupHeartbeatResponse> join(String memberId) {
    var request = new ShareGroupHeartbeatRequest(GROUP, memberId, 0, null, List.of(TOPIC));
    return harness.run(shard ->
        shard.getShareGroups().handleHeartbeat(request, CoordinatorHarness.createClient(1)));
  }

  private static List<Integer> listPartitions(
      CompletableFuture<ShareGroupHeartbeatResponse> response) {
    return response.resultNow().assignment().topicPartitions().stream()
        .flatMapToInt(topic -> Arrays.stream(topic.partitions()))
        .boxed()
        .toList();
  }
}
