package io.towline.raft.disk;

import static io.towline.raft.TestBatches.buildBatch;
import static io.towline.raft.TestBatches.readValues;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.config.ConfigException;
import io.towline.protocol.Uuid;
import io.towline.protocol.record.RecordBatch;
import io.towline.raft.LogPosition;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.io.StoredState;
import io.towline.raft.core.io.WitnessCheck;
import io.towline.raft.core.model.CommittedVoters;
import io.towline.raft.core.model.ElectionState;
import io.towline.raft.core.model.LogMark;
import io.towline.raft.core.model.LogView;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.model.SnapshotFile;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.model.VoterHistory;
import io.towline.raft.core.model.VoterSet;
import io.towline.raft.core.model.Witness;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.LocalDisk;
import io.towline.storage.log.LogConfig;
import io.towline.storage.witness.WitnessLocation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MetadataDirectoryTest {
  private static final Path FIXTURES =
      Path.of(System.getProperty("towline.root"), "fixtures", "disk");
  private static final Disk DISK = LocalDisk.INSTANCE;
  private static final Witness WITNESS =
      new Witness(1, 1, new LogPosition(30, 1), Witness.Status.CURRENT);

  @TempDir Path root;
  private int voterCount = 3;

  @ParameterizedTest
  @CsvSource({
    "controller-after-broker-scenario, 147, 3, 1",
    "controller-after-dynamic-scenario, 78, 4, 0"
  })
  void loadsStockDirectoryAndWritesItsQuorumState(
      String name, long endOffset, int epoch, int snapshotCount) throws IOException {
    copyFixture("4.4.0/" + name);
    String stockState = Files.readString(getPartitionFile("quorum-state"));
    try (MetadataDirectory directory = openDirectory()) {
      StoredState stored = directory.storedState();
      assertThat(stored.log().endOffset()).isEqualTo(endOffset);
      assertThat(stored.election().epoch()).isEqualTo(epoch);
      assertThat(stored.log().snapshots()).hasSize(snapshotCount);
      assertThat(stored.snapshotControlBatches()).hasSize(1);
      directory.writeElection(
          stored.election(), (short) (name.contains("dynamic") ? 1 : 0), createVoters());
    }
    assertThat(getPartitionFile("quorum-state"))
        .hasBinaryContent((stockState + "\n").getBytes(StandardCharsets.UTF_8));
  }

  @Test
  void refusesALogThatIsMarkedAsAFork() throws IOException {
    try (MetadataDirectory directory = openDirectory()) {
      directory.writeMark(LogMark.FORK, LogPosition.ORIGIN);
    }

    assertThatThrownBy(this::loadState).hasMessageContaining("towline-fork");
  }

  @ParameterizedTest
  @CsvSource({
    "3.9.1/formatted-static, 1",
    "4.0.2/formatted-static, 3",
    "4.4.0/formatted-static, 6",
    "4.4.0/formatted-dynamic-standalone, 6",
    "4.4.0/formatted-broker, 0"
  })
  void readsBothBootstrapLayouts(String name, int recordCount) throws IOException {
    copyFixture(name);
    assertThat(readValues(BootstrapSnapshot.readDataBatches(DISK, root.resolve("data"))))
        .hasSize(recordCount);
    try (MetadataDirectory directory = openDirectory()) {
      assertThat(directory.storedState().log().end()).isEqualTo(new LogPosition(0, 0));
    }
  }

  @Test // KAFKA-15412
  void refusesUnknownQuorumStateVersionWithoutRewritingIt() throws IOException {
    writeLogWithSnapshots();
    String content = "{\"leaderId\":1,\"leaderEpoch\":7,\"votedId\":-1,\"data_version\":2}";
    Files.writeString(getPartitionFile("quorum-state"), content);
    assertThatThrownBy(this::openDirectory)
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("data_version=2");
    assertThat(getPartitionFile("quorum-state")).hasContent(content);
  }

  @Test
  void discardsWitnessAfterStockHasRun() throws IOException {
    writeLogWithSnapshots();
    assertThat(loadState().witness()).isEqualTo(WITNESS);
    Files.writeString(
        getPartitionFile("quorum-state"),
        Files.readString(getPartitionFile("quorum-state")).strip());
    assertThat(loadState().witness()).isNull();
    assertThat(loadState().witness()).isNull();
  }

  @Test
  void detectsRollbackToDirectoryThatStockWrote() throws IOException {
    writeLogWithSnapshots();
    try (MetadataDirectory directory = openDirectory()) {
      directory.writeWitness(WITNESS.withLogEnd(new LogPosition(31, 1)));
    }

    Files.writeString(
        getPartitionFile("quorum-state"),
        Files.readString(getPartitionFile("quorum-state")).strip());

    assertThat(WitnessCheck.getRecoveryStatus(loadState())).isEqualTo(Witness.Status.INCOMPLETE);
  }

  @Test // KAFKA-14238
  void retentionKeepsLatestSnapshotAndLogAfterIt() throws IOException {
    writeLogWithSnapshots();
    try (MetadataDirectory directory = openDirectory()) {
      assertThat(directory.applyRetention(0)).isEqualTo(20);
      assertThat(directory.applyRetention(Long.MAX_VALUE)).isEqualTo(20);
      assertThat(readValues(directory.readLog(20, 21, 1))).containsExactly("20");
    }
    assertThat(loadState().log().snapshots())
        .extracting(SnapshotFile::id)
        .containsExactly(new LogPosition(20, 1));
    assertThat(loadState().witness()).isEqualTo(WITNESS);
  }

  @Test
  void retentionKeepsSnapshotWhileItIsDownloaded() throws IOException {
    writeLogWithSnapshots();
    try (MetadataDirectory directory = openDirectory()) {
      directory.getSnapshotStore().readChunk(new LogPosition(10, 1), 0, 1, 0);
      assertThat(directory.applyRetention(9_000)).isZero();
      assertThat(directory.applyRetention(11_000)).isEqualTo(20);
    }
  }

  @Test
  void retentionKeepsLogThatAnObserverIsReading() throws IOException {
    writeLogWithSnapshots();
    try (MetadataDirectory directory = openDirectory()) {
      directory.setOldestReadOffsetSupplier(() -> 19);
      assertThat(directory.applyRetention(0)).isZero();
      directory.setOldestReadOffsetSupplier(() -> 20);
      assertThat(directory.applyRetention(0)).isEqualTo(20);
    }
  }

  @Test // KAFKA-14240
  void neverLoadsTrimmedLogWithoutSnapshot() throws IOException {
    writeLogWithSnapshots();
    try (MetadataDirectory directory = openDirectory()) {
      directory.applyRetention(0);
    }
    Files.delete(getSnapshotPath(20));

    voterCount = 1;
    assertThatThrownBy(this::openDirectory)
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("only voter");
    voterCount = 3;
    StoredState stored = loadState();
    assertThat(stored.log().endOffset()).isZero();
    assertThat(stored.witness().status()).isEqualTo(Witness.Status.INCOMPLETE);
  }

  @Test // Jepsen, NATS 2.12.1
  void fallsBackToLogWhenSnapshotIsCutAtBatchBoundary() throws IOException {
    writeLogWithSnapshots();
    byte[] bytes = Files.readAllBytes(getSnapshotPath(20));
    int footerBytes = RecordBatch.split(ByteBuffer.wrap(bytes)).getLast().sizeBytes();
    Files.write(getSnapshotPath(20), Arrays.copyOf(bytes, bytes.length - footerBytes));

    StoredState stored = loadState();
    assertThat(stored.log().snapshots())
        .extracting(SnapshotFile::id)
        .containsExactly(new LogPosition(10, 1));
    assertThat(stored.log().endOffset()).isEqualTo(30);
    assertThat(stored.witness()).isEqualTo(WITNESS);
  }

  @Test // Jepsen, NATS 2.12.1
  void marksWitnessWhenBitFlipsInsideLog() throws IOException {
    writeLogWithSnapshots();
    Path segment = getPartitionFile("00000000000000000020.log");
    byte[] bytes = Files.readAllBytes(segment);
    bytes[bytes.length / 2 + RecordBatch.HEADER_BYTES] ^= 1;
    Files.write(segment, bytes);

    assertThat(loadState().log().endOffset()).isEqualTo(25);
    assertThat(getPartitionFile("00000000000000000020.log.25.damaged")).hasBinaryContent(bytes);
    assertThat(loadState().witness().status()).isEqualTo(Witness.Status.INCOMPLETE);
  }

  @Test // Can Applications Recover from fsync Failures? (2020)
  void dropsReadableBytesThatFollowFailedSync() throws IOException {
    writeLogWithSnapshots();
    try (MetadataDirectory directory = openDirectory()) {
      directory.writeWitness(
          new Witness(1, 1, new LogPosition(27, 1), Witness.Status.WRITE_FAILED));
    }
    assertThat(loadState().log().endOffset()).isEqualTo(27);
  }

  @Test // KAFKA-15312
  void ignoresIncompleteDownloadAndInstallsCompleteOne() throws IOException {
    writeLogWithSnapshots();
    var bytes = ByteBuffer.wrap(Files.readAllBytes(getSnapshotPath(20)));
    var id = new LogPosition(90, 2);
    try (MetadataDirectory directory = openDirectory()) {
      directory.writeSnapshotChunk(id, 0, bytes.slice(0, 100));
      assertThat(MetadataPaths.listSnapshots(DISK, getPartitionFile("."))).doesNotContain(id);
      directory.writeSnapshotChunk(id, 100, bytes.slice(100, bytes.limit() - 100));
      directory.installSnapshot(id);
    }
    LogView log = loadState().log();
    assertThat(log.end()).isEqualTo(id);
    assertThat(log.startOffset()).isEqualTo(90);
    assertThat(log.snapshots()).containsExactly(new SnapshotFile(id, bytes.limit()));
  }

  @Test
  void keepsTheCopyOfALogThatASnapshotHasReplaced() throws IOException {
    writeLogWithSnapshots();
    byte[] snapshotBytes = Files.readAllBytes(getSnapshotPath(20));
    byte[] segmentBytes = Files.readAllBytes(getPartitionFile("00000000000000000020.log"));
    var id = new LogPosition(90, 2000);
    try (MetadataDirectory directory = openDirectory()) {
      directory.writeSnapshotChunk(id, 0, ByteBuffer.wrap(snapshotBytes));
      directory.copyLog(0, id.epoch());
      directory.installSnapshot(id);
    }

    assertThat(loadState().log().end()).isEqualTo(id);
    assertThat(getPartitionFile(getSnapshotPath(20).getFileName() + ".2000.discarded"))
        .hasBinaryContent(snapshotBytes);
    assertThat(getPartitionFile("00000000000000000020.log.2000.discarded"))
        .hasBinaryContent(segmentBytes);
  }

  @Test
  void extendsCommittedVotersOverASnapshotWhoseRecordsChangeNoVoter() throws IOException {
    writeLogWithSnapshots();
    var voters = CommittedVoters.createAt(7, new LogPosition(15, 1));
    try (MetadataDirectory directory = openDirectory()) {
      directory.writeCommittedVoters(voters);
    }

    assertThat(loadState().committedVoters()).isEqualTo(voters.withEnd(new LogPosition(20, 1)));
  }

  @Test
  void readsCommittedVotersOnlyIfTheLogHasTheirEnd() throws IOException {
    writeLogWithSnapshots();
    var voters = new CommittedVoters(Long.MAX_VALUE, new LogPosition(5, 1), new LogPosition(25, 1));
    try (MetadataDirectory directory = openDirectory()) {
      directory.writeCommittedVoters(voters);
    }
    assertThat(loadState().committedVoters()).isEqualTo(voters);

    try (MetadataDirectory directory = openDirectory()) {
      directory.truncate(24);
    }

    assertThat(loadState().committedVoters()).isEqualTo(CommittedVoters.STATIC);
  }

  @Test
  void servesDownloadThatReplacedLocalSnapshotWithSameId() throws IOException {
    writeLogWithSnapshots();
    var bytes = ByteBuffer.wrap(Files.readAllBytes(getSnapshotPath(20)));
    var id = new LogPosition(90, 2);
    try (MetadataDirectory directory = openDirectory()) {
      directory.writeSnapshotChunk(id, 0, bytes);
      directory
          .getSnapshotStore()
          .write(
              id,
              0,
              VoterHistory.createStatic(createVoters()),
              List.of(buildBatch(0, 0, "a longer state")).iterator(),
              _ -> {});

      directory.installSnapshot(id);

      assertThat(directory.readSnapshot(id, 0, Integer.MAX_VALUE)).isEqualTo(bytes.rewind());
    }
  }

  @Test
  void discardsDivergentLogAfterCrashDuringInstallation() throws IOException {
    writeLogWithSnapshots();
    var id = new LogPosition(25, 2);
    Files.copy(getSnapshotPath(20), MetadataPaths.getSnapshotPath(getPartitionFile("."), id));
    assertThat(loadState().log().end()).isEqualTo(id);
  }

  /** Writes offsets 0 to 29 in epoch 1, with snapshots and new segments at 10 and 20. */
  private void writeLogWithSnapshots() throws IOException {
    try (MetadataDirectory directory = openDirectory(-1)) {
      directory.writeElection(new ElectionState(1, 1, null), (short) 0, createVoters());
      for (int offset = 0; offset < 30; offset++) {
        if (offset == 10 || offset == 20) {
          directory
              .getSnapshotStore()
              .write(
                  new LogPosition(offset, 1),
                  0,
                  VoterHistory.createStatic(createVoters()),
                  List.of(buildBatch(0, 0, "state")).iterator(),
                  _ -> {});
          directory.applyRetention(0);
        }
        directory.append(buildBatch(offset, 1, Integer.toString(offset)));
      }
      directory.syncLog();
      directory.writeWitness(WITNESS);
    }
  }

  private StoredState loadState() throws IOException {
    try (MetadataDirectory directory = openDirectory()) {
      return directory.storedState();
    }
  }

  private MetadataDirectory openDirectory() throws IOException {
    return openDirectory(1000);
  }

  private MetadataDirectory openDirectory(long retentionBytes) throws IOException {
    return MetadataDirectory.open(
        DISK,
        new DirectoryConfig(
            new WitnessLocation.OtherDevice(root.resolve("data"), root.resolve("witness")),
            new LogConfig(1 << 20, Long.MAX_VALUE, 0, 0),
            retentionBytes,
            -1),
        new RaftConfig(
            "cluster",
            new ReplicaKey(1, new Uuid(7, 7)),
            List.of(),
            "CONTROLLER",
            createVoters(),
            List.of(),
            true,
            false,
            false,
            1,
            1,
            0,
            RaftConfig.Timeouts.DEFAULTS));
  }

  private VoterSet createVoters() {
    return new VoterSet(
        IntStream.rangeClosed(1, voterCount)
            .mapToObj(id -> Voter.createStatic(id, new RaftEndpoint("CONTROLLER", "localhost", id)))
            .toList());
  }

  private Path getPartitionFile(String name) {
    return MetadataPaths.getPartitionDirectory(root.resolve("data")).resolve(name);
  }

  private Path getSnapshotPath(long endOffset) {
    return MetadataPaths.getSnapshotPath(getPartitionFile("."), new LogPosition(endOffset, 1));
  }

  private void copyFixture(String name) throws IOException {
    Path source = FIXTURES.resolve(name);
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.filter(candidate -> !candidate.toString().endsWith(".txt")).toList()) {
        Files.copy(path, root.resolve("data").resolve(source.relativize(path)));
      }
    }
  }
}
