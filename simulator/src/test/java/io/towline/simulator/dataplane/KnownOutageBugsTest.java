package io.towline.simulator.dataplane;

import static io.towline.simulator.dataplane.FullDiskTest.getStore;
import static io.towline.simulator.dataplane.FullDiskTest.limitCapacity;
import static io.towline.simulator.dataplane.FullDiskTest.writeForeignFile;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.towline.storage.recovery.StartUpSpace;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownOutageBugsTest {

  private static final String VALUE = "v".repeat(20_000);

  private final ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);

  private final ScriptedBroker follower = cluster.getBroker(3);

  KnownOutageBugsTest() throws IOException {}

  // journal/bugs/storage/D-650-no-start-on-full-volume.md
  @Test
  void startsOnAFullVolumeIfItsWriteAheadLogExceedsItsBallast() throws IOException {
    limitCapacity(follower);
    for (int count = 0; count < 30; count++) {
      cluster.writeAndCommit(VALUE);
    }
    assertThat(follower.readLog()).hasSize(30);
    follower.losePower();
    writeForeignFile(follower, 0);

    StartUpSpace.reclaimIfFull(follower.disk, follower.paths.getFirst());
    Throwable failure = catchThrowable(() -> cluster.start(3));
    if (failure != null) {
      assertThat(failure).hasMessageContaining("No space left");
    }

    assertThatThrownBy(() -> assertThat(failure).isNull()).isInstanceOf(AssertionError.class);
  }

  // journal/bugs/storage/D-651-deleted-segments-fill-volume.md
  @Test
  void rejoinsTheIsrAfterItsOldestSegmentIsDeletedFromANearlyFullVolume() throws IOException {
    for (int count = 1; count <= 120; count++) {
      cluster.writeAndCommit(VALUE);
      // Otherwise the write-ahead log's space would suffice for the copy.
      getStore(follower).checkpoint();
      if (count == 30) {
        follower.getReplica(0).getLog().roll();
      }
    }
    Path segment = StockFiles.getPath(follower.getReplica(0).getLog().getDirectory(), 0, ".log");
    follower.shutDown();
    cluster.electLeader(1, 1, 2);
    long usedBytes = Long.MAX_VALUE - follower.disk.getUsableBytes(segment);
    follower.disk.setCapacityBytes(usedBytes + 800_000);
    follower.disk.delete(segment);

    cluster.start(3);
    runWithCheckpoints();
    int[] isrWithoutSpace = cluster.getPartition().isr();
    follower.disk.setCapacityBytes(10 * usedBytes);
    runWithCheckpoints();
    assertThat(cluster.getPartition().isr()).contains(3);
    assertThat(follower.readLog()).hasSize(120);

    assertThatThrownBy(() -> assertThat(isrWithoutSpace).contains(3))
        .isInstanceOf(AssertionError.class);
  }

  private void runWithCheckpoints() throws IOException {
    for (int count = 0; count < 10; count++) {
      cluster.runFor(ScriptedCluster.MAX_LAG_MS);
      getStore(follower).checkpoint();
      getStore(follower).removeDeletedFiles();
      getStore(follower).checkSpace();
    }
  }
}
