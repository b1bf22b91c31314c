package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.segment.DirectoryNames;
import io.towline.storage.stock.DirectoryHandover;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stock broker is swapped after a power loss has removed the tail of its first segment. */
class UnsyncedGapTest {
  private static final int NO_LEADER = -1;

  private final ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
  private final ScriptedBroker broker = cluster.getBroker(1);
  private final Path directory = getLog().getDirectory();

  UnsyncedGapTest() throws IOException {}

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void answersALogComparisonAsIfItEndedAtTheGap(boolean restarts) throws IOException {
    swapAfterLoss(() -> cluster.writeAndCommit("lost"));
    if (restarts) {
      broker.shutDown();
      cluster.start(1);
    }

    assertThat(getLog().getEndOffset()).isEqualTo(3);
    assertThat(IntStream.range(0, 3).mapToObj(this::probeLog))
        .allSatisfy(answer -> {
          assertThat(answer.divergingEpoch()).isEqualTo(new FetchResponse.DivergingEpoch(0, 1));
          assertThat(answer.snapshotId()).isEqualTo(new FetchResponse.SnapshotId(3, 1));
          assertThat(answer.highWatermark()).isOne();
          assertThat(answer.logStartOffset()).isZero();
        });
    assertThat(DirectoryHandover.listIncompleteLogs(List.of(getLog()))).containsExactly(directory);
  }

  /** Release 0.2.0 takes any file of that name for the marker of missing segments. */
  @Test
  void marksTheGapForAnEarlierReleaseUntilThePartitionHasALeader() throws IOException {
    swapAfterLoss(() -> cluster.writeAndCommit("lost"));
    broker.shutDown();
    assertThat(broker.disk.exists(directory.resolve("towline-gap"))).isTrue();
    cluster.start(1);
    cluster.electLeader(1, 1);

    assertThat(broker.disk.exists(directory.resolve("towline-gap"))).isFalse();
  }

  @Test
  void fetchesTheLostRecordIfAnotherReplicaLeads() throws IOException {
    swapAfterLoss(() -> cluster.writeAndCommit("lost"));
    cluster.electLeader(2, 2, 3);
    cluster.electLeaderOnceInSync(1);

    assertThat(broker.readLog()).isEqualTo(cluster.getBroker(2).readLog()).hasSize(3);
    assertThat(getLog().hasUnsyncedGap()).isFalse();
    assertThat(broker.disk.list(broker.paths.getFirst()))
        .filteredOn(DirectoryNames::isStray)
        .hasSize(1);
    broker.losePower();
    cluster.electLeader(NO_LEADER, 1, 2, 3);
    cluster.start(1);
    assertThat(probeLog(3).divergingEpoch().endOffset()).isEqualTo(3);
  }

  /** The controller can still count this replica as complete if that leader fails. */
  @Test
  void keepsTheRecordsBeforeTheGapIfAnotherReplicaLeads() throws IOException {
    swapAfterLoss(() -> cluster.writeAndCommit("lost"));
    cluster.getBroker(2).isIsolated = true;
    cluster.electLeader(2, 2);
    cluster.runFor(ScriptedCluster.MAX_LAG_MS);
    broker.losePower();
    cluster.electLeader(NO_LEADER, 2);
    cluster.start(1);

    assertThat(probeLog(2).divergingEpoch()).isEqualTo(new FetchResponse.DivergingEpoch(0, 1));
    assertThat(broker.readLog()).startsWith("kept");
  }

  // Expected to fail: journal/bugs/storage/D-049-swap-cuts-copied-compacted-log.md
  @Test
  void reportsItsFormerEndUntilItHasFetchedTheTruncatedRecords() throws IOException {
    swapAfterLoss(() -> cluster.writeAndCommit("lost"));
    assertThat(probeLog(1).snapshotId().endOffset()).isEqualTo(3);
    cluster.getBroker(2).isIsolated = true;
    cluster.electLeader(2, 2);
    cluster.runFor(ScriptedCluster.MAX_LAG_MS);
    cluster.electLeader(NO_LEADER, 2);
    long reportedEndOffset = probeLog(2).snapshotId().endOffset();

    assertThatThrownBy(() -> assertThat(reportedEndOffset).isEqualTo(3))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void truncatesAtTheGapIfTheStartOffsetHasReachedIt() throws IOException {
    swapAfterLoss(() -> {
      cluster.writeAndCommit("lost");
      broker.getReplica(0).deleteRecords(1);
    });
    assertThat(getLog().getStartOffset()).isOne();
    cluster.electLeader(2, 2, 3);
    cluster.electLeaderOnceInSync(1);

    assertThat(broker.readLog()).containsExactly("lost", "later");
  }

  @Test
  void countsTheWholeLogOnceItHasLed() throws IOException {
    swapAfterLoss(() -> cluster.writeAndCommit("lost"));
    cluster.electLeader(1, 1);
    broker.losePower();
    cluster.electLeader(NO_LEADER, 1);
    cluster.start(1);

    assertThat(probeLog(2).divergingEpoch()).isEqualTo(new FetchResponse.DivergingEpoch(1, 3));
  }

  /** The producer's retry would otherwise find its later sequences in the log. */
  @Test
  void cutsTheLogIfTheGapHadABatchOfAProducer() throws IOException {
    swapAfterLoss(() -> cluster.writeAndCommit(Batches.createIdempotentBatch(0, 0, "lost")));

    assertThat(getLog().getEndOffset()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cutsTheLogOnlyIfTheGapEndedAnOpenTransaction(boolean endsTransaction) throws IOException {
    var transactions = new ScriptedTransactions(cluster);
    transactions.writeRecord(1, 0, 0, "open");
    swapAfterLoss(() -> {
      if (endsTransaction) {
        transactions.abortTransaction(1, 0);
      } else {
        cluster.writeAndCommit("lost");
      }
    });

    assertThat(getLog().getEndOffset()).isEqualTo(endsTransaction ? 2 : 4);
  }

  /** All batches have one timestamp, so the time index does not show the loss. */
  private void swapAfterLoss(Runnable lostWrite) throws IOException {
    cluster.writeAndCommit("kept");
    int keptBytes = (int) getLog().getSizeBytes();
    lostWrite.run();
    getLog().roll();
    cluster.electLeader(1, 1, 2, 3);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    cluster.writeAndCommit("later");
    StockFiles.crashAsStock(broker);
    Path path = StockFiles.getPath(directory, 0, ".log");
    broker.disk.replace(path, Arrays.copyOf(broker.disk.readAll(path), keptBytes));
    cluster.electLeader(NO_LEADER, 1, 2, 3);
    StockFiles.convertDirectory(broker);
    cluster.start(1);
  }

  private FetchResponse.Partition probeLog(int epoch) {
    FetchRequest.Partition position =
        new FetchRequestBuilder.Partition()
            .setLastFetchedEpoch(epoch)
            .setFetchOffset(Long.MAX_VALUE)
            .build();
    FetchRequest request =
        Batches.buildFetch(cluster.getTopicId(), position)
            .setReplicaId(FetchRequest.ANY_REPLICA_READER_ID)
            .build();
    FetchResponse response = cluster.awaitResponse(broker.fetch(request, ScriptedBroker.CALLER));
    return response.responses().getFirst().partitions().getFirst();
  }

  private PartitionLog getLog() {
    return broker.getReplica(0).getLog();
  }
}
