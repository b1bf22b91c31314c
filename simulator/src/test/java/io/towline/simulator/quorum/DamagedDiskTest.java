package io.towline.simulator.quorum;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.record.RecordBatch;
import io.towline.raft.LogPosition;
import io.towline.raft.core.model.RecoveryPhase;
import io.towline.raft.core.model.VoterSet;
import io.towline.raft.disk.DirectorySummary;
import io.towline.raft.disk.MetadataPaths;
import io.towline.simulator.disk.MemoryDisk;
import io.towline.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damaged files, failed writes and crashes between file operations, with the real file formats. */
class DamagedDiskTest {
  private static final Path PARTITION_DIRECTORY =
      MetadataPaths.getPartitionDirectory(QuorumNode.METADATA_DIRECTORY);

  /** Jepsen, NATS 2.12.1. */
  @ParameterizedTest
  @CsvSource({".log, true", ".log, false", ".checkpoint, true", ".checkpoint, false"})
  void damagedVoterIsRepairedFromPeers(String suffix, boolean isBitFlip) {
    var quorum = new ScriptedQuorum(ClusterSpec.create(5));
    QuorumNode damaged = quorum.cluster.getNode(2);
    for (int count = 0; count < 2; count++) {
      quorum.waitForConvergence();
      quorum.writeSnapshot(damaged);
    }
    quorum.waitForConvergence();
    quorum.waitForConvergence();
    long commitOffset = quorum.getCommitOffset();

    damageLastFile(damaged, suffix, isBitFlip);
    damaged.start();
    assertThat(damaged.getView().recoveryPhase().isRecovering()).isTrue();
    quorum.getLeader().kill();

    assertThat(quorum.getLeader()).isNotEqualTo(damaged);
    quorum.waitUntil(() -> damaged.getView().recoveryPhase() == RecoveryPhase.CURRENT);
    assertThat(damaged.getView().log().endOffset()).isGreaterThan(commitOffset);
  }

  /** Protocol-Aware Recovery for Consensus-Based Storage (2018). */
  @Test
  void corruptedHolderDoesNotFormMajorityWithLaggingVoters() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(5));
    QuorumNode leader = quorum.getLeader();
    quorum.cluster.getNode(4).kill();
    quorum.cluster.getNode(5).kill();
    quorum.commitRecord();
    leader.kill();
    quorum.cluster.getNode(2).kill();

    damageLastFile(quorum.cluster.getNode(3), ".log", true);
    IntStream.rangeClosed(3, 5).forEach(id -> quorum.cluster.getNode(id).start());

    LostDiskTest.assertNoElectionUntilRestart(quorum, leader);
  }

  /** The leader checks only its latest snapshot, and only at start-up. */
  @ParameterizedTest
  @ValueSource(strings = {"header", "data", "footer"})
  void damagedDownloadIsNotInstalled(String damagedPart) throws IOException {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3).withFetchMaxBytes(100));
    QuorumNode leader = quorum.getLeader();
    QuorumNode follower = quorum.cluster.getNode(3);
    quorum.waitForConvergence();
    quorum.writeSnapshot(leader);
    damageSnapshot(leader.getMachine().getDisk(), damagedPart);

    follower.reformat(true);
    follower.start();
    quorum.runFor(3000);

    assertThat(follower.getView().log().snapshots()).isEmpty();
    assertThat(follower.getHost().getDeliveredOffset()).isZero();
    quorum.commitRecord();
    quorum.writeSnapshot(leader);
    quorum.waitForConvergence();
  }

  @Test
  void soleVoterDetectsAZeroedSectorAfterAReboot() {
    QuorumNode voter = zeroSectorOfSoleVoter(61_000);

    assertThatThrownBy(voter::start)
        .hasMessageContainingAll("is damaged and was left unchanged", "had committed up to");
  }

  /** Zeroes a sector of a sole voter's records once they are {@code ageMs} old, and reboots it. */
  static QuorumNode zeroSectorOfSoleVoter(int ageMs) {
    var quorum = new ScriptedQuorum(ClusterSpec.create(1), 0, true);
    QuorumNode voter = quorum.getLeader();
    IntStream.range(0, 30).forEach(_ -> quorum.commitRecord());
    quorum.runFor(ageMs);
    zeroSector(voter);
    return voter;
  }

  @Test
  void formerSoleVoterIsRepairedFromPeersAfterAZeroedSector() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(1).withDynamicVoters(2, false), 0, true);
    QuorumNode voter = quorum.getLeader();
    IntStream.range(0, 30).forEach(_ -> quorum.commitRecord());
    quorum.runFor(61_000);
    assertThat(VoterChangeTest.addVoter(quorum, 2)).isEqualTo(ErrorCode.NONE);
    assertThat(VoterChangeTest.addVoter(quorum, 3)).isEqualTo(ErrorCode.NONE);
    quorum.waitForConvergence();
    zeroSector(voter);

    voter.start();

    quorum.waitUntil(() -> voter.getView().recoveryPhase() == RecoveryPhase.CURRENT);
    quorum.waitForConvergence();
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 61_000})
  void soleVoterThatOnceHadPeersRefusesAZeroedSector(int soleVoterDurationMs) {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3).withDynamicVoters(0, false), 0, true);
    QuorumNode voter = quorum.getLeader();
    IntStream.range(0, 30).forEach(_ -> quorum.commitRecord());
    for (QuorumNode follower : quorum.getFollowers()) {
      assertThat(VoterChangeTest.removeVoter(quorum, follower.getId())).isEqualTo(ErrorCode.NONE);
      follower.kill();
    }
    quorum.runFor(soleVoterDurationMs);
    zeroSector(voter);

    assertThatThrownBy(voter::start)
        .hasMessageContainingAll("is damaged and was left unchanged", "had committed up to");
  }

  @Test
  void summaryReportsAZeroedSectorBelowACommit() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(1), 0, true);
    QuorumNode voter = quorum.getLeader();
    IntStream.range(0, 30).forEach(_ -> quorum.commitRecord());
    quorum.runFor(61_000);
    assertThat(readSummary(quorum, voter).damage()).isNull();

    zeroSector(voter);

    assertThat(readSummary(quorum, voter).damage()).contains("had committed up to");
  }

  private static DirectorySummary readSummary(ScriptedQuorum quorum, QuorumNode node) {
    var summary = new AtomicReference<DirectorySummary>();
    node.changeDisk(
        "read the summary",
        disk ->
            summary.set(
                DirectorySummary.read(
                    disk,
                    QuorumNode.METADATA_DIRECTORY,
                    quorum.cluster.createDirectoryConfig().logConfig(),
                    VoterSet.EMPTY)));
    return summary.get();
  }

  @Test
  void soleVoterDetectsAZeroedSectorOfItsPreviousRun() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(1), 0, true);
    QuorumNode voter = quorum.getLeader();
    IntStream.range(0, 30).forEach(_ -> quorum.commitRecord());
    voter.kill();
    voter.start();
    quorum.commitRecord();
    quorum.runFor(1_000);
    zeroSector(voter);

    assertThatThrownBy(voter::start)
        .hasMessageContainingAll("is damaged and was left unchanged", "had committed up to");
  }

  @Test
  void formerSoleVoterIsRepairedFromPeersAfterAFlippedBit() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(1).withDynamicVoters(2, false), 0, true);
    QuorumNode voter = quorum.getLeader();
    IntStream.range(0, 30).forEach(_ -> quorum.commitRecord());
    assertThat(VoterChangeTest.addVoter(quorum, 2)).isEqualTo(ErrorCode.NONE);
    assertThat(VoterChangeTest.addVoter(quorum, 3)).isEqualTo(ErrorCode.NONE);
    quorum.waitForConvergence();
    voter.changeDisk(
        "flip a bit", disk -> disk.flipBit(findLastFile(disk, ".log"), 100 * Byte.SIZE));

    voter.start();

    quorum.waitUntil(() -> voter.getView().recoveryPhase() == RecoveryPhase.CURRENT);
    quorum.waitForConvergence();
  }

  @Test
  void formerSoleVoterResumesItsRepairAfterARestart() {
    var quorum =
        new ScriptedQuorum(
            ClusterSpec.create(1).withDynamicVoters(2, false).withFetchMaxBytes(100), 0, true);
    QuorumNode voter = quorum.getLeader();
    IntStream.range(0, 30).forEach(_ -> quorum.commitRecord());
    quorum.runFor(61_000);
    assertThat(VoterChangeTest.addVoter(quorum, 2)).isEqualTo(ErrorCode.NONE);
    assertThat(VoterChangeTest.addVoter(quorum, 3)).isEqualTo(ErrorCode.NONE);
    quorum.waitForConvergence();
    zeroSector(voter);
    quorum.runFor(5_000);
    voter.start();
    long cutOffset = voter.getView().log().endOffset();
    quorum.waitUntil(() -> voter.getView().log().endOffset() > cutOffset + 10);
    voter.kill();

    voter.start();

    quorum.waitForConvergence();
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 61_000})
  void isolatedFormerSoleVoterDoesNotLeadAfterAZeroedSector(int soleVoterDurationMs) {
    var quorum = new ScriptedQuorum(ClusterSpec.create(1).withDynamicVoters(2, false), 0, true);
    QuorumNode voter = quorum.getLeader();
    IntStream.range(0, 30).forEach(_ -> quorum.commitRecord());
    quorum.runFor(soleVoterDurationMs);
    assertThat(VoterChangeTest.addVoter(quorum, 2)).isEqualTo(ErrorCode.NONE);
    assertThat(VoterChangeTest.addVoter(quorum, 3)).isEqualTo(ErrorCode.NONE);
    quorum.waitForConvergence();
    zeroSector(voter);
    voter.removeBootstrapServers();
    quorum.isolate(voter);

    voter.start();
    quorum.runFor(20_000);

    assertThat(voter.getView().recoveryPhase().isRecovering()).isTrue();
    quorum.network.heal();
    quorum.waitForConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void isolatedFormerSoleVoterRejoinsAnUnchangedLeader(boolean isRestored) {
    var quorum = new ScriptedQuorum(ClusterSpec.create(1).withDynamicVoters(2, false), 0, true);
    QuorumNode voter = quorum.getLeader();
    IntStream.range(0, 30).forEach(_ -> quorum.commitRecord());
    var backup = voter.createBackup(QuorumNode.METADATA_DIRECTORY);
    assertThat(VoterChangeTest.addVoter(quorum, 2)).isEqualTo(ErrorCode.NONE);
    assertThat(VoterChangeTest.addVoter(quorum, 3)).isEqualTo(ErrorCode.NONE);
    quorum.waitForConvergence();
    voter.kill();
    quorum.commitRecord();
    voter.start();
    quorum.waitForConvergence();
    if (isRestored) {
      voter.restore(backup);
    } else {
      zeroSector(voter);
    }
    quorum.isolate(voter);
    voter.start();
    quorum.runFor(8_000);

    quorum.network.heal();

    quorum.waitForConvergence();
  }

  @Test
  void formerStaticSoleVoterIsRepairedFromPeers() throws Exception {
    var soleQuorum = new ScriptedQuorum(ClusterSpec.create(1));
    soleQuorum.runFor(1_000);
    var markPath =
        QuorumNode.METADATA_DIRECTORY.resolve("__cluster_metadata-0/towline-sole-voter-commit");
    QuorumNode soleVoter = soleQuorum.getLeader();
    assertThat(soleVoter.getMachine().getDisk().exists(markPath)).isTrue();
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    QuorumNode voter = quorum.cluster.getNode(1);
    voter.restore(soleVoter.createBackup(QuorumNode.METADATA_DIRECTORY));
    voter.changeDisk(
        "flip a bit", disk -> disk.flipBit(findLastFile(disk, ".log"), 70 * Byte.SIZE));

    voter.start();

    assertThat(voter.getView().log().endOffset()).isZero();
    quorum.waitForConvergence();
  }

  private static void zeroSector(QuorumNode voter) {
    voter.losePower();
    voter.changeDisk(
        "zero a sector",
        disk -> {
          try (DiskFile file = disk.openForWrite(findLastFile(disk, ".log"))) {
            file.write(ByteBuffer.allocate(512), 512);
            file.sync();
          }
        });
  }

  @Test
  void flippedEpochOfBatchIsDetected() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    QuorumNode damaged = quorum.cluster.getNode(2);
    quorum.waitForConvergence();

    int lowestEpochBit = (RecordBatch.MAGIC_INDEX - 1) * Byte.SIZE;
    damaged.changeDisk(
        "lower an epoch", disk -> disk.flipBit(findLastFile(disk, ".log"), lowestEpochBit));
    damaged.start();

    assertThat(damaged.getView().log().endOffset()).isZero();
    quorum.waitForConvergence();
  }

  /** The damaged epoch is that of the record before, or that of a later election. */
  @ParameterizedTest
  @ValueSource(ints = {-1, 1})
  void damagedEpochOfAFinalLeaderChangeIsDetectedAfterAReboot(int epochDelta) {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3), 0, true);
    quorum.waitForConvergence();
    long offset = quorum.getCommitOffset();
    quorum.getLeader().getHost().resign(1);
    quorum.runFor(1000);
    QuorumNode damaged = quorum.getFollowers().getLast();
    assertThat(damaged.getView().log().end()).isEqualTo(new LogPosition(offset + 1, 2));
    quorum.network.block(message ->
        message.destinationId() == damaged.getId() && message.body() instanceof FetchResponse);
    quorum.getLeader().getHost().resign(2);
    quorum.waitUntil(() -> damaged.getView().epoch() == 3 && damaged.getView().isEpochDurable());

    damaged.losePower();
    damaged.changeDisk("change the last epoch", disk -> writeLastEpoch(disk, 2 + epochDelta));
    damaged.start();

    assertThat(damaged.getView().log().endOffset()).isEqualTo(offset);
    assertThat(damaged.getView().canReportLog()).isFalse();
    quorum.network.heal();
    quorum.waitForConvergence();
  }

  @Test
  void powerLossAfterSnapshotReplacedLongerLogIsNotDamage() {
    for (int seed = 0; seed < 10; seed++) {
      var quorum = new ScriptedQuorum(ClusterSpec.create(3), seed);
      quorum.cluster.getNodes().forEach(QuorumNode::kill);
      quorum.cluster.startAll();
      QuorumNode deposed = quorum.getLeader();
      quorum.waitForConvergence();
      quorum.isolate(deposed);
      IntStream.range(0, 20).forEach(_ -> quorum.appendRecord(deposed));
      int epoch = quorum.getEpoch();
      quorum.waitUntil(() -> quorum.cluster.getChecker().getLatestLeaderEpoch() > epoch);
      for (int count = 0; count < 2; count++) {
        quorum.commitRecord();
        quorum.writeSnapshot(quorum.getLeader());
      }
      // The periodic sync of the witness follows this append, and is then not due for a while.
      quorum.appendRecord(deposed);
      quorum.network.heal();
      quorum.waitUntil(() -> !deposed.getView().log().snapshots().isEmpty());
      quorum.waitForConvergence();
      quorum.runFor(5);

      deposed.losePower();
      deposed.start();

      assertThat(deposed.getView().recoveryPhase()).isEqualTo(RecoveryPhase.VERIFYING);
    }
  }

  /** Can Applications Recover from fsync Failures? (2020). */
  @Test
  void failedSyncIsNeverAcknowledgedEvenAfterRestart() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    QuorumNode leader = quorum.getLeader();
    QuorumNode failing = quorum.cluster.getNode(2);
    quorum.waitForConvergence();
    quorum.runFor(1500);
    long commitOffset = quorum.getCommitOffset();
    quorum.cluster.getNode(3).kill();

    failing.getMachine().getDisk().failNextSync();
    quorum.appendRecord(leader);
    quorum.waitUntil(() -> failing.findHost() == null);
    failing.start();

    assertThat(failing.getView().log().endOffset()).isEqualTo(commitOffset);
    assertThat(quorum.getCommitOffset()).isEqualTo(commitOffset);
    quorum.cluster.startAll();
    quorum.waitForConvergence();
    failing.losePower();
    failing.start();
    assertThat(failing.getView().log().endOffset()).isEqualTo(quorum.getCommitOffset());
  }

  @Test
  void voterWithFullDiskHaltsWithoutAcknowledging() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    QuorumNode full = quorum.cluster.getNode(2);
    quorum.cluster.getNode(3).kill();
    full.getMachine().getDisk().setCapacityBytes(0);

    Workload.start(quorum.cluster, 1, 0);
    quorum.waitUntil(() -> full.findHost() == null);
    full.getMachine().getDisk().clearFaults();
    long commitOffset = quorum.getCommitOffset();
    full.losePower();
    full.start();

    assertThat(full.getView().log().endOffset()).isGreaterThanOrEqualTo(commitOffset);
    quorum.cluster.startAll();
    quorum.waitForConvergence();
  }

  /** KAFKA-14238, KAFKA-14240. */
  @Test
  void trimmedLogIsNotLoadedWithoutItsSnapshot() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    QuorumNode node = quorum.cluster.getNode(2);
    for (int count = 0; count < 2; count++) {
      quorum.waitForConvergence();
      quorum.writeSnapshot(node);
    }
    long snapshotOffset = node.getView().log().startOffset();
    quorum.waitForConvergence();
    quorum.runFor(120_000);
    assertThat(node.getView().log().startOffset()).isPositive().isEqualTo(snapshotOffset);

    node.changeDisk("delete the snapshot", disk -> disk.delete(findLastFile(disk, ".checkpoint")));
    node.start();

    assertThat(node.getView().log().end()).isEqualTo(LogPosition.ORIGIN);
    quorum.waitForConvergence();
  }

  /**
   * KAFKA-15312, KAFKA-14618, and etcd's fix to SetConsistentIndex: power fails after each file
   * operation of an election, a snapshot download and a local snapshot. The state machine checks
   * that every state it loads equals a replay of the log.
   */
  @Test
  void survivesPowerLossAfterEveryFileOperation() {
    int operationCount = 0;
    while (crashDuringCatchUp(operationCount)) {
      operationCount++;
    }

    assertThat(operationCount).isGreaterThan(30);
  }

  private static boolean crashDuringCatchUp(int operationCount) {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3).withFetchMaxBytes(200), operationCount);
    QuorumNode node = quorum.cluster.getNode(3);
    node.kill();
    quorum.getLeader().getHost().resign(1);
    quorum.runFor(100);
    for (int count = 0; count < 2; count++) {
      quorum.commitRecord();
      quorum.writeSnapshot(quorum.getLeader());
    }
    quorum.commitRecord();

    node.getMachine().getDisk().failAfterOperations(operationCount);
    node.start();
    quorum.runFor(100);
    if (node.findHost() != null) {
      quorum.writeSnapshot(node);
    }
    boolean hasCrashed = node.findHost() == null;
    node.losePower();
    node.start();

    assertThat(node.getView().recoveryPhase())
        .as("after %d operations", operationCount)
        .isEqualTo(RecoveryPhase.VERIFYING);
    quorum.waitForConvergence();
    return hasCrashed;
  }

  /** Flips a bit of the data, or moves the header or the footer so that all checksums hold. */
  private static void damageSnapshot(MemoryDisk disk, String part) throws IOException {
    Path path = findLastFile(disk, ".checkpoint");
    var batches = new ArrayList<>(RecordBatch.split(ByteBuffer.wrap(disk.readAll(path))));
    if (part.equals("data")) {
      disk.flipBit(
          path, (long) (batches.getFirst().sizeBytes() + RecordBatch.HEADER_BYTES) * Byte.SIZE);
      return;
    }
    int index = part.equals("header") ? 0 : batches.size() - 2;
    Collections.swap(batches, index, index + 1);
    try (DiskFile file = disk.openForWrite(path)) {
      file.write(batches.stream().map(RecordBatch::toBuffer).toList(), 0);
    }
  }

  private static void damageLastFile(QuorumNode node, String suffix, boolean isBitFlip) {
    node.changeDisk(
        "damage " + suffix,
        disk -> {
          Path path = findLastFile(disk, suffix);
          if (isBitFlip) {
            disk.flipBit(path, (long) RecordBatch.HEADER_BYTES * Byte.SIZE);
          } else {
            try (DiskFile file = disk.openForWrite(path)) {
              file.truncate(RecordBatch.HEADER_BYTES);
              file.sync();
            }
          }
        });
  }

  private static void writeLastEpoch(MemoryDisk disk, int epoch) throws IOException {
    Path path = findLastFile(disk, ".log");
    ByteBuffer content = ByteBuffer.wrap(disk.readAll(path));
    int position = 0;
    while (RecordBatch.wrap(content, position).leaderEpoch() < 2) {
      position += RecordBatch.wrap(content, position).sizeBytes();
    }
    RecordBatch.wrap(content, position).setLeaderEpoch(epoch);
    try (DiskFile file = disk.openForWrite(path)) {
      file.write(List.of(content), 0);
      file.sync();
    }
  }

  private static Path findLastFile(MemoryDisk disk, String suffix) throws IOException {
    return disk.list(PARTITION_DIRECTORY).stream()
        .filter(path -> path.toString().endsWith(suffix))
        .toList()
        .getLast();
  }
}
