package io.towline.coordinator;

import static io.towline.coordinator.CoordinatorHarness.GROUP;
import static io.towline.coordinator.CoordinatorHarness.getError;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.coordinator.record.OffsetKey;
import io.towline.coordinator.record.OffsetValue;
import io.towline.coordinator.record.RecordType;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.group.OffsetCommitRequest;
import io.towline.protocol.metadata.RemoveTopicRecord;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OffsetsTest {
  private final CoordinatorHarness harness = new CoordinatorHarness("offsets.retention.minutes=60");

  // librdkafka#577: the harness commits null metadata.
  @Test
  void answersNeitherACommitNorAFetchBeforeTheRecordIsCommitted() {
    harness.holdAppends();
    var commit = harness.commit("", -1, 0, 7);
    var fetch = harness.fetchOffset();
    assertThat(commit).isNotDone();
    assertThat(fetch).isNotDone();
    harness.releaseAppends(ErrorCode.NONE);
    assertThat(commit).isCompletedWithValue(List.of(ErrorCode.NONE));
    assertThat(fetch).isCompletedWithValue(7L);
    harness.failOver();
    assertThat(harness.fetchOffset()).isCompletedWithValue(7L);
  }

  @Test
  void forgetsACommitWhoseAppendFailed() {
    assertThat(harness.commit("", -1, 0, 7)).isCompleted();
    harness.holdAppends();
    var commit = harness.commit("", -1, 0, 8);
    harness.releaseAppends(ErrorCode.REQUEST_TIMED_OUT);
    assertThat(getError(commit)).isEqualTo(ErrorCode.COORDINATOR_NOT_AVAILABLE);
    assertThat(getError(harness.fetchOffset())).isEqualTo(ErrorCode.COORDINATOR_LOAD_IN_PROGRESS);
    harness.advance(1000);
    assertThat(harness.fetchOffset()).isCompletedWithValue(7L);
  }

  @Test
  void reportsNoLoadWithoutAConfirmedLeadership() {
    harness.holdAppends();
    assertThat(harness.commit("", -1, 0, 8)).isNotDone();
    harness.isDeposed = true;
    harness.releaseAppends(ErrorCode.REQUEST_TIMED_OUT);

    assertThat(getError(harness.fetchOffset())).isEqualTo(ErrorCode.NOT_COORDINATOR);
  }

  @Test
  void refusesNoMemberWithoutAConfirmedLeadership() {
    harness.isDeposed = true;
    assertThat(getError(harness.commit("joined-the-successor", 3, 0, 7)))
        .isEqualTo(ErrorCode.NOT_COORDINATOR);
    harness.isDeposed = false;
    assertThat(getError(harness.commit("joined-the-successor", 3, 0, 7)))
        .isEqualTo(ErrorCode.GROUP_ID_NOT_FOUND);
    assertThat(harness.loadCount).isOne();
  }

  @Test
  void servesReadsAndRefusesWritesBelowTheMinimumIsr() {
    assertThat(harness.commit("", -1, 0, 7)).isCompleted();
    harness.isBelowMinIsr = true;
    assertThat(getError(harness.commit("", -1, 0, 8)))
        .isEqualTo(ErrorCode.COORDINATOR_NOT_AVAILABLE);
    // The offset's expiry would need a write as well.
    harness.advance(Duration.ofHours(2).toMillis());
    assertThat(harness.fetchOffset()).isCompletedWithValue(7L);
    assertThat(harness.loadCount).isOne();

    harness.isBelowMinIsr = false;
    harness.advance(1000);
    assertThat(harness.commit("", -1, 0, 9)).isCompletedWithValue(List.of(ErrorCode.NONE));
  }

  @ParameterizedTest
  @CsvSource({"other, 8, NONE", "group, 7, NONE", "group, 8, COORDINATOR_NOT_AVAILABLE"})
  void servesTheOffsetsThatAnUncertainLogEndDoesNotChange(
      String groupId, long offset, ErrorCode expectedError) {
    assertThat(harness.commit("", -1, 0, 7)).isCompleted();
    harness.writeRecord(
        RecordType.OFFSET,
        new OffsetKey(groupId, CoordinatorHarness.TOPIC, 0),
        new OffsetValue(
            offset, -1, "", harness.getWallClockMs() + 1, -1, CoordinatorHarness.TOPIC_ID));
    harness.uncertainBatchCount = 1;
    harness.isBelowMinIsr = true;

    harness.failOver();
    assertThat(getError(harness.fetchOffset())).isEqualTo(expectedError);

    harness.isBelowMinIsr = false;
    harness.advance(1000);
    assertThat(harness.fetchOffset()).isCompletedWithValue(groupId.equals(GROUP) ? offset : 7);
  }

  @Test
  void givesNoOffsetFromADeposedLeader() {
    harness.holdAppends();
    var fetch = harness.fetchOffset();
    harness.coordinator.handleResignation(0);
    harness.advance(0);
    assertThat(getError(fetch)).isEqualTo(ErrorCode.NOT_COORDINATOR);
  }

  @Test
  void givesNoListingOrDescriptionFromADeposedLeader() {
    List<Function<GroupShard, Object>> reads =
        List.of(
            GroupShard::listGroups,
            shard -> shard.describeClassicGroup(CoordinatorHarness.GROUP),
            shard -> shard.describeConsumerGroup(CoordinatorHarness.GROUP),
            shard -> shard.describeClassicGroup("created-by-the-successor"));
    for (Function<GroupShard, Object> read : reads) {
      harness.failOver();
      assertThat(harness.commit("", -1, 0, 7)).isCompleted();
      harness.holdAppends();
      var response = harness.run(read);
      harness.releaseAppends(ErrorCode.NOT_LEADER_OR_FOLLOWER);
      assertThat(getError(response)).isEqualTo(ErrorCode.NOT_COORDINATOR);
    }
  }

  // KAFKA-17190
  @Test
  void hidesTheOffsetsOfADeletedTopicFromItsSuccessor() {
    assertThat(harness.commit("", -1, 0, 7)).isCompleted();
    harness.apply(new RemoveTopicRecord(CoordinatorHarness.TOPIC_ID));
    harness.createTopic(CoordinatorHarness.TOPIC, new Uuid(3, 3), 1);
    assertThat(harness.fetchOffset()).isCompletedWithValue(-1L);
  }

  @Test
  void expiresOffsetsAndThenTheirGroup() {
    assertThat(harness.commit("", -1, 0, 7)).isCompleted();
    harness.advance(TimeUnit.MINUTES.toMillis(59));
    assertThat(harness.fetchOffset()).isCompletedWithValue(7L);
    harness.advance(TimeUnit.MINUTES.toMillis(11));
    harness.failOver();
    assertThat(harness.fetchOffset()).isCompletedWithValue(-1L);
    assertThat(harness.run(GroupShard::listGroups)).isCompletedWithValue(List.of());
  }

  @ParameterizedTest
  @CsvSource({"0, 8, 0", "-8, 0, 0", "0, 0, 8"})
  void expiresNoOffsetByOneWrongClock(
      int firstErrorDays, int secondErrorDays, int controllerErrorDays) {
    harness.advance(TimeUnit.DAYS.toMillis(9));
    harness.clockErrorMs = TimeUnit.DAYS.toMillis(firstErrorDays);
    assertThat(harness.commit("", -1, 0, 7)).isCompleted();
    harness.clockErrorMs = TimeUnit.DAYS.toMillis(secondErrorDays);
    harness.controllerClockErrorMs = TimeUnit.DAYS.toMillis(controllerErrorDays);
    harness.failOver();
    harness.advance(TimeUnit.MINUTES.toMillis(30));
    assertThat(harness.fetchOffset()).isCompletedWithValue(7L);
  }

  @Test
  void expiresNoOffsetByAStepOfTheSharedClock() {
    assertThat(harness.commit("", -1, 0, 7)).isCompleted();
    harness.stepSharedClock(TimeUnit.DAYS.toMillis(8));
    harness.advance(TimeUnit.MINUTES.toMillis(30));
    assertThat(harness.fetchOffset()).isCompletedWithValue(7L);

    harness.advance(TimeUnit.DAYS.toMillis(7));
    assertThat(harness.fetchOffset()).isCompletedWithValue(-1L);
  }

  @Test
  void deletesAGroupWithItsOffsets() {
    assertThat(harness.commit("", -1, 0, 7)).isCompleted();
    assertThat(harness.run(shard -> shard.deleteGroup(GROUP))).isCompletedWithValue(ErrorCode.NONE);
    harness.failOver();
    assertThat(harness.run(shard -> shard.deleteGroup(GROUP)))
        .isCompletedWithValue(ErrorCode.GROUP_ID_NOT_FOUND);
  }

  @Test
  void writesOnlyTheLastEntryOfARepeatedPartition() {
    var topic =
        new OffsetCommitRequest.Topic(
            CoordinatorHarness.TOPIC,
            CoordinatorHarness.TOPIC_ID,
            IntStream.range(0, 100)
                .mapToObj(offset -> new OffsetCommitRequest.Partition(0, offset, -1, ""))
                .toList());
    var request = new OffsetCommitRequest(GROUP, -1, "", null, -1, List.of(topic));

    assertThat(harness.run(shard -> shard.commitOffsets(request, (short) 9)).resultNow())
        .hasSize(100);

    assertThat(harness.getBatches().getLast().recordCount()).isOne();
    assertThat(harness.fetchOffset()).isCompletedWithValue(99L);
  }

  @Test
  void refusesAGroupIdThatFitsNoRecord() {
    var request = new OffsetCommitRequest("\ufffd".repeat(20_000), -1, "", null, -1, List.of());
    assertThat(getError(harness.run(shard -> shard.commitOffsets(request, (short) 9))))
        .isEqualTo(ErrorCode.INVALID_REQUEST);
  }

  @ParameterizedTest
  @CsvSource({"polygenelubricants,0", "a,47", "test-consumer-group,31"})
  void mapsGroupsToPartitionsAsStockDoes(String groupId, int expectedIndex) {
    assertThat(GroupCoordinator.getPartitionIndex(groupId, 50)).isEqualTo(expectedIndex);
  }
}
