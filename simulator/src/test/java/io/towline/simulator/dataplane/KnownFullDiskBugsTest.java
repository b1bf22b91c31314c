package io.towline.simulator.dataplane;

import static io.towline.simulator.dataplane.FullDiskTest.getStore;
import static io.towline.simulator.dataplane.FullDiskTest.limitCapacity;
import static io.towline.simulator.dataplane.FullDiskTest.writeForeignFile;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;

import io.towline.storage.space.SpaceUse;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownFullDiskBugsTest {
  private final ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
  private final ScriptedBroker first = cluster.getBroker(1);
  private final ScriptedBroker third = cluster.getBroker(3);

  KnownFullDiskBugsTest() throws IOException {}

  // journal/bugs/storage/D-151-stray-without-space.md
  @Test
  void followerCopiesACompactedLogAgainWithoutSpaceForAStray() throws IOException {
    cluster.setTopicConfig("cleanup.policy", "compact");
    for (int sequence = 0; sequence < 10; sequence++) {
      cluster.writeAndCommit(
          Batches.createKeyedBatch("key" + sequence, sequence, "v".repeat(200_000)));
    }
    third.isIsolated = true;
    cluster.electLeader(1, 1, 2);
    for (int sequence = 10; sequence < 13; sequence++) {
      cluster.writeAndCommit(Batches.createKeyedBatch("later", sequence, "v"));
    }
    first.compactLog(Duration.ofDays(2));
    first.compactLog(Duration.ofDays(4));
    getStore(third).checkpoint();
    long usedBytes = Long.MAX_VALUE - third.disk.getUsableBytes(third.paths.getFirst());
    third.disk.setCapacityBytes(usedBytes + 1_500_000);
    third.isIsolated = false;
    cluster.runFor(4 * ScriptedCluster.MAX_LAG_MS);
    assertThat(getStore(third).getSpace().hasSpace(SpaceUse.PRODUCE, 0)).isTrue();
    int[] isrWithoutSpace = cluster.getPartition().isr();
    third.disk.setCapacityBytes(usedBytes + 10_000_000);
    cluster.runFor(4 * ScriptedCluster.MAX_LAG_MS);
    assertThat(cluster.getPartition().isr()).contains(3);

    assertThatThrownBy(() -> assertThat(isrWithoutSpace).contains(3))
        .isInstanceOf(AssertionError.class);
  }

  // journal/bugs/storage/D-152-foreign-writer-fills-volume.md
  @Test
  void directoryStaysOnlineIfAnotherProgramTakesAllFreeSpace() throws IOException {
    limitCapacity(third);
    cluster.writeAndCommit("v".repeat(20_000));
    writeForeignFile(third, 0);
    IOException failure = catchIOException(getStore(third)::checkpoint);
    if (failure != null) {
      assertThat(failure).hasMessageContaining("No space left");
    }

    assertThatThrownBy(() -> assertThat(failure).isNull()).isInstanceOf(AssertionError.class);
  }
}
