package io.towline.raft.driver;

import static io.towline.raft.driver.TestQuorum.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.towline.config.NodeSettings;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.control.VotersRecord;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.quorum.DescribeQuorumResponse;
import io.towline.protocol.message.quorum.FetchSnapshotRequest;
import io.towline.protocol.message.quorum.SnapshotId;
import io.towline.protocol.message.quorum.VoteRequest;
import io.towline.raft.LogPosition;
import io.towline.raft.MonotonicClock;
import io.towline.raft.RaftStatus;
import io.towline.raft.TestBatches;
import io.towline.raft.core.wire.MetadataPartition;
import io.towline.raft.core.wire.QuorumRequests;
import io.towline.raft.disk.BootstrapSnapshot;
import io.towline.raft.disk.MetadataPaths;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RaftDriverTest {
  private TestQuorum quorum;

  @BeforeEach
  void createQuorum(@TempDir Path root) throws IOException {
    quorum = new TestQuorum(root);
  }

  @AfterEach
  void closeQuorum() {
    quorum.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversCommitsInOrderToVotersAndObserversAcrossHandovers(boolean isStrict)
      throws IOException {
    quorum.overrides.put("towline.quorum.strict.stock.replies", Boolean.toString(isStrict));
    quorum.startControllers();
    TestNode observer = quorum.start(10);
    quorum.start(11);
    // A new voter abstains until it has recovered, so the leader must not stop before that.
    quorum.waitUntilAllHaveCommittedValues();
    for (int round = 0; round < 3; round++) {
      quorum.commitValues(createValues("round" + round, 200, 3000));
      int leaderId = quorum.waitForLeader().id;
      quorum.stop(leaderId);
      quorum.commitValues("after" + round);
      quorum.start(leaderId);
      quorum.waitUntilAllHaveCommittedValues();
    }
    assertThat(observer.driver.getStatus().state()).isEqualTo("observer");
    assertThat(observer.driver.getLeaderAddress().orElseThrow().getPort())
        .isEqualTo(quorum.getPort(quorum.waitForLeader().id));
  }

  @Test
  void bareMajorityRestartsAndServesItsLogFromDisk() throws IOException {
    quorum.startControllers();
    quorum.commitValues(createValues("value", 100, 30_000));
    quorum.waitUntilAllHaveCommittedValues();
    List.of(1, 2, 3).forEach(quorum::stop);

    quorum.start(1);
    quorum.start(2);
    TestNode observer = quorum.start(10);
    quorum.commitValues("after");
    quorum.waitUntilAllHaveCommittedValues();
    assertThat(observer.getSnapshotChunkCount()).isZero();
  }

  @Test
  void observerBehindSharedWindowReceivesWholeLog() throws IOException {
    quorum.startControllers();
    quorum.start(10);
    quorum.commitValues(createValues("value", 120, 100_000));
    quorum.waitUntilAllHaveCommittedValues();
    TestNode late = quorum.start(11);
    quorum.waitUntilAllHaveCommittedValues();
    assertThat(late.getSnapshotChunkCount()).isZero();
  }

  @Test // KAFKA-14618
  void laggingVoterAndObserverResumeFromSnapshotInChunks() throws IOException {
    quorum.overrides.put("controller.quorum.fetch.snapshot.max.bytes", "1000");
    quorum.overrides.put("metadata.max.retention.bytes", "1");
    quorum.startControllers();
    quorum.start(10);
    quorum.commitValues("first");
    quorum.waitUntilAllHaveCommittedValues();
    TestNode leader = quorum.waitForLeader();
    int followerId = leader.id % 3 + 1;
    quorum.stop(followerId);
    quorum.stop(10);
    for (int round = 0; round < 2; round++) {
      quorum.commitValues(createValues("round" + round, 20, 700));
      leader.writeSnapshot(quorum.committedValues);
    }
    waitUntil("the log is trimmed", () -> leader.driver.getStatus().logStartOffset() > 0);
    quorum.commitValues("after");

    List<TestNode> returned = List.of(quorum.start(followerId), quorum.start(10));
    quorum.waitUntilAllHaveCommittedValues();
    assertThat(returned).allMatch(node -> node.getSnapshotChunkCount() > 0);
  }

  /** The core's timers count from the start of the process, unlike the caller's clock. */
  @Test
  void measuresTheMajoritysSilenceFromItsLastFetch() throws IOException {
    quorum.startControllers();
    quorum.commitValues("first");
    long startMs = MonotonicClock.getMs();
    quorum.commitValues("second");

    long silenceMs = quorum.waitForLeader().driver.getMajoritySilenceMs();

    assertThat(silenceMs).isBetween(0L, MonotonicClock.getMs() - startMs);
  }

  @Test
  void retentionKeepsTheSnapshotThatAVoterIsDownloading() throws IOException {
    quorum.overrides.put("metadata.max.retention.bytes", "-1");
    quorum.overrides.put("metadata.max.retention.ms", "1");
    quorum.startControllers();
    quorum.commitValues("first");
    TestNode leader = quorum.waitForLeader();
    LogPosition id = leader.writeSnapshot(quorum.committedValues);
    waitUntil("it is served", () -> leader.driver.getStatus().latestSnapshot().equals(id));
    int voterId = leader.id % 3 + 1;
    long startMs = MonotonicClock.getMs();
    fetchChunk(leader, voterId, id, 0, 1).join();

    quorum.commitValues("second");
    LogPosition laterId = leader.writeSnapshot(quorum.committedValues);
    waitUntil("it is served", () -> leader.driver.getStatus().latestSnapshot().equals(laterId));

    // This read follows the retention pass on the disk thread.
    ByteBuffer chunk = fetchChunk(leader, voterId, id, 1, 1).join();
    assumeTrue(MonotonicClock.getMs() - startMs < 9000, "the pin may have expired");
    assertThat(chunk.remaining()).isOne();
  }

  @Test
  void manyEmptyObserversWaitForNewerSnapshotInPlaceOfLongLog() throws IOException {
    quorum.startControllers();
    quorum.commitValues("first");
    TestNode leader = quorum.waitForLeader();
    LogPosition oldId = leader.writeSnapshot(quorum.committedValues);
    quorum.commitValues(createValues("value", 20, 100_000));
    waitUntil(
        "the snapshot is served", () -> leader.driver.getStatus().latestSnapshot().equals(oldId));
    assertThat(fetchSnapshotOffset(leader).join()).isEqualTo(oldId.endOffset());
    assertThat(leader.isSnapshotRequested).isFalse();

    List<CompletableFuture<Long>> offsets =
        Stream.generate(() -> fetchSnapshotOffset(leader)).limit(50).toList();
    waitUntil("a snapshot is requested", () -> leader.isSnapshotRequested);
    LogPosition newId = leader.writeSnapshot(quorum.committedValues);
    assertThat(offsets.stream().map(CompletableFuture::join))
        .containsOnly(oldId.endOffset(), newId.endOffset());
  }

  @Test
  void threeHundredDownloadsFinishAfterTheirSnapshotIsSuperseded() throws IOException {
    quorum.overrides.put("metadata.max.retention.bytes", "-1");
    quorum.overrides.put("metadata.max.retention.ms", "1");
    quorum.startControllers();
    quorum.commitValues(createValues("value", 20, 1000));
    TestNode leader = quorum.waitForLeader();
    LogPosition id = leader.writeSnapshot(quorum.committedValues);
    waitUntil(
        "the snapshot is served", () -> leader.driver.getStatus().latestSnapshot().equals(id));
    byte[] expected =
        Files.readAllBytes(
            MetadataPaths.getSnapshotPath(
                MetadataPaths.getPartitionDirectory(quorum.getDirectory(leader.id)), id));
    assertThat(fetchChunk(leader, id, 0, 100).join()).isEqualTo(ByteBuffer.wrap(expected, 0, 100));

    for (int round = 0; round < 3; round++) {
      quorum.commitValues("round" + round);
      LogPosition laterId = leader.writeSnapshot(quorum.committedValues);
      waitUntil(
          "retention has been queued",
          () -> leader.driver.getStatus().latestSnapshot().equals(laterId));
    }
    List<CompletableFuture<ByteBuffer>> chunks =
        Stream.generate(() -> fetchChunk(leader, id, 100, expected.length)).limit(300).toList();
    assertThat(chunks)
        .allSatisfy(chunk ->
            assertThat(chunk.join())
                .isEqualTo(ByteBuffer.wrap(expected, 100, expected.length - 100)));
  }

  @Test // KAFKA-14205
  void voterWithEmptyDiskDoesNotElectLaggingVoter() throws IOException {
    quorum.startControllers();
    quorum.commitValues("first");
    quorum.waitUntilAllHaveCommittedValues();
    int leaderId = quorum.waitForLeader().id;
    int laggingId = leaderId % 3 + 1;
    int wipedId = laggingId % 3 + 1;
    quorum.stop(laggingId);
    quorum.commitValues("held by two");
    quorum.stop(wipedId);
    quorum.stop(leaderId);
    Files.move(quorum.getDirectory(wipedId), quorum.getDirectory(99));

    TestNode wiped = quorum.start(wipedId);
    TestNode lagging = quorum.start(laggingId);
    RaftStatus status = lagging.driver.getStatus();
    var vote =
        new VoteRequest.Partition(
            0,
            status.epoch() + 1,
            laggingId,
            Uuid.ZERO,
            Uuid.ZERO,
            status.logEnd().epoch(),
            status.logEnd().endOffset(),
            false);
    var request =
        new VoteRequest(
            TestQuorum.CLUSTER_ID,
            wipedId,
            List.of(new VoteRequest.Topic(MetadataPartition.TOPIC_NAME, List.of(vote))));
    assertThat(
            quorum
                .send(wipedId, request)
                .join()
                .topics()
                .getFirst()
                .partitions()
                .getFirst()
                .voteGranted())
        .isFalse();
    assertThat(wiped.driver.getStatus().recoveryReason()).isNotNull();
    quorum.start(leaderId);
    quorum.commitValues("after");
    quorum.waitUntilAllHaveCommittedValues();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false"})
  void brokerWithIdOfVoterCompletesNoMajority(boolean isDynamic, boolean listsOtherVoters)
      throws IOException {
    quorum.startControllers();
    quorum.commitValues("first");
    quorum.waitUntilAllHaveCommittedValues();
    if (isDynamic) {
      waitUntil(
          "the upgrade has committed",
          () -> {
            TestNode current = quorum.waitForLeader();
            return current
                .driver
                .upgradeKraftVersion(current.ledEpoch, (short) 1, false)
                .handle((_, failure) -> failure == null)
                .join();
          });
    }
    quorum.stop(3);
    quorum.overrides.putAll(
        Map.of(
            "process.roles",
            "broker",
            "listeners",
            "PLAINTEXT://127.0.0.1:0",
            "controller.quorum.voters",
            listsOtherVoters
                ? "1@127.0.0.1:%d,2@127.0.0.1:%d".formatted(quorum.getPort(1), quorum.getPort(2))
                : "",
            "controller.quorum.bootstrap.servers",
            "127.0.0.1:%d,127.0.0.1:%d".formatted(quorum.getPort(1), quorum.getPort(2))));
    quorum.start(3);
    quorum.commitValues("second");
    quorum.waitUntilAllHaveCommittedValues();
    TestNode leader = quorum.waitForLeader();
    quorum.stop(3 - leader.id);

    leader.driver.append(leader.ledEpoch, TestBatches.buildBatch(0, 0, "on one disk"));
    waitUntil(
        "the leader resigns or commits",
        () -> leader.ledEpoch < 0 || leader.getValues().size() > 2);

    assertThat(leader.getValues()).containsExactly("first", "second");
  }

  @Test
  void leaderWithoutMajorityDescribesNoQuorumToClientWithIdOfReplica() throws IOException {
    quorum.startControllers();
    quorum.commitValues("first");
    TestNode leader = quorum.waitForLeader();
    List.copyOf(quorum.nodes.keySet()).stream().filter(id -> id != leader.id).forEach(quorum::stop);

    DescribeQuorumResponse response =
        leader
            .network
            .createClient(NodeSettings.Role.CONTROLLER, "raft-client-9")
            .createSender("127.0.0.1", quorum.getPort(leader.id))
            .send(QuorumRequests.DESCRIBE_QUORUM, 30_000)
            .join();

    assertThat(response.topics().getFirst().partitions().getFirst().errorCode())
        .isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER.code());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newBrokerCatchesUpAlthoughAFileOfTheLeaderIsDamaged(boolean isSnapshot) throws IOException {
    quorum.overrides.put("towline.quorum.tail.bytes", "0");
    quorum.startControllers();
    quorum.commitValues("x".repeat(10_000));
    quorum.waitUntilAllHaveCommittedValues();
    quorum.commitValues("second");
    quorum.commitValues("third");
    quorum.waitUntilAllHaveCommittedValues();
    TestNode leader = quorum.waitForLeader();
    Path directory = MetadataPaths.getPartitionDirectory(quorum.getDirectory(leader.id));
    Path path =
        isSnapshot
            ? MetadataPaths.getSnapshotPath(directory, leader.writeSnapshot(quorum.committedValues))
            : directory.resolve("00000000000000000000.log");
    try (var file = FileChannel.open(path, StandardOpenOption.WRITE)) {
      file.write(ByteBuffer.allocate(1), 5000);
    }

    TestNode broker = quorum.start(10);

    waitUntil(
        "the broker has every value", () -> broker.getValues().equals(quorum.committedValues));
  }

  @Test
  void reportsSnapshotAtTheLogEndAsCurrent() throws IOException {
    quorum.startControllers();
    TestNode broker = quorum.start(10);
    quorum.commitValues("first");
    quorum.waitUntilAllHaveCommittedValues();
    LogPosition snapshotId = broker.writeSnapshot(quorum.committedValues);
    quorum.stop(10);

    TestNode restarted = quorum.start(10);

    // An election on a busy machine appends a record, whose delivery ends the catch-up instead.
    waitUntil(
        "the snapshot is current",
        () ->
            restarted.isSnapshotCurrent
                || !restarted.driver.getStatus().logEnd().equals(snapshotId));
  }

  @Test
  void staticVoterThatWasFormattedToJoinKeepsKraftVersion() throws IOException {
    for (int id = 1; id <= TestQuorum.CONTROLLER_COUNT; id++) {
      BootstrapSnapshot.write(
          quorum.getDirectory(id), true, List.of(), TestBatches.buildBatch(0, 0, "bootstrap"));
    }

    quorum.startControllers();
    quorum.commitValues("first");

    assertThat(quorum.waitForLeader().driver.getStatus().kraftVersion()).isZero();
  }

  @Test
  void dynamicQuorumGrowsFromOneVoterByAutoJoin() throws IOException {
    quorum.overrides.put("controller.quorum.voters", "");
    quorum.overrides.put(
        "controller.quorum.bootstrap.servers",
        "127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d"
            .formatted(quorum.getPort(1), quorum.getPort(2), quorum.getPort(3)));
    quorum.overrides.put("controller.quorum.auto.join.enable", "true");
    var firstVoter =
        new VotersRecord.Voter(
            1,
            TestQuorum.getDirectoryId(1),
            List.of(new VotersRecord.Endpoint("CONTROLLER", "127.0.0.1", quorum.getPort(1))),
            new VotersRecord.KRaftVersionFeature((short) 0, (short) 1));
    BootstrapSnapshot.write(
        quorum.getDirectory(1),
        true,
        List.of(firstVoter),
        TestBatches.buildBatch(0, 0, "bootstrap"));
    quorum.startControllers();
    quorum.commitValues("first");
    for (TestNode node : quorum.nodes.values()) {
      waitUntil("three voters are known", () -> node.driver.getStatus().voters().size() == 3);
    }
    quorum.commitValues("second");
    quorum.waitUntilAllHaveCommittedValues();
    quorum.waitForLeader().writeSnapshot(quorum.committedValues);

    quorum.stop(1);
    quorum.commitValues("third");
    assertThat(quorum.start(1).driver.getStatus().voters()).containsOnlyKeys(1, 2, 3);
    quorum.waitUntilAllHaveCommittedValues();
  }

  @Test
  void describeQuorumListsObserversThatFanOutServes() throws IOException {
    quorum.startControllers();
    quorum.start(10);
    quorum.commitValues("first");
    quorum.waitUntilAllHaveCommittedValues();

    DescribeQuorumResponse.Partition partition =
        quorum
            .send(quorum.waitForLeader().id, QuorumRequests.DESCRIBE_QUORUM)
            .join()
            .topics()
            .getFirst()
            .partitions()
            .getFirst();
    assertThat(partition.currentVoters()).hasSize(3);
    assertThat(partition.observers())
        .extracting(DescribeQuorumResponse.ReplicaState::replicaId)
        .containsExactly(10);
  }

  /** Returns the end offset of the snapshot that an observer without a log is offered. */
  private CompletableFuture<Long> fetchSnapshotOffset(TestNode leader) {
    var partition = new FetchRequest.Partition(0, leader.ledEpoch, 0, 0, -1, 0, Uuid.ZERO, -1);
    FetchRequest request =
        new FetchRequestBuilder()
            .setMaxWaitMs(10_000)
            .setTopics(
                List.of(new FetchRequest.Topic("", Uuid.METADATA_TOPIC_ID, List.of(partition))))
            .build();
    return quorum
        .send(leader.id, request)
        .thenApply(response ->
            response.responses().getFirst().partitions().getFirst().snapshotId().endOffset());
  }

  private CompletableFuture<ByteBuffer> fetchChunk(
      TestNode leader, LogPosition id, long position, int maxBytes) {
    return fetchChunk(leader, 10, id, position, maxBytes);
  }

  private CompletableFuture<ByteBuffer> fetchChunk(
      TestNode leader, int senderId, LogPosition id, long position, int maxBytes) {
    var partition =
        new FetchSnapshotRequest.Partition(
            0, leader.ledEpoch, new SnapshotId(id.endOffset(), id.epoch()), position, Uuid.ZERO);
    var request =
        new FetchSnapshotRequest(
            senderId,
            maxBytes,
            List.of(
                new FetchSnapshotRequest.Topic(MetadataPartition.TOPIC_NAME, List.of(partition))),
            TestQuorum.CLUSTER_ID);
    return quorum
        .send(leader.id, request)
        .thenApply(response ->
            response.topics().getFirst().partitions().getFirst().unalignedRecords().toBuffer());
  }

  private static String[] createValues(String prefix, int count, int paddingBytes) {
    return IntStream.range(0, count)
        .mapToObj(index -> prefix + "-" + index + " ".repeat(paddingBytes))
        .toArray(String[]::new);
  }
}
