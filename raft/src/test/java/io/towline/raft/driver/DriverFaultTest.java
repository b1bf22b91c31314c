package io.towline.raft.driver;

import static io.towline.raft.driver.TestQuorum.waitUntil;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.Api;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.Uuid;
import io.towline.protocol.WireWriter;
import io.towline.protocol.extension.ReservedValues;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.quorum.DescribeQuorumResponse;
import io.towline.protocol.message.quorum.EndQuorumEpochRequest;
import io.towline.raft.LogPosition;
import io.towline.raft.RaftStatus;
import io.towline.raft.TestBatches;
import io.towline.raft.core.wire.MetadataPartition;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DriverFaultTest {
  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
  private final Thread.@Nullable UncaughtExceptionHandler previousHandler =
      Thread.getDefaultUncaughtExceptionHandler();
  private final List<FaultyDisk> disks =
      Stream.generate(FaultyDisk::new).limit(TestQuorum.CONTROLLER_COUNT).toList();
  private TestQuorum quorum;

  @BeforeEach
  void startQuorum(@TempDir Path root) throws IOException {
    Thread.setDefaultUncaughtExceptionHandler((_, error) -> fatalErrors.add(error));
    quorum = new TestQuorum(root);
    quorum.overrides.put("towline.quorum.disk.stall.timeout.ms", "1000");
    for (int id = 1; id <= disks.size(); id++) {
      quorum.start(id, disks.get(id - 1).disk);
    }
    quorum.commitValues("first");
    quorum.waitUntilAllHaveCommittedValues();
  }

  @AfterEach
  void closeQuorum() {
    quorum.close();
    Thread.setDefaultUncaughtExceptionHandler(previousHandler);
  }

  @Test
  void leaderWithStalledDiskCommitsOnFollowersAndHandsOver() {
    TestNode leader = quorum.waitForLeader();
    var resumed = new CompletableFuture<Void>();
    disks.get(leader.id - 1).fault = _ -> resumed.join();
    try {
      quorum.commitValues("during the stall");
      waitUntil(
          "another node leads",
          () ->
              quorum.nodes.values().stream()
                  .anyMatch(node -> node.id != leader.id && node.ledEpoch >= 0));
      quorum.commitValues("after the handover");
    } finally {
      resumed.complete(null);
    }
    quorum.waitUntilAllHaveCommittedValues();
    assertThat(fatalErrors).isEmpty();
  }

  @Test
  void followerThatIsBlockedInSyncLearnsNextLeaderAndLosesNothing() {
    TestNode leader = quorum.waitForLeader();
    int epoch = leader.ledEpoch;
    TestNode follower = requireNonNull(quorum.nodes.get(leader.id % 3 + 1));
    var stalled = new CompletableFuture<Void>();
    var resumed = new CompletableFuture<Void>();
    disks.get(follower.id - 1).fault =
        _ -> {
          stalled.complete(null);
          resumed.join();
        };
    try {
      quorum.commitValues("during the stall");
      stalled.join();
      leader.driver.resign(epoch);
      waitUntil(
          "the follower knows the next leader",
          () -> {
            RaftStatus status = follower.driver.getStatus();
            return status.epoch() > epoch && status.leaderId() >= 0;
          });
      quorum.commitValues("after the handover");
    } finally {
      resumed.complete(null);
    }
    quorum.waitUntilAllHaveCommittedValues();
    assertThat(fatalErrors).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"sync, Input/output error", "write, No space left on device"})
  void followerWithFailedDiskHaltsWithoutAcknowledgingAndRecovers(
      String failingMethod, String message) throws IOException {
    TestNode leader = quorum.waitForLeader();
    int failingId = leader.id % 3 + 1;
    int stoppedId = failingId % 3 + 1;
    quorum.stop(stoppedId);
    disks.get(failingId - 1).fault =
        method -> {
          if (method.equals(failingMethod)) {
            throw new IOException(message);
          }
        };
    leader.driver.append(leader.ledEpoch, TestBatches.buildBatch(0, 0, "not durable"));
    waitUntil("the leader loses its majority", () -> leader.ledEpoch < 0);
    assertThat(fatalErrors)
        .singleElement()
        .satisfies(error -> assertThat(error).hasMessageContaining(message));
    assertThat(leader.getValues()).containsExactly("first");

    quorum.stop(failingId);
    quorum.start(failingId);
    quorum.start(stoppedId);
    quorum.commitValues("last");
    List<String> values = quorum.waitForLeader().getValues();
    assertThat(values).startsWith("first");
    waitUntil(
        "all nodes agree",
        () -> quorum.nodes.values().stream().allMatch(node -> node.getValues().equals(values)));
  }

  @Test
  void keepsCommittedRecordsThatItsLeaderLacksAcrossRestarts() throws IOException {
    TestNode broker = quorum.start(10);
    quorum.commitValues(IntStream.range(0, 100).mapToObj(Integer::toString).toArray(String[]::new));
    quorum.waitUntilAllHaveCommittedValues();
    LogPosition expectedEnd = broker.driver.getStatus().logEnd();
    IntStream.rangeClosed(1, TestQuorum.CONTROLLER_COUNT).forEach(quorum::stop);
    quorum.replaceHistory();

    quorum.startControllers();
    waitUntil("the broker halts", () -> fatalErrors.size() == 1);
    quorum.stop(10);
    TestNode restarted = quorum.start(10);
    waitUntil("the broker halts again", () -> fatalErrors.size() == 2);

    assertThat(fatalErrors)
        .allSatisfy(
            error -> assertThat(error).hasMessageContaining("Cannot truncate committed records"));
    assertThat(restarted.driver.getStatus().logEnd()).isGreaterThanOrEqualTo(expectedEnd);
  }

  @Test // KAFKA-14644
  void exceptionOnRaftThreadReachesUncaughtExceptionHandler() {
    TestNode leader = quorum.waitForLeader();
    leader.driver.append(leader.ledEpoch, ByteBuffer.allocate(1));
    waitUntil("the handler runs", () -> !fatalErrors.isEmpty());
    assertThat(fatalErrors).singleElement().isInstanceOf(MalformedInputException.class);
  }

  @Test
  void observerThatNeverReadsDelaysNobody() throws IOException {
    TestNode leader = quorum.waitForLeader();
    quorum.start(10);
    quorum.start(11);
    quorum.commitValues("x".repeat(7 << 20));
    var partition =
        new FetchRequestBuilder.Partition()
            .setCurrentLeaderEpoch(leader.ledEpoch)
            .setLastFetchedEpoch(0)
            .build();
    FetchRequest request =
        new FetchRequestBuilder()
            .setReplicaState(new FetchRequest.ReplicaState(12, -1))
            .setTopics(
                List.of(new FetchRequest.Topic("", Uuid.METADATA_TOPIC_ID, List.of(partition))))
            .build();
    var frame = new WireWriter();
    frame.writeInt(0);
    Api.forRequest(request).writeRequest(frame, (short) 18, 0, "stuck", request);
    frame.setInt(0, frame.sizeBytes() - Integer.BYTES);
    try (var socket =
        SocketChannel.open(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), quorum.getPort(leader.id)))) {
      socket.write(frame.toBuffer());
      for (int index = 0; index < 12; index++) {
        quorum.commitValues(index + "y".repeat(1 << 20));
      }
      quorum.waitUntilAllHaveCommittedValues();
      assertThat(leader.driver.describeQuorum().join().observers())
          .extracting(DescribeQuorumResponse.ReplicaState::replicaId)
          .contains(12);
    }
    assertThat(fatalErrors).isEmpty();
  }

  @Test
  void transfersLeadershipToNamedVoter() {
    TestNode leader = quorum.waitForLeader();
    TestNode target = requireNonNull(quorum.nodes.get(leader.id % 3 + 1));
    // The leader refuses a target that has not fetched yet, and needs only the third voter to lead.
    waitUntil(
        "every voter has fetched",
        () ->
            leader.driver.describeQuorum().join().currentVoters().stream()
                .allMatch(voter -> voter.logEndOffset() >= 0));
    var partition =
        new EndQuorumEpochRequest.Partition(
            0,
            ReservedValues.TRANSFER_LEADER_ID,
            leader.ledEpoch,
            new int[0],
            List.of(new EndQuorumEpochRequest.Candidate(target.id, Uuid.ZERO)));
    var request =
        new EndQuorumEpochRequest(
            TestQuorum.CLUSTER_ID,
            List.of(
                new EndQuorumEpochRequest.Topic(MetadataPartition.TOPIC_NAME, List.of(partition))),
            List.of());
    assertThat(
            quorum
                .send(leader.id, request)
                .join()
                .topics()
                .getFirst()
                .partitions()
                .getFirst()
                .errorCode())
        .isZero();
    waitUntil("the target leads", () -> target.ledEpoch >= 0);
    quorum.commitValues("last");
    quorum.waitUntilAllHaveCommittedValues();
  }
}
