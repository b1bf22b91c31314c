package io.towline.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.group.ConsumerGroupHeartbeatRequest;
import io.towline.protocol.message.group.ConsumerGroupHeartbeatResponse;
import io.towline.protocol.message.group.HeartbeatRequest;
import io.towline.protocol.message.group.JoinGroupRequest;
import io.towline.protocol.message.group.JoinGroupResponse;
import io.towline.protocol.message.group.OffsetCommitRequest;
import io.towline.protocol.message.group.SyncGroupRequest;
import io.towline.protocol.message.group.SyncGroupResponse;
import io.towline.protocol.message.streams.StreamsGroupHeartbeatRequestBuilder;
import io.towline.protocol.message.streams.Topology;
import io.towline.protocol.metadata.RemoveTopicRecord;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GroupMemoryTest {
  private static final int LIMIT_BYTES = 100_000;
  private static final String GROUP = CoordinatorHarness.GROUP;

  private final CoordinatorHarness harness =
      new CoordinatorHarness("towline.group.memory.bytes=" + LIMIT_BYTES);

  @Test
  void refusesALargeJoinWithoutCreatingItsGroup() {
    assertRefused(join(GROUP, "", LIMIT_BYTES));
    assertRefused(sendHeartbeat(0, 1000));
    assertThat(harness.run(GroupShard::listGroups)).isCompletedWithValue(List.of());
  }

  @Test
  void refusesALargeAssignmentAndAcceptsASmallerOne() {
    String memberId = join(GROUP, "", 0).resultNow().memberId();
    assertRefused(sync(memberId, 1, 2 * LIMIT_BYTES));
    assertThat(sync(memberId, 1, 10).resultNow().assignment()).hasSize(10);
  }

  @Test
  void refusesALargeSubscriptionChangeOfAnExistingMember() {
    String memberId = join(GROUP, "", 0).resultNow().memberId();
    assertRefused(join(GROUP, memberId, 2 * LIMIT_BYTES));
  }

  /** T-1081: a survivor has loaded more state than twice its limit. */
  @Test
  void commitsExistingOffsetsInTransactionsBeyondTwiceTheLimit() {
    assertThat(harness.commit("", -1, 0, 1)).isCompleted();
    harness.pool.forceReserve(2L * LIMIT_BYTES);

    assertThat(harness.commitInTransaction(createCommit(0, 2), 1, 1)).isCompleted();
    harness.writeMarker(1, /* isCommit= */ true);

    assertThat(harness.fetchOffset()).isCompletedWithValue(2L);
    assertRefused(harness.commitInTransaction(createCommit(1, 2), 1, 1));
    for (int producerId = 0; producerId < 1_000; producerId++) {
      var _ = harness.commitInTransaction(createCommit(0, 3), producerId, 1);
    }
    assertThat(harness.pool.getUsedBytes()).isLessThan(3L * LIMIT_BYTES + 5_000);
  }

  /** T-1081: all of these end between two measurements. */
  @Test
  void countsEndedTransactionsAsNoGrowth() {
    assertThat(harness.commit("", -1, 0, 1)).isCompleted();
    long usedBytes = harness.pool.getUsedBytes();

    for (int offset = 0; offset < 1_000; offset++) {
      assertThat(harness.commitInTransaction(createCommit(0, offset), 1, 1)).isCompleted();
      harness.writeMarker(1, /* isCommit= */ offset % 2 == 0);
    }

    assertThat(harness.pool.getUsedBytes()).isEqualTo(usedBytes);
  }

  private static OffsetCommitRequest createCommit(int partition, long offset) {
    var topic =
        new OffsetCommitRequest.Topic(
            CoordinatorHarness.TOPIC,
            CoordinatorHarness.TOPIC_ID,
            List.of(new OffsetCommitRequest.Partition(partition, offset, -1, null)));
    return new OffsetCommitRequest(GROUP, -1, "", null, -1, List.of(topic));
  }

  @Test
  void servesAClassicMemberAtTheLimit() {
    String memberId = join(GROUP, "", 0).resultNow().memberId();
    assertThat(sync(memberId, 1, 0)).isCompleted();
    fillWithGroups();
    assertRefused(join(GROUP, "", 5000));
    assertThat(
            harness.run(shard ->
                shard
                    .getConsumerGroups()
                    .handleHeartbeat(new HeartbeatRequest(GROUP, 1, memberId, null))))
        .isCompletedWithValue(ErrorCode.NONE);
    for (int partition = 0; partition < CoordinatorHarness.PARTITION_COUNT; partition++) {
      assertThat(harness.commit(memberId, 1, partition, 7))
          .isCompletedWithValue(List.of(ErrorCode.NONE));
    }
    assertThat(join(GROUP, memberId, 5000).resultNow().generationId()).isEqualTo(2);
    assertThat(sync(memberId, 2, 5000).resultNow().assignment()).hasSize(5000);
  }

  @Test
  void refusesAMembersNewOffsetsAtTwiceTheLimitButOverwritesItsOldOnes() {
    String memberId = join(GROUP, "", 0).resultNow().memberId();
    assertThat(sync(memberId, 1, 0)).isCompleted();
    String metadata = "m".repeat(4_000);
    int fittingCount = 2 * LIMIT_BYTES / (2 * metadata.length() + 500);
    assertThat(commit(GROUP, memberId, 1, fittingCount, metadata)).isCompleted();
    assertRefused(commit(GROUP, memberId, 1, fittingCount + 2, metadata));
    assertThat(commit(GROUP, memberId, 1, fittingCount, metadata))
        .isCompletedWithValue(Collections.nCopies(fittingCount, ErrorCode.NONE));
  }

  @Test
  void servesAConsumerMemberAtTheLimitUntilItsSubscriptionGrowsTooLarge() {
    int epoch = sendHeartbeat(0, 1).resultNow().memberEpoch();
    fillWithGroups();
    assertThat(sendHeartbeat(epoch, 1).resultNow().memberEpoch()).isEqualTo(epoch);
    assertRefused(sendHeartbeat(epoch, 1000));
    assertThat(sendHeartbeat(epoch, 50).resultNow().errorCode()).isZero();
  }

  @Test
  void loadsStoredStateAboveTheLimitAndCountsIt() {
    String memberId = join(GROUP, "", 0).resultNow().memberId();
    assertThat(sync(memberId, 1, 3 * LIMIT_BYTES / 2)).isCompleted();
    harness.failOver();
    harness.advance(1000);
    assertThat(sync(memberId, 1, 0).resultNow().assignment()).hasSize(3 * LIMIT_BYTES / 2);
    assertRefused(join("other", "", 0));
  }

  @Test
  void overwritesOffsetsAtTheLimitAndAcceptsNewGroupsAfterADeletion() {
    String refusedId = fillWithGroups();
    assertThat(commit("filler-0")).isCompletedWithValue(List.of(ErrorCode.NONE));
    assertThat(harness.run(shard -> shard.deleteGroup("filler-10")))
        .isCompletedWithValue(ErrorCode.NONE);
    harness.advance(1000);
    assertThat(commit(refusedId)).isCompletedWithValue(List.of(ErrorCode.NONE));
  }

  @Test
  void refusesAnAssignmentThatGrowsWithItsTopicsUntilItFitsAgain() {
    int epoch = sendHeartbeat(0, 1).resultNow().memberEpoch();
    harness.createTopic("t".repeat(100) + 0, new Uuid(4, 4), 2_000);

    assertRefused(sendHeartbeat(epoch, 1));
    harness.failOver();
    assertRefused(sendHeartbeat(epoch, 1));

    harness.apply(new RemoveTopicRecord(new Uuid(4, 4)));
    assertThat(sendHeartbeat(epoch, 1)).isCompleted();
  }

  @Test
  void keepsNoMemberWhoseFirstAssignmentIsRefused() {
    harness.createTopic("t".repeat(100) + 0, new Uuid(4, 4), 2_000);

    assertRefused(sendHeartbeat(0, 1));

    assertThat(harness.run(shard -> shard.describeConsumerGroup(GROUP)).resultNow().members())
        .isEmpty();
  }

  /** T-363: only the coordinator's own growth released what it had freed. */
  @Test
  void releasesTheMemoryOfADeletedGroupWithoutFurtherGrowth() {
    assertThat(commit(GROUP)).isCompleted();
    assertThat(harness.pool.getUsedBytes()).isPositive();

    assertThat(harness.run(shard -> shard.deleteGroup(GROUP))).isCompletedWithValue(ErrorCode.NONE);
    harness.advance(1000);

    assertThat(harness.pool.getUsedBytes()).isZero();
  }

  @Test
  void countsAPartitionFromItsLoadToItsUnload() {
    assertThat(commit(GROUP)).isCompleted();
    harness.advance(1000);
    long loadedBytes = harness.pool.getUsedBytes();

    harness.coordinator.handleResignation(0);
    harness.advance(1000);
    assertThat(harness.pool.getUsedBytes()).isZero();

    harness.failOver();
    harness.advance(1000);
    assertThat(harness.pool.getUsedBytes()).isPositive().isEqualTo(loadedBytes);
  }

  /** T-364: the tasks were listed before their memory was reserved. */
  @Test
  void refusesTheTasksOfAStreamsTopologyBeforeItAllocatesThem() {
    var streams =
        new CoordinatorHarness(
            "towline.group.memory.bytes=10000000", "group.streams.initial.rebalance.delay.ms=0");
    int partitionCount = 5_000;
    streams.createTopic("wide", new Uuid(4, 4), partitionCount);
    List<Topology.Subtopology> parts =
        IntStream.range(0, 2_000)
            .mapToObj(index ->
                new Topology.Subtopology(
                    Integer.toString(index),
                    List.of("wide"),
                    List.of(),
                    List.of(),
                    List.of(),
                    List.of(),
                    List.of()))
            .toList();
    var request =
        new StreamsGroupHeartbeatRequestBuilder()
            .setGroupId(GROUP)
            .setMemberId("member")
            .setProcessId("process")
            .setRebalanceTimeoutMs(30_000)
            .setTopology(new Topology(0, parts))
            .setActiveTasks(List.of())
            .setStandbyTasks(List.of())
            .setWarmupTasks(List.of())
            .build();
    var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    CompletableFuture<?> response =
        streams.run(shard ->
            shard.getStreamsGroups().handleHeartbeat(request, CoordinatorHarness.createClient(1)));

    assertThat(CoordinatorHarness.getError(response))
        .isEqualTo(ErrorCode.COORDINATOR_NOT_AVAILABLE);
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan(16L * parts.size() * partitionCount);
  }

  /** Creates groups, with a measurement before the last ones, and returns the first refused id. */
  private String fillWithGroups() {
    for (int index = 0; index < LIMIT_BYTES / 1000; index++) {
      harness.advance(20);
      if (commit("filler-" + index).isCompletedExceptionally()) {
        harness.advance(1000);
        if (commit("filler-" + index).isCompletedExceptionally()) {
          return "filler-" + index;
        }
      }
    }
    throw new AssertionError("No commit was refused");
  }

  private static void assertRefused(CompletableFuture<?> response) {
    assertThat(CoordinatorHarness.getError(response))
        .isEqualTo(ErrorCode.COORDINATOR_NOT_AVAILABLE);
    assertThat(response.exceptionNow()).hasMessageContaining("towline.group.memory.bytes=100000");
  }

  private CompletableFuture<List<ErrorCode>> commit(String groupId) {
    return commit(groupId, "", -1, 1, "");
  }

  private CompletableFuture<List<ErrorCode>> commit(
      String groupId, String memberId, int generation, int partitionCount, String metadata) {
    var topic =
        new OffsetCommitRequest.Topic(
            CoordinatorHarness.TOPIC,
            CoordinatorHarness.TOPIC_ID,
            IntStream.range(0, partitionCount)
                .mapToObj(index -> new OffsetCommitRequest.Partition(index, 7, -1, metadata))
                .toList());
    return harness.run(shard ->
        shard.commitOffsets(
            new OffsetCommitRequest(groupId, generation, memberId, null, -1, List.of(topic)),
            (short) 9));
  }

  private CompletableFuture<JoinGroupResponse> join(
      String groupId, String memberId, int sizeBytes) {
    var protocols = List.of(new JoinGroupRequest.Protocol("range", new byte[sizeBytes]));
    var request =
        new JoinGroupRequest(groupId, 30_000, 30_000, memberId, null, "custom", protocols, null);
    return harness.runDeferred(
        shard -> shard.getConsumerGroups().join(request, CoordinatorHarness.createClient(3)));
  }

  private CompletableFuture<SyncGroupResponse> sync(
      String memberId, int generation, int sizeBytes) {
    var assignments = List.of(new SyncGroupRequest.Assignment(memberId, new byte[sizeBytes]));
    return harness.runDeferred(shard ->
        shard
            .getConsumerGroups()
            .sync(
                new SyncGroupRequest(GROUP, generation, memberId, null, null, null, assignments)));
  }

  private CompletableFuture<ConsumerGroupHeartbeatResponse> sendHeartbeat(
      int epoch, int topicCount) {
    List<String> topics =
        IntStream.range(0, topicCount).mapToObj(index -> "t".repeat(100) + index).toList();
    var request =
        new ConsumerGroupHeartbeatRequest(
            GROUP, "member", epoch, null, null, 30_000, topics, null, null, List.of());
    return harness.run(shard ->
        shard.getConsumerGroups().handleHeartbeat(request, CoordinatorHarness.createClient(1)));
  }
}
