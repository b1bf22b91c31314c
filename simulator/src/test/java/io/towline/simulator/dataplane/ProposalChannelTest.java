package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.node.ControllerChannel;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Broker 1 leads two partitions, and the controller holds back its expansion of the second. */
final class ProposalChannelTest {
  private final List<Request<?>> heldRequests = new ArrayList<>();
  private ScriptedCluster cluster;

  @BeforeEach
  void holdAnExpansion() throws IOException {
    cluster = new ScriptedCluster(1);
    ScriptedBroker leader = cluster.getBroker(1);
    leader.shutDown();
    leader.expansionChannel = new HoldingChannel();
    cluster.start(1);
    cluster.createTopic(2, 1, 2, 3);
    cluster.setTopicConfig("min.insync.replicas", "2");
    cluster.applyRecord(cluster.buildChange().setPartitionId(1).setIsr(new int[] {1, 3}).build());
    cluster.runFor(ScriptedCluster.MAX_LAG_MS);
    assertThat(heldRequests).hasSize(1);
  }

  @Test
  void shrinkDoesNotWait() {
    cluster.getBroker(3).isDiskStalled = true;
    var _ = cluster.getBroker(1).produce(-1, Batches.createBatch("first"));
    cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);

    assertThat(cluster.getPartition().isr()).containsExactly(1, 2);
  }

  @Test
  void expansionToTheMinimumDoesNotWait() {
    cluster.applyRecord(cluster.buildChange().setIsr(new int[] {1}).build());
    cluster.runFor(ScriptedCluster.MAX_LAG_MS);

    assertThat(cluster.getPartition().isr()).hasSize(2);
  }

  private final class HoldingChannel implements ControllerChannel {
    @Override
    public <R extends Response> CompletableFuture<R> send(
        Request<R> request, Predicate<R> isNotController, int timeoutMs, Runnable retryListener) {
      heldRequests.add(request);
      return new CompletableFuture<>();
    }

    @Override
    public void close() {}
  }
}
