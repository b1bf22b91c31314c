package io.towline.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.message.group.JoinGroupRequest;
import io.towline.protocol.message.group.SyncGroupRequest;
import io.towline.protocol.record.RecordBatch;
import java.util.List;
import org.junit.jupiter.api.Test;

class LargeGroupTest {

  private static final int SHARE_BYTES = 16 << 20;

  private static final int MAX_FOLLOWER_RESPONSE_BYTES = SHARE_BYTES / 8 * 7;
  private static final String GROUP = CoordinatorHarness.GROUP;

  private final CoordinatorHarness harness =
      new CoordinatorHarness("towline.group.memory.bytes=" + SHARE_BYTES);

  // journal/bugs/transactions/T-647-group-record-never-replicated.md
  @Test
  void appendsNoBatchThatAFollowerCannotFetch() {
    harness.maxBatchBytes = MAX_FOLLOWER_RESPONSE_BYTES;
    var protocols = List.of(new JoinGroupRequest.Protocol("range", new byte[1 << 20]));
    var join = new JoinGroupRequest(GROUP, 30_000, 30_000, "", null, "custom", protocols, null);
    var joined =
        harness
            .runDeferred(
                shard -> shard.getConsumerGroups().join(join, CoordinatorHarness.createClient(3)))
            .resultNow();
    assertThat(joined.errorCode()).isZero();

    var assignments =
        List.of(new SyncGroupRequest.Assignment(joined.memberId(), new byte[14 << 20]));
    var sync = new SyncGroupRequest(GROUP, 1, joined.memberId(), null, null, null, assignments);
    assertThat(harness.runDeferred(shard -> shard.getConsumerGroups().sync(sync)))
        .isCompletedExceptionally();
    int largestBytes =
        harness.getBatches().stream().mapToInt(RecordBatch::sizeBytes).max().orElse(0);

    assertThat(largestBytes).isLessThan(MAX_FOLLOWER_RESPONSE_BYTES);
    assertThat(harness.loadCount).isOne();
  }
}
