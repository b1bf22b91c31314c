package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.client.ClientProfile;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.record.Compression;
import io.towline.protocol.record.RecordBatchBuilder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One request whose compressed batches expand to more than a request may. */
class ValidationBudgetTest {
  private static final int PARTITION_COUNT = 12;
  private static final int RECORD_BYTES = 15 << 20;

  private final ScriptedCluster cluster = new ScriptedCluster(1);
  private final ScriptedBroker leader = cluster.getBroker(1);

  ValidationBudgetTest() throws IOException {
    cluster.createTopic(PARTITION_COUNT, 1);
  }

  @Test
  void refusesOnlyTheLastBatchesRetriably() {
    assertThat(produceBatches(ClientProfile.DEFAULT))
        .startsWith(ErrorCode.NONE)
        .endsWith(ErrorCode.REQUEST_TIMED_OUT);
  }

  @Test
  void refusesEveryBatchFinallyIfTheClientLosesRecordsInRetries() {
    assertThat(produceBatches(ClientProfile.KAFKAJS)).containsOnly(ErrorCode.POLICY_VIOLATION);
    assertThat(leader.getReplica(0).getLog().getEndOffset()).isZero();
  }

  private List<ErrorCode> produceBatches(ClientProfile client) {
    ByteBuffer batch =
        new RecordBatchBuilder()
            .setCompression(Compression.GZIP)
            .append(Batches.TIMESTAMP, null, ByteBuffer.allocate(RECORD_BYTES))
            .build(0, -1);
    List<ProduceRequest.Partition> partitions =
        IntStream.range(0, PARTITION_COUNT)
            .mapToObj(index ->
                new ProduceRequest.Partition(
                    index,
                    new Records.Memory(
                        ByteBuffer.allocate(batch.remaining()).put(batch.duplicate()).flip())))
            .toList();
    var topic = new ProduceRequest.Topic(ScriptedCluster.TOPIC, Uuid.ZERO, partitions);
    leader.client = client;
    return cluster
        .awaitResponse(leader.produce(topic, 1, 7))
        .responses()
        .getFirst()
        .partitionResponses()
        .stream()
        .map(partition -> ErrorCode.forCode(partition.errorCode()))
        .toList();
  }
}
