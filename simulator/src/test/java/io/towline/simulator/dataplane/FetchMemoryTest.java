package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.fetch.ConsumerConfirmations;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each test would retain over 40 MiB if the broker kept what it no longer counts. */
class FetchMemoryTest {
  private static final long MAX_RETAINED_BYTES = 16 << 20;

  @Test
  void freesTheTablesOfASessionThatForgetsItsPartitions() throws IOException {
    ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
    ScriptedBroker broker = cluster.getBroker(1);
    FetchRequest creation = buildFetch(cluster, 25_000).setSessionEpoch(0).build();
    var forgotten =
        new FetchRequest.ForgottenTopic(
            "", cluster.getTopicId(), IntStream.range(1, 25_000).toArray());
    long startBytes = measureLiveBytes();

    for (int index = 0; index < 100; index++) {
      int sessionId =
          cluster.awaitResponse(broker.fetch(creation, ScriptedBroker.CALLER)).sessionId();
      FetchRequest removal =
          new FetchRequestBuilder()
              .setSessionId(sessionId)
              .setSessionEpoch(1)
              .setForgottenTopicsData(List.of(forgotten))
              .build();
      assertThat(cluster.awaitResponse(broker.fetch(removal, ScriptedBroker.CALLER)).errorCode())
          .isZero();
    }

    assertThat(measureLiveBytes() - startBytes).isLessThan(MAX_RETAINED_BYTES);
    assertThat(broker.getPlane().getFetchHandler().getSessionCount()).isGreaterThanOrEqualTo(100);
  }

  @Test
  void freesTheConfirmationsOfAnIdleConnection() throws IOException {
    ScriptedCluster cluster = ScriptedCluster.createWithTopic(200);
    FetchRequest request = buildFetch(cluster, 200).build();
    List<ConsumerConfirmations> connections =
        Stream.generate(ConsumerConfirmations::new).limit(5000).toList();
    long startBytes = measureLiveBytes();

    // A broker's request memory would not admit all at once, and shared tables keep their peak
    // size.
    for (int start = 0; start < connections.size(); start += 100) {
      assertThat(fetchOnEach(cluster, request, connections.subList(start, start + 100)))
          .containsExactly(ErrorCode.NONE.code());
    }
    cluster.runFor(2 * ConsumerConfirmations.MAX_IDLE_MS);

    assertThat(measureLiveBytes() - startBytes).isLessThan(MAX_RETAINED_BYTES);
    // This also keeps the connections reachable during the measurement.
    assertThat(fetchOnEach(cluster, request, connections.subList(0, 1)))
        .containsExactly(ErrorCode.NONE.code());
  }

  /** Returns the distinct error codes of the partitions. */
  private static Set<Short> fetchOnEach(
      ScriptedCluster cluster, FetchRequest request, List<ConsumerConfirmations> connections) {
    var responses =
        connections.stream()
            .map(connection ->
                cluster.getBroker(1).fetch(request, ScriptedBroker.CALLER, connection))
            .toList();
    return responses.stream()
        .flatMap(response ->
            cluster.awaitResponse(response).responses().getFirst().partitions().stream())
        .map(FetchResponse.Partition::errorCode)
        .collect(Collectors.toSet());
  }

  private static FetchRequestBuilder buildFetch(ScriptedCluster cluster, int partitionCount) {
    return Batches.buildFetch(
        cluster.getTopicId(),
        IntStream.range(0, partitionCount)
            .mapToObj(index -> Batches.createPosition(index, 0))
            .toArray(FetchRequest.Partition[]::new));
  }

  private static long measureLiveBytes() {
    var memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    return memory.getHeapMemoryUsage().getUsed();
  }
}
