package io.towline.simulator.dataplane;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.fetch.FetchResponseBuilder;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.storage.batch.EmptyBatches;
import io.towline.storage.log.PartitionLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownCompatibilityBugsTest {
  private static final long STOCK_BROKER_EPOCH = 100;

  private final ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
  private final ScriptedBroker first = cluster.getBroker(1);

  KnownCompatibilityBugsTest() throws IOException {}

  // journal/bug-M-9-stock-follower-misses-tombstone.md
  @Test
  void stockFollowerThatLacksCompactedRecordsKeepsThoseThatItsLeaderLost() throws IOException {
    stopSecondAsStockFollower();
    PartitionLog log = first.getReplica(0).getLog();
    writeRecord("a", "kept");
    log.roll();
    writeRecord("b", "lost");
    log.roll();
    writeRecord("c", "compacted");
    writeRecord("c", "latest");
    stopFirstWithoutSecondSegment();
    StockFiles.convertDirectory(first);
    cluster.start(1);
    cluster.electLeader(1, 1);
    assertThat(fetchAsStockFollower(2).divergingEpoch().endOffset()).isEqualTo(-1);
    first.compactLog(Duration.ofDays(2));
    assertThat(first.readLog()).containsExactly("kept", "latest");
    // The follower has the only copy of offset 1, and truncates its log to this offset.
    long truncationOffset = fetchAsStockFollower(2).divergingEpoch().endOffset();

    assertThatThrownBy(() -> assertThat(truncationOffset).isNotZero())
        .isInstanceOf(AssertionError.class);
  }

  // journal/bug-M-9-stock-follower-misses-tombstone.md
  @Test
  void stockFollowerRestartsAtACompactionGapWhoseFillerHasNoFlag() throws IOException {
    stopSecondAsStockFollower();
    PartitionLog log = first.getReplica(0).getLog();
    writeRecord("kept", "v");
    log.roll();
    writeRecord("deleted", "v");
    writeRecord("deleted", null);
    log.roll();
    writeRecord("later", "later");
    stopFirstWithoutSecondSegment();
    first.disk.replace(
        first.paths.getFirst().resolve("cleaner-offset-checkpoint"),
        "0\n1\n%s 0 3\n".formatted(ScriptedCluster.TOPIC).getBytes(UTF_8));
    StockFiles.convertDirectory(first);
    // Release 0.2.0 wrote the filler without a flag.
    Path segment = StockFiles.getPath(log.getDirectory(), 1, ".log");
    byte[] content = first.disk.readAll(segment);
    RecordBatch filler = RecordBatch.split(ByteBuffer.wrap(content)).getFirst();
    assertThat(EmptyBatches.getPrecedingSequenceCount(filler)).isPositive();
    ByteBuffer unflagged = EmptyBatches.removeRecords(filler, 0);
    byte[] unflaggedContent = new byte[unflagged.remaining()];
    unflagged.get(unflaggedContent);
    first.disk.replace(segment, unflaggedContent);
    cluster.start(1);
    cluster.electLeader(1, 1);
    assertThat(first.readLog()).containsExactly("v", "later");
    // The follower has the deleted key's value at offset 1, but not its tombstone.
    FetchResponse.Partition response = fetchAsStockFollower(2);
    assertThat(response.errorCode()).isZero();

    assertThatThrownBy(() -> assertThat(response.divergingEpoch().endOffset()).isZero())
        .isInstanceOf(AssertionError.class);
  }

  // journal/bug-M-31-copy-lacks-epoch-start.md
  @Test
  void leaderThatLacksAnEpochsStartDetectsADivergenceInsideTheGap() throws IOException {
    ScriptedBroker third = cluster.getBroker(3);
    cluster.setTopicConfig("min.insync.replicas", "1");
    third.isIsolated = true;
    cluster.electLeader(1, 1, 2);
    cluster.writeAndCommit("common");
    first.isIsolated = true;
    var _ = first.produce(-1, Batches.createBatch("uncommitted"));
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    first.losePower();
    cluster.electLeader(2, 2);
    cluster.writeAndCommit("compacted");
    cluster.writeAndCommit("latest");
    // Broker 2 is not registered as stock, so broker 3 copies across the gap as release 0.2.0 did.
    third.responseEditor = response -> removeBatch(response, 1);
    third.isIsolated = false;
    cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);
    assertThat(third.readLog()).containsExactly("common", "latest");
    cluster.electLeader(3, 2, 3);
    first.isIsolated = false;
    cluster.start(1);
    cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);
    List<String> values = first.readLog();
    assertThat(values).contains("common", "latest");

    assertThatThrownBy(() -> assertThat(values).doesNotContain("uncommitted"))
        .isInstanceOf(AssertionError.class);
  }

  // journal/bug-T-39-sequence-of-aborted-batch.md
  @Test
  void acceptsTheTransactionAfterAnAbortWithAnUnansweredBatch() {
    var transactions = new ScriptedTransactions(cluster);
    transactions.writeRecord(1, 0, 0, "answered");
    transactions.writeRecord(1, 0, 1, "unanswered");
    transactions.abortTransaction(1, 0);
    // librdkafka keeps its epoch, and reuses the sequence of the batch that the abort has purged.
    ErrorCode error =
        cluster.awaitError(
            first.produce(0, -1, ScriptedTransactions.createBatch(1, 0, 1, "next"), 7));

    assertThatThrownBy(() -> assertThat(error).isNotEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER))
        .isInstanceOf(AssertionError.class);
  }

  private void stopSecondAsStockFollower() throws IOException {
    cluster.getBroker(2).losePower();
    cluster.getBroker(3).losePower();
    // A stock broker has an incarnation id without Towline's mark.
    cluster.applyRecord(
        new RegisterBrokerRecordBuilder()
            .setBrokerId(2)
            .setBrokerEpoch(STOCK_BROKER_EPOCH)
            .setFenced(false)
            .build());
    cluster.controller.isUnreachable = true;
    cluster.setTopicConfig("cleanup.policy", "compact");
    cluster.setTopicConfig("min.insync.replicas", "1");
    cluster.electLeader(1, 1);
  }

  private void stopFirstWithoutSecondSegment() throws IOException {
    Path directory = first.getReplica(0).getLog().getDirectory();
    StockFiles.stopAsStock(first);
    for (String suffix : List.of(".log", ".index", ".timeindex")) {
      first.disk.delete(StockFiles.getPath(directory, 1, suffix));
    }
  }

  private FetchResponse.Partition fetchAsStockFollower(long offset) {
    FetchRequest.Partition position =
        new FetchRequestBuilder.Partition(Batches.createPosition(0, offset))
            .setCurrentLeaderEpoch(first.getReplica(0).getLeaderEpoch())
            .setLastFetchedEpoch(first.getReplica(0).getLog().getEpochs().getEpochAt(offset - 1))
            .setLogStartOffset(0)
            .build();
    FetchRequest request =
        Batches.buildFetch(cluster.getTopicId(), position)
            .setReplicaState(new FetchRequest.ReplicaState(2, STOCK_BROKER_EPOCH))
            .build();
    return cluster
        .awaitResponse(first.fetch(request, ScriptedBroker.CALLER))
        .responses()
        .getFirst()
        .partitions()
        .getFirst();
  }

  private void writeRecord(String key, @Nullable String value) {
    cluster.writeAndCommit(
        new RecordBatchBuilder()
            .append(
                Batches.TIMESTAMP, UTF_8.encode(key), value == null ? null : UTF_8.encode(value))
            .build(0, -1));
  }

  private static FetchResponse.Partition removeBatch(
      FetchResponse.Partition response, long baseOffset) {
    List<ByteBuffer> kept =
        RecordBatch.split(requireNonNullElse(response.records(), Records.EMPTY).toBuffer()).stream()
            .filter(batch -> batch.baseOffset() != baseOffset)
            .map(RecordBatch::toBuffer)
            .toList();
    return new FetchResponseBuilder.Partition(response)
        .setRecords(Records.concatenate(kept))
        .build();
  }
}
