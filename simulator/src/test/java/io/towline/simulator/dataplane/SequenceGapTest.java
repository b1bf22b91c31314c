package io.towline.simulator.dataplane;

import static io.towline.simulator.dataplane.Batches.createIdempotentBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.client.ClientProfile;
import io.towline.protocol.ErrorCode;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

/** After OUT_OF_ORDER_SEQUENCE_NUMBER, librdkafka resends other partitions' stored batches. */
class SequenceGapTest {
  private final ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
  private final ScriptedBroker first = cluster.getBroker(1);

  SequenceGapTest() throws IOException {
    first.client = ClientProfile.LIBRDKAFKA;
    cluster.writeAndCommit(createIdempotentBatch(0, 0, "v0"));
  }

  @Test
  void defersABatchOfLibrdkafkaAfterAGap() throws IOException {
    assertThat(
            cluster.awaitError(cluster.getBroker(2).produce(-1, createIdempotentBatch(0, 1, "v1"))))
        .isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER);
    assertDeferred(0, 2);
    cluster.writeAndCommit(createIdempotentBatch(0, 1, "v1"));
    cluster.writeAndCommit(createIdempotentBatch(0, 2, "v2"));
    assertDeferred(1, 1);
    assertThat(first.readLog()).containsExactly("v0", "v1", "v2");
  }

  @Test
  void refusesTheThirdAttemptAfterAPermanentGap() {
    for (int attempt = 0; attempt < 2; attempt++) {
      assertDeferred(0, 2);
      assertDeferred(0, 3);
    }
    assertOutOfOrder(createIdempotentBatch(0, 2, "gap"));
  }

  @Test
  void refusesAGapAfterTenDeferralsOfDifferentBatches() {
    for (int sequence = 2; sequence < 12; sequence++) {
      assertDeferred(0, sequence);
    }
    assertOutOfOrder(createIdempotentBatch(0, 12, "gap"));
  }

  @Test
  void defersABatchWhileItsPredecessorIsRetried() {
    for (int attempt = 0; attempt < 12; attempt++) {
      cluster.electLeader(1, 1);
      assertThat(produce(createIdempotentBatch(0, 1, "v1")))
          .isEqualTo(ErrorCode.NOT_ENOUGH_REPLICAS);
      cluster.electLeaderOnceInSync(1);
      assertDeferred(0, 2);
    }
  }

  /** The retry of such a batch could pass for a late one. */
  @Test
  void refusesAnEarlierSequenceAtOnce() {
    assertOutOfOrder(createIdempotentBatch(0, 0, "reused"));
  }

  @Test
  void refusesAGapInATransactionAtOnce() {
    new ScriptedTransactions(cluster).writeRecord(1, 0, 0, "first");
    assertOutOfOrder(ScriptedTransactions.createBatch(1, 0, 2, "gap"));
  }

  private void assertDeferred(int epoch, int sequence) {
    assertThat(produce(createIdempotentBatch(epoch, sequence, "gap")))
        .isEqualTo(ErrorCode.LEADER_NOT_AVAILABLE);
  }

  private void assertOutOfOrder(ByteBuffer batch) {
    assertThat(produce(batch)).isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
  }

  private ErrorCode produce(ByteBuffer batch) {
    return cluster.awaitError(first.produce(-1, batch));
  }
}
