package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Broker 1 has an uncommitted record at offset 1, and its successor deletes up to offset 2. */
class DeletedDivergenceTest {
  private final ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);

  DeletedDivergenceTest() throws IOException {}

  @ParameterizedTest
  @ValueSource(strings = {"other", "other,in the same batch"})
  void rejoinsWithoutTheProducerStateOfItsDivergedRecord(String values) throws IOException {
    ScriptedBroker first = cluster.getBroker(1);
    cluster.writeAndCommit(Batches.createIdempotentBatch(0, 0, "committed"));
    first.isIsolated = true;
    var _ = first.produce(-1, Batches.createIdempotentBatch(0, 1, "retried"));
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    cluster.electLeader(2, 2, 3);
    cluster.writeAndCommit(Batches.createBatch(values.split(",", -1)));
    cluster.getBroker(2).getReplica(0).deleteRecords(2);
    first.isIsolated = false;
    cluster.electLeaderOnceInSync(1);

    assertThat(cluster.writeAndCommit(Batches.createIdempotentBatch(0, 0, "committed"))).isZero();
    cluster.writeAndCommit(Batches.createIdempotentBatch(0, 1, "retried"));
    assertThat(first.readLog()).endsWith("retried");
  }
}
