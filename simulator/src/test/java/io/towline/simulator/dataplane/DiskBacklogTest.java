package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.broker.client.ClientProfile;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.data.ProduceResponse;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One of a leader's two directories has a backlog, and each request has a partition in both. */
class DiskBacklogTest {
  private static final String LARGE_VALUE = "x".repeat(500_000);

  private final ScriptedCluster cluster =
      new ScriptedCluster(2, Map.of("towline.log.cache.bytes", Integer.toString(4 << 20)));
  private final ScriptedBroker leader = cluster.getBroker(1);

  DiskBacklogTest() throws IOException {
    cluster.createTopic(2, 1);
    leader.isDiskStalled = true;
    for (int count = 0; count < 10; count++) {
      assertThat(leader.produce(0, 1, Batches.createBatch(LARGE_VALUE))).isNotDone();
    }
    cluster.runFor(1_100);
    assertThat(leader.getReplica(0).getStore().isOverloaded()).isTrue();
    assertThat(leader.getReplica(1).getStore().isOverloaded()).isFalse();
  }

  @Test
  void refusesOnlyThePartitionsOfTheOverloadedDirectory() throws IOException {
    var result = produceToBoth("value", 12);
    leader.getReplica(1).getStore().commit();

    assertThat(cluster.awaitResponse(result).responses().getFirst().partitionResponses())
        .extracting(partition -> ErrorCode.forCode(partition.errorCode()))
        .containsExactly(ErrorCode.NONE, ErrorCode.REQUEST_TIMED_OUT);
    assertThat(leader.getReplica(0).getLog().getEndOffset()).isEqualTo(10);
  }

  @Test
  void delaysOldVersionsUpToABound() {
    var delayed = produceToBoth("value", 7);
    List<CompletableFuture<ProduceResponse>> results =
        IntStream.range(0, 40).mapToObj(_ -> produceToBoth(LARGE_VALUE, 7)).toList();
    assertRefused(results.getLast());
    assertThat(leader.getReplica(0).getLog().getEndOffset() - 10)
        .isEqualTo(leader.getReplica(1).getLog().getEndOffset());
    leader.isDiskStalled = false;
    assertThat(cluster.awaitResponse(delayed).responses().getFirst().partitionResponses())
        .allMatch(partition -> partition.errorCode() == ErrorCode.NONE.code());
  }

  // Expected to fail: journal/bugs/transactions/T-404-kafkajs-retries-refused-decompression.md
  @Test
  void storesASendOfKafkajsOnceTheDiskHasRecovered() {
    leader.client = ClientProfile.KAFKAJS;
    var result = produceToBoth("value", 12);
    leader.isDiskStalled = false;
    ProduceResponse response = cluster.awaitResponse(result);

    assertThatThrownBy(() ->
            assertThat(response.responses().getFirst().partitionResponses())
                .allMatch(partition -> partition.errorCode() == ErrorCode.NONE.code()))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void refusesWithAFinalErrorIfTheClientLosesRecordsInRetries() {
    leader.client = ClientProfile.KAFKAJS;

    ProduceResponse response = cluster.awaitResponse(produceToBoth("value", 12));

    assertThat(response.responses().getFirst().partitionResponses())
        .allMatch(partition -> partition.errorCode() == ErrorCode.POLICY_VIOLATION.code());
  }

  private static void assertRefused(CompletableFuture<ProduceResponse> result) {
    assertThat(result).isDone();
    assertThat(result.join().responses().getFirst().partitionResponses())
        .allMatch(partition -> partition.errorCode() == ErrorCode.REQUEST_TIMED_OUT.code());
  }

  private CompletableFuture<ProduceResponse> produceToBoth(String value, int version) {
    List<ProduceRequest.Partition> partitions =
        IntStream.of(1, 0)
            .mapToObj(index ->
                new ProduceRequest.Partition(index, new Records.Memory(Batches.createBatch(value))))
            .toList();
    var topic = new ProduceRequest.Topic(ScriptedCluster.TOPIC, Uuid.ZERO, partitions);
    return leader.produce(topic, 1, version);
  }
}
