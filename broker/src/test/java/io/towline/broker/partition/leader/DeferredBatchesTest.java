package io.towline.broker.partition.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.partition.PartitionId;
import io.towline.protocol.ApiException;
import io.towline.protocol.Uuid;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeferredBatchesTest {
  private static final RecordBatch BATCH =
      RecordBatch.wrap(
          new RecordBatchBuilder()
              .setProducer(1, (short) 0, 5)
              .append(0, null, ByteBuffer.allocate(1))
              .build(0, -1));

  private final DeferredBatches batches = new DeferredBatches();

  @Test
  void acceptsMoreRetriesThanItCanRecord() {
    var pendingIndexes =
        new ArrayList<>(IntStream.range(0, 2 * DeferredBatches.MAX_COUNT).boxed().toList());

    for (int round = 0; round < 3; round++) {
      pendingIndexes.removeIf(index -> tryBatch(index, 0));
    }

    assertThat(pendingIndexes).hasSize(0);
  }

  @Test
  void forgetsTheRefusalsOfProducersThatNeverRetry() {
    IntStream.range(0, DeferredBatches.MAX_COUNT).forEach(index -> tryBatch(index, 0));
    long laterMs = DeferredBatches.RETRY_TIMEOUT_MS + 1;

    assertThat(tryBatch(DeferredBatches.MAX_COUNT, laterMs)).isFalse();
    assertThat(tryBatch(DeferredBatches.MAX_COUNT, laterMs)).isTrue();
  }

  private boolean tryBatch(int partitionIndex, long nowMs) {
    try {
      batches.requireResolvedPredecessors(
          new PartitionId(new Uuid(1, 1), partitionIndex), BATCH, 0, 0, nowMs);
      return true;
    } catch (ApiException _) {
      return false;
    }
  }
}
