package io.towline.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.config.resource.MemoryPool;
import io.towline.protocol.Uuid;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.storage.compaction.CompactionPermits;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.recovery.StartUpSpace;
import io.towline.storage.space.SpaceStatus;
import io.towline.storage.space.SpaceUse;
import io.towline.storage.store.LogStore;
import io.towline.storage.store.StoreConfig;
import io.towline.storage.witness.WitnessLocation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store whose volume another program fills, or that runs out of inodes. */
class FullVolumeTest {
  private static final Path DIRECTORY = Path.of("/data");
  private static final Path FOREIGN_FILE = Path.of("/foreign");
  private static final Uuid ID = new Uuid(7, 7);

  private final MemoryDisk memory = new MemoryDisk();
  private LogStore store;

  FullVolumeTest() throws IOException {
    memory.setCapacityBytes(8_000_000);
    memory.setInodeCapacity(200);
    memory.createDirectories(DIRECTORY);
    store = openStore();
    store.checkSpace();
  }

  @Test
  void keepsItsBallastForTheStartAfterAWriteHasFailed() throws IOException {
    appendToNewLog(0, 500_000);
    fillVolume();
    assertThatThrownBy(store::checkpoint).hasMessageContaining("No space left");
    memory.killProcess();

    StartUpSpace.reclaimIfFull(memory, DIRECTORY);

    assertRecoveredLogCount(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsNoMoreLogsThanItHasInodesFor(boolean measuresSpace) throws IOException {
    int logCount = 0;
    while (logCount < 200 && store.getSpace().allowsWrite(SpaceUse.PRODUCE)) {
      appendToNewLog(logCount++, 10);
      if (measuresSpace) {
        store.checkSpace();
      }
    }
    store.checkSpace();

    assertThat(logCount).isBetween(30, 60);
    assertThat(store.getSpace().getStatus().level()).isEqualTo(SpaceStatus.Level.FULL);
    assertRecoveredLogCount(logCount);
  }

  @Test
  void startsFromItsSpareInodesAfterAnotherProgramHasTakenTheRest() throws IOException {
    appendToNewLog(0, 10);
    appendToNewLog(1, 10);
    memory.setInodeCapacity(1_000);
    takeAllInodes(/* measuresSpace= */ true);
    memory.killProcess();

    StartUpSpace.reclaimIfFull(memory, DIRECTORY);

    assertRecoveredLogCount(2);
  }

  // Expected to fail: journal/bugs/storage/D-652-no-free-inodes.md
  @Test
  void startsAfterAnotherProgramHasTakenAllInodesAtOnce() throws IOException {
    appendToNewLog(0, 10);
    takeAllInodes(/* measuresSpace= */ false);
    memory.killProcess();

    StartUpSpace.reclaimIfFull(memory, DIRECTORY);

    assertThatThrownBy(this::openStore).hasMessageContaining("No space left");
  }

  // Expected to fail: journal/bugs/storage/D-650-no-start-on-full-volume.md
  @Test
  void startsAfterAnotherProgramHasAlsoTakenItsFreedBallast() throws IOException {
    appendToNewLog(0, 50_000);
    fillVolume();
    memory.killProcess();
    StartUpSpace.reclaimIfFull(memory, DIRECTORY);
    try (var file = memory.openForWrite(Path.of("/foreign-2"))) {
      file.write(ByteBuffer.allocate((int) memory.getUsableBytes(DIRECTORY)), 0);
    }

    assertThatThrownBy(this::openStore).hasMessageContaining("No space left");
  }

  private void takeAllInodes(boolean measuresSpace) throws IOException {
    for (int index = 0; memory.getInodeCounts(DIRECTORY).freeCount() > 0; index++) {
      memory.createDirectory(Path.of("/foreign-" + index));
      if (measuresSpace) {
        store.checkSpace();
      }
    }
    memory.syncDirectory(DIRECTORY.getRoot());
  }

  private void appendToNewLog(int partition, int sizeBytes) throws IOException {
    var builder = new RecordBatchBuilder();
    builder.append(0, null, ByteBuffer.allocate(sizeBytes));
    store.create(ID, "events", partition).append(builder.build(0, 0));
    store.commit();
  }

  private void fillVolume() throws IOException {
    try (var file = memory.openForWrite(FOREIGN_FILE)) {
      file.write(ByteBuffer.allocate((int) memory.getUsableBytes(DIRECTORY)), 0);
    }
  }

  private void assertRecoveredLogCount(int expectedCount) throws IOException {
    memory.losePower(new Random(1));
    store = openStore();
    assertThat(store.getDamage()).isEmpty();
    assertThat(store.getLogs()).hasSize(expectedCount);
    for (PartitionLog log : store.getLogs()) {
      var batches = new ArrayList<ByteBuffer>();
      log.forEachBatch(0, batches::add);
      assertThat(batches).hasSize(1);
    }
  }

  private LogStore openStore() throws IOException {
    return LogStore.open(
        memory,
        new WitnessLocation.OtherDevice(DIRECTORY, Path.of("/witness")),
        ID,
        new StoreConfig(
            1 << 20,
            1 << 20,
            1 << 22,
            100,
            1,
            1,
            false,
            1,
            1 << 20,
            0,
            SpaceStatus.AUTOMATIC_RESERVE,
            new MemoryPool(1 << 22),
            CompactionPermits.createForHeap(1 << 28, 1 << 20)));
  }
}
