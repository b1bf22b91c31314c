package io.towline.simulator.dataplane;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.towline.broker.fetch.ConsumerConfirmations;
import io.towline.broker.fetch.FetchOrigin;
import io.towline.network.RequestMemory;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.data.ProduceResponse;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.protocol.record.RecordCursor;
import io.towline.storage.batch.EmptyBatches;
import io.towline.storage.log.TimestampedOffset;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random writes, elections, restarts and compactions of one partition with one idempotent producer.
 */
class CompactedReplicationTest {
  private static final int STEP_COUNT = 40;
  private static final int KEY_COUNT = 3;

  private final ScriptedCluster cluster;
  private final List<ByteBuffer> batches = new ArrayList<>();
  private final List<Long> offsets = new ArrayList<>();
  private final Map<String, String> expectedValues = new HashMap<>();
  private @Nullable ScriptedBroker isolated;

  CompactedReplicationTest() throws IOException {
    cluster = ScriptedCluster.createWithTopic(1);
    cluster.setTopicConfig("cleanup.policy", "compact");
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("towline.seeds", 10));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void replicasAgreeAndEveryLeaderRecognizesEveryRetry(int seed) throws IOException {
    var random = new Random(seed);
    for (int step = 0; step < STEP_COUNT; step++) {
      ScriptedBroker broker = cluster.getBroker(1 + random.nextInt(3));
      switch (random.nextInt(6)) {
        case 0, 1 -> writeBatches(random);
        case 2 -> isolateLeaderOrReconnect(step);
        case 3 -> restartBroker(broker, random.nextBoolean());
        default -> compactLog(broker);
      }
    }
    reconnectBroker();
    for (int id = 1; id <= 3; id++) {
      cluster.electLeader(id, 1, 2, 3);
      assertRetriesAreRecognized();
      assertThat(readLatestValues(cluster.getBroker(id))).isEqualTo(expectedValues);
    }
  }

  @Test
  void sendsAConsumerNoEmptyBatchExceptAtTheEndOfAResponse() throws IOException {
    for (int sequence = 0; sequence < 10; sequence++) {
      cluster.writeAndCommit(Batches.createKeyedBatch("key", sequence, "v".repeat(1000)));
    }
    compactLog(cluster.getBroker(1));
    assertThat(fetchBatches(1 << 20)).map(RecordBatch::recordCount).containsExactly(1);
    // Only empty batches fit in these bytes.
    assertThat(fetchBatches(500)).map(RecordBatch::recordCount).containsExactly(1);
  }

  @Test
  void keepsItsProducersIfItCopiesALogThatStockHasCompacted() throws IOException {
    ScriptedBroker leader = cluster.getBroker(1);
    // Stock keeps no empty batches for retries.
    OverriddenState.of(leader.getReplica(0).getLog()).hideProducers();
    for (int sequence = 0; sequence < 4; sequence++) {
      cluster.writeAndCommit(Batches.createKeyedBatch("key", sequence, "v"));
    }
    cluster.getBroker(2).isIsolated = true;
    cluster.electLeader(1, 1, 3);
    for (int count = 0; count < 2; count++) {
      cluster.writeAndCommit(
          new RecordBatchBuilder()
              .append(Batches.TIMESTAMP, ByteBuffer.allocate(1), ByteBuffer.allocate(1))
              .build(0, -1));
    }
    leader.compactLog(Duration.ofDays(2));
    cluster.getBroker(2).isIsolated = false;
    cluster.electLeaderOnceInSync(2);
    assertThat(cluster.writeAndCommit(Batches.createKeyedBatch("key", 2, "v"))).isEqualTo(2);
  }

  @Test
  void findsTheGreatestTimestampAfterCompactionHasEmptiedItsBatch() throws IOException {
    for (int index = 0; index < 5; index++) {
      cluster.writeAndCommit(
          new RecordBatchBuilder()
              .append(
                  Batches.TIMESTAMP - index,
                  ByteBuffer.wrap(new byte[] {(byte) (index % 4)}),
                  ByteBuffer.allocate(20_000))
              .build(0, -1));
    }
    cluster.getBroker(1).compactLog(Duration.ofDays(2));
    assertThat(cluster.getBroker(1).getReplica(0).getLog().findMaxTimestamp(5))
        .contains(new TimestampedOffset(Batches.TIMESTAMP - 1, 1, 0));
  }

  @Test
  void keepsRecordsWithoutAKey() throws IOException {
    cluster.setTopicConfig("cleanup.policy", "delete");
    for (int sequence = 0; sequence < 10; sequence++) {
      cluster.writeAndCommit(Batches.createIdempotentBatch(0, sequence, "without a key"));
    }
    cluster.setTopicConfig("cleanup.policy", "compact");
    compactLog(cluster.getBroker(1));

    assertThat(cluster.getBroker(1).readLog()).hasSize(10);
  }

  @Test
  void sendsAConsumerTheLastEmptyBatchOfALogWithoutRecords() {
    // Stock and earlier releases leave this of records without a key.
    for (int offset = 0; offset < 10; offset++) {
      cluster.getBroker(1).getReplica(0).getLog().append(EmptyBatches.create(offset, 0));
    }
    cluster.electLeader(1, 1, 2, 3);
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);

    // The Java consumer needs this header to advance its position to the end offset.
    assertThat(fetchBatches(100))
        .map(RecordBatch::recordCount, RecordBatch::endOffset)
        .containsExactly(tuple(0, 10L));

    // kafka-go keeps its position only if the response seems to be cut off.
    ByteBuffer bytes = fetchWithVersion10(1 << 20);
    assertThat(RecordBatch.split(bytes)).map(RecordBatch::endOffset).containsExactly(10L);
    assertThat(bytes.remaining()).isEqualTo(2 * RecordBatch.HEADER_BYTES);

    // Sarama would then report an oversized message.
    assertThat(fetchWithVersion10(100 << 20).remaining()).isEqualTo(RecordBatch.HEADER_BYTES);
  }

  private ByteBuffer fetchWithVersion10(int maxBytes) {
    var result = new CompletableFuture<FetchResponse>();
    ScriptedBroker leader = cluster.getBroker(1);
    var origin =
        new FetchOrigin(
            ScriptedBroker.CALLER,
            (short) 10,
            ScriptedBroker.LISTENER,
            leader.getScheduler(),
            new ConsumerConfirmations(),
            RequestMemory.UNCOUNTED,
            result::complete);
    leader
        .getPlane()
        .getFetchHandler()
        .handle(
            Batches.buildFetch(cluster.getTopicId(), Batches.createPosition(0, 0))
                .setMaxBytes(maxBytes)
                .build(),
            origin);
    FetchResponse.Partition response =
        cluster.awaitResponse(result).responses().getFirst().partitions().getFirst();
    return Objects.requireNonNull(response.records()).toBuffer();
  }

  private List<RecordBatch> fetchBatches(int maxBytes) {
    FetchRequest request =
        Batches.buildFetch(
                cluster.getTopicId(),
                new FetchRequestBuilder.Partition().setPartitionMaxBytes(maxBytes).build())
            .build();
    FetchResponse response =
        cluster.awaitResponse(cluster.getBroker(1).fetch(request, ScriptedBroker.CALLER));
    return RecordBatch.split(
        response.responses().getFirst().partitions().getFirst().records().toBuffer());
  }

  private void writeBatches(Random random) {
    for (int count = random.nextInt(15); count > 0; count--) {
      int sequence = batches.size();
      // A key that is written once leaves a record between the gaps.
      String key =
          "key-" + (random.nextInt(8) == 0 ? KEY_COUNT + sequence : random.nextInt(KEY_COUNT));
      batches.add(Batches.createKeyedBatch(key, sequence, "value-" + sequence));
      offsets.add(cluster.writeAndCommit(copyBatch(sequence)));
      expectedValues.put(key, "value-" + sequence);
    }
  }

  private void isolateLeaderOrReconnect(int step) {
    if (isolated != null) {
      reconnectBroker();
      return;
    }
    ScriptedBroker leader = cluster.getBroker(cluster.getPartition().leader());
    // The followers learn the high watermark, up to which they compact.
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    isolated = leader;
    leader.isIsolated = true;
    ByteBuffer uncommitted =
        Batches.createKeyedBatch("lost-" + step, batches.size(), "uncommitted");
    assertThat(cluster.awaitError(leader.produce(1, uncommitted))).isEqualTo(ErrorCode.NONE);
    int successorId = leader.id % 3 + 1;
    cluster.electLeader(successorId, successorId, successorId % 3 + 1);
    assertRetriesAreRecognized();
  }

  private void reconnectBroker() {
    if (isolated != null) {
      isolated.isIsolated = false;
      isolated = null;
    }
    cluster.runFor(ScriptedCluster.MAX_LAG_MS);
    assertThat(cluster.getPartition().isr()).hasSize(3);
  }

  private void restartBroker(ScriptedBroker broker, boolean savesCheckpoint) throws IOException {
    if (savesCheckpoint) {
      broker.getReplica(0).getStore().checkpoint();
    }
    broker.losePower();
    cluster.start(broker.id);
    cluster.electLeader(cluster.getPartition().leader(), cluster.getPartition().isr());
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
  }

  private static void compactLog(ScriptedBroker broker) throws IOException {
    broker.getReplica(0).getLog().roll();
    broker.getReplica(0).getStore().compact(Batches.TIMESTAMP + Duration.ofDays(30).toMillis());
  }

  private void assertRetriesAreRecognized() {
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    ScriptedBroker leader = cluster.getBroker(cluster.getPartition().leader());
    var responses =
        IntStream.range(0, batches.size())
            .mapToObj(sequence -> leader.produce(-1, copyBatch(sequence)))
            .toList();
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    for (int sequence = 0; sequence < batches.size(); sequence++) {
      ProduceResponse.Partition response = responses.get(sequence).resultNow();
      assertThat(tuple(ErrorCode.forCode(response.errorCode()), response.baseOffset()))
          .as("sequence %d of %d", sequence, batches.size())
          .isIn(
              tuple(ErrorCode.NONE, offsets.get(sequence)),
              tuple(ErrorCode.DUPLICATE_SEQUENCE_NUMBER, -1L));
    }
  }

  /** A leader sets the offset in the buffer that it receives. */
  private ByteBuffer copyBatch(int sequence) {
    ByteBuffer batch = batches.get(sequence);
    return ByteBuffer.allocate(batch.remaining()).put(batch.slice()).flip();
  }

  private static Map<String, String> readLatestValues(ScriptedBroker broker) throws IOException {
    var values = new HashMap<String, String>();
    broker
        .getReplica(0)
        .getLog()
        .forEachBatch(
            0,
            batch -> {
              for (RecordCursor record = RecordBatch.wrap(batch).openCursor(); record.next(); ) {
                values.put(
                    UTF_8.decode(requireNonNull(record.key())).toString(),
                    UTF_8.decode(record.requireValue()).toString());
              }
            });
    return values;
  }
}
