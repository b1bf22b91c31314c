package io.towline.storage.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.towline.protocol.WireReader;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.storage.CorruptLogException;
import io.towline.storage.disk.ChecksummedFile;
import io.towline.storage.disk.LocalDisk;
import io.towline.storage.log.LogPolicy;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.TestLogs;
import io.towline.storage.store.LogStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Damage that moves a batch within an offset gap, so that it overlaps no other batch. */
class DamagedBaseOffsetTest {
  private static final int LARGE_VALUE_BYTES = 100_000;
  private static final long[] OFFSETS = {0, 1, 4, 8, 12, 16, 17, 20, 21};

  @TempDir Path root;
  private LogStore store;
  private LogStore peerStore;
  private PartitionLog log;
  private PartitionLog peer;

  @BeforeEach
  void createLogs() throws IOException {
    store = TestLogs.openStore(root, 1 << 20);
    log = store.create(TestLogs.TOPIC_ID, "events", 0);
    peerStore = TestLogs.openStore(root.resolve("peer"), 1 << 20);
    peer = peerStore.create(TestLogs.TOPIC_ID, "events", 0);
  }

  @AfterEach
  void closeStores() throws IOException {
    store.close();
    peerStore.close();
  }

  @ParameterizedTest
  @CsvSource({"1,3", "4,5", "4,2", "8,9", "12,9", "12,14", "16,13", "17,19", "20,18"})
  void repairsReplicatedBatches(long offset, long damagedOffset) throws IOException {
    appendBatches(LARGE_VALUE_BYTES, OFFSETS);
    store.close(1);
    moveBatch(offset, damagedOffset);
    openStore();
    assertDetectedAndRepaired(offset);

    restartStore();
    moveBatch(offset, damagedOffset);
    assertDetectedAndRepaired(offset);
  }

  @Test
  void repairsTheOutputOfCompaction() throws IOException {
    for (PartitionLog replica : List.of(log, peer)) {
      for (String record : List.of("a=1", "b=1", "c=1", "b=2", "b=3")) {
        TestLogs.append(replica, 0, record);
      }
      replica.roll();
      replica.setHighWatermark(5);
      enableCompaction(replica);
    }
    store.compact(0);
    peerStore.compact(0);
    moveBatch(2, 3);
    assertDetectedAndRepaired(2);
  }

  @Test
  void protectsBatchesOnBothSidesOfATruncation() throws IOException {
    appendBatches(LARGE_VALUE_BYTES, OFFSETS);
    restartStore();
    log.truncate(12);
    peer.truncate(12);
    appendBatches(LARGE_VALUE_BYTES, 11, 14);
    restartStore();
    assertThat(TestLogs.readRecords(log)).isEqualTo(TestLogs.readRecords(peer));
    moveBatch(11, 10);
    assertReadFails(11);
    moveBatch(10, 11);

    assertProtectedAfterACompactionRound();
  }

  @Test
  void completesAnIndexWithoutGapChecksums() throws IOException {
    appendBatches(LARGE_VALUE_BYTES, OFFSETS);
    store.close(1);
    removeGapChecksums();
    openStore();
    assertThat(TestLogs.readRecords(log)).isEqualTo(TestLogs.readRecords(peer));
    assertProtectedAfterACompactionRound();
  }

  @Test
  void cutsASmallSegmentAtStartUp() throws IOException {
    appendBatches(1, OFFSETS);
    restartStore();
    store.close(1);
    moveBatch(8, 9);
    assertCutAtStartUp();
  }

  @Test
  void cutsTheLogAfterAReadHasFailedTheStore() throws IOException {
    appendBatches(LARGE_VALUE_BYTES, OFFSETS);
    restartStore();
    moveBatch(8, 9);
    CorruptLogException corruption =
        catchThrowableOfType(CorruptLogException.class, () -> TestLogs.readRecords(log));
    assertThat(corruption).isNotNull();
    store.setFailureHandler(_ -> {});
    store.failForRepair(corruption);
    store.close();
    assertCutAtStartUp();
  }

  /** Appends as a follower of a compacted log does. */
  private void appendBatches(int valueBytes, long... offsets) {
    for (PartitionLog replica : List.of(log, peer)) {
      for (long offset : offsets) {
        replica.append(
            new RecordBatchBuilder()
                .append(0, UTF_8.encode("key" + offset), UTF_8.encode("v".repeat(valueBytes)))
                .build(offset, 0));
      }
    }
  }

  private static void enableCompaction(PartitionLog replica) {
    replica.setPolicy(
        new LogPolicy(1 << 20, Long.MAX_VALUE, false, -1, -1, true, 0, 0, Long.MAX_VALUE, 0));
  }

  private void openStore() throws IOException {
    store = TestLogs.openStore(root, 1 << 20);
    log = store.getLogs().getFirst();
  }

  private void restartStore() throws IOException {
    store.close(1);
    openStore();
    assertThat(store.getDamage()).isEmpty();
  }

  private void moveBatch(long offset, long damagedOffset) throws IOException {
    Path path = root.resolve("data/events-0/00000000000000000000.log");
    var bytes = ByteBuffer.wrap(Files.readAllBytes(path));
    int position = 0;
    while (bytes.getLong(position) != offset) {
      position += RecordBatch.wrap(bytes, position).sizeBytes();
    }
    Files.write(path, bytes.putLong(position, damagedOffset).array());
  }

  /** Cuts the index after its epochs, where that of release 0.1.0 ends. */
  private void removeGapChecksums() throws IOException {
    Path path = root.resolve("data/events-0/00000000000000000000.towline-index");
    WireReader reader = ChecksummedFile.read(LocalDisk.INSTANCE, path).orElseThrow();
    ByteBuffer body = reader.readSlice(reader.remaining());
    int epochsIndex = 36 + 20 * body.getInt(32);
    body.limit(epochsIndex + 4 + 12 * body.getInt(epochsIndex));
    Files.write(path, ChecksummedFile.encode(writer -> writer.writeRaw(body)));
  }

  private void assertProtectedAfterACompactionRound() throws IOException {
    enableCompaction(log);
    store.compact(0);
    store.close(1);
    moveBatch(4, 5);
    openStore();
    assertDetectedAndRepaired(4);
  }

  private void assertCutAtStartUp() throws IOException {
    openStore();
    assertThat(store.getDamage()).isNotEmpty();
    // The damaged range starts at offset 4, and recovery also drops the batch before a cut.
    assertThat(TestLogs.readBatches(log)).map(RecordBatch::baseOffset).containsExactly(0L);
  }

  private void assertReadFails(long offset) {
    assertThatThrownBy(() -> log.read(offset, Long.MAX_VALUE, 1, true))
        .isInstanceOf(CorruptLogException.class);
  }

  private void assertDetectedAndRepaired(long offset) throws IOException {
    assertReadFails(offset);
    assertThatThrownBy(() -> TestLogs.readRecords(log)).isInstanceOf(CorruptLogException.class);
    store.setCopyFinder(_ -> List.of(from -> peer.read(from, Long.MAX_VALUE, 10_000, true)));
    store.repairSegments();
    assertThat(TestLogs.readRecords(log)).isEqualTo(TestLogs.readRecords(peer));
  }
}
