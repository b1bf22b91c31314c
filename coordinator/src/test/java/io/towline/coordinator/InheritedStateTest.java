package io.towline.coordinator;

import static io.towline.coordinator.CoordinatorHarness.getError;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.coordinator.shard.Coordinator;
import io.towline.metadata.DirectoryIds;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.group.ConsumerGroupHeartbeatRequest;
import io.towline.protocol.message.group.OffsetCommitRequest;
import io.towline.protocol.metadata.PartitionChangeRecordBuilder;
import io.towline.protocol.metadata.PartitionRecordBuilder;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** T-1131: after failures, a broker leads every coordinator partition that it stores. */
class InheritedStateTest {
  private static final int LIMIT_BYTES = 100_000;
  private static final int STEP_BYTES = 1_000;

  private final CoordinatorHarness harness =
      new CoordinatorHarness("towline.group.memory.bytes=" + LIMIT_BYTES);

  @ParameterizedTest
  @CsvSource({
    "1, 1, 100000, 200000",
    "3, 1, 75000, 100000",
    "3, 2, 100000, 200000",
    "50, 1, 75000, 100000"
  })
  void admitsTheLedFractionOfWhatOneBrokerCanInherit(
      int storedCount, int ledCount, long expectedNewBytes, long expectedGrownBytes) {
    electPartitions(storedCount, ledCount);

    int epoch = joinGroup();

    fillWithOffsets("", -1, "other");
    assertThat(harness.pool.getUsedBytes())
        .isBetween(expectedNewBytes - STEP_BYTES, expectedNewBytes);
    fillWithOffsets("member", epoch, CoordinatorHarness.GROUP);
    assertThat(harness.pool.getUsedBytes())
        .isBetween(expectedGrownBytes - STEP_BYTES, expectedGrownBytes);
  }

  @Test
  void defersLoadsBeyondHalfOfTheHeapAndKeepsTheirOffsets() {
    assertThat(harness.commit("", -1, 0, 7)).isCompleted();
    harness.advance(2_000);
    long partitionBytes = harness.pool.getUsedBytes();
    harness.pool.setLimitBytes(1);
    harness.heapBytes = 5 * partitionBytes;

    electPartitions(10, 10);

    assertThat(harness.pool.getUsedBytes()).isEqualTo(3 * partitionBytes);
    assertThat(getError(harness.fetchOffset())).isEqualTo(ErrorCode.COORDINATOR_LOAD_IN_PROGRESS);

    for (int index = 0; index < 10; index++) {
      if (index != Coordinator.getPartitionIndex(CoordinatorHarness.GROUP, 10)) {
        harness.coordinator.handleResignation(index);
      }
    }
    harness.advance(3_000);
    assertThat(harness.fetchOffset()).isCompletedWithValue(7L);
  }

  @Test
  void loadsStateAboveTheLimitWhileItFitsTheHeap() {
    assertThat(harness.commit("", -1, 0, 7)).isCompleted();
    harness.pool.setLimitBytes(1);

    electPartitions(10, 10);

    assertThat(harness.fetchOffset()).isCompletedWithValue(7L);
  }

  /** All partitions have three replicas, and the harness's one log. */
  private void electPartitions(int storedCount, int ledCount) {
    int[] replicas = {1, 2, 3};
    for (int index = 1; index < storedCount; index++) {
      harness.apply(
          new PartitionRecordBuilder()
              .setTopicId(new Uuid(8, 8))
              .setPartitionId(index)
              .setReplicas(replicas)
              .setIsr(replicas)
              .setLeader(index < ledCount ? 1 : 2)
              .build());
    }
    harness.apply(
        new PartitionChangeRecordBuilder()
            .setTopicId(new Uuid(8, 8))
            .setPartitionId(0)
            .setReplicas(replicas)
            .setDirectories(Collections.nCopies(replicas.length, DirectoryIds.UNASSIGNED))
            .build());
    for (int index = 0; index < ledCount; index++) {
      harness.coordinator.handleElection(index, harness);
    }
    harness.advance(0);
  }

  private int joinGroup() {
    var request =
        new ConsumerGroupHeartbeatRequest(
            CoordinatorHarness.GROUP,
            "member",
            0,
            null,
            null,
            60_000,
            List.of(),
            null,
            null,
            List.of());
    return runOperation(shard ->
            shard.getConsumerGroups().handleHeartbeat(request, CoordinatorHarness.createClient(1)))
        .resultNow()
        .memberEpoch();
  }

  private void fillWithOffsets(String memberId, int epoch, String groupId) {
    ErrorCode error = ErrorCode.NONE;
    for (int index = 0; index < LIMIT_BYTES && error == ErrorCode.NONE; index++) {
      var topic =
          new OffsetCommitRequest.Topic(
              CoordinatorHarness.TOPIC,
              CoordinatorHarness.TOPIC_ID,
              List.of(new OffsetCommitRequest.Partition(index, 1, -1, null)));
      var request = new OffsetCommitRequest(groupId, epoch, memberId, null, -1, List.of(topic));
      error = getError(runOperation(shard -> shard.commitOffsets(request, (short) 9)));
    }
    assertThat(error).isEqualTo(ErrorCode.COORDINATOR_NOT_AVAILABLE);
  }

  private <T> CompletableFuture<T> runOperation(Function<GroupShard, T> operation) {
    CompletableFuture<T> result = harness.coordinator.runOnPartition(0, operation);
    harness.advance(0);
    return result;
  }
}
