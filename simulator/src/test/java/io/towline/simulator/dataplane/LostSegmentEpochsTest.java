package io.towline.simulator.dataplane;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.metadata.DirectoryIds;
import io.towline.metadata.Partition;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.fetch.FetchResponseBuilder;
import io.towline.protocol.metadata.RegisterControllerRecord;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.EpochCache;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.recovery.Checkpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica loses a segment in which leader epochs start, and is then elected. */
class LostSegmentEpochsTest {
  private final ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
  private final ScriptedBroker first = cluster.getBroker(1);
  private final ScriptedBroker second = cluster.getBroker(2);
  private final Path directory = second.getReplica(0).getLog().getDirectory();

  LostSegmentEpochsTest() throws IOException {
    cluster.setTopicConfig("min.insync.replicas", "1");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void keepsTheEpochStartsOfALostSegment(long baseOffset) throws IOException {
    cluster.writeAndCommit("first");
    if (baseOffset > 0) {
      getSecondLog().roll();
    }
    for (int epochCount = 0; epochCount < 3; epochCount++) {
      cluster.electLeader(2, 2);
      cluster.writeAndCommit("lost");
      cluster.writeAndCommit("lost");
    }
    getSecondLog().roll();
    cluster.writeAndCommit("last");
    EpochCache expected = getSecondLog().getEpochs();
    second.shutDown();
    second.disk.delete(StockFiles.getPath(directory, baseOffset, ".log"));
    for (int startCount = 0; startCount < 2; startCount++) {
      cluster.start(2);
      assertThat(getSecondLog().getEpochs()).isEqualTo(expected);
      assertThat(second.readLog()).endsWith("last").doesNotContain("lost");
      // A stock follower that ends inside an original batch cannot continue from another replica.
      List<RecordBatch> fetched =
          RecordBatch.split(getSecondLog().read(baseOffset, Long.MAX_VALUE, 1 << 20, true));
      assertThat(fetched.getLast().endOffset()).isGreaterThanOrEqualTo(7);
      second.losePower();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void removesTheUncommittedRecordsOfAFormerLeaderAtTheOffsetsOfALostSegment(long baseOffset)
      throws IOException {
    loseSegmentOfDivergedOffset(baseOffset);
    restartBothReplicas();
    assertThat(first.readLog()).endsWith("later").doesNotContain("uncommitted");
  }

  @Test
  void admitsNoDivergedFollowerIfTheCheckpointLacksTheEpochsOfALostSegment() throws IOException {
    loseSegmentOfDivergedOffset(0);
    Path store = second.paths.getFirst();
    Checkpoint saved = Checkpoint.read(second.disk, store).orElseThrow();
    new Checkpoint(
            saved.brokerEpoch(),
            saved.previousBrokerEpoch(),
            saved.isClosed(),
            saved.walStart(),
            saved.entries().stream().map(entry -> entry.withEpochs(EpochCache.EMPTY)).toList(),
            saved.deletedLogs(),
            saved.directoryIds())
        .write(second.disk, store);
    cluster.start(2);
    cluster.electLeader(2, 2);
    cluster.start(1);
    cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);

    assertThat(cluster.getPartition().isr()).containsExactly(2);
    assertThat(second.getReplica(0).isLeader()).isFalse();
  }

  /** A stock controller elects the last leader by itself, with or without RECOVERING. */
  @ParameterizedTest
  @ValueSource(bytes = {Partition.RECOVERED, Partition.RECOVERING})
  void staysOfflineAcrossARestartUntilTheTopicAllowsUncleanElections(byte recoveryState)
      throws IOException {
    loseSegmentOfDivergedOffset(1);
    cluster.electLeader(-1, 2);
    cluster.start(2);
    cluster.applyRecord(
        cluster.buildChange().setLeader(2).setLeaderRecoveryState(recoveryState).build());
    assertThat(cluster.awaitError(second.produce(1, Batches.createBatch("refused"))))
        .isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER);
    assertThat(cluster.fetchAsConsumer(2, 0).errorCode())
        .isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER.code());
    cluster.electLeader(-1, 2);
    second.losePower();
    cluster.start(2);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(cluster.getPartition().getDirectory(2)).isEqualTo(DirectoryIds.LOST);

    cluster.allowUncleanElections();
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(cluster.getPartition().getDirectory(2)).isEqualTo(second.getDirectoryId(0));
    cluster.electLeader(2, 2);
    cluster.writeAndCommit("accepted");
    assertThat(second.readLog()).containsExactly("committed", "later", "accepted");
  }

  @Test
  void backlogMarkAcceptsNoLoss() throws IOException {
    cluster.applyRecord(
        new RegisterControllerRecord(
            9,
            IncarnationIds.generateWithLeases(new SplittableRandom(1)),
            false,
            List.of(),
            PeerCapabilities.listControllerFeatures(600)));
    loseSegmentOfDivergedOffset(1);
    cluster.electLeader(-1, 2);
    cluster.start(2);

    cluster.applyRecord(
        cluster
            .buildChange()
            .setLeader(2)
            .setLeaderRecoveryState(Partition.RECOVERING)
            .setEligibleLeaderReplicas(new int[] {1})
            .build());

    assertThat(cluster.awaitError(second.produce(1, Batches.createBatch("refused"))))
        .isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void keepsAnIncompleteLogWhileTheElectedLeaderRefuses() throws IOException {
    cluster.writeAndCommit("lost");
    first.getReplica(0).getLog().roll();
    getSecondLog().roll();
    cluster.writeAndCommit("later");
    for (ScriptedBroker broker : List.of(first, second)) {
      Path segment = StockFiles.getPath(broker.getReplica(0).getLog().getDirectory(), 0, ".log");
      broker.shutDown();
      broker.disk.delete(segment);
    }
    cluster.electLeader(1, 1);
    cluster.start(1);
    cluster.start(2);
    cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);
    assertThat(second.readLog()).containsExactly("later");
    assertThat(cluster.getPartition().isr()).containsExactly(1);

    cluster.allowUncleanElections();
    cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);
    assertThat(cluster.getPartition().isr()).contains(1, 2);
    assertThat(second.readLog()).containsExactly("later");
  }

  @Test
  void copiesAnotherLeaderAfterItsRefusal() throws IOException {
    cluster.writeAndCommit("lost");
    getSecondLog().roll();
    cluster.writeAndCommit("later");
    second.shutDown();
    second.disk.delete(StockFiles.getPath(directory, 0, ".log"));
    cluster.electLeader(2, 2);
    cluster.start(2);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    cluster.electLeader(1, 1);
    cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);

    assertThat(second.readLog()).containsExactly("lost", "later");
    assertThat(cluster.getPartition().getDirectory(2)).isEqualTo(second.getDirectoryId(0));
  }

  @Test
  void reportsNoDivergenceToAFollowerWhoseEpochIsOnlyInALostMiddleSegment() throws IOException {
    cluster.writeAndCommit("first");
    getSecondLog().roll();
    cluster.electLeader(2, 1, 2);
    cluster.writeAndCommit("lost");
    first.losePower();
    cluster.electLeader(2, 2);
    getSecondLog().roll();
    cluster.writeAndCommit("later");
    second.shutDown();
    second.disk.delete(StockFiles.getPath(directory, 1, ".log"));
    restartBothReplicas();
    assertThat(first.readLog()).containsExactly("first", "lost", "later");
  }

  /** The recovery point is the end of the lost segment, or inside it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheStartOffsetIfOnlyUnsyncedSegmentsRemain(boolean hasUnsyncedTail) throws IOException {
    cluster.electLeader(2, 1, 2);
    cluster.writeAndCommit("lost");
    second.getReplica(0).getStore().checkpoint();
    if (hasUnsyncedTail) {
      cluster.writeAndCommit("replayed");
    }
    getSecondLog().roll();
    long offset = cluster.writeAndCommit("later");
    first.losePower();
    cluster.electLeader(2, 2);
    getSecondLog().shrinkCache(0);
    Path remaining = StockFiles.getPath(directory, offset, ".log");
    byte[] content = second.disk.readAll(remaining);
    second.losePower();
    second.disk.replace(remaining, content);
    second.disk.delete(StockFiles.getPath(directory, 0, ".log"));
    restartBothReplicas();
    assertThat(second.readLog()).endsWith("later");
    assertThat(first.readLog()).startsWith("lost");
  }

  @Test
  void copiesAgainIfItEndsWithAFillerInsideABatchOfItsNextLeader() throws IOException {
    cluster.allowUncleanElections();
    ScriptedBroker third = cluster.getBroker(3);
    third.losePower();
    cluster.electLeader(2, 1, 2);
    cluster.writeAndCommit(Batches.createBatch("a", "b"));
    getSecondLog().roll();
    cluster.writeAndCommit("c");
    first.shutDown();
    second.shutDown();
    second.disk.delete(StockFiles.getPath(directory, 0, ".log"));
    cluster.start(2);
    cluster.electLeader(2, 2);
    cluster.start(3);
    third.responseEditor =
        response ->
            third.getReplica(0).getLog().getEndOffset() == 0
                ? new FetchResponseBuilder.Partition(response)
                    .setRecords(getFirstBatch(response))
                    .build()
                : new FetchResponseBuilder.Partition(response).setRecords(Records.EMPTY).build();
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(third.getReplica(0).getLog().getEndOffset()).isOne();
    second.losePower();
    third.losePower();
    third.responseEditor = response -> response;
    cluster.start(1);
    cluster.electLeader(1, 1);
    cluster.start(3);
    cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);
    assertThat(third.readLog()).containsExactly("a", "b", "c");
  }

  // A stock or 0.2.0 leader sends this read as it is.
  // Expected to fail: journal/bugs/storage/D-042-follower-ends-inside-batch.md
  @Test
  void endsTheSmallestReadOfAFillerAtTheEndOfAnOriginalBatch() throws IOException {
    cluster.writeAndCommit(Batches.createBatch("a", "b"));
    getSecondLog().roll();
    cluster.writeAndCommit("c");
    second.shutDown();
    cluster.electLeader(-1, 2);
    second.disk.delete(StockFiles.getPath(directory, 0, ".log"));
    cluster.start(2);
    long endOffset = RecordBatch.wrap(getSecondLog().read(0, Long.MAX_VALUE, 1, true)).endOffset();

    assertThatThrownBy(() -> assertThat(endOffset).isEqualTo(2)).isInstanceOf(AssertionError.class);
  }

  /** Broker 1 has another record at offset 1 than the segment at {@code baseOffset} had. */
  private void loseSegmentOfDivergedOffset(long baseOffset) throws IOException {
    cluster.writeAndCommit("committed");
    if (baseOffset > 0) {
      getSecondLog().roll();
    }
    first.isIsolated = true;
    var _ = first.produce(-1, Batches.createKeyedBatch("key", 0, "uncommitted"));
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(first.readLog()).contains("uncommitted");
    first.shutDown();
    first.isIsolated = false;
    cluster.electLeader(2, 2);
    cluster.writeAndCommit("lost");
    getSecondLog().roll();
    cluster.writeAndCommit("later");
    second.shutDown();
    second.disk.delete(StockFiles.getPath(directory, baseOffset, ".log"));
  }

  private void restartBothReplicas() throws IOException {
    cluster.allowUncleanElections();
    cluster.start(2);
    cluster.electLeader(2, 2);
    cluster.start(1);
    cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);
  }

  private static Records getFirstBatch(FetchResponse.Partition response) {
    return Records.concatenate(
        RecordBatch.split(requireNonNullElse(response.records(), Records.EMPTY).toBuffer()).stream()
            .limit(1)
            .map(RecordBatch::toBuffer)
            .toList());
  }

  private PartitionLog getSecondLog() {
    return second.getReplica(0).getLog();
  }
}
