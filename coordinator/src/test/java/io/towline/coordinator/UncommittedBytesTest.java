package io.towline.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.group.OffsetCommitRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UncommittedBytesTest {
  private static final int SHARD_COUNT = 3;

  /** Each commit then writes about 1 MiB. */
  private static final int OFFSET_COUNT = 256;

  private final CoordinatorHarness harness = new CoordinatorHarness();

  @Test
  void boundsAllPartitionsTogetherAndLeavesAReserveToEach() {
    for (int index = 1; index < SHARD_COUNT; index++) {
      harness.coordinator.handleElection(index, harness);
    }
    harness.advance(0);
    harness.holdAppends();

    long acceptedCount =
        IntStream.range(0, 100).filter(index -> !commitOffsets(index % 2).isDone()).count();

    assertThat(acceptedCount).isBetween(60L, 66L);
    assertThat(commitOffsets(2)).isNotDone();
  }

  private CompletableFuture<List<ErrorCode>> commitOffsets(int shardIndex) {
    String metadata = "m".repeat(4096);
    var topic =
        new OffsetCommitRequest.Topic(
            CoordinatorHarness.TOPIC,
            CoordinatorHarness.TOPIC_ID,
            IntStream.range(0, OFFSET_COUNT)
                .mapToObj(index -> new OffsetCommitRequest.Partition(index, 1, -1, metadata))
                .toList());
    var request = new OffsetCommitRequest("group", -1, "", null, -1, List.of(topic));
    var response =
        harness.coordinator.runOnPartition(
            shardIndex, shard -> shard.commitOffsets(request, (short) 9));
    harness.advance(0);
    return response;
  }
}
