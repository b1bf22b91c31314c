package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.directory.DataDirectory;
import io.towline.metadata.DirectoryIds;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.metadata.PartitionRecordBuilder;
import io.towline.protocol.metadata.RemoveTopicRecord;
import io.towline.simulator.disk.MemoryDisk;
import io.towline.storage.log.CompactionProgress;
import io.towline.storage.store.LogStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What an operator does to the two log directories of a broker that has the only replica. */
class ManualDirectoryChangesTest {
  private static final Path FIRST = Path.of("/data-0/shipments-0");
  private static final Path SECOND = Path.of("/data-1/shipments-0");
  private static final Path OUTSIDE = Path.of("/outside");
  private static final String FIRST_SEGMENT = "00000000000000000000.log";
  private static final String MIDDLE_SEGMENT = "00000000000000000001.log";

  private final ScriptedCluster cluster = new ScriptedCluster(2);
  private final ScriptedBroker broker = cluster.getBroker(1);
  private final MemoryDisk disk = broker.disk;

  ManualDirectoryChangesTest() throws IOException {
    cluster.createTopic(1, 1);
    for (String value : List.of("a", "b", "c")) {
      broker.getReplica(0).getLog().roll();
      cluster.writeAndCommit(value);
    }
    broker.getReplica(0).getStore().checkpoint();
    // After a crash, only the write-ahead log has this record.
    cluster.writeAndCommit("d");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void servesAPartitionThatWasMovedToAnotherLogDirectory(boolean isClean) throws IOException {
    broker.getReplica(0).getLog().deletePrefix(3);
    cluster.writeAndCommit("e");
    stopBroker(isClean);
    disk.rename(FIRST, SECOND);
    for (int startCount = 0; startCount < 2; startCount++) {
      startBroker();
      assertThat(broker.readLog()).containsExactly("d", "e");
      assertThat(listStores()).allMatch(store -> store.getDamage().isEmpty());
      assertThat(cluster.getPartition().getDirectory(1)).isEqualTo(broker.getDirectoryId(1));
      broker.losePower();
    }
  }

  @Test
  void keepsAMovedPartitionIfPowerFailsDuringTheNextStart() throws IOException {
    stopBroker(false);
    disk.rename(FIRST, SECOND);
    assertEveryInterruptedStartKeepsTheLog();
  }

  private void assertEveryInterruptedStartKeepsTheLog() throws IOException {
    List<MemoryDisk.Backup> backups =
        List.of(disk.createBackup(FIRST.getParent()), disk.createBackup(SECOND.getParent()));
    boolean isInterrupted = true;
    for (int operationCount = 0; isInterrupted; operationCount++) {
      for (MemoryDisk.Backup backup : backups) {
        disk.restore(backup);
      }
      isInterrupted = losePowerDuringStart(operationCount);
      startBroker();
      assertThat(broker.readLog())
          .as("operationCount=%d", operationCount)
          .containsExactly("a", "b", "c", "d");
      broker.losePower();
    }
  }

  @Test
  void keepsAPartitionThatTheBrokerMovedIfPowerFailsTwice() throws IOException {
    broker.startMove(1);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    stopBroker(true);
    startBroker();
    broker.startMove(0);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    stopBroker(false);
    assertThat(List.of(disk.exists(FIRST), disk.exists(SECOND))).containsExactly(false, true);
    assertEveryInterruptedStartKeepsTheLog();
  }

  @Test
  void servesAMovedPartitionWhoseLogDirectoryIsGone() throws IOException {
    stopBroker(true);
    disk.rename(FIRST, SECOND);
    disk.erase(FIRST.getParent());
    startBroker();
    assertThat(broker.readLog()).containsExactly("a", "b", "c", "d");
    assertThat(listStores().getLast().getCleanShutdownEpoch()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/data-1/shipments-0", "/data-0/backup-0", "/data-0/shipments-0-2027"})
  void keepsADuplicateWithoutServingIt(String path) throws IOException {
    stopBroker(false);
    copyDirectory(FIRST, Path.of(path));
    startBroker();
    assertThat(broker.readLog()).containsExactly("a", "b", "c", "d");
    assertThat(readStrayValues()).containsExactly("a", "b", "c");
  }

  @Test
  void servesADirectoryThatReturnsAfterAStartWithoutIt() throws IOException {
    restartWithoutDirectory();
    stopBroker(true);
    disk.rename(OUTSIDE, FIRST);
    startBroker();
    assertThat(broker.readLog()).containsExactly("a", "b", "c", "d");
  }

  @Test
  void keepsAReturningDirectoryThatConflictsWithLaterRecords() throws IOException {
    restartWithoutDirectory();
    cluster.writeAndCommit("later");
    stopBroker(false);
    disk.rename(OUTSIDE, FIRST);
    startBroker();
    assertThat(broker.readLog()).containsExactly("later");
    assertThat(readStrayValues()).containsExactly("a", "b", "c", "d");
  }

  @Test
  void keepsBothLogsIfALogDirectoryReturnsAfterItsPartitionWasRecreated() throws IOException {
    stopBroker(true);
    disk.rename(FIRST.getParent(), OUTSIDE);
    startBroker();
    cluster.writeAndCommit("later");
    stopBroker(true);
    disk.rename(OUTSIDE, SECOND.getParent());
    startBroker();
    assertThat(broker.readLog()).containsExactly("later");
    assertThat(readStrayValues()).containsExactly("a", "b", "c", "d");
  }

  @Test
  void keepsTheWriteAheadLogRecordsOfAMissingDirectory() throws IOException {
    stopBroker(false);
    disk.rename(FIRST, OUTSIDE);
    startBroker();
    assertThat(readStrayValues()).containsExactly("d");
  }

  @Test
  void keepsTheWriteAheadLogIfTheCheckpointIsMissing() throws IOException {
    stopBroker(false);
    byte[] content = disk.readAll(FIRST.resolveSibling("towline-1.wal"));
    disk.delete(FIRST.resolveSibling("towline-checkpoint"));
    startBroker();
    assertThat(broker.readLog()).containsExactly("a", "b", "c");
    assertThat(listStrayFiles())
        .anySatisfy(path -> assertThat(disk.readAll(path)).isEqualTo(content));
  }

  @Test
  void servesTheRestOfItsOnlyReplicaIfTheFirstSegmentIsMissing() throws IOException {
    cluster.allowUncleanElections();
    stopBroker(false);
    disk.delete(FIRST.resolve(FIRST_SEGMENT));
    startBroker();
    assertThat(broker.readLog()).containsExactly("b", "c", "d");
  }

  @Test
  void letsALaggingFollowerKeepAFirstSegmentThatItsLeaderLacks() throws IOException {
    cluster.allowUncleanElections();
    ScriptedBroker second = cluster.getBroker(2);
    cluster.setTopicConfig("min.insync.replicas", "1");
    reassignPartition(1, 2);
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    second.isIsolated = true;
    cluster.electLeader(1, 1);
    cluster.writeAndCommit("e");
    stopBroker(true);
    disk.delete(FIRST.resolve(FIRST_SEGMENT));
    startBroker();
    second.isIsolated = false;
    cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);
    assertThat(broker.readLog()).containsExactly("b", "c", "d", "e");
    assertThat(second.readLog()).containsExactly("a", "b", "c", "d", "e");
  }

  @Test
  void reportsNoDivergenceToAFollowerThatEndsWithTheLostFirstSegments() throws IOException {
    ScriptedBroker second = cluster.getBroker(2);
    deleteSegmentsOfEarlierEpochs();
    second.isIsolated = false;
    cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);
    assertThat(broker.readLog()).containsExactly("e");
    assertThat(second.readLog()).containsExactly("a", "b", "c", "d", "e");
  }

  @Test
  void reportsTheEndOfALostEpochAfterCompactionHasMergedItsFiller() throws IOException {
    int lostEpoch = broker.getReplica(0).getLog().getEpochs().getLastEpoch();
    deleteSegmentsOfEarlierEpochs();
    cluster.setTopicConfig("cleanup.policy", "compact");
    broker.compactLog(Duration.ofDays(2));
    var position =
        new FetchRequest.Partition(
            0,
            cluster.getPartition().leaderEpoch(),
            4,
            lostEpoch,
            0,
            1 << 20,
            Uuid.ZERO,
            Long.MAX_VALUE);
    long divergingOffset =
        broker.getReplica(0).getReads().startRead(2, position).divergingEpoch().endOffset();

    assertThat(divergingOffset).isNegative();
  }

  @Test
  void fetchesAMissingFirstSegmentFromAnotherReplica() throws IOException {
    reassignPartition(1, 2);
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    stopBroker(true);
    cluster.electLeader(2, 2);
    disk.delete(FIRST.resolve(FIRST_SEGMENT));
    // This run ends before it has read any metadata.
    broker.start(1);
    broker.losePower();
    cluster.start(1);
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    assertThat(broker.readLog()).containsExactly("a", "b", "c", "d");
    assertThat(readStrayValues()).containsExactly("b", "c", "d");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void servesTheRestOfItsOnlyReplicaIfAMiddleSegmentIsMissing(boolean isClean) throws IOException {
    cluster.allowUncleanElections();
    stopBroker(isClean);
    disk.delete(FIRST.resolve(MIDDLE_SEGMENT));
    for (int startCount = 0; startCount < 2; startCount++) {
      startBroker();
      assertThat(broker.readLog()).containsExactly("a", "c", "d");
      assertThat(listStores().getFirst().getDamage()).hasSize(startCount == 0 ? 1 : 0);
      broker.losePower();
    }
    startBroker();
    assertThat(cluster.writeAndCommit("e")).isEqualTo(4);
    assertThat(listStrayFiles()).isEmpty();
  }

  @Test
  void servesTheRestIfTheOtherReplicaIsStillBeingAdded() throws IOException {
    cluster.allowUncleanElections();
    stopBroker(true);
    reassignPartition(1, 2);
    cluster.applyRecord(cluster.buildChange().setAddingReplicas(new int[] {2}).build());
    disk.delete(FIRST.resolve(MIDDLE_SEGMENT));
    startBroker();
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    assertThat(cluster.getBroker(2).readLog()).containsExactly("a", "c", "d");
  }

  @ParameterizedTest
  @CsvSource({FIRST_SEGMENT + ", b", MIDDLE_SEGMENT + ", a"})
  void servesTheRestIfItIsElectedWithAMissingSegment(String segmentName, String firstValue)
      throws IOException {
    cluster.allowUncleanElections();
    reassignPartition(1, 2);
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    stopBroker(true);
    // No replica can verify its disk, so the partition has no leader until a log comparison.
    cluster.electLeader(-1);
    disk.delete(FIRST.resolve(segmentName));
    cluster.start(1);
    stopBroker(true);
    cluster.start(1);
    assertThat(broker.readLog()).containsExactly(firstValue, "c", "d");

    cluster.electLeader(1, 1);
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    assertThat(cluster.writeAndCommit("e")).isEqualTo(4);
    cluster.electLeader(2, 1, 2);
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    assertThat(broker.readLog()).containsExactly(firstValue, "c", "d", "e");
    assertThat(listStrayFiles()).isEmpty();
  }

  @Test
  void fetchesAMissingSegmentOnceAnotherReplicaIsElected() throws IOException {
    reassignPartition(1, 2);
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    stopBroker(true);
    cluster.electLeader(-1, 2);
    disk.delete(FIRST.resolve(MIDDLE_SEGMENT));
    cluster.start(1);
    cluster.electLeader(2, 2);
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    assertThat(broker.readLog()).containsExactly("a", "b", "c", "d");
    assertThat(readStrayValues()).containsExactly("a", "c", "d");
  }

  @Test
  void fetchesAMissingMiddleSegmentWheneverPowerFailsDuringTheNextStart() throws IOException {
    reassignPartition(1, 2);
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    stopBroker(true);
    disk.delete(FIRST.resolve(MIDDLE_SEGMENT));
    MemoryDisk.Backup backup = disk.createBackup(FIRST.getParent());
    boolean isInterrupted = true;
    for (int operationCount = 0; isInterrupted; operationCount++) {
      cluster.electLeader(2, 2);
      disk.restore(backup);
      isInterrupted = losePowerDuringStart(operationCount);
      cluster.start(1);
      cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
      assertThat(broker.readLog())
          .as("operationCount=%d", operationCount)
          .containsExactly("a", "b", "c", "d");
      broker.losePower();
    }
  }

  @Test
  void keepsADirectoryOfAnotherTopicIdWithoutServingIt() throws IOException {
    copyDirectory(FIRST, OUTSIDE);
    deleteTopic();
    cluster.createTopic(1, 1);
    stopBroker(true);
    copyDirectory(OUTSIDE, FIRST);
    copyDirectory(OUTSIDE, SECOND);
    startBroker();
    assertThat(broker.readLog()).isEmpty();
    assertThat(readStrayValues()).containsExactly("a", "b", "c", "a", "b", "c");
  }

  @Test
  void keepsADirectoryThatAppearsWhileItRuns() throws IOException {
    copyDirectory(FIRST, OUTSIDE);
    deleteTopic();
    disk.rename(OUTSIDE, FIRST);
    cluster.createTopic(1, 1);
    cluster.writeAndCommit("later");
    stopBroker(true);
    assertThat(readStrayValues()).containsExactly("a", "b", "c");
  }

  @Test
  void keepsACopyOfAPartitionThatIsAssignedElsewhere() throws IOException {
    copyDirectory(FIRST, OUTSIDE);
    reassignPartition(2);
    stopBroker(true);
    disk.rename(OUTSIDE, FIRST);
    cluster.start(1);
    assertThat(readStrayValues()).containsExactly("a", "b", "c");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void deletesAReassignedReplicaOnlyIfThePartitionHasALeader(boolean hasLeader) throws IOException {
    stopBroker(true);
    reassignPartition(2);
    cluster.electLeader(hasLeader ? 2 : -1, 2);
    cluster.start(1);
    stopBroker(true);
    assertThat(disk.exists(FIRST)).isFalse();
    assertThat(readStrayValues()).hasSize(hasLeader ? 0 : 4);
  }

  @Test
  void keepsAnUnassignedReplicaAfterASecondRestoreOfOneBackup() throws IOException {
    restorePartition(1, 30_000_000);
    cluster.runFor(100);
    cluster.writeAndCommit("e");
    stopBroker(true);
    restorePartition(2, 30_000_060);
    cluster.start(1);
    stopBroker(true);
    assertThat(readStrayValues()).hasSize(5);
  }

  private void restorePartition(int brokerId, int epoch) {
    cluster.applyRecord(
        new PartitionRecordBuilder()
            .setTopicId(cluster.buildChange().build().topicId())
            .setPartitionId(0)
            .setReplicas(new int[] {brokerId})
            .setIsr(new int[] {brokerId})
            .setLeader(brokerId)
            .setLeaderEpoch(epoch)
            .setPartitionEpoch(epoch)
            .setDirectories(List.of(DirectoryIds.UNASSIGNED))
            .build());
  }

  @Test
  void keepsAnUnassignedReplicaIfAForcedRecoveryMayHaveRaisedTheEpoch() throws IOException {
    stopBroker(true);
    reassignPartition(2);
    for (int count = 0; count < 1_000; count++) {
      cluster.applyRecord(cluster.buildChange().setLeader(2).build());
    }
    cluster.start(1);
    stopBroker(true);
    assertThat(readStrayValues()).hasSize(4);
  }

  @Test
  void keepsAnUnassignedReplicaIfThePartitionHasNoLeaderWhileItRuns() throws IOException {
    broker.isMetadataDelayed = true;
    reassignPartition(2);
    broker.isMetadataDelayed = false;
    cluster.electLeader(-1, 2);
    stopBroker(true);
    assertThat(readStrayValues()).containsExactly("a", "b", "c", "d");
  }

  @Test
  void keepsTheCommittedRecordsThatAnUncleanLeaderLacks() throws IOException {
    cluster.setTopicConfig("min.insync.replicas", "1");
    reassignPartition(1, 2);
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    cluster.getBroker(2).isIsolated = true;
    cluster.electLeader(1, 1);
    cluster.writeAndCommit("e");
    cluster.electLeader(2, 2);
    cluster.getBroker(2).isIsolated = false;
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    assertThat(broker.readLog()).containsExactly("a", "b", "c", "d");
    assertThat(readStrayValues()).containsExactly("e");
  }

  @Test
  void keepsARestoredDirectoryThatAnEmptyLeaderTruncates() throws IOException {
    restartWithoutDirectory();
    reassignPartition(2, 1);
    stopBroker(true);
    disk.rename(OUTSIDE, FIRST);
    cluster.start(1);
    // The log is still not confirmed after another restart.
    stopBroker(true);
    cluster.start(1);
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    assertThat(broker.readLog()).isEmpty();
    assertThat(readStrayValues()).containsExactly("a", "b", "c", "d");

    stopBroker(true);
    disk.deleteDirectory(FIRST);
    disk.rename(FIRST.resolveSibling("shipments-0.1-stray"), FIRST);
    startBroker();
    assertThat(broker.readLog()).containsExactly("a", "b", "c", "d");
  }

  @ParameterizedTest
  @ValueSource(strings = {"delete", "compact"})
  void keepsItsRecordsIfItCopiesAgainFromALeaderThatLacksSegments(String policy)
      throws IOException {
    cluster.allowUncleanElections();
    cluster.setTopicConfig("min.insync.replicas", "1");
    ScriptedBroker second = cluster.getBroker(2);
    reassignPartition(1, 2);
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    stopBroker(true);
    cluster.electLeader(2, 2);
    for (String value : List.of("e", "f")) {
      second.getReplica(0).getLog().roll();
      cluster.writeAndCommit(value);
    }
    cluster.setTopicConfig("cleanup.policy", policy);
    second.shutDown();
    second.disk.delete(FIRST.resolve("00000000000000000004.log"));
    cluster.start(2);
    cluster.start(1);
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    assertThat(broker.readLog()).containsExactly("a", "b", "c", "d", "f");
    assertThat(readStrayValues()).containsExactly("a", "b", "c", "d");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void takesNothingFromTheCheckpointForAStrayThatIsRenamedBack(boolean isFromEarlierRelease)
      throws IOException {
    stopBroker(true);
    copyDirectory(
        FIRST, isFromEarlierRelease ? SECOND.resolveSibling("shipments-0.1-stray") : SECOND);
    startBroker();
    cluster.writeAndCommit("e");
    broker.getReplica(0).deleteRecords(2);
    broker.getReplica(0).getLog().setCompaction(new CompactionProgress(3, 3, 0));
    stopBroker(true);
    disk.rename(FIRST, OUTSIDE);
    disk.rename(SECOND.resolveSibling("shipments-0.1-stray"), FIRST);
    startBroker();
    assertThat(broker.readLog()).containsExactly("a", "b", "c", "d");
    assertThat(broker.getReplica(0).getLog().getCompaction()).isEqualTo(CompactionProgress.NONE);
  }

  @Test
  void readsALogFromItsFormerStartOffsetIfTheCheckpointIsMissing() throws IOException {
    cluster.writeAndCommit("x".repeat(200_000));
    broker.getReplica(0).deleteRecords(cluster.writeAndCommit("e"));
    broker.getReplica(0).getStore().checkpoint();
    disk.openVolume(FIRST.getParent()).sync();
    stopBroker(true);
    disk.delete(FIRST.resolveSibling("towline-checkpoint"));
    startBroker();
    assertThat(broker.readLog()).containsExactly("e");
  }

  @Test
  void keepsAReplicaThatIsReassignedBeforeItsStrayCopyIsWritten() throws IOException {
    broker.isDiskStalled = true;
    reassignPartition(2, 1);
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    reassignPartition(2);
    stopBroker(true);
    assertThat(readStrayValues()).containsExactly("a", "b", "c", "d");
  }

  @Test
  void leavesForeignFilesAndAStockPartitionUnchanged() throws IOException {
    stopBroker(true);
    copyDirectory(FIRST, SECOND);
    disk.replace(SECOND.resolve("leader-epoch-checkpoint"), new byte[1]);
    int fileCount = disk.list(SECOND).size();
    List<Path> paths =
        Stream.of("lost+found/1", "notes-1", "old-0.1f-delete/1")
            .map(FIRST::resolveSibling)
            .toList();
    for (Path path : paths) {
      disk.createDirectories(path.getParent());
      disk.replace(path, new byte[1]);
    }
    startBroker();
    stopBroker(true);
    assertThat(paths).allMatch(disk::exists);
    assertThat(listStrayFiles()).hasSize(fileCount);
  }

  @Test
  void keepsForeignFilesInTheDirectoryOfADeletedTopic() throws IOException {
    copyDirectory(FIRST, FIRST.resolve("backup"));
    disk.replace(FIRST.resolve("notes.txt"), new byte[1]);
    deleteTopic();
    assertThat(listStrayFiles())
        .map(path -> path.getFileName().toString())
        .containsExactly("backup", "notes.txt");
  }

  private List<LogStore> listStores() {
    return broker.getDirectories().getAll().stream().map(DataDirectory::store).toList();
  }

  private void stopBroker(boolean isClean) throws IOException {
    if (isClean) {
      for (LogStore store : listStores()) {
        store.removeDeletedFiles();
        store.close(1);
      }
    }
    broker.losePower();
  }

  private void startBroker() throws IOException {
    cluster.start(1);
    cluster.electLeader(1, 1);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
  }

  /** Returns whether the start has more than {@code operationCount} disk operations. */
  private boolean losePowerDuringStart(int operationCount) {
    disk.failAfterOperations(operationCount);
    try {
      broker.start(1);
      return false;
    } catch (IOException e) {
      assertThat(e).hasMessageContaining("Injected failure");
      return true;
    } finally {
      broker.losePower();
    }
  }

  private void restartWithoutDirectory() throws IOException {
    stopBroker(true);
    disk.rename(FIRST, OUTSIDE);
    startBroker();
  }

  private void deleteTopic() throws IOException {
    cluster.applyRecord(new RemoveTopicRecord(cluster.getTopicId()));
    stopBroker(true);
    cluster.start(1);
  }

  private void reassignPartition(int... replicas) {
    cluster.applyRecord(
        cluster
            .buildChange()
            .setReplicas(replicas)
            .setIsr(new int[] {replicas[0]})
            .setLeader(replicas[0])
            .setDirectories(Collections.nCopies(replicas.length, DirectoryIds.UNASSIGNED))
            .build());
  }

  private void copyDirectory(Path source, Path target) throws IOException {
    List<Path> files = disk.list(source);
    disk.createDirectories(target);
    for (Path file : files) {
      disk.replace(target.resolve(file.getFileName()), disk.readAll(file));
    }
  }

  private List<Path> listStrayFiles() throws IOException {
    var files = new ArrayList<Path>();
    for (Path directory : broker.paths) {
      for (Path path : disk.list(directory)) {
        if (path.toString().endsWith("-stray")) {
          files.addAll(disk.list(path));
        }
      }
    }
    return files;
  }

  private List<String> readStrayValues() throws IOException {
    var values = new ArrayList<String>();
    for (Path file : listStrayFiles()) {
      if (file.toString().endsWith(".log")) {
        values.addAll(Batches.readValues(ByteBuffer.wrap(disk.readAll(file))));
      }
    }
    return values;
  }

  /** Broker 2 is cut off with all records that the leader then loses. */
  private void deleteSegmentsOfEarlierEpochs() throws IOException {
    cluster.allowUncleanElections();
    ScriptedBroker second = cluster.getBroker(2);
    cluster.setTopicConfig("min.insync.replicas", "1");
    reassignPartition(1, 2);
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    second.isIsolated = true;
    cluster.electLeader(1, 1);
    broker.getReplica(0).getLog().roll();
    Path kept = StockFiles.getPath(broker.getReplica(0).getLog().getDirectory(), 4, ".log");
    cluster.writeAndCommit("e");
    stopBroker(true);
    for (Path path : disk.list(kept.getParent())) {
      if (path.toString().endsWith(".log") && !path.equals(kept)) {
        disk.delete(path);
      }
    }
    startBroker();
  }
}
