package io.towline.simulator.dataplane;

import static io.towline.simulator.dataplane.Batches.createIdempotentBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.client.ClientProfile;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.record.RecordBatchBuilder;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A refusal makes kafkajs lose records, so it needs an earlier batch that may be in flight. */
class UnknownProducerTest {
  private final ScriptedCluster cluster = ScriptedCluster.createWithTopic(2);

  UnknownProducerTest() throws IOException {}

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsTheNextBatchOfAnExpiredProducerAfterAnElection(boolean isStateCopied)
      throws IOException {
    cluster.writeAndCommit(createIdempotentBatch(0, 0, "a"));
    expireProducers();
    if (isStateCopied) {
      cluster.getBroker(1).getReplica(0).deleteRecords(1);
      cluster.runFor(ScriptedCluster.EXCHANGE_MS);
      cluster.getBroker(2).losePower();
      cluster.restartSecondBroker(/* erasesDisk= */ true);
      cluster.runFor(ScriptedCluster.FETCH_TIMEOUT_MS);
    }
    cluster.electLeader(2, 1, 2, 3);
    assertThat(cluster.getBroker(2).getReplica(0).describeProducers()).isEmpty();
    assertThat(produce(2, 2)).isEqualTo(ErrorCode.NOT_ENOUGH_REPLICAS);
    assertThat(produce(2, 1)).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void keepsTheOrderOfBatchesOnANewTopic() {
    assertThat(produce(1, 41)).isEqualTo(ErrorCode.NOT_ENOUGH_REPLICAS);
    assertThat(produce(1, 40)).isEqualTo(ErrorCode.NOT_ENOUGH_REPLICAS);
    assertThat(produce(1, 40)).isEqualTo(ErrorCode.NONE);
    assertThat(produce(1, 41)).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void acceptsAnySequenceOfKafkajsOnANewTopic() {
    cluster.getBroker(1).client = ClientProfile.KAFKAJS;
    assertThat(produce(1, 40)).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void acceptsAnySequenceLongAfterAnElection() {
    cluster.electLeader(2, 1, 2, 3);
    assertThat(produce(2, 41)).isEqualTo(ErrorCode.NOT_ENOUGH_REPLICAS);
    cluster.runFor(601_000 + ScriptedCluster.PRODUCE_TIMEOUT_MS);
    assertThat(produce(2, 40)).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void refusesTheSuccessorOfABatchThatArrivedBeforeItsTopic() throws IOException {
    var empty = new ScriptedCluster(1);
    ScriptedBroker leader = empty.getBroker(1);
    assertThat(empty.awaitError(leader.produce(-1, createIdempotentBatch(0, 0, "a"))))
        .isEqualTo(ErrorCode.UNKNOWN_TOPIC_OR_PARTITION);
    empty.createTopic(1, 1, 2, 3);
    assertThat(empty.awaitError(leader.produce(-1, createIdempotentBatch(0, 1, "b"))))
        .isEqualTo(ErrorCode.NOT_ENOUGH_REPLICAS);
    assertThat(empty.writeAndCommit(createIdempotentBatch(0, 0, "a"))).isZero();
  }

  @Test
  void evictsNoProducerForTheSequencesOfExpiredOnes() {
    ScriptedBroker leader = cluster.getBroker(1);
    for (int producerId = 0; producerId < 1_000; producerId++) {
      var builder = new RecordBatchBuilder().setProducer(producerId, (short) 0, 0);
      assertThat(
              cluster.awaitError(
                  leader.produce(producerId < 60 ? 1 : 0, -1, Batches.build(builder, "a"))))
          .isEqualTo(ErrorCode.NONE);
      expireProducers();
    }
    cluster.runFor(1_000);
    assertThat(leader.getReplica(1).describeProducers()).hasSize(60);
    assertThat(leader.getDirectories().getProducerPool().getFreeBytes())
        .isGreaterThanOrEqualTo(ScriptedBroker.PRODUCER_POOL_BYTES / 4);
  }

  private void expireProducers() {
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      cluster.getBroker(brokerId).getReplica(0).expireProducers(Long.MAX_VALUE);
    }
  }

  private ErrorCode produce(int brokerId, int sequence) {
    return cluster.awaitError(
        cluster.getBroker(brokerId).produce(-1, createIdempotentBatch(0, sequence, "value")));
  }
}
