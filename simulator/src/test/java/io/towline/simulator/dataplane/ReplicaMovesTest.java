package io.towline.simulator.dataplane;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.broker.partition.PartitionId;
import io.towline.metadata.DirectoryIds;
import io.towline.metadata.Partition;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.metadata.RemoveTopicRecord;
import io.towline.simulator.disk.MemoryDisk;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.segment.Segment;
import io.towline.storage.store.LogStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Broker 1 moves the partition that it leads from its first directory to its second. */
class ReplicaMovesTest {
  private final ScriptedCluster cluster = new ScriptedCluster(2);
  private final ScriptedBroker broker = cluster.getBroker(1);

  ReplicaMovesTest() throws IOException {
    cluster.createTopic(1, 1, 2, 3);
    cluster.writeAndCommit(Batches.createBatch("a", "b"));
  }

  @Test
  void keepsServingFromTheSourceIfTheTargetFailsBeforeTheCopyIsDurable() {
    startStalledMove();
    failDirectory(1);
    assertThat(cluster.writeAndCommit("c")).isEqualTo(2);
    assertThat(cluster.getPartition().getDirectory(1)).isEqualTo(broker.getDirectoryId(0));
  }

  @Test
  void keepsTheSegmentBoundariesOfItsSource() {
    for (String value : List.of("c", "d", "e")) {
      broker.getReplica(0).getLog().roll();
      cluster.writeAndCommit(value);
    }
    broker.startMove(1);
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);

    assertThat(broker.getReplica(0).getStore()).isSameAs(getStore(1));
    assertThat(broker.getReplica(0).getLog().getSegments().copySegments())
        .map(Segment::getBaseOffset)
        .containsExactly(0L, 2L, 3L, 4L);
  }

  @Test
  void reportsATargetThatFailsAfterTheSwitchAndKeepsTheSource() {
    moveUntilSwitched();
    failDirectory(1);
    assertThat(cluster.getPartition().getDirectory(1)).isEqualTo(broker.getDirectoryId(1));
    assertThat(getStore(0).getLogs()).map(PartitionLog::getEndOffset).containsExactly(3L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavesOneLogAtAShutdown(boolean isSwitched) throws IOException {
    if (isSwitched) {
      moveUntilSwitched();
    } else {
      startStalledMove();
    }
    List<String> values = broker.readLog();
    broker.shutDown();
    assertThat(getStore(0).getLogs().size() + getStore(1).getLogs().size()).isOne();
    cluster.start(1);
    assertThat(broker.readLog()).isEqualTo(values);
  }

  @Test
  void keepsTheProducersOfAnEmptiedLogAfterACrashBeforeTheSwitch() throws IOException {
    broker.startMove(1);
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    cluster.writeAndCommit(Batches.createIdempotentBatch(0, 0, "c"));
    broker.getReplica(0).deleteRecords(3);
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    broker.isDiskStalled = true;
    broker.startMove(0);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    getStore(0).commit();
    assertThat(broker.getReplica(0).getStore()).isSameAs(getStore(1));
    broker.losePower();
    broker.isDiskStalled = false;
    cluster.start(1);
    cluster.electLeader(1, 1, 2, 3);
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    var _ = cluster.awaitError(broker.produce(-1, Batches.createIdempotentBatch(0, 0, "c")));
    assertThat(broker.readLog()).isEmpty();
  }

  /** Only the source's directory syncs after the switch. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheProducersOfDeletedBatchesAfterACrashAtTheSwitch(boolean isEmptied)
      throws IOException {
    cluster.writeAndCommit(Batches.createIdempotentBatch(0, 0, "c"));
    if (!isEmptied) {
      cluster.writeAndCommit("d");
    }
    broker.getReplica(0).deleteRecords(3);
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    startStalledMove();
    switchStalledMove();
    getStore(0).commit();
    crashAndElect();
    assertThat(cluster.writeAndCommit(Batches.createIdempotentBatch(0, 0, "c"))).isEqualTo(2);
  }

  @Test
  void keepsTheProducersIfTheTargetSyncsBeforeADeletionInTheSource() throws IOException {
    cluster.writeAndCommit(Batches.createIdempotentBatch(0, 0, "c"));
    broker.getReplica(0).deleteRecords(3);
    startStalledMove();
    getStore(1).commit();
    crashAndElect();
    assertThat(cluster.writeAndCommit(Batches.createIdempotentBatch(0, 0, "c"))).isEqualTo(2);
  }

  @Test
  void reportsNoStartOffsetThatNeitherLogHasSynced() throws IOException {
    cluster.applyRecord(
        cluster
            .buildChange()
            .setReplicas(new int[] {1})
            .setIsr(new int[] {1})
            .setDirectories(List.of(broker.getDirectoryId(0)))
            .build());
    startStalledMove();
    broker.getReplica(0).deleteRecords(2);
    switchStalledMove();
    assertThat(broker.getReplica(0).getLowWatermark()).isZero();
    getStore(1).commit();
    assertThat(broker.getReplica(0).getLowWatermark()).isEqualTo(2);
  }

  @Test
  void keepsTheHighWatermarkAfterACrashAtTheEndOfAMove() throws IOException {
    getStore(0).checkpoint();
    broker.startMove(1);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(getStore(0).getLogs()).isEmpty();
    broker.losePower();
    cluster.electLeader(-1, 1, 2, 3);
    cluster.start(1);
    assertThat(broker.getReplica(0).getLog().getHighWatermark()).isEqualTo(2);
  }

  @Test
  void copiesALogThatStartsInsideABatchAtItsHighWatermark() throws IOException {
    broker.getReplica(0).deleteRecords(1);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    broker.losePower();
    cluster.electLeader(-1, 1, 2, 3);
    cluster.start(1);
    assertThat(broker.getReplica(0).getLog().getHighWatermark()).isOne();
    broker.startMove(1);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    cluster.electLeader(1, 1, 2, 3);
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    assertThat(cluster.getPartition().getDirectory(1)).isEqualTo(broker.getDirectoryId(1));
    assertThat(broker.getReplica(0).getLog().getStartOffset()).isOne();
    assertThat(broker.readLog()).endsWith("b");
  }

  @Test
  void recreatesATopicWhoseCopyRemainsBesideAnOfflineSource() throws IOException {
    startStalledMove();
    getStore(1).commit();
    broker.losePower();
    broker.isDiskStalled = false;
    broker.disk.erase(broker.paths.getFirst());
    broker.isMetadataDelayed = true;
    cluster.start(1);
    broker.getDirectories().markOffline(broker.getDirectories().getAll().getFirst());
    broker.isMetadataDelayed = false;
    cluster.publishImage();
    cluster.applyRecord(new RemoveTopicRecord(cluster.getTopicId()));
    cluster.createTopic(1, 1);
    assertThat(cluster.writeAndCommit("later")).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void createsNoEmptyLogForTheOnlyCompleteReplicaIfItsUnreportedTargetIsOffline(
      boolean isSoleReplica) throws IOException {
    if (isSoleReplica) {
      cluster.applyRecord(
          cluster
              .buildChange()
              .setReplicas(new int[] {1})
              .setIsr(new int[] {1})
              .setDirectories(List.of(broker.getDirectoryId(0)))
              .build());
    }
    cluster.controller.isUnreachable = true;
    broker.startMove(1);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(broker.getReplica(0).getStore()).isEqualTo(getStore(1));
    broker.shutDown();
    MemoryDisk.Backup backup = broker.disk.createBackup(broker.paths.get(1));
    broker.disk.erase(broker.paths.get(1));
    if (!isSoleReplica) {
      // With eligible leader replicas, even the last member leaves the ISR.
      cluster.electLeader(Partition.NO_LEADER);
    }
    broker.isMetadataDelayed = true;
    cluster.start(1);
    broker.getDirectories().markOffline(broker.getDirectories().getAll().get(1));
    broker.isMetadataDelayed = false;
    cluster.publishImage();
    cluster.electLeader(1, 1);

    assertThat(ErrorCode.forCode(cluster.fetchAsConsumer(1, 0).errorCode()))
        .isIn(ErrorCode.KAFKA_STORAGE_ERROR, ErrorCode.NOT_LEADER_OR_FOLLOWER);

    broker.losePower();
    broker.disk.restore(backup);
    cluster.start(1);
    assertThat(broker.readLog()).containsExactly("a", "b");
  }

  @Test
  void offersNoEmptyLogIfItsDirectoryMayHaveBeenMovedToAnOfflineOne() throws IOException {
    Path directory = broker.getReplica(0).getLog().getDirectory();
    PartitionId id = broker.getReplica(0).getId();
    broker.shutDown();
    cluster.electLeader(Partition.NO_LEADER);
    broker.disk.deleteDirectory(directory);
    for (int count = 0; count < 2; count++) {
      broker.isMetadataDelayed = true;
      cluster.start(1);
      broker.getDirectories().markOffline(broker.getDirectories().getAll().get(1));
      broker.isMetadataDelayed = false;
      cluster.publishImage();
      cluster.runFor(ScriptedCluster.EXCHANGE_MS);

      assertThat(broker.getPlane().getReplicas().find(id)).isNull();
      broker.shutDown();
    }
    cluster.start(1);
    cluster.electLeader(2, 2, 3);
    cluster.electLeaderOnceInSync(1);
    assertThat(broker.readLog()).containsExactly("a", "b");
  }

  @Test
  void reportsAnUnavailableLogAsLostUntilAnotherBrokerLeads() throws IOException {
    Path directory = broker.getReplica(0).getLog().getDirectory();
    broker.shutDown();
    cluster.electLeader(Partition.NO_LEADER, 2, 3);
    broker.disk.deleteDirectory(directory);
    broker.isMetadataDelayed = true;
    cluster.start(1);
    broker.getDirectories().markOffline(broker.getDirectories().getAll().get(1));
    broker.isMetadataDelayed = false;
    cluster.publishImage();
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(cluster.getPartition().getDirectory(1)).isEqualTo(DirectoryIds.LOST);

    cluster.electLeader(2, 2, 3);
    cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);
    assertThat(cluster.getPartition().getDirectory(1)).isEqualTo(broker.getDirectoryId(0));
    assertThat(broker.readLog()).containsExactly("a", "b");
  }

  private LogStore getStore(int directoryIndex) {
    return requireNonNull(broker.getDirectories().getAll().get(directoryIndex).store());
  }

  private void startStalledMove() {
    broker.isDiskStalled = true;
    broker.startMove(1);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
  }

  private void switchStalledMove() throws IOException {
    getStore(1).commit();
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(broker.getReplica(0).getStore()).isSameAs(getStore(1));
  }

  private void crashAndElect() throws IOException {
    broker.losePower();
    broker.isDiskStalled = false;
    cluster.start(1);
    cluster.electLeader(1, 1, 2, 3);
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
  }

  /** The switch copies a third record, which is not durable in the target. */
  private void moveUntilSwitched() {
    broker.startMove(1);
    cluster.runFor(1);
    broker.isDiskStalled = true;
    var _ = broker.produce(-1, Batches.createBatch("c"));
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(broker.getReplica(0).getStore()).isSameAs(getStore(1));
  }

  private void failDirectory(int directoryIndex) {
    broker.disk.failNextSync();
    assertThatThrownBy(getStore(directoryIndex)::checkpoint).isInstanceOf(IOException.class);
    broker.isDiskStalled = false;
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
  }
}
