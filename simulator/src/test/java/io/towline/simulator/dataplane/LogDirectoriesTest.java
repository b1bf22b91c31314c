package io.towline.simulator.dataplane;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.broker.directory.DataDirectory;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.DirectoryIds;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.data.DescribeLogDirsRequest;
import io.towline.protocol.message.data.DescribeLogDirsResponse;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.PartitionChangeRecordBuilder;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import io.towline.protocol.metadata.RemoveTopicRecord;
import io.towline.storage.store.LogStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogDirectoriesTest {
  private final ScriptedCluster cluster;
  private final ScriptedBroker first;

  LogDirectoriesTest() throws IOException {
    cluster = new ScriptedCluster(2);
    cluster.createTopic(2, 1, 2, 3);
    first = cluster.getBroker(1);
  }

  @Test
  void failedSyncTakesOnlyItsDirectoryOfflineAndAcknowledgesNothing() {
    assertThat(cluster.getPartition().getDirectory(1)).isEqualTo(first.getDirectoryId(0));
    var pending = first.produce(-1, Batches.createBatch("a"));
    first.disk.failNextSync();
    assertThatThrownBy(first.getReplica(0).getStore()::checkpoint).isInstanceOf(IOException.class);
    first.getScheduler().tick();

    assertThat(cluster.awaitError(pending)).isEqualTo(ErrorCode.KAFKA_STORAGE_ERROR);
    assertThat(cluster.awaitError(first.produce(1, -1, Batches.createBatch("b"))))
        .isEqualTo(ErrorCode.NONE);
    assertThat(first.getPlane().getStatus().offlineDirectoryCount()).isEqualTo(1);
    assertThatThrownBy(() -> cluster.runFor(31_000))
        .hasMessageContaining("has not recorded the failure");
  }

  /** The second directory is the first to record the broker epoch. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startsWithoutADirectoryThatFailsDuringTheRegistration(boolean isDirectoryUnreported)
      throws IOException {
    cluster.writeAndCommit("a");
    cluster.awaitError(first.produce(1, -1, Batches.createBatch("b")));
    first.shutDown();
    if (isDirectoryUnreported) {
      cluster.applyRecord(
          new PartitionChangeRecordBuilder()
              .setTopicId(cluster.getTopicId())
              .setPartitionId(1)
              .setDirectories(Collections.nCopies(3, DirectoryIds.UNASSIGNED))
              .build());
    }
    first.registrationAction = first.disk::failNextSync;
    cluster.start(1);
    first.registrationAction = () -> {};
    cluster.runFor(ScriptedCluster.MAX_LAG_MS);

    assertThat(first.getDirectories().getOnline())
        .extracting(DataDirectory::id)
        .containsExactly(first.getDirectoryId(0));
    assertThat(first.readLog()).containsExactly("a");
    assertThat(cluster.writeAndCommit("c")).isOne();
    assertThat(cluster.awaitError(first.produce(1, -1, Batches.createBatch("d"))))
        .isIn(ErrorCode.KAFKA_STORAGE_ERROR, ErrorCode.NOT_LEADER_OR_FOLLOWER);
    assertThat(
            first
                .getPlane()
                .getReplicas()
                .getBroker()
                .getImage()
                .getPartition(cluster.getTopicId(), 1)
                .getDirectory(1))
        .isEqualTo(first.getDirectoryId(1));

    first.shutDown();
    cluster.start(1);
    assertThat(first.getDirectories().getPreviousBrokerEpoch()).isEqualTo(-1);
    assertThat(first.getReplica(1).getLog().getEndOffset()).isOne();
  }

  @Test
  void staysUpIfADirectoryFailsBeforeTheFirstMetadata() throws IOException {
    first.shutDown();
    first.start(/* brokerEpoch= */ 10);
    first.disk.failNextSync();
    LogStore store = requireNonNull(first.getDirectories().getAll().getLast().store());
    assertThatThrownBy(store::checkpoint).isInstanceOf(IOException.class);
    first.getScheduler().tick();
    cluster.applyRecord(
        new RegisterBrokerRecordBuilder().setBrokerId(1).setBrokerEpoch(10).build());
    first.getScheduler().tick();

    assertThat(first.getPlane().getStatus().offlineDirectoryCount()).isOne();
  }

  @Test
  void fullDiskAcknowledgesNothing() {
    first.disk.setCapacityBytes(0);
    var pending = first.produce(-1, Batches.createBatch("x".repeat(900_000)));
    assertThatThrownBy(() -> cluster.runFor(ScriptedCluster.EXCHANGE_MS))
        .isInstanceOf(UncheckedIOException.class);
    first.isDiskStalled = true;
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(pending.isDone() && pending.join().errorCode() == ErrorCode.NONE.code()).isFalse();
  }

  @Test
  void staysOnlineAfterDamageInCommittedRecordsWhichAFollowerCanSupply() throws IOException {
    cluster.writeAndCommit("x".repeat(200_000));
    restartFirstWithAFlippedBit();
    assertThat(cluster.fetchAsConsumer(1, 0).errorCode())
        .isEqualTo(ErrorCode.KAFKA_STORAGE_ERROR.code());
    assertThat(first.getPlane().getStatus().offlineDirectoryCount()).isZero();

    FetchRequest request =
        Batches.buildFetch(cluster.getTopicId(), Batches.createPosition(0, 0))
            .setReplicaId(FetchRequest.ANY_REPLICA_READER_ID)
            .build();
    FetchResponse response =
        cluster.awaitResponse(cluster.getBroker(2).fetch(request, ScriptedBroker.CALLER));
    assertThat(Batches.readValues(response.responses().getFirst().partitions().getFirst()))
        .containsExactly("x".repeat(200_000));
  }

  @Test
  void givesUpADirectoryWhoseOnlyCopyOfAnUncommittedBatchIsDamaged() throws IOException {
    first.isIsolated = true;
    assertThat(cluster.awaitError(first.produce(1, Batches.createBatch("x".repeat(200_000)))))
        .isEqualTo(ErrorCode.NONE);
    first.isIsolated = false;
    restartFirstWithAFlippedBit();
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    assertThat(first.getPlane().getStatus().offlineDirectoryCount()).isEqualTo(1);

    first.losePower();
    cluster.electLeader(2, 2, 3);
    cluster.writeAndCommit("b");
    cluster.start(1);
    assertThat(first.getDirectories().getPreviousBrokerEpoch()).isEqualTo(-1);
    cluster.runFor(ScriptedCluster.FETCH_TIMEOUT_MS);
    assertThat(first.readLog()).containsExactly("b");
  }

  @Test
  void keepsTheFilesOfATopicThatVanishesThroughASnapshot() throws IOException {
    cluster.writeAndCommit("a");
    cluster.applyThroughSnapshot(new RemoveTopicRecord(cluster.getTopicId()));
    cluster.createTopic(1, 1, 2, 3);
    cluster.writeAndCommit("b");
    cluster.applyRecord(new RemoveTopicRecord(cluster.getTopicId()));

    var values = new ArrayList<String>();
    for (DataDirectory directory : first.getDirectories().getAll()) {
      requireNonNull(directory.store()).checkpoint();
      for (Path path : first.disk.list(directory.store().getDirectory())) {
        if (path.toString().endsWith("-stray")) {
          byte[] bytes = first.disk.readAll(path.resolve("00000000000000000000.log"));
          values.addAll(Batches.readValues(ByteBuffer.wrap(bytes)));
        }
      }
    }
    assertThat(values).containsExactly("a");
  }

  @Test
  void keepsTheFilesOfATopicThatTheMetadataDoesNotKnow() throws IOException {
    cluster.writeAndCommit("a");
    first.losePower();
    cluster.applyRecord(new RemoveTopicRecord(cluster.getTopicId()));
    cluster.start(1);
    first
        .getDirectories()
        .getOnline()
        .forEach(directory -> assertThat(requireNonNull(directory.store()).getLogs()).isEmpty());
    requireNonNull(first.getDirectories().getAll().getFirst().store()).checkpoint();
    Path stray =
        first.disk.list(first.paths.getFirst()).stream()
            .filter(path -> path.toString().endsWith("-stray"))
            .findFirst()
            .orElseThrow();
    assertThat(
            Batches.readValues(
                ByteBuffer.wrap(first.disk.readAll(stray.resolve("00000000000000000000.log")))))
        .containsExactly("a");
  }

  @Test
  void movesALeaderUnderLoadAndKeepsItsProducers() throws IOException {
    cluster.writeAndCommit(Batches.createIdempotentBatch(0, 0, "a"));
    var pending = first.produce(-1, Batches.createIdempotentBatch(0, 1, "b"));
    first.startMove(1);
    assertThat(cluster.awaitError(pending)).isEqualTo(ErrorCode.NONE);
    assertThat(cluster.getPartition().getDirectory(1)).isEqualTo(first.getDirectoryId(1));
    assertThat(cluster.writeAndCommit(Batches.createIdempotentBatch(0, 0, "a"))).isZero();
    assertThat(first.readLog()).containsExactly("a", "b");
    DescribeLogDirsResponse description =
        first
            .getPlane()
            .createLogDirsHandler()
            .describe(new DescribeLogDirsRequest(null), ScriptedBroker.CALLER);
    assertThat(description.results())
        .map(directory -> directory.topics().size())
        .containsExactly(0, 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 5, 11, 12, 20})
  void losesNothingWhenPowerFailsDuringAMove(int elapsedMs) throws IOException {
    cluster.writeAndCommit("a");
    cluster.writeAndCommit("b");
    first.startMove(1);
    cluster.runFor(elapsedMs);
    first.losePower();
    cluster.electLeader(-1, 1, 2, 3);
    cluster.start(1);
    assertThat(first.readLog()).containsExactly("a", "b");
  }

  @Test
  void keepsACleanEpochWheneverAStartIsKilled() throws IOException {
    boolean isInterrupted = true;
    for (int operationCount = 0; isInterrupted; operationCount++) {
      first.shutDown();
      first.disk.failAfterOperations(operationCount);
      long epoch = 10 + 2L * operationCount;
      try {
        first.start(epoch);
        isInterrupted = first.getPlane().getStatus().offlineDirectoryCount() > 0;
      } catch (IOException e) {
        assertThat(e).hasMessageContaining("Injected failure");
      }
      first.disk.killProcess();
      first.start(epoch + 1);
      assertThat(first.getDirectories().getPreviousBrokerEpoch())
          .as("operationCount=%d", operationCount)
          .isPositive();
    }
  }

  @Test
  void limitsTheRateOfAMove() throws IOException {
    for (int count = 0; count < 10; count++) {
      cluster.writeAndCommit("x".repeat(9_000));
    }
    // The second checkpoint evicts the idle log, so that all of it is copied from the disk.
    first.getReplica(0).getStore().checkpoint();
    first.getReplica(0).getStore().checkpoint();
    cluster.applyRecord(
        new ConfigRecord(
            ConfigResource.BROKER, "1", "replica.alter.log.dirs.io.max.bytes.per.second", "10000"));
    first.startMove(1);
    cluster.runFor(5_000);
    assertThat(cluster.getPartition().getDirectory(1)).isEqualTo(first.getDirectoryId(0));
    cluster.runFor(5_000);
    assertThat(cluster.getPartition().getDirectory(1)).isEqualTo(first.getDirectoryId(1));
  }

  private void restartFirstWithAFlippedBit() throws IOException {
    first.getReplica(0).getStore().checkpoint();
    first.disk.killProcess();
    first.disk.flipBit(
        first.paths.getFirst().resolve("shipments-0/00000000000000000000.log"), 8_000);
    cluster.start(1);
    cluster.electLeader(1, 1, 2, 3);
  }
}
