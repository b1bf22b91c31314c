package io.towline.simulator.dataplane;

import static io.towline.simulator.dataplane.Batches.createBatch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.network.MemoryLimitException;
import io.towline.network.RequestMemory;
import io.towline.protocol.ErrorCode;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** See journal/bugs/replication/R-646-large-batch-stops-replication.md. */
class LargeBatchTest {
  private static final int MIB = 1 << 20;
  private static final String LARGE_VALUE = "v".repeat(3 * MIB);

  private final ScriptedCluster cluster = ScriptedCluster.createWithTopic(2);
  private final ScriptedBroker leader = cluster.getBroker(1);
  private boolean hasLargeBatchMemory;

  LargeBatchTest() throws IOException {
    cluster.setTopicConfig("max.message.bytes", Integer.toString(4 * MIB));
    leader.fetchMemory = createMemory();
    // The waiting polls have the former memory.
    cluster.runFor(ScriptedCluster.MAX_LAG_MS);
  }

  @Test
  void refusesABatchThatItCouldNotSend() throws IOException {
    restartLeaderWithSmallHeap();

    assertThat(cluster.awaitError(leader.produce(1, createBatch(LARGE_VALUE))))
        .isEqualTo(ErrorCode.MESSAGE_TOO_LARGE);
    assertThat(leader.readLog()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void replicatesOtherPartitionsWhileALargeBatchWaitsForMemory(boolean isCached)
      throws IOException {

    var large = leader.produce(0, -1, createBatch(LARGE_VALUE));
    if (!isCached) {
      leader.getReplica(0).getStore().commit();
      leader.getReplica(0).getStore().checkpoint();
      leader.getReplica(0).getLog().shrinkCache(0);
    }
    int previousFetchCount = leader.followerFetchCount;
    cluster.runFor(200);
    assertThat(leader.followerFetchCount - previousFetchCount).isLessThan(50);

    assertThat(cluster.awaitError(leader.produce(1, -1, createBatch("a"))))
        .isEqualTo(ErrorCode.NONE);
    assertThat(large).isNotDone();

    hasLargeBatchMemory = true;
    assertThat(cluster.awaitError(large)).isEqualTo(ErrorCode.NONE);
    assertThat(cluster.getBroker(3).readLog()).containsExactly(LARGE_VALUE);
  }

  @Test
  void failsOnlyThePartitionOfAStoredBatchAboveTheLimit() throws IOException {
    hasLargeBatchMemory = true;
    cluster.getBroker(2).isIsolated = true;
    cluster.getBroker(3).isIsolated = true;
    assertThat(cluster.awaitError(leader.produce(1, createBatch(LARGE_VALUE))))
        .isEqualTo(ErrorCode.NONE);
    restartLeaderWithSmallHeap();
    cluster.getBroker(2).isIsolated = false;
    cluster.getBroker(3).isIsolated = false;
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);

    assertThat(cluster.awaitError(leader.produce(1, -1, createBatch("a"))))
        .isEqualTo(ErrorCode.NONE);
    assertThat(cluster.getBroker(3).getReplica(1).getLog().getEndOffset()).isOne();
    // Expected to fail: that batch is not replicated.
    List<String> values = cluster.getBroker(3).readLog();
    assertThatThrownBy(() -> assertThat(values).isNotEmpty()).isInstanceOf(AssertionError.class);
  }

  private void restartLeaderWithSmallHeap() throws IOException {
    leader.shutDown();
    leader.heapBytes = 8 * MIB;
    cluster.start(1);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
  }

  /** Returns a memory in which a large batch fits only its own pool, once that is free. */
  private RequestMemory createMemory() {
    return (RequestMemory)
        Proxy.newProxyInstance(
            RequestMemory.class.getClassLoader(),
            new Class<?>[] {RequestMemory.class},
            (_, method, arguments) -> {
              if (method.getName().equals("allocateLargeBatchBuffer")
                  ? !hasLargeBatchMemory
                  : method.getName().equals("allocateResponseBuffer") && (int) arguments[0] > MIB) {
                throw new MemoryLimitException("no memory for %s bytes".formatted(arguments[0]));
              }
              return method.getName().equals("getResponseAllowanceBytes")
                  ? MIB
                  : method.invoke(RequestMemory.UNCOUNTED, arguments);
            });
  }
}
