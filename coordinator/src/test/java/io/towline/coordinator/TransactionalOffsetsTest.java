package io.towline.coordinator;

import static io.towline.coordinator.CoordinatorHarness.GROUP;
import static io.towline.coordinator.CoordinatorHarness.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.coordinator.record.RecordType;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.group.OffsetCommitRequest;
import io.towline.protocol.message.group.OffsetFetchRequest;
import io.towline.protocol.message.group.OffsetFetchResponse;
import io.towline.protocol.metadata.RemoveTopicRecord;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransactionalOffsetsTest {
  private final CoordinatorHarness harness = new CoordinatorHarness("offsets.retention.minutes=1");

  /** A step's number is its offset, and also its producer id. */
  @ParameterizedTest
  @CsvSource({
    "write-1, UNSTABLE_OFFSET_COMMIT, -1",
    "plain-5 write-1, UNSTABLE_OFFSET_COMMIT, 5",
    "plain-5 write-1 commit-1, NONE, 1",
    "plain-5 write-1 abort-1 commit-1, NONE, 5",
    "write-1 plain-5 commit-1, NONE, 5",
    "write-1 write-2 commit-2 commit-1, NONE, 2",
    "write-1 write-2 commit-1, UNSTABLE_OFFSET_COMMIT, 1",
    "write-1 write-2 abort-2 commit-1, NONE, 1",
    "write-1 write-2 write-1 commit-1 commit-2, NONE, 1",
    "write-1 delete-0 commit-1, NONE, -1",
    "write-1 expire-0 commit-1, NONE, 1",
    "plain-5 write-1 expire-0 commit-1, NONE, 1",
    "plain-5 fenced-1 commit-1, NONE, 5"
  })
  void servesTheSameOffsetBeforeAndAfterALoad(
      String steps, ErrorCode expectedError, long expectedOffset) {
    for (String step : steps.split(" ", -1)) {
      String[] parts = step.split("-", -1);
      int number = Integer.parseInt(parts[1]);
      switch (parts[0]) {
        case "plain" -> assertThat(harness.commit("", -1, 0, number)).isCompleted();
        case "write" -> assertThat(writeOffset(number, 1)).isCompleted();
        case "fenced" -> assertThat(writeOffset(number, 0)).isCompletedExceptionally();
        case "delete" ->
            assertThat(harness.run(shard -> shard.deleteGroup(GROUP)))
                .isCompletedWithValue(ErrorCode.NONE);
        case "expire" -> harness.advance(1_000_000);
        default -> harness.writeMarker(number, parts[0].equals("commit"));
      }
    }
    for (int loadCount = 0; loadCount < 2; loadCount++) {
      assertThat(fetchOffset(true).errorCode()).isEqualTo(expectedError.code());
      assertThat(fetchOffset(false).committedOffset()).isEqualTo(expectedOffset);
      harness.failOver();
    }
  }

  @Test
  void commitsAnOffsetThatThePreviousCoordinatorWrote() {
    assertThat(writeOffset(7, 1)).isCompleted();
    harness.failOver();
    harness.writeMarker(7, true);
    assertThat(fetchOffset(true).committedOffset()).isEqualTo(7);
  }

  @Test
  void writesTheSequenceThatStocksCompactionNeeds() {
    assertThat(writeOffset(7, 1)).isCompleted();

    assertThat(harness.getBatches().getLast().baseSequence()).isZero();
  }

  @Test
  void deletesThePendingOffsetOfADeletedTopic() {
    assertThat(writeOffset(7, 1)).isCompleted();

    harness.apply(new RemoveTopicRecord(CoordinatorHarness.TOPIC_ID));
    harness.advance(0);

    assertThat(harness.readValues(RecordType.OFFSET)).isEmpty();
    assertThat(fetchOffset(true).errorCode()).isZero();
  }

  private CompletableFuture<List<ErrorCode>> writeOffset(int producerId, int epoch) {
    var topic =
        new OffsetCommitRequest.Topic(
            TOPIC,
            CoordinatorHarness.TOPIC_ID,
            List.of(new OffsetCommitRequest.Partition(0, producerId, -1, null)));
    return harness.commitInTransaction(
        new OffsetCommitRequest(GROUP, -1, "", null, -1, List.of(topic)), producerId, epoch);
  }

  private OffsetFetchResponse.Partition fetchOffset(boolean requiresStable) {
    var request =
        new OffsetFetchRequest.Group(
            GROUP,
            null,
            -1,
            List.of(new OffsetFetchRequest.Topic(TOPIC, Uuid.ZERO, new int[] {0})));
    return harness
        .run(shard ->
            shard.fetchOffsets(request, requiresStable, CoordinatorHarness.createClient(9)))
        .resultNow()
        .getFirst()
        .partitions()
        .getFirst();
  }
}
