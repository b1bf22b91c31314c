package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.data.ProduceResponse;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A batch without a sequence may be forwarded only once it is known not to be stored. */
class DeposedAppendTest {
  private final ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
  private final ScriptedBroker leader = cluster.getBroker(1);

  DeposedAppendTest() throws IOException {
    leader.isClientKafkajs = true;
    cluster.writeAndCommit("first");
  }

  @Test
  void acknowledgesABatchThatTheSuccessorCommits() {
    cluster.getBroker(3).isIsolated = true;
    CompletableFuture<ProduceResponse.Partition> result = startProduce();
    cluster.electLeader(2, 1, 2);
    cluster.runFor(ScriptedCluster.MAX_LAG_MS);
    assertThat(cluster.awaitError(result)).isEqualTo(ErrorCode.NONE);
    assertThat(result.join().baseOffset()).isOne();
  }

  @Test
  void refusesABatchOnlyOnceItIsTruncated() throws IOException {
    leader.isIsolated = true;
    CompletableFuture<ProduceResponse.Partition> result = startProduce();
    cluster.electLeader(2, 2, 3);
    cluster.runFor(ScriptedCluster.FETCH_TIMEOUT_MS);
    assertThat(result).isNotDone();
    cluster.writeAndCommit("other");
    leader.isIsolated = false;
    cluster.runFor(ScriptedCluster.MAX_LAG_MS);
    assertThat(cluster.awaitError(result)).isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER);
    assertThat(leader.readLog()).containsExactly("first", "other");
  }

  @Test
  void reportsAnUnknownOutcomeWithAnErrorThatIsNotForwarded() {
    leader.isIsolated = true;
    CompletableFuture<ProduceResponse.Partition> result = startProduce();
    cluster.electLeader(2, 2, 3);
    cluster.runFor(ScriptedCluster.PRODUCE_TIMEOUT_MS);
    assertThat(cluster.awaitError(result)).isEqualTo(ErrorCode.LEADER_NOT_AVAILABLE);
  }

  private CompletableFuture<ProduceResponse.Partition> startProduce() {
    var result = leader.produce(-1, Batches.createBatch("second"));
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(result).isNotDone();
    return result;
  }
}
