package io.towline.simulator.dataplane;

import static io.towline.simulator.dataplane.FullDiskTest.getStore;
import static io.towline.simulator.dataplane.FullDiskTest.limitCapacity;
import static io.towline.simulator.dataplane.FullDiskTest.writeForeignFile;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.ErrorCode;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.recovery.RemoteCopy;
import io.towline.storage.recovery.StartUpSpace;
import io.towline.storage.segment.DirectoryNames;
import io.towline.storage.space.SpaceStatus;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A broker on a volume that lacks bytes or inodes starts, and returns to its ISR. */
class FullVolumeRecoveryTest {
  private static final String VALUE = "v".repeat(20_000);

  private record InSyncCopy(RemoteCopy copy) implements RemoteCopy {
    @Override
    public ByteBuffer read(long offset) throws IOException {
      return copy.read(offset);
    }

    @Override
    public boolean hasReliableGaps() {
      return true;
    }
  }

  private final ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
  private final ScriptedBroker leader = cluster.getBroker(1);
  private final ScriptedBroker follower = cluster.getBroker(3);

  FullVolumeRecoveryTest() throws IOException {}

  @Test
  void startsOnAFullVolumeIfItsWriteAheadLogExceedsTheBaseSizeOfItsBallast() throws IOException {
    limitCapacity(follower);
    for (int count = 0; count < 30; count++) {
      cluster.writeAndCommit(VALUE);
    }
    // The ballast must also outlast a measurement of the full volume.
    writeForeignFile(follower, 0);
    getStore(follower).checkSpace();
    follower.disk.delete(Path.of("/foreign"));
    writeForeignFile(follower, 0);
    follower.losePower();

    StartUpSpace.reclaimIfFull(follower.disk, follower.paths.getFirst());
    cluster.start(3);

    assertThat(follower.readLog()).hasSize(30);
  }

  @Test
  void refusesProducersUntilItsVolumeHasInodes() throws IOException {
    leader.disk.setInodeCapacity(1_000);
    Path foreign = Path.of("/foreign");
    leader.disk.createDirectory(foreign);
    while (leader.disk.getInodeCounts(foreign).freeCount() > 50) {
      leader.disk.createDirectory(foreign.resolve("d" + leader.disk.list(foreign).size()));
    }
    getStore(leader).checkSpace();

    assertThat(getStore(leader).getSpace().getStatus().level()).isEqualTo(SpaceStatus.Level.FULL);
    assertThat(cluster.awaitError(leader.produce(-1, Batches.createBatch("a"))))
        .isEqualTo(ErrorCode.NOT_ENOUGH_REPLICAS);

    leader.disk.deleteDirectory(foreign);
    getStore(leader).checkSpace();
    cluster.writeAndCommit("b");
    assertThat(leader.readLog()).containsExactly("b");
  }

  @Test
  void rejoinsTheIsrAfterItsOldestSegmentIsDeletedFromANearlyFullVolume() throws IOException {
    restartWithoutOldestSegment(800_000);
    runWithCopy(new InSyncCopy(this::readFromLeader));

    assertThat(cluster.getPartition().isr()).contains(3);
    assertThat(follower.readLog()).hasSize(120);
  }

  // Expected to fail: journal/bugs/storage/D-651-deleted-segments-fill-volume.md
  @Test
  void rejoinsTheIsrOfStockReplicasWithoutTheSpaceForASecondCopy() throws IOException {
    restartWithoutOldestSegment(800_000);
    // A copy without reliable gaps is that of a stock replica.
    runWithCopy(this::readFromLeader);

    assertThatThrownBy(() -> assertThat(cluster.getPartition().isr()).contains(3))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void keepsAnIncompleteStrayOnAVolumeWithSpace() throws IOException {
    restartWithoutOldestSegment(20_000_000);
    runWithCopy(new InSyncCopy(this::readFromLeader));

    assertThat(cluster.getPartition().isr()).contains(3);
    assertThat(hasStraySegment()).isTrue();
  }

  @Test
  void keepsAStraySegmentUnlessAnInSyncReplicaHasAllOfIt() throws IOException {
    restartWithoutOldestSegment(800_000);

    runWithCopy(this::readFromLeader);
    assertThat(hasStraySegment()).isTrue();
    runWithCopy(new InSyncCopy(offset -> readFromLeader(offset == 118 ? 119 : offset)));
    assertThat(hasStraySegment()).isTrue();
  }

  private ByteBuffer readFromLeader(long offset) throws IOException {
    return leader.getReplica(0).getLog().read(offset, Long.MAX_VALUE, 0, true);
  }

  private boolean hasStraySegment() throws IOException {
    Path stray =
        follower.disk.list(follower.paths.getFirst()).stream()
            .filter(DirectoryNames::isStray)
            .findFirst()
            .orElseThrow();
    return follower.disk.exists(StockFiles.getPath(stray, 30, ".log"));
  }

  private void restartWithoutOldestSegment(long freeBytes) throws IOException {
    PartitionLog log = follower.getReplica(0).getLog();
    for (int count = 1; count <= 120; count++) {
      cluster.writeAndCommit(VALUE);
      // Otherwise the write-ahead log's space would suffice for the copy.
      getStore(follower).checkpoint();
      if (count == 30) {
        log.roll();
      }
    }
    Path segment = StockFiles.getPath(log.getDirectory(), 0, ".log");
    follower.shutDown();
    cluster.electLeader(1, 1, 2);
    long usedBytes = Long.MAX_VALUE - follower.disk.getUsableBytes(segment);
    follower.disk.setCapacityBytes(usedBytes + freeBytes);
    follower.disk.delete(segment);
    cluster.start(3);
  }

  private void runWithCopy(RemoteCopy copy) throws IOException {
    getStore(follower).setCopyFinder(_ -> List.of(copy));
    for (int count = 0; count < 10; count++) {
      cluster.runFor(ScriptedCluster.MAX_LAG_MS);
      getStore(follower).checkpoint();
      getStore(follower).removeDeletedFiles();
      getStore(follower).checkSpace();
      getStore(follower).repairSegments();
    }
  }
}
