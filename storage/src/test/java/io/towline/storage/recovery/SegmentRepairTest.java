package io.towline.storage.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.protocol.record.TransactionMarker;
import io.towline.storage.CorruptLogException;
import io.towline.storage.batch.AbortedTransactions;
import io.towline.storage.batch.EmptyBatches;
import io.towline.storage.log.LogPolicy;
import io.towline.storage.log.LogStateProvider;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.TestLogs;
import io.towline.storage.log.TransactionOutcomes;
import io.towline.storage.log.VerifiedRead;
import io.towline.storage.store.LogStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentRepairTest {
  private static final int BATCH_COUNT = 300;
  private static final int EPOCH = 3;
  private static final LogPolicy COMPACTING =
      new LogPolicy(1 << 20, Long.MAX_VALUE, false, -1, -1, true, 0, 0, Long.MAX_VALUE, 0);

  @TempDir Path root;
  private LogStore store;
  private LogStore peerStore;
  private PartitionLog log;
  private PartitionLog peer;
  private List<String> written;
  private int batchBytes;

  @BeforeEach
  void writeLogs() throws IOException {
    store = TestLogs.openStore(root, 1 << 20);
    log = writeLog(store, "events", EPOCH);
    peerStore = TestLogs.openStore(root.resolve("peer"), 1 << 20);
    peer = writeLog(peerStore, "events", EPOCH);
    written = TestLogs.readRecords(log);
    batchBytes = TestLogs.readBatches(log).getFirst().sizeBytes();
  }

  @AfterEach
  void closeStores() throws IOException {
    store.close();
    peerStore.close();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "base offset, 2",
    "length, 10",
    "leader epoch, 15",
    "last offset raised past the log end, 24",
    "last offset lowered, 26",
    "value, 500"
  })
  void skipsNoRecordAndRestoresTheSegmentDurably(String field, int byteIndex) throws IOException {
    byte[] original = reopenWithDamage(100 * batchBytes + byteIndex, 299 * batchBytes + byteIndex);
    // The second record of batch 100, where a consumer may continue after a restart.
    assertReadFails(201);
    TestLogs.append(log, 0, "a=new");
    store.setCopyFinder(_ -> List.of(createCopy(peer)));
    store.repairSegments();

    assertThat(Files.readAllBytes(getSegmentPath())).as(field).startsWith(original);
    store.commit();
    store.close();
    store = TestLogs.openStore(root, 1 << 20);
    assertThat(store.getDamage()).isEmpty();
    assertThat(TestLogs.readRecords(store.getLogs().getFirst()))
        .startsWith(written.toArray(String[]::new))
        .endsWith("600:a=new");
  }

  @Test
  void waitsForACopyThatIsReachableValidAndHasNotDiverged() throws IOException {
    reopenWithDamage(100 * batchBytes + 500);
    assertReadFails(200);
    RemoteCopy unreachable =
        _ -> {
          throw new IOException("Connection refused");
        };
    RemoteCopy invalid =
        offset -> {
          ByteBuffer bytes =
              ByteBuffer.allocate(batchBytes)
                  .put(peer.read(offset, Long.MAX_VALUE, 1, true))
                  .flip();
          return bytes.put(500, (byte) 0);
        };
    RemoteCopy diverged = createCopy(writeLog(peerStore, "diverged", EPOCH + 1));
    store.setCopyFinder(_ -> List.of(unreachable, invalid, diverged));
    store.repairSegments();
    assertReadFails(200);

    store.setCopyFinder(_ -> List.of(unreachable, invalid, diverged, createCopy(peer)));
    store.repairSegments();
    assertThat(TestLogs.readRecords(log)).isEqualTo(written);
  }

  @Test
  void keepsTheSegmentsEndWhenTheCopyHasCompactedItsLastBatches() throws IOException {
    for (PartitionLog replica : List.of(log, peer)) {
      replica.roll();
      TestLogs.append(replica, 0, "a=new", "b=new");
    }
    peer.roll();
    peer.setHighWatermark(peer.getEndOffset());
    peer.setPolicy(COMPACTING);
    peerStore.compact(0);
    var expected = new ArrayList<>(TestLogs.readRecords(log));
    expected.subList(598, 600).clear();
    reopenWithDamage(299 * batchBytes + 500);
    assertReadFails(598);
    store.setCopyFinder(_ -> List.of(createCopy(peer)));
    store.repairSegments();

    store.close();
    store = TestLogs.openStore(root, 1 << 20);
    assertThat(store.getDamage()).isEmpty();
    assertThat(TestLogs.readRecords(store.getLogs().getFirst()))
        .containsExactlyElementsOf(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsAKeyDeletedIfOnlyOneReplicaHasRemovedItsTombstone(boolean isPeerCompacted)
      throws IOException {
    for (PartitionLog replica : List.of(log, peer)) {
      replica.restartAt(0);
      TestLogs.append(replica, 0, "deleted=1", "first=" + "v".repeat(200_000));
      replica.roll();
      TestLogs.append(replica, 0, "deleted", "second=" + "v".repeat(200_000));
      replica.roll();
      replica.setHighWatermark(4);
      replica.setPolicy(COMPACTING);
    }
    for (int pass = 0; pass < 2; pass++) {
      (isPeerCompacted ? peerStore : store).compact(0);
    }
    store.close(1);
    // The damaged batch has the tombstone if the peer lacks it, and otherwise lacks the value.
    long offset = isPeerCompacted ? 2 : 0;
    Path path = getSegmentPath().resolveSibling("%020d.log".formatted(offset));
    byte[] damaged = Files.readAllBytes(path);
    damaged[500] ^= 1;
    Files.write(path, damaged);
    store = TestLogs.openStore(root, 1 << 20);
    log = store.getLogs().getFirst();
    assertReadFails(offset);
    store.setCopyFinder(_ -> List.of(createCopy(peer)));
    store.repairSegments();
    assertThat(TestLogs.readRecords(log))
        .map(record -> record.split("=", 2)[0])
        .containsExactly("1:first", "3:second");
  }

  /** Stock keeps an idle producer's last marker as a control batch without a record. */
  @Test
  void removesAnAbortedBatchWhoseDamagedMarkerThePeerHasEmptied() throws IOException {
    log.restartAt(0);
    peer.restartAt(0);
    TestLogs.append(log, 0, "a=committed");
    TestLogs.append(
        log,
        new RecordBatchBuilder().setTransactional(true).setProducer(7, (short) 0, 0),
        0,
        "a=aborted");
    TestLogs.append(log, 0, "b=1");
    RecordBatch marker = new TransactionMarker(false, 0).buildBatch(7, (short) 0, 0);
    marker.setBaseOffset(3);
    marker.setLeaderEpoch(log.getEpochs().getLastEpoch());
    log.append(marker.toBuffer());
    int markerEndPosition =
        TestLogs.readBatches(log).stream().mapToInt(RecordBatch::sizeBytes).sum();
    TestLogs.append(log, 0, "c=" + "v".repeat(200_000));
    for (RecordBatch batch : TestLogs.readBatches(log)) {
      if (batch.isControl()) {
        peer.append(EmptyBatches.removeRecords(batch, 0));
      } else if (!batch.isTransactional()) {
        peer.append(batch.toBuffer());
      }
    }
    log.roll();
    log.setHighWatermark(5);
    reopenWithDamage(markerEndPosition - 2);
    log.setPolicy(COMPACTING);
    assertReadFails(3);
    store.setCopyFinder(_ -> List.of(createCopy(peer)));

    store.repairSegments();

    assertThat(TestLogs.readRecords(log)).hasSize(3).startsWith("0:a=committed", "2:b=1");
    // Even an empty batch would open the transaction on a replica that copies this log.
    assertThat(TestLogs.readBatches(log))
        .noneMatch(batch -> batch.isTransactional() && !batch.isControl());
  }

  @Test
  void restoresNoBatchOfAnAbortedTransactionWhoseMarkerIsGone() throws IOException {
    var aborted = new AbortedTransactions();
    aborted.addRange(7, 1, 3);
    log.setStateProvider(
        new LogStateProvider() {
          @Override
          public TransactionOutcomes getTransactionOutcomes() {
            return new TransactionOutcomes(5, aborted);
          }
        });
    for (PartitionLog replica : List.of(log, peer)) {
      replica.restartAt(0);
      TestLogs.append(replica, 0, "a=committed");
      TestLogs.append(
          replica,
          new RecordBatchBuilder().setTransactional(true).setProducer(7, (short) 0, 0),
          0,
          "a=aborted");
      TestLogs.append(replica, 0, "b=" + "v".repeat(200_000));
      RecordBatch marker = new TransactionMarker(false, 0).buildBatch(7, (short) 0, 0);
      marker.setBaseOffset(3);
      marker.setLeaderEpoch(replica.getEpochs().getLastEpoch());
      replica.append(marker.toBuffer());
      TestLogs.append(replica, 0, "c=1");
    }
    log.roll();
    log.setHighWatermark(5);
    log.setPolicy(COMPACTING);
    store.compact(0);
    store.compact(0);
    List<String> compacted = TestLogs.readRecords(log);
    reopenWithDamage(70);
    assertReadFails(0);
    store.setCopyFinder(_ -> List.of(createCopy(peer)));
    store.repairSegments();
    assertThat(TestLogs.readRecords(log)).isEqualTo(compacted).hasSize(3).contains("0:a=committed");
    assertThat(TestLogs.readBatches(log)).noneMatch(RecordBatch::isTransactional);
  }

  @Test
  void keepsTheSegmentAsAStrayIfTheCopyHasLostItsRecords() throws IOException {
    peer.restartAt(0);
    peer.append(EmptyBatches.create(2 * BATCH_COUNT - 1, EPOCH));
    reopenWithDamage(100 * batchBytes + 500);
    byte[] damaged = Files.readAllBytes(getSegmentPath());
    assertReadFails(200);
    store.setCopyFinder(_ -> List.of(createCopy(peer)));
    store.repairSegments();

    assertThat(root.resolve("data/events-0.1-stray/00000000000000000000.log"))
        .hasBinaryContent(damaged);
  }

  @Test
  void keepsSupersededRecordsThatNeitherReplicaHasCompacted() throws IOException {
    reopenWithDamage(100 * batchBytes + 10);
    log.setPolicy(COMPACTING);
    assertReadFails(200);
    store.setCopyFinder(_ -> List.of(createCopy(peer)));
    store.repairSegments();

    assertThat(TestLogs.readRecords(log)).isEqualTo(written);
  }

  /** A coordinator loads its state with such a scan. */
  @Test
  void failsAScanDuringWhichARepairImportsACompaction() throws IOException {
    peer.roll();
    peer.setHighWatermark(peer.getEndOffset());
    peer.setPolicy(COMPACTING);
    peerStore.compact(0);
    reopenWithDamage(290 * batchBytes + 500);
    assertReadFails(580);
    store.setCopyFinder(_ -> List.of(createCopy(peer)));

    assertThatThrownBy(() ->
            log.forEachBatch(0, _ -> assertThatNoException().isThrownBy(store::repairSegments)))
        .hasMessageContaining("was repaired during the read");
    var expected = new ArrayList<>(written);
    expected.subList(580, 582).clear();
    assertThat(TestLogs.readRecords(log)).isEqualTo(expected);
  }

  @Test
  void restoresARemovedFileThatACompactionFinds() throws IOException {
    log.roll();
    TestLogs.append(log, 0, "a=new");
    TestLogs.append(peer, 0, "a=new");
    reopenWithDamage();
    Files.delete(getSegmentPath());
    log.setHighWatermark(log.getEndOffset());
    log.setPolicy(COMPACTING);
    store.compact(0);
    store.setCopyFinder(_ -> List.of(createCopy(peer)));
    store.repairSegments();

    assertThat(TestLogs.readRecords(log)).isEqualTo(TestLogs.readRecords(peer));
  }

  /** The replacement has no timestamp, and no file from which to take a modification time. */
  @Test
  void replacesARemovedFileWhoseRecordsTheCopyHasCompacted() throws IOException {
    for (PartitionLog replica : List.of(log, peer)) {
      replica.roll();
      TestLogs.append(replica, 0, "a=new", "b=new");
    }
    reopenWithDamage();
    Files.delete(getSegmentPath());
    assertThatThrownBy(() -> log.read(0, Long.MAX_VALUE, 1, true)).isInstanceOf(IOException.class);
    // Like stock after a compaction, the copy has no batch below offset 600.
    RemoteCopy compacted = offset -> createCopy(peer).read(Math.max(offset, 600));
    store.setCopyFinder(_ -> List.of(compacted));
    store.repairSegments();

    assertThat(TestLogs.readRecords(log)).containsExactly("600:a=new", "601:b=new");
  }

  @Test
  void allocatesNoDamagedLength() throws IOException {
    for (PartitionLog replica : List.of(log, peer)) {
      for (int count = 0; count < 9; count++) {
        TestLogs.append(replica, 0, "a=" + "v".repeat(1 << 20));
      }
    }
    store.close(1);
    byte[] damaged = Files.readAllBytes(getSegmentPath());
    ByteBuffer.wrap(damaged).putInt(RecordBatch.LENGTH_INDEX, 8 << 20);
    Files.write(getSegmentPath(), damaged);
    store = TestLogs.openStore(root, 1 << 20);
    log = store.getLogs().getFirst();

    assertThatThrownBy(() ->
            VerifiedRead.open(
                log, 0, 2, 1000, true, true, sizeBytes -> fail("Allocated %d bytes", sizeBytes)))
        .isInstanceOf(CorruptLogException.class);
    store.setCopyFinder(_ -> List.of(createCopy(peer)));
    store.repairSegments();
    assertThat(TestLogs.readRecords(log)).isEqualTo(TestLogs.readRecords(peer));
  }

  private static PartitionLog writeLog(LogStore owner, String topic, int epoch) {
    PartitionLog created = owner.create(TestLogs.TOPIC_ID, topic, 0);
    TestLogs.startEpoch(created, epoch);
    for (int count = 0; count < BATCH_COUNT; count++) {
      TestLogs.append(created, count, "a=" + "v".repeat(1000), "b=" + "%03d".formatted(count));
    }
    return created;
  }

  private static RemoteCopy createCopy(PartitionLog source) {
    return new RemoteCopy() {
      @Override
      public ByteBuffer read(long offset) throws IOException {
        return source.read(offset, Long.MAX_VALUE, 10_000, true);
      }

      @Override
      public boolean hasReliableGaps() {
        return true;
      }
    };
  }

  /** Flips a bit at each position, and returns the segment's previous content. */
  private byte[] reopenWithDamage(int... positions) throws IOException {
    store.close(1);
    byte[] original = Files.readAllBytes(getSegmentPath());
    byte[] damaged = original.clone();
    for (int position : positions) {
      damaged[position] ^= 1;
    }
    Files.write(getSegmentPath(), damaged);
    store = TestLogs.openStore(root, 1 << 20);
    log = store.getLogs().getFirst();
    return original;
  }

  private void assertReadFails(long offset) {
    assertThatThrownBy(() -> log.read(offset, log.getEndOffset(), 1 << 20, true))
        .isInstanceOf(CorruptLogException.class);
  }

  private Path getSegmentPath() {
    return root.resolve("data/events-0/00000000000000000000.log");
  }
}
