package io.towline.coordinator;

import static io.towline.coordinator.CoordinatorHarness.GROUP;
import static io.towline.coordinator.CoordinatorHarness.TOPIC;
import static io.towline.coordinator.CoordinatorHarness.TOPIC_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.coordinator.record.OffsetKey;
import io.towline.coordinator.record.OffsetValue;
import io.towline.coordinator.record.RecordType;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.group.OffsetCommitRequest;
import io.towline.protocol.metadata.RemoveTopicRecord;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OffsetTopicsTest {
  private static final Uuid NEW_TOPIC_ID = new Uuid(3, 3);

  private final CoordinatorHarness harness = new CoordinatorHarness("offsets.retention.minutes=60");

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void writesTombstonesForADeletedTopic(boolean isLoaded) {
    assertThat(harness.commit("", -1, 0, 7)).isCompleted();

    recreateTopic(isLoaded);

    assertThat(harness.readValues(RecordType.OFFSET)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void bindsAnOffsetWithoutATopicIdToTheCurrentTopic(boolean isLoaded) {
    loadOffset(TOPIC, Uuid.ZERO);
    assertThat(harness.fetchOffset()).isCompletedWithValue(7L);

    recreateTopic(isLoaded);

    assertThat(harness.fetchOffset()).isCompletedWithValue(-1L);
  }

  @Test
  void keepsTheOffsetOfATopicThatTheImageDoesNotHaveYet() {
    harness.metadataLag = 1;
    loadOffset("later", NEW_TOPIC_ID);
    harness.advance(1000);

    harness.createTopic("later", NEW_TOPIC_ID, 1);
    harness.advance(1000);

    assertThat(harness.readValues(RecordType.OFFSET)).hasSize(1);
  }

  @Test
  void refusesAFetchUntilTheImageHasTheTopicOfEachLoadedOffset() {
    harness.apply(new RemoveTopicRecord(TOPIC_ID));
    harness.metadataLag = 1;
    loadOffset(TOPIC, NEW_TOPIC_ID);
    harness.advance(1000);
    assertThat(harness.fetchOffset()).isCompletedExceptionally();

    harness.createTopic(TOPIC, NEW_TOPIC_ID, 1);

    assertThat(harness.fetchOffset()).isCompletedWithValue(7L);
  }

  /** A restore of the metadata loses the partitions that were added after its backup. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void deletesTheOffsetOfAnAbsentPartitionOnceTheImageIsCurrent(boolean isImageLagging) {
    assertThat(harness.commit("", -1, 0, 7)).isCompleted();
    harness.metadataLag = isImageLagging ? 1 : 0;
    harness.writeRecord(
        RecordType.OFFSET,
        new OffsetKey(GROUP, TOPIC, 1_000),
        new OffsetValue(9, -1, "", harness.getWallClockMs(), -1, TOPIC_ID));
    harness.failOver();
    harness.advance(1000);

    assertThat(harness.readValues(RecordType.OFFSET)).hasSize(isImageLagging ? 2 : 1);
    assertThat(harness.fetchOffset()).isCompletedWithValue(7L);
  }

  @Test
  void deletesTheOffsetOfALostPartitionThatIsAddedAgainBeforeTheLoad() {
    assertThat(harness.commit("", -1, 0, 7)).isCompleted();
    assertThat(harness.commit("", -1, 5, 8)).isCompleted();
    harness.coordinator.handleResignation(0);
    harness.recoverMetadata(5, /* addsPartitionsAgain= */ true);

    harness.failOver();
    assertThat(harness.readValues(RecordType.OFFSET)).map(OffsetValue::offset).containsExactly(7L);

    assertThat(harness.commit("", -1, 5, 9)).isCompleted();
    harness.failOver();
    assertThat(harness.readValues(RecordType.OFFSET))
        .map(OffsetValue::offset)
        .containsExactly(7L, 9L);
  }

  @Test
  void storesTheTopicIdOfACommitWithARetentionTime() {
    commitWithRetention(Long.MAX_VALUE);

    recreateTopic(false);

    assertThat(harness.fetchOffset()).isCompletedWithValue(-1L);
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 120})
  void keepsARetentionTimeAcrossAFailover(int retentionMinutes) {
    commitWithRetention(TimeUnit.MINUTES.toMillis(retentionMinutes));
    assertThat(harness.readValues(RecordType.OFFSET).getFirst().expireTimestamp())
        .isEqualTo(harness.getWallClockMs() + TimeUnit.MINUTES.toMillis(retentionMinutes));
    harness.failOver();

    harness.advance(TimeUnit.MINUTES.toMillis(retentionMinutes - 1));
    assertThat(harness.fetchOffset()).isCompletedWithValue(7L);
    harness.advance(TimeUnit.MINUTES.toMillis(1));
    assertThat(harness.fetchOffset()).isCompletedWithValue(-1L);
  }

  private void commitWithRetention(long retentionMs) {
    harness.advance(TimeUnit.HOURS.toMillis(1));
    var topic =
        new OffsetCommitRequest.Topic(
            TOPIC, TOPIC_ID, List.of(new OffsetCommitRequest.Partition(0, 7, -1, "")));
    var request = new OffsetCommitRequest(GROUP, -1, "", null, retentionMs, List.of(topic));
    assertThat(harness.run(shard -> shard.commitOffsets(request, (short) 2)))
        .isCompletedWithValue(List.of(ErrorCode.NONE));
  }

  private void loadOffset(String topic, Uuid topicId) {
    harness.writeRecord(
        RecordType.OFFSET,
        new OffsetKey(GROUP, topic, 0),
        new OffsetValue(7, -1, "", harness.getWallClockMs(), -1, topicId));
    harness.failOver();
  }

  private void recreateTopic(boolean isLoaded) {
    if (!isLoaded) {
      harness.coordinator.handleResignation(0);
    }
    harness.apply(new RemoveTopicRecord(TOPIC_ID));
    harness.createTopic(TOPIC, NEW_TOPIC_ID, 1);
    if (!isLoaded) {
      harness.failOver();
    }
    harness.advance(isLoaded ? 0 : 100);
  }
}
