package io.towline.simulator.dataplane;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.fetch.FetchResponseBuilder;
import io.towline.protocol.record.RecordBatch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownCompatibilityBugsTest {
  private final ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
  private final ScriptedBroker first = cluster.getBroker(1);

  KnownCompatibilityBugsTest() throws IOException {}

  // journal/bug-M-31-copy-lacks-epoch-start.md
  @Test
  void leaderThatLacksAnEpochsStartDetectsADivergenceInsideTheGap() throws IOException {
    ScriptedBroker third = cluster.getBroker(3);
    cluster.setTopicConfig("min.insync.replicas", "1");
    third.isIsolated = true;
    cluster.electLeader(1, 1, 2);
    cluster.writeAndCommit("common");
    first.isIsolated = true;
    var _ = first.produce(-1, Batches.createBatch("uncommitted"));
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    first.losePower();
    cluster.electLeader(2, 2);
    cluster.writeAndCommit("compacted");
    cluster.writeAndCommit("latest");
    // Broker 2 is not registered as stock, so broker 3 copies across the gap as release 0.2.0 did.
    third.responseEditor = response -> removeBatch(response, 1);
    third.isIsolated = false;
    cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);
    assertThat(third.readLog()).containsExactly("common", "latest");
    cluster.electLeader(3, 2, 3);
    first.isIsolated = false;
    cluster.start(1);
    cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);
    List<String> values = first.readLog();
    assertThat(values).contains("common", "latest");

    assertThatThrownBy(() -> assertThat(values).doesNotContain("uncommitted"))
        .isInstanceOf(AssertionError.class);
  }

  // journal/bug-T-39-sequence-of-aborted-batch.md
  @Test
  void acceptsTheTransactionAfterAnAbortWithAnUnansweredBatch() {
    var transactions = new ScriptedTransactions(cluster);
    transactions.writeRecord(1, 0, 0, "answered");
    transactions.writeRecord(1, 0, 1, "unanswered");
    transactions.abortTransaction(1, 0);
    // librdkafka keeps its epoch, and reuses the sequence of the batch that the abort has purged.
    ErrorCode error =
        cluster.awaitError(
            first.produce(0, -1, ScriptedTransactions.createBatch(1, 0, 1, "next"), 7));

    assertThatThrownBy(() -> assertThat(error).isNotEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER))
        .isInstanceOf(AssertionError.class);
  }

  private static FetchResponse.Partition removeBatch(
      FetchResponse.Partition response, long baseOffset) {
    List<ByteBuffer> kept =
        RecordBatch.split(requireNonNullElse(response.records(), Records.EMPTY).toBuffer()).stream()
            .filter(batch -> batch.baseOffset() != baseOffset)
            .map(RecordBatch::toBuffer)
            .toList();
    return new FetchResponseBuilder.Partition(response)
        .setRecords(Records.concatenate(kept))
        .build();
  }
}
