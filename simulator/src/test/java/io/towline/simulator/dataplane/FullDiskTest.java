package io.towline.simulator.dataplane;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.broker.client.ClientProfile;
import io.towline.protocol.ErrorCode;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.recovery.StartUpSpace;
import io.towline.storage.space.SpaceStatus;
import io.towline.storage.store.LogStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Brokers whose volumes of 4 MB fill up. */
class FullDiskTest {
  private static final long CAPACITY_BYTES = 4_000_000;
  private static final int READMISSION_MS = 15_000;
  private static final String VALUE = "v".repeat(20_000);
  private static final Path FOREIGN_FILE = Path.of("/foreign");

  private final ScriptedCluster cluster =
      new ScriptedCluster(2, Map.of("towline.log.wal.checkpoint.bytes", "1000000"));
  private final ScriptedBroker leader = cluster.getBroker(1);
  private final ScriptedBroker follower = cluster.getBroker(2);
  private final ScriptedTransactions transactions = new ScriptedTransactions(cluster);

  FullDiskTest() throws IOException {
    cluster.createTopic(1, 1, 2, 3);
  }

  @Test
  void refusesProducersAndServesConsumersUntilRetentionFreesSpace() throws IOException {
    limitCapacity(leader, follower, cluster.getBroker(3));
    int recordCount = produceUntilRefused();

    assertThat(recordCount * (long) VALUE.length()).isGreaterThan(CAPACITY_BYTES * 8 / 10);
    assertThat(getLevel(leader)).isEqualTo(SpaceStatus.Level.FULL);
    assertThat(cluster.getPartition().isr()).containsExactly(1, 2, 3);
    assertThat(follower.readLog()).hasSize(recordCount);
    assertThat(Batches.readValues(cluster.fetchAsConsumer(1, 0))).startsWith(VALUE);

    expireRecords();

    assertThat(getLevel(leader)).isEqualTo(SpaceStatus.Level.NORMAL);
    assertThat(cluster.writeAndCommit("later")).isEqualTo(recordCount);
  }

  @Test
  void refusesWithAFinalErrorIfTheClientLosesRecordsInRetries() throws IOException {
    limitCapacity(leader);
    int recordCount = produceUntilRefused();
    leader.client = ClientProfile.KAFKAJS;

    assertThat(produceValue()).isEqualTo(ErrorCode.POLICY_VIOLATION);
    assertThat(leader.readLog()).hasSize(recordCount);
  }

  @Test
  void replicatesAMarkerWithoutSpaceForRecords() throws IOException {
    transactions.writeRecord(7, 0, 0, "open");
    for (ScriptedBroker broker : List.of(leader, follower)) {
      limitCapacity(broker);
      writeForeignFile(broker, 10_000);
      getStore(broker).checkSpace();
    }
    assertThat(produceValue()).isEqualTo(ErrorCode.NOT_ENOUGH_REPLICAS);

    transactions.commitTransaction(7, 0);

    assertThat(transactions.readCommitted(0)).containsExactly("open");
    assertThat(cluster.getPartition().isr()).containsExactly(1, 2, 3);
  }

  @Test
  void pausesAFollowerUntilItsLeaderHasDeletedRecords() throws IOException {
    limitCapacity(follower);
    for (int count = 0; count < 250; count++) {
      assertThat(produceValue()).isEqualTo(ErrorCode.NONE);
    }
    assertThat(cluster.getPartition().isr()).containsExactly(1, 3);
    assertThat(getStore(follower).hasFailed()).isFalse();
    var replicator = follower.getReplica(0).getReplicaLog().getReplicator();
    assertThat(replicator.getFetchPosition(0, 1 << 20).partitionMaxBytes()).isOne();

    expireRecords();
    cluster.writeAndCommit("later");
    cluster.runFor(READMISSION_MS);

    assertThat(follower.readLog()).containsExactly("later");
    assertThat(cluster.getPartition().isr()).containsExactlyInAnyOrder(1, 2, 3);
  }

  @Test
  void pausesAMoveWhileItsTargetIsNearTheReserve() throws IOException {
    cluster.writeAndCommit(VALUE);
    LogStore source = leader.getReplica(0).getStore();
    leader.disk.setCapacityBytes(CAPACITY_BYTES);
    writeForeignFile(leader, 450_000);
    leader.startMove(1);
    cluster.runFor(ScriptedCluster.MAX_LAG_MS);
    assertThat(leader.getReplica(0).getStore()).isSameAs(source);

    leader.disk.delete(FOREIGN_FILE);
    requireNonNull(leader.getDirectories().getAll().getLast().store()).checkSpace();
    cluster.runFor(ScriptedCluster.MAX_LAG_MS);

    assertThat(leader.getReplica(0).getStore()).isNotSameAs(source);
    assertThat(leader.readLog()).containsExactly(VALUE);
  }

  @Test
  void postponesACompactionWhoseOutputDoesNotFit() throws IOException {
    cluster.setTopicConfig("cleanup.policy", "compact");
    for (int sequence = 0; sequence < 40; sequence++) {
      cluster.writeAndCommit(Batches.createKeyedBatch("key" + sequence % 30, sequence, VALUE));
    }
    getStore(leader).checkpoint();
    limitCapacity(leader);
    writeForeignFile(leader, 300_000);
    getStore(leader).checkSpace();
    leader.compactLog(Duration.ofDays(2));
    assertThat(leader.readLog()).hasSize(40);

    leader.disk.delete(FOREIGN_FILE);
    leader.compactLog(Duration.ofDays(2));

    assertThat(leader.readLog()).hasSize(30);
  }

  @Test
  void startsFromItsBallastAfterAnotherProgramHasFilledTheVolume() throws IOException {
    limitCapacity(follower);
    cluster.writeAndCommit(VALUE);
    writeForeignFile(follower, 0);
    follower.losePower();
    assertThatThrownBy(() -> cluster.start(2)).hasMessageContaining("No space left");
    follower.losePower();

    StartUpSpace.reclaimIfFull(follower.disk, follower.paths.getFirst());
    cluster.start(2);

    assertThat(follower.readLog()).containsExactly(VALUE);
  }

  @Test
  void startsFromItsObsoleteWriteAheadLogOnAFullVolumeWithoutBallast() throws IOException {
    for (int count = 0; count < 60; count++) {
      cluster.writeAndCommit(VALUE);
      if (count == 39) {
        getStore(follower).checkpoint();
      }
    }
    follower.losePower();
    follower.disk.setCapacityBytes(CAPACITY_BYTES);
    writeForeignFile(follower, 0);
    assertThatThrownBy(() -> cluster.start(2)).hasMessageContaining("No space left");
    follower.losePower();

    StartUpSpace.reclaimIfFull(follower.disk, follower.paths.getFirst());
    cluster.start(2);

    assertThat(getStore(follower).getDamage()).isEmpty();
    assertThat(follower.readLog()).hasSize(60);
  }

  static void limitCapacity(ScriptedBroker... brokers) throws IOException {
    for (ScriptedBroker broker : brokers) {
      broker.disk.setCapacityBytes(CAPACITY_BYTES);
      getStore(broker).checkSpace();
    }
  }

  static void writeForeignFile(ScriptedBroker broker, int remainingBytes) throws IOException {
    int sizeBytes = (int) broker.disk.getUsableBytes(FOREIGN_FILE) - remainingBytes;
    try (var file = broker.disk.openForWrite(FOREIGN_FILE)) {
      file.write(ByteBuffer.allocate(sizeBytes), 0);
    }
    try (var volume = broker.disk.openVolume(FOREIGN_FILE.getRoot())) {
      volume.sync();
    }
  }

  static LogStore getStore(ScriptedBroker broker) {
    return requireNonNull(broker.getDirectories().getAll().getFirst().store());
  }

  private static SpaceStatus.Level getLevel(ScriptedBroker broker) {
    return getStore(broker).getSpace().getStatus().level();
  }

  private int produceUntilRefused() throws IOException {
    int recordCount = 0;
    for (ErrorCode error = produceValue();
        error != ErrorCode.NOT_ENOUGH_REPLICAS;
        error = produceValue()) {
      assertThat(error).isEqualTo(ErrorCode.NONE);
      recordCount++;
    }
    return recordCount;
  }

  private ErrorCode produceValue() throws IOException {
    var result = leader.produce(-1, Batches.createBatch(VALUE));
    while (!result.isDone()) {
      cluster.runFor(10);
    }
    for (int id = 1; id <= 3; id++) {
      getStore(cluster.getBroker(id)).checkpoint();
      getStore(cluster.getBroker(id)).checkSpace();
    }
    return cluster.awaitError(result);
  }

  /** No checkpoint runs: a full directory must delete its expired segments without one. */
  private void expireRecords() throws IOException {
    cluster.setTopicConfig("retention.ms", "1");
    PartitionLog log = leader.getReplica(0).getLog();
    getStore(leader).applyRetention(leader.getScheduler().getWallClockMs() + 1_000);
    cluster.runFor(ScriptedCluster.MAX_LAG_MS);
    assertThat(log.getStartOffset()).isEqualTo(log.getEndOffset());
    for (int id = 1; id <= 3; id++) {
      getStore(cluster.getBroker(id)).removeDeletedFiles();
      getStore(cluster.getBroker(id)).checkSpace();
    }
  }
}
