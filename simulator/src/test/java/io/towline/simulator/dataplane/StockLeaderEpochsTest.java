package io.towline.simulator.dataplane;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.Records;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.fetch.FetchResponseBuilder;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.segment.DirectoryNames;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Broker 3 copies a log in which stock's compaction has removed the first batch of an epoch. */
class StockLeaderEpochsTest {
  private static final int MAX_WITHHELD_COUNT = 100;

  private final ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
  private final ScriptedBroker first = cluster.getBroker(1);
  private final ScriptedBroker third = cluster.getBroker(3);

  StockLeaderEpochsTest() throws IOException {
    cluster.setTopicConfig("min.insync.replicas", "1");
    third.isIsolated = true;
    cluster.electLeader(1, 1, 2);
  }

  @Test
  void detectsADivergenceInsideAGap() throws IOException {
    writeDivergentLogs();
    copyFromStockLeader(2, 1, 2);
    assertFormerLeaderTruncates();
  }

  @Test
  void detectsADivergenceInsideAGapWithoutTheStartOfItsEpoch() throws IOException {
    writeDivergentLogs();
    // Broker 2 is not registered as stock, so broker 3 copies across the gap as release 0.2.0 did.
    copyAcrossGap(1, 2);
    cluster.setTopicConfig("cleanup.policy", "compact");
    assertFormerLeaderTruncates();
    assertThat(first.disk.list(first.paths.getFirst())).noneMatch(DirectoryNames::isStray);
  }

  /** With two uncommitted records, the leader first reports a divergence at the gap's end. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void detectsADivergenceInsideAGapOfAStockLeader(int uncommittedCount) throws IOException {
    writeDivergentLogs(uncommittedCount);
    copyAcrossGap(1, 2);
    cluster.setTopicConfig("cleanup.policy", "compact");
    cluster.registerAsStock(3);
    // Broker 3 makes the check itself, where stock sends the batch after the gap.
    ByteBuffer nextBatch = third.getReplica(0).getLog().read(2, Long.MAX_VALUE, 1, true);
    first.responseEditor =
        response ->
            response.divergingEpoch().endOffset() == 1
                ? new FetchResponseBuilder.Partition(response)
                    .setDivergingEpoch(FetchResponse.DivergingEpoch.NONE)
                    .setRecords(new Records.Memory(nextBatch.duplicate()))
                    .build()
                : response;
    assertFormerLeaderTruncates();
  }

  @Test
  void repeatsTheCheckWithoutABackoffWhileAStockLeaderIsThrottled() throws IOException {
    int responseCount = followThrottledLeader(/* highWatermark= */ 3, /* throttledCount= */ 100);

    assertThat(responseCount).isGreaterThan(100);
    assertThat(first.readLog()).containsExactly("common", "latest");
  }

  @Test
  void detectsADivergenceOfAThrottledStockLeaderWithAnOutdatedHighWatermark() throws IOException {
    followThrottledLeader(/* highWatermark= */ 1, /* throttledCount= */ 1);

    assertThat(first.readLog()).containsExactly("common", "latest");
  }

  @Test
  void needsNoThrottledRecordsIfItHasTheWholeLogOfAStockLeader() throws IOException {
    int withheldCount = restartBesideThrottledLeader(/* readableOffset= */ 1);

    assertThat(withheldCount).isLessThan(MAX_WITHHELD_COUNT);
    assertThat(cluster.getPartition().isr()).contains(1);
  }

  // Expected to fail: journal/bugs/migration/M-031-copy-lacks-epoch-start.md
  @Test
  void needsNoThrottledRecordsWithoutReadPermission() throws IOException {
    // The unthrottled read of the last batch gets no records, as without Read on the topic.
    int withheldCount = restartBesideThrottledLeader(/* readableOffset= */ 0);

    assertThatThrownBy(() -> assertThat(withheldCount).isLessThan(MAX_WITHHELD_COUNT))
        .isInstanceOf(AssertionError.class);
  }

  /**
   * Returns the number of responses whose records the throttle has withheld. An unthrottled read
   * returns only the batch at {@code readableOffset}.
   */
  private int restartBesideThrottledLeader(long readableOffset) throws IOException {
    cluster.writeAndCommit("common");
    cluster.writeAndCommit("latest");
    cluster.setTopicConfig("cleanup.policy", "compact");
    first.losePower();
    cluster.electLeader(2, 2);
    cluster.registerAsStock(2);
    ByteBuffer batch =
        cluster
            .getBroker(2)
            .getReplica(0)
            .getLog()
            .read(readableOffset, readableOffset + 1, 1, true);
    first.stockLeaderTail = new StockLeaderTail(RecordBatch.wrap(batch));
    var withheldCount = new AtomicInteger();
    first.responseEditor =
        response ->
            requireNonNullElse(response.records(), Records.EMPTY).toBuffer().hasRemaining()
                    && withheldCount.incrementAndGet() < MAX_WITHHELD_COUNT
                ? new FetchResponseBuilder.Partition(response).setRecords(Records.EMPTY).build()
                : response;
    cluster.start(1);
    cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);

    assertThat(first.readLog()).containsExactly("common", "latest");
    return withheldCount.get();
  }

  @Test
  void detectsADivergenceWithoutTheRecordsOfAThrottledStockLeader() throws IOException {
    writeDivergentLogs();
    copyAcrossGap(1, 2);
    cluster.setTopicConfig("cleanup.policy", "compact");
    cluster.registerAsStock(3);
    ByteBuffer nextBatch = third.getReplica(0).getLog().read(2, Long.MAX_VALUE, 1, true);
    first.stockLeaderTail = new StockLeaderTail(RecordBatch.wrap(nextBatch));
    first.responseEditor =
        response ->
            new FetchResponseBuilder.Partition(response)
                .setDivergingEpoch(FetchResponse.DivergingEpoch.NONE)
                .setRecords(Records.EMPTY)
                .build();
    cluster.electLeader(3, 2, 3);
    first.isIsolated = false;
    cluster.start(1);
    cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);

    assertThat(first.readLog()).containsExactly("common");
  }

  /** Returns the number of responses, of which the first ones have no records. */
  private int followThrottledLeader(long highWatermark, int throttledCount) throws IOException {
    writeDivergentLogs();
    copyAcrossGap(1, 2);
    cluster.setTopicConfig("cleanup.policy", "compact");
    cluster.registerAsStock(3);
    ByteBuffer nextBatch = third.getReplica(0).getLog().read(2, Long.MAX_VALUE, 1, true);
    // An unthrottled read gets no records, as without Read on the topic.
    ByteBuffer firstBatch = third.getReplica(0).getLog().read(0, 1, 1, true);
    first.stockLeaderTail = new StockLeaderTail(RecordBatch.wrap(firstBatch));
    var responseCount = new AtomicInteger();
    first.responseEditor =
        response -> {
          var edited = new FetchResponseBuilder.Partition(response);
          if (response.errorCode() != 0) {
            return response;
          }
          if (responseCount.incrementAndGet() <= throttledCount) {
            return edited.setHighWatermark(highWatermark).setRecords(Records.EMPTY).build();
          }
          // Broker 3 makes the check itself, where stock sends the batch after the gap.
          return response.divergingEpoch().endOffset() == 1
              ? edited
                  .setDivergingEpoch(FetchResponse.DivergingEpoch.NONE)
                  .setRecords(new Records.Memory(nextBatch.duplicate()))
                  .build()
              : response;
        };
    cluster.electLeader(3, 2, 3);
    first.isIsolated = false;
    cluster.start(1);
    cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);
    return responseCount.get();
  }

  // Expected to fail: journal/bugs/migration/M-031-copy-lacks-epoch-start.md
  @Test
  void detectsADivergenceInsideAGapWithoutTheCheckOfTheLastRecord() throws IOException {
    writeDivergentLogs();
    // Without cleanup.policy=compact, both brokers omit the check, as stock and release 0.2.0 do.
    copyAcrossGap(1, 2);

    assertThatThrownBy(this::assertFormerLeaderTruncates)
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("uncommitted");
  }

  @ParameterizedTest
  @CsvSource({"0, 7", "1, 6", "2, 5", "3, 4"})
  void learnsEveryEpochOfAGap(long startOffset, long endOffset) throws IOException {
    for (int count = 0; count < 4; count++) {
      cluster.electLeader(2, 1, 2);
      cluster.electLeader(1, 1, 2);
      cluster.writeAndCommit("first");
      cluster.writeAndCommit("second");
    }
    copyFromStockLeader(1, startOffset, endOffset);

    assertThat(third.getReplica(0).getLog().getEpochs())
        .isEqualTo(first.getReplica(0).getLog().getEpochs());
  }

  private void writeDivergentLogs() {
    writeDivergentLogs(1);
  }

  private void writeDivergentLogs(int uncommittedCount) {
    cluster.writeAndCommit("common");
    first.isIsolated = true;
    for (int index = 0; index < uncommittedCount; index++) {
      var _ = first.produce(-1, Batches.createBatch("uncommitted"));
    }
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    first.losePower();
    cluster.electLeader(2, 2);
    cluster.writeAndCommit("compacted");
    cluster.writeAndCommit("latest");
  }

  private void assertFormerLeaderTruncates() throws IOException {
    cluster.electLeader(3, 2, 3);
    first.isIsolated = false;
    cluster.start(1);
    cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);

    assertThat(first.readLog()).containsExactly("common", "latest");
  }

  private void copyFromStockLeader(int leaderId, long startOffset, long endOffset) {
    cluster.registerAsStock(leaderId);
    copyAcrossGap(startOffset, endOffset);
  }

  /** The leader's responses lack the batches from {@code startOffset} up to {@code endOffset}. */
  private void copyAcrossGap(long startOffset, long endOffset) {
    third.responseEditor = response -> removeBatches(response, startOffset, endOffset);
    third.isIsolated = false;
    cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);
  }

  private static FetchResponse.Partition removeBatches(
      FetchResponse.Partition response, long startOffset, long endOffset) {
    List<ByteBuffer> kept =
        RecordBatch.split(requireNonNullElse(response.records(), Records.EMPTY).toBuffer()).stream()
            .filter(batch -> batch.baseOffset() < startOffset || batch.baseOffset() >= endOffset)
            .map(RecordBatch::toBuffer)
            .toList();
    return new FetchResponseBuilder.Partition(response)
        .setRecords(Records.concatenate(kept))
        .build();
  }
}
