package io.towline.simulator.quorum;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.Uuid;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.quorum.AddRaftVoterResponse;
import io.towline.protocol.message.quorum.RemoveRaftVoterResponse;
import io.towline.protocol.record.RecordBatch;
import io.towline.raft.LogPosition;
import io.towline.raft.core.model.RecoveryPhase;
import io.towline.raft.core.wire.QuorumRequests;
import io.towline.raft.disk.MetadataPaths;
import io.towline.simulator.check.SafetyViolation;
import io.towline.simulator.disk.MemoryDisk;
import io.towline.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults at the moments at which a witness could be behind what its voter has reported. */
class OutdatedWitnessTest {
  /** A power loss keeps an unsynced write with a probability of one half. */
  private static final int SEED_COUNT = 10;

  enum Loss {
    TRUNCATION,
    RESTORE,
    LOST_WRITE
  }

  @ParameterizedTest
  @EnumSource
  void detectsLossThatAccompaniesPowerLoss(Loss loss) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var quorum = new ScriptedQuorum(ClusterSpec.create(3), seed);
      quorum.waitForConvergence();
      QuorumNode leader = quorum.getLeader();
      QuorumNode holder = quorum.getFollowers().getFirst();
      QuorumNode lagging = quorum.getFollowers().getLast();
      lagging.kill();

      commitAndLoseRecord(quorum, leader, loss);
      holder.kill();
      leader.start();
      lagging.start();

      LostDiskTest.assertNoElectionUntilRestart(quorum, holder);
    }
  }

  /** A crash between the sync of the log and the write of the witness leaves the witness behind. */
  @Test
  void restartedVoterAcknowledgesNoRecordThatItsWitnessLacks() {
    for (int operationCount = 0; operationCount < 3; operationCount++) {
      var quorum = new ScriptedQuorum(ClusterSpec.create(3));
      QuorumNode leader = quorum.getLeader();
      QuorumNode restarted = quorum.getFollowers().getFirst();
      QuorumNode lagging = quorum.getFollowers().getLast();
      lagging.kill();
      quorum.runFor(1500);
      long commitOffset = quorum.getCommitOffset();
      MemoryDisk.Backup backup = restarted.createBackup(QuorumNode.METADATA_DIRECTORY);
      restarted.getMachine().getDisk().failAfterOperations(operationCount);
      quorum.appendRecord(leader);
      quorum.waitUntil(() -> restarted.findHost() == null);

      restarted.getMachine().stallDisk(200);
      restarted.start();
      quorum.runFor(100);
      restarted.kill();
      restarted.restore(backup);
      leader.kill();
      restarted.start();

      assertThat(restarted.getView().recoveryPhase().isRecovering())
          .as("recovering, after %d operations", operationCount)
          .isEqualTo(quorum.getCommitOffset() > commitOffset);
      lagging.start();
      quorum.runFor(5000);
      leader.start();
      quorum.waitForConvergence();
    }
  }

  @Test
  void recoveredVoterStaysRecoveredAfterPowerLoss() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    QuorumNode wiped = quorum.getFollowers().getFirst();
    wiped.reformat(false);
    wiped.start();
    quorum.waitUntil(() -> wiped.getView().recoveryStatus() == null);

    wiped.losePower();
    wiped.start();

    assertThat(wiped.getView().recoveryPhase().isRecovering()).isFalse();
  }

  @Test
  void witnessOfFormerHostDoesNotTruncateTheLog() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    QuorumNode moved = quorum.getLeader();
    quorum.waitForConvergence();
    quorum.isolate(moved);
    quorum.appendRecord(moved);
    quorum.runFor(100);
    moved.kill();
    MemoryDisk.Backup formerWitness = moved.createBackup(QuorumNode.WITNESS_DIRECTORY);
    quorum.commitRecord();
    quorum.network.heal();
    moved.deleteWitness();
    moved.start();
    quorum.waitForConvergence();
    LogPosition expectedEnd = moved.getView().log().end();

    moved.restore(formerWitness);
    quorum.isolate(moved);

    for (int startCount = 0; startCount < 2; startCount++) {
      moved.start();
      assertThat(moved.getView().log().end()).isEqualTo(expectedEnd);
      assertThat(moved.getView().recoveryPhase().isRecovering()).isTrue();
      moved.kill();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "3, false, false",
    "3, true, false",
    "3, false, true",
    "5, false, false",
    "5, true, false"
  })
  void supersededDirectoryDoesNotVoteWithItsWitness(
      int voterCount, boolean isDynamic, boolean isSuccessorEmpty) {
    ClusterSpec spec = ClusterSpec.create(voterCount);
    var quorum = new ScriptedQuorum(isDynamic ? spec.withDynamicVoters(0, false) : spec);
    quorum.waitForConvergence();
    QuorumNode leader = quorum.getLeader();
    List<QuorumNode> followers = quorum.getFollowers();
    QuorumNode moved = followers.getLast();
    List<QuorumNode> lagging = followers.subList(0, voterCount / 2);
    moved.kill();
    MemoryDisk.Backup original = moved.createBackup(QuorumNode.METADATA_DIRECTORY);
    MemoryDisk.Backup originalWitness = moved.createBackup(QuorumNode.WITNESS_DIRECTORY);

    // The successor runs on another host, which has no witness.
    moved.deleteWitness();
    if (isSuccessorEmpty) {
      moved.reformat(false);
    }
    moved.start();
    quorum.waitForConvergence();
    lagging.forEach(QuorumNode::kill);
    quorum.commitRecord();
    quorum.cluster.getNodes().forEach(QuorumNode::kill);
    moved.restore(original);
    moved.restore(originalWitness);
    moved.start();
    quorum.runFor(10_000);
    lagging.forEach(QuorumNode::start);
    quorum.runFor(20_000);

    assertThat(quorum.cluster.findLeader()).isNull();
    assertThat(moved.getView().recoveryPhase()).isEqualTo(RecoveryPhase.SURVEYING);
    moved.kill();
    assertThatThrownBy(moved::trustDirectory).hasMessageContaining("cannot be trusted");
    leader.start();
    quorum.cluster.startAll();
    quorum.waitForConvergence();
  }

  @Test
  void directoryDoesNotVoteWithAVoterThatSawItsRollback() {
    ScriptedQuorum quorum = restartOriginalAfterARollback(/* isRollbackKnown= */ true);
    quorum.runFor(20_000);
    assertThat(quorum.cluster.findLeader()).isNull();

    quorum.cluster.startAll();
    quorum.waitForConvergence();
  }

  // Expected to fail: journal/bugs/quorum/Q-012-original-volume-restarts.md
  @Test
  void directoryDoesNotVoteWithAVoterThatMissedItsRollback() {
    ScriptedQuorum quorum = restartOriginalAfterARollback(/* isRollbackKnown= */ false);

    assertThatThrownBy(() -> quorum.runFor(20_000))
        .isInstanceOf(SafetyViolation.class)
        .hasMessageContaining("lacks the committed");
  }

  /** The copy keeps its witness, so that like stock it raises no generation. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void directoryDoesNotVoteAfterACopyThatSkippedItsRecovery(boolean isCopyTrusted) {
    ScriptedQuorum quorum = restartOriginalAfterACopy(isCopyTrusted, /* isCopySeen= */ true);

    quorum.runFor(20_000);

    assertThat(quorum.cluster.findLeader()).isNull();
    quorum.cluster.startAll();
    quorum.waitForConvergence();
  }

  // Expected to fail: journal/bugs/quorum/Q-440-copy-skips-recovery.md
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void directoryDoesNotVoteWithAVoterThatMissedSuchACopy(boolean isCopyTrusted) {
    ScriptedQuorum quorum = restartOriginalAfterACopy(isCopyTrusted, /* isCopySeen= */ false);

    assertThatThrownBy(() -> quorum.runFor(20_000))
        .isInstanceOf(SafetyViolation.class)
        .hasMessageContaining("lacks the committed");
  }

  /** The copy is trusted by an operator, or else has a copy of the witness. */
  private static ScriptedQuorum restartOriginalAfterACopy(
      boolean isCopyTrusted, boolean isCopySeen) {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    quorum.waitForConvergence();
    QuorumNode moved = quorum.getFollowers().getFirst();
    QuorumNode lagging = quorum.getFollowers().getLast();
    moved.kill();
    MemoryDisk.Backup original = moved.createBackup(QuorumNode.METADATA_DIRECTORY);
    MemoryDisk.Backup originalWitness = moved.createBackup(QuorumNode.WITNESS_DIRECTORY);
    if (isCopyTrusted) {
      moved.deleteWitness();
      moved.trustDirectory();
    }
    if (!isCopySeen) {
      lagging.kill();
    }
    moved.start();
    quorum.runFor(10_000);
    lagging.kill();
    quorum.commitRecord();
    quorum.cluster.getNodes().forEach(QuorumNode::kill);
    moved.restore(original);
    moved.restore(originalWitness);
    moved.start();
    lagging.start();
    return quorum;
  }

  private static ScriptedQuorum restartOriginalAfterARollback(boolean isRollbackKnown) {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    quorum.waitForConvergence();
    QuorumNode moved = quorum.getFollowers().getFirst();
    QuorumNode lagging = quorum.getFollowers().getLast();
    moved.kill();
    MemoryDisk.Backup original = moved.createBackup(QuorumNode.METADATA_DIRECTORY);
    MemoryDisk.Backup originalWitness = moved.createBackup(QuorumNode.WITNESS_DIRECTORY);
    if (isRollbackKnown) {
      lagging.getHost().submit(replica -> replica.supersedeDirectory(moved.getId()));
      quorum.runFor(1_000);
    }
    // Stock announces no generation, so the lagging voter must not see this start.
    lagging.kill();
    moved.start();
    quorum.runFor(10_000);
    quorum.commitRecord();
    quorum.cluster.getNodes().forEach(QuorumNode::kill);
    moved.restore(original);
    moved.restore(originalWitness);
    moved.start();
    lagging.start();
    return quorum;
  }

  @Test
  void reformattedVoterDoesNotConfirmASupersededDirectory() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(5));
    quorum.waitForConvergence();
    List<QuorumNode> followers = quorum.getFollowers();
    QuorumNode moved = followers.get(0);
    QuorumNode reformatted = followers.get(1);
    QuorumNode lagging = followers.get(2);
    QuorumNode absent = followers.get(3);
    absent.kill();
    List<MemoryDisk.Backup> original = startOnCopy(quorum, moved);
    lagging.kill();
    quorum.commitRecord();
    quorum.cluster.getNodes().forEach(QuorumNode::kill);
    original.forEach(moved::restore);
    reformatted.reformat(true);

    List.of(reformatted, absent, moved).forEach(QuorumNode::start);
    quorum.runFor(6000);
    lagging.start();
    quorum.runFor(20_000);

    assertThat(moved.getView().recoveryPhase().isRecovering()).isTrue();
  }

  @Test
  void voterThatRecoveredWhileTheCopyWasDownConfirmsNoSupersededDirectory() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(5));
    quorum.waitForConvergence();
    List<QuorumNode> followers = quorum.getFollowers();
    QuorumNode moved = followers.get(0);
    QuorumNode reformatted = followers.get(1);
    QuorumNode lagging = followers.get(2);

    // The isolated voter does not learn the copy's generation.
    quorum.isolate(lagging);
    List<MemoryDisk.Backup> original = startOnCopy(quorum, moved);
    moved.kill();
    quorum.network.heal();
    reformatted.reformat(true);
    reformatted.start();
    quorum.waitUntil(() -> reformatted.getView().recoveryStatus() == null);

    List.of(reformatted, lagging).forEach(QuorumNode::kill);
    moved.start();
    quorum.commitRecord();
    quorum.cluster.getNodes().forEach(QuorumNode::kill);
    original.forEach(moved::restore);
    List.of(moved, reformatted, lagging).forEach(QuorumNode::start);
    quorum.runFor(20_000);

    assertThat(moved.getView().recoveryPhase().isRecovering()).isTrue();
  }

  @Test
  void candidateThatAnswersStartsNoTimeoutOfASupersededDynamicDirectory() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(5).withDynamicVoters(0, false));
    quorum.waitForConvergence();
    List<QuorumNode> followers = quorum.getFollowers();
    QuorumNode moved = followers.get(0);
    QuorumNode absent = followers.get(1);
    QuorumNode lagging = followers.get(2);
    absent.kill();
    List<MemoryDisk.Backup> original = startOnCopy(quorum, moved);
    lagging.kill();
    quorum.commitRecord();
    quorum.cluster.getNodes().forEach(QuorumNode::kill);
    original.forEach(moved::restore);

    List.of(absent, moved).forEach(QuorumNode::start);
    quorum.runFor(10_000);
    lagging.start();
    quorum.runFor(20_000);

    assertThat(moved.getView().recoveryPhase().isRecovering()).isTrue();
  }

  @Test
  void supersededDynamicDirectoryElectsNoCandidateThatItCannotReach() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3).withDynamicVoters(0, false));
    quorum.waitForConvergence();
    QuorumNode moved = quorum.getFollowers().getFirst();
    QuorumNode lagging = quorum.getFollowers().getLast();
    List<MemoryDisk.Backup> original = startOnCopy(quorum, moved);
    quorum.waitForConvergence();
    lagging.kill();
    quorum.commitRecord();
    quorum.cluster.getNodes().forEach(QuorumNode::kill);
    original.forEach(moved::restore);
    quorum.network.block(
        message -> message.sourceId() == moved.getId() && message.body() instanceof FetchRequest);
    List.of(moved, lagging).forEach(QuorumNode::start);

    quorum.runFor(20_000);

    assertThat(quorum.cluster.findLeader()).isNull();
    quorum.network.heal();
    quorum.cluster.startAll();
    quorum.waitForConvergence();
  }

  @Test
  void dynamicVoterThatReachesNoVoterVotesOnceItIsTrusted() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3).withDynamicVoters(0, false));
    quorum.waitForConvergence();
    QuorumNode absent = quorum.getFollowers().getFirst();
    QuorumNode candidate = quorum.getFollowers().getLast();
    absent.kill();
    quorum.commitRecord();
    quorum.getLeader().kill();
    // As after a change of addresses, no probe arrives.
    quorum.network.block(
        message -> message.sourceId() == absent.getId() && message.body() instanceof FetchRequest);
    absent.start();
    quorum.runFor(20_000);
    assertThat(quorum.cluster.findLeader()).isNull();

    absent.kill();
    absent.trustDirectory();
    absent.start();

    quorum.waitUntil(() -> candidate.equals(quorum.cluster.findLeader()));
    quorum.network.heal();
    quorum.commitRecord();
  }

  @Test
  void dynamicVoterThatReachesNoVoterVotesForARecoveredLog() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3).withDynamicVoters(0, false));
    quorum.waitForConvergence();
    QuorumNode recovered = quorum.getLeader();
    List<QuorumNode> voters = List.copyOf(quorum.cluster.getNodes());
    int epoch = quorum.getEpoch();
    voters.forEach(QuorumNode::kill);
    recovered.forceRecovery(epoch, voters);
    // As after a change of all addresses, only the recovered node's requests arrive.
    quorum.network.block(message ->
        message.sourceId() != recovered.getId() && message.body() instanceof FetchRequest);

    voters.forEach(QuorumNode::start);

    quorum.waitUntil(() -> recovered.equals(quorum.cluster.findLeader()));
    quorum.network.heal();
    quorum.commitRecord();
  }

  @Test
  void voterWithoutStoredGenerationsLearnsThemAtItsStart() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    quorum.waitForConvergence();
    QuorumNode moved = quorum.getFollowers().getFirst();
    QuorumNode upgraded = quorum.getFollowers().getLast();
    List<MemoryDisk.Backup> original = startOnCopy(quorum, moved);
    Path path =
        MetadataPaths.getPartitionDirectory(QuorumNode.METADATA_DIRECTORY)
            .resolve("towline-generations");
    // Only the line of the upgraded voter remains, since no peer may know a later one.
    upgraded.changeDisk(
        "remove the generations",
        disk -> disk.replace(path, (upgraded.getId() + " 9000000000000\n").getBytes(US_ASCII)));
    upgraded.start();
    quorum.runFor(1000);
    quorum.cluster.getNodes().forEach(QuorumNode::kill);

    original.forEach(moved::restore);
    List.of(moved, upgraded).forEach(QuorumNode::start);
    quorum.runFor(5000);

    assertThat(moved.getView().recoveryPhase().isRecovering()).isTrue();
  }

  @Test
  void directoryThatIsNoVoterSupersedesNoVoter() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3).withDynamicVoters(0, false));
    quorum.waitForConvergence();
    QuorumNode leader = quorum.getLeader();
    QuorumNode voter = quorum.getFollowers().getFirst();
    quorum.getFollowers().getLast().kill();
    FetchRequest probe =
        new QuorumRequests(quorum.cluster.createRaftConfig(voter))
            .buildRecoveryProbe(1L << 50, false);
    FetchRequest.Topic topic = probe.topics().getFirst();
    FetchRequest.Partition partition =
        new FetchRequestBuilder.Partition(topic.partitions().getFirst())
            .setReplicaDirectoryId(new Uuid(7, 7))
            .build();
    var topics = List.of(new FetchRequest.Topic("", topic.topicId(), List.of(partition)));
    quorum.call(
        leader, new FetchRequestBuilder(probe).setTopics(topics).build(), FetchResponse.class);

    voter.kill();
    voter.start();

    quorum.commitRecord();
  }

  @Test
  void replacementWithAnEarlierClockIsNotSuperseded() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3).withDynamicVoters(0, false));
    quorum.waitForConvergence();
    QuorumNode replaced = quorum.getFollowers().getFirst();
    QuorumNode other = quorum.getFollowers().getLast();
    var removal = AdminRequests.buildRemoval(replaced.getKey());
    replaced.reformat(true);
    replaced.getMachine().shiftWallClock(-600_000);
    replaced.start();
    quorum.runFor(10_000);
    quorum.call(quorum.getLeader(), removal, RemoveRaftVoterResponse.class);
    quorum.runFor(1000);
    quorum.call(
        quorum.getLeader(), AdminRequests.buildAddition(replaced), AddRaftVoterResponse.class);
    quorum.waitForConvergence();
    assertThat(quorum.getFollowers()).containsExactlyInAnyOrder(replaced, other);
    other.kill();

    replaced.kill();
    replaced.start();

    quorum.commitRecord();
  }

  /**
   * Lets {@code node} recover without its witness, and returns its former directory and witness.
   */
  static List<MemoryDisk.Backup> startOnCopy(ScriptedQuorum quorum, QuorumNode node) {
    node.kill();
    List<MemoryDisk.Backup> original =
        List.of(
            node.createBackup(QuorumNode.METADATA_DIRECTORY),
            node.createBackup(QuorumNode.WITNESS_DIRECTORY));
    node.deleteWitness();
    node.start();
    quorum.waitUntil(() -> node.getView().recoveryStatus() == null);
    return original;
  }

  private static void commitAndLoseRecord(ScriptedQuorum quorum, QuorumNode node, Loss loss) {
    long endOffset = node.getView().log().endOffset();
    MemoryDisk.Backup backup = node.createBackup(QuorumNode.METADATA_DIRECTORY);
    if (loss == Loss.LOST_WRITE) {
      quorum.cluster.getChecker().recordDiskLoss(node.getId());
      node.getHost().getStore().loseNextSync();
    }
    quorum.commitRecord();
    node.losePower();
    if (loss == Loss.TRUNCATION) {
      node.changeDisk("truncate the log", disk -> truncateInsideBatch(disk, endOffset));
    } else if (loss == Loss.RESTORE) {
      node.restore(backup);
    }
  }

  private static void truncateInsideBatch(MemoryDisk disk, long baseOffset) throws IOException {
    Path path =
        MetadataPaths.getPartitionDirectory(QuorumNode.METADATA_DIRECTORY)
            .resolve("00000000000000000000.log");
    ByteBuffer content = ByteBuffer.wrap(disk.readAll(path));
    int position = 0;
    while (RecordBatch.wrap(content, position).baseOffset() < baseOffset) {
      position += RecordBatch.wrap(content, position).sizeBytes();
    }
    try (DiskFile file = disk.openForWrite(path)) {
      file.truncate((long) position + RecordBatch.HEADER_BYTES);
      file.sync();
    }
  }
}
