package io.towline.coordinator;

import static io.towline.coordinator.CoordinatorHarness.GROUP;
import static io.towline.coordinator.CoordinatorHarness.PARTITION_COUNT;
import static io.towline.coordinator.CoordinatorHarness.TOPIC;
import static io.towline.coordinator.CoordinatorHarness.TOPIC_ID;
import static io.towline.coordinator.CoordinatorHarness.getError;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.coordinator.record.GroupKey;
import io.towline.coordinator.record.RecordType;
import io.towline.coordinator.record.ShareKey;
import io.towline.coordinator.shard.RequestOrder;
import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.share.ShareGroupHeartbeatRequest;
import io.towline.protocol.message.share.ShareGroupHeartbeatResponse;
import io.towline.protocol.record.RecordCursor;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    var reset = reset();
    assertThat(getError(join("first"))).isEqualTo(ErrorCode.COORDINATOR_LOAD_IN_PROGRESS);

    completeCalls();

    assertThat(reset).isCompleted();
    assertThat(listPartitions(join("first"))).containsExactly(0);
    assertThat(completeCalls())
        .hasSize(PARTITION_COUNT - 1)
        .allMatch(call -> call.startOffset() == 0);
  }

  @Test
  void givesARecreatedGroupHigherStateEpochs() {
    int formerEpoch = 0;
    for (int resetCount = 0; resetCount < 3; resetCount++) {
      assertThat(reset()).isNotDone();
      formerEpoch = completeCalls().getFirst().stateEpoch();
    }
    var deletion = harness.runDeferred(shard -> shard.deleteGroupWithState(GROUP));
    completeCalls();
    assertThat(deletion).isCompletedWithValue(ErrorCode.NONE);
    harness.failOver();

    assertThat(reset()).isNotDone();

    assertThat(completeCalls().getFirst().stateEpoch()).isGreaterThan(formerEpoch);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restartsAMissingStateAtOffsetZero(boolean isLoadedAgain) {
    assertThat(join("first")).isCompleted();
    completeCalls();
    var key = new ShareKey(GROUP, TOPIC_ID, 2);
    harness.shareStates.missingKeys.add(key);
    if (isLoadedAgain) {
      harness.failOver();
    } else {
      harness.advance(30_000);
    }

    assertThat(join("first")).isCompleted();

    assertThat(completeCalls())
        .singleElement()
        .matches(call -> call.key().equals(key) && call.startOffset() == 0);
  }

  @Test
  void assignsNoPartitionThatARecoveryHasLost() {
    assertThat(join("first")).isCompleted();
    completeCalls();
    assertThat(listPartitions(join("first"))).hasSize(PARTITION_COUNT);
    harness.coordinator.handleResignation(0);
    harness.recoverMetadata(2, /* addsPartitionsAgain= */ false);
    harness.failOver();

    assertThat(listPartitions(join("first"))).containsExactly(0, 1);
  }

  /** The group's log has lost the records of that state. */
  @Test
  void continuesFromAStateWithAHigherEpochAndCanResetIt() {
    harness.shareStates.storedStateEpoch = 5_000;
    assertThat(join("first")).isCompleted();
    harness.shareStates.takeCalls().forEach(call -> call.complete(ErrorCode.FENCED_STATE_EPOCH));
    harness.advance(0);
    assertThat(listPartitions(join("first"))).hasSize(PARTITION_COUNT);
    harness.advance(60_000);

    assertThat(reset()).isNotDone();

    assertThat(completeCalls().getFirst().stateEpoch()).isGreaterThan(5_000);
  }

  @Test
  void boundsTheCallsOfManyNewGroupsAndInitializesThemAll() {
    int groupCount = 40;
    int partitionCount = 1_200;
    harness.createTopic("wide", new Uuid(4, 4), partitionCount);
    var initializedKeys = new HashSet<ShareKey>();
    for (int round = 0; round < 3 * groupCount; round++) {
      for (int index = 0; index < groupCount; index++) {
        assertThat(sendHeartbeat("group-" + index, "member", 0, "wide")).isCompleted();
      }
      List<ScriptedShareStates.Call> calls = completeCalls();
      assertThat(calls).hasSizeLessThanOrEqualTo(4_000);
      calls.forEach(call -> initializedKeys.add(call.key()));
    }

    assertThat(initializedKeys).hasSize(groupCount * partitionCount);
  }

  /** Stock's replay keeps a classic group for each offset record, also a deleted one. */
  @Test
  void writesAClassicGroupsTombstoneBeforeItsFirstRecord() {
    assertThat(join("first")).isCompleted();

    RecordCursor first = harness.getBatches().getFirst().openCursor();

    assertThat(first.next()).isTrue();
    assertThat(first.key()).isEqualTo(RecordType.CLASSIC_GROUP.encodeKey(new GroupKey(GROUP)));
    assertThat(first.value()).isNull();
  }

  @Test
  void letsAnExpiredMemberOfADeletedGroupJoinAgain() {
    assertThat(getError(sendHeartbeat(GROUP, "first", 5, TOPIC)))
        .isEqualTo(ErrorCode.UNKNOWN_MEMBER_ID);
  }

  @Test
  void refusesAHeartbeatThatItsRetryHasOvertaken() {
    var abandoned = harness.openHeartbeatConnection(ApiKey.SHARE_GROUP_HEARTBEAT);
    var current = harness.openHeartbeatConnection(ApiKey.SHARE_GROUP_HEARTBEAT);
    var join = new ShareGroupHeartbeatRequest(GROUP, "first", 0, null, List.of(TOPIC));
    assertThat(
            harness.run(shard ->
                shard
                    .getShareGroups()
                    .handleHeartbeatInOrder(join, CoordinatorHarness.createClient(1), current)))
        .isCompleted();

    assertThat(harness.run(shard -> shard.getShareGroups().checkHeartbeatOrder(join, abandoned)))
        .isCompletedWithValue(RequestOrder.Decision.REFUSE);
    assertThat(harness.run(shard -> shard.getShareGroups().checkHeartbeatOrder(join, current)))
        .isCompletedWithValue(RequestOrder.Decision.ADMIT);
  }

  @Test
  void releasesTheMemoryOfItsCallsBeforeTheNextMeasurement() {
    var _ = reset();
    long runningBytes = harness.pool.getUsedBytes();

    completeCalls();

    assertThat(harness.pool.getUsedBytes()).isLessThan(runningBytes);
  }

  private CompletableFuture<?> reset() {
    return harness.runDeferred(shard ->
        shard.getShareGroups().alterOffsets(GROUP, Map.of(new ShareKey(GROUP, TOPIC_ID, 0), 5L)));
  }

  private List<ScriptedShareStates.Call> completeCalls() {
    List<ScriptedShareStates.Call> calls = harness.shareStates.takeCalls();
    calls.forEach(call -> call.complete(ErrorCode.NONE));
    harness.advance(0);
    return calls;
  }

  private CompletableFuture<ShareGroupHeartbeatResponse> join(String memberId) {
    return sendHeartbeat(GROUP, memberId, 0, TOPIC);
  }

  private CompletableFuture<ShareGroupHeartbeatResponse> sendHeartbeat(
      String groupId, String memberId, int memberEpoch, String topicName) {
    var request =
        new ShareGroupHeartbeatRequest(groupId, memberId, memberEpoch, null, List.of(topicName));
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
