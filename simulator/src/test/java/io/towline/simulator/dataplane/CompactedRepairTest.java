package io.towline.simulator.dataplane;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;
import static org.assertj.core.api.Assertions.tuple;
import static org.junit.jupiter.api.Assumptions.abort;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.towline.broker.manager.DataPlane;
import io.towline.broker.replication.PeerCopy;
import io.towline.metadata.ConfigResource;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.protocol.record.RecordCursor;
import io.towline.simulator.disk.MemoryDisk;
import io.towline.storage.batch.AbortedTransactions;
import io.towline.storage.disk.DiskFile;
import io.towline.storage.log.AbortScan;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.recovery.RemoteCopy;
import io.towline.storage.segment.DirectoryNames;
import io.towline.storage.segment.Segment;
import io.towline.storage.store.LogStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;

/**
 * Damages a compacted, transactional log while its replicas expire tombstones and markers at
 * different times, move between directories and copy the log. Each replica must keep the committed
 * value of every key, and a marker for every transactional batch.
 */
class CompactedRepairTest {
  private static final int STEP_COUNT = 40;
  private static final int KEY_COUNT = 30;
  private static final int PRODUCER_COUNT = 2;

  private final ScriptedCluster cluster = new ScriptedCluster(2);
  private final ScriptedTransactions transactions = new ScriptedTransactions(cluster);
  private final Map<String, String> expectedTable = new TreeMap<>();
  private final Map<Long, String> writtenRecords = new HashMap<>();
  private final int[] sequences = new int[PRODUCER_COUNT];
  private final Random random = new Random();
  private int valueCount;
  private Duration recordAge = Duration.ZERO;

  CompactedRepairTest() throws IOException {
    cluster.createTopic(1, 1, 2, 3);
    cluster.setTopicConfig("cleanup.policy", "compact");
    cluster.setTopicConfig("min.cleanable.dirty.ratio", "0");
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("towline.seeds", 30));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsTheCommittedValuesOnEveryReplica(int seed) throws IOException {
    runRandomSteps(seed, /* evictsAborts= */ false);
  }

  /** About 2% of the seeds above the default count leave a log unrepaired (D-1210). */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsTheCommittedValuesAfterEvictions(int seed) throws IOException {
    runRandomSteps(seed, /* evictsAborts= */ true);
  }

  private void runRandomSteps(int seed, boolean evictsAborts) throws IOException {
    random.setSeed(seed * 0x9E3779B97F4A7C15L);
    for (int step = 0; step < STEP_COUNT; step++) {
      writeRecords();
      if (evictsAborts) {
        IntStream.rangeClosed(1, 3).forEach(this::evictAbortedRangesIfAny);
      }
      int brokerId = 1 + random.nextInt(3);
      switch (random.nextInt(10)) {
        case 0, 1, 2 -> compactLog(brokerId);
        case 3 -> moveLog(brokerId);
        case 4 -> damageLeaderDuringCopy();
        default -> damageAndRepair(brokerId);
      }
      for (int id = 1; id <= 3; id++) {
        assertThat(readTable(id)).as("broker %d, step %d", id, step).isEqualTo(expectedTable);
      }
    }
  }

  /**
   * One replica has damage in many segments. Reads find it in any order, and each attempt has other
   * peers, which may fail at any read. A peer compacts again before the last attempts (D-1361).
   */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsTheCommittedValuesAfterDamageInManySegments(int seed) throws IOException {
    random.setSeed(seed * 0x9E3779B97F4A7C15L);
    // The first of these compacts only for a repair, the second rarely, and the third often.
    var brokerIds = new ArrayList<>(List.of(1, 2, 3));
    Collections.shuffle(brokerIds, random);
    if (random.nextInt(4) > 0) {
      cluster.setTopicConfig("segment.bytes", "130");
    }
    for (int round = 0; round < 3; round++) {
      for (int step = 0; step < 6; step++) {
        writeRecords();
        for (int index = 1; index < 3; index++) {
          if (random.nextInt(6) < (index == 1 ? 1 : 5)) {
            compactLog(brokerIds.get(index));
          }
        }
      }
      int brokerId = brokerIds.get(random.nextInt(5) / 2);
      if (random.nextBoolean()) {
        moveLog(brokerId);
      }
      for (int count = 2 + random.nextInt(60); count > 0; count--) {
        damageLog(brokerId);
      }
      var peerIds = new ArrayList<>(List.of(1, 2, 3));
      peerIds.remove(/* index */ brokerId - 1);
      for (int attempt = 0; attempt < 12; attempt++) {
        readRandomOffsets(brokerId, /* readCount= */ 1 + attempt);
        Collections.shuffle(peerIds, random);
        attemptRepair(
            brokerId,
            peerIds.stream()
                .limit(random.nextInt(4) == 0 ? 2 : 1)
                .map(this::createFailingCopy)
                .toArray(RemoteCopy[]::new));
      }
      for (int attempt = 0; attempt < 4 && !isReadable(brokerId); attempt++) {
        compactLog(peerIds.getFirst());
        attemptRepair(brokerId, new ReliableCopy(createCopy(peerIds.getFirst())));
      }
      if (!isReadable(brokerId)
          && hasTransactionInTwoDamagedSegments(brokerId, peerIds.getFirst())) {
        assertReadableRecordsMatchWrites(brokerId);
        abort("Unrepaired: journal/bugs/storage/D-1361-dependent-damaged-segments.md");
      }
      repairLog(brokerId, peerIds);
      assertThat(readTable(brokerId)).as("round %d", round).isEqualTo(expectedTable);
    }
  }

  private void assertReadableRecordsMatchWrites(int brokerId) {
    PartitionLog log = getLog(brokerId);
    var readableRecords = new HashMap<Long, String>();
    for (long offset = 0; offset < log.getEndOffset(); offset++) {
      RecordBatch batch;
      try {
        batch = RecordBatch.wrap(log.read(offset, Long.MAX_VALUE, 0, true));
      } catch (IOException _) {
        continue;
      }
      for (RecordCursor record = batch.openCursor(); !batch.isControl() && record.next(); ) {
        ByteBuffer value = record.value();
        readableRecords.put(
            record.offset(),
            UTF_8.decode(record.key()) + "=" + (value == null ? null : UTF_8.decode(value)));
      }
    }
    assertThat(writtenRecords).containsAllEntriesOf(readableRecords);
  }

  /** Whether the broker can read neither a marker of the peer, nor its batch in another segment. */
  private boolean hasTransactionInTwoDamagedSegments(int brokerId, int peerId) throws IOException {
    PartitionLog log = getLog(brokerId);
    var firstSegments = new HashMap<Long, Segment>();
    for (long offset = 0; offset < log.getEndOffset(); ) {
      RecordBatch batch = RecordBatch.wrap(createCopy(peerId).read(offset));
      Segment segment = log.getSegments().find(batch.baseOffset());
      boolean isDamaged =
          catchIOException(() -> log.read(batch.baseOffset(), Long.MAX_VALUE, 0, true)) != null;
      if (batch.isControl()) {
        Segment first = firstSegments.remove(batch.producerId());
        if (isDamaged && first != null && first != segment) {
          return true;
        }
      } else if (isDamaged && batch.isTransactional()) {
        firstSegments.putIfAbsent(batch.producerId(), segment);
      }
      offset = batch.endOffset();
    }
    return false;
  }

  /** A read that fails queues the repair of its segment. */
  private void readRandomOffsets(int brokerId, int readCount) {
    PartitionLog log = getLog(brokerId);
    for (int count = 0; count < readCount; count++) {
      var _ =
          catchIOException(
              () -> log.read(random.nextLong(log.getEndOffset()), Long.MAX_VALUE, 0, true));
    }
  }

  /** Half of these copies fail from a random read on. */
  private RemoteCopy createFailingCopy(int peerId) {
    var remainingReadCount =
        new AtomicInteger(random.nextBoolean() ? random.nextInt(80) : Integer.MAX_VALUE);
    return new ReliableCopy(offset -> {
      if (remainingReadCount.getAndDecrement() <= 0) {
        throw new IOException("broker " + peerId + " has stopped");
      }
      return getLog(peerId).read(offset, Long.MAX_VALUE, 1_000, true);
    });
  }

  /** Broker 2 has expired the tombstone, and only broker 3 has the value's lost bytes. */
  @Test
  void keepsAKeyDeletedIfItsValueAndItsTombstoneAreDamaged() throws IOException {
    cluster.setTopicConfig("segment.bytes", "130");
    writeValue("deleted", "value");
    long tombstoneOffset = writeTombstone("deleted");
    writeValue("third", "value");
    compactLog(2);
    compactLog(2);
    flipBits(1, 0, /* isIdentifiable= */ true);
    flipBits(1, tombstoneOffset, /* isIdentifiable= */ false);
    assertThatThrownBy(() -> getLog(1).read(tombstoneOffset, Long.MAX_VALUE, 0, true))
        .isInstanceOf(IOException.class);
    attemptRepair(1, new ReliableCopy(createCopy(2)));
    repairLog(1, List.of(3));

    assertThat(readTable(1)).isEqualTo(expectedTable);
  }

  /**
   * Brokers 1 and 3 have expired the tombstone. Broker 2 has it, its value and a gap before it, and
   * stops once broker 1 has replaced the value's segment.
   */
  @Test
  void keepsAKeyDeletedIfThePeerStopsBetweenTwoDamagedSegments() throws IOException {
    writeValue("initial", "value");
    writeValue("deleted", "value");
    writeValue("first", "value");
    getLog(1).roll();
    long secondOffset = getLog(1).getEndOffset();
    writeValue("second", "old");
    writeTombstone("deleted");
    long lastOffset = getLog(1).getEndOffset();
    writeValue("second", "new");
    getLog(1).roll();
    writeValue("third", "value");
    cluster.setTopicConfig("segment.bytes", "130");
    for (int count = 0; count < 2; count++) {
      compactLog(1);
      compactLog(3);
    }
    moveLog(1);
    flipBits(1, 4, /* isIdentifiable= */ false);
    flipBits(1, lastOffset, /* isIdentifiable= */ true);
    Segment first = getLog(1).getSegments().find(0);
    assertThat(getLog(1).getSegments().find(lastOffset)).isNotSameAs(first);
    assertThatThrownBy(() -> getLog(1).read(lastOffset, Long.MAX_VALUE, 0, true))
        .isInstanceOf(IOException.class);
    RemoteCopy copy = omitBatches(createCopy(2), secondOffset, secondOffset + 2);
    attemptRepair(
        1,
        new ReliableCopy(offset -> {
          if (getLog(1).getSegments().find(0) != first) {
            throw new IOException("broker 2 has stopped");
          }
          return copy.read(offset);
        }));
    repairLog(1, List.of(3));

    assertThat(readTable(1)).isEqualTo(expectedTable);
  }

  /** The damaged segments have more values, or also more tombstones, than one scan holds. */
  @ParameterizedTest
  @CsvSource({"0, unwritten", "0, value209999", "210000, unwritten", "210000, value0"})
  void refusesAPeerWithManyKeysOnlyForADependentTombstone(int tombstoneCount, String deletedKey)
      throws IOException {
    writeKeys("value", 210_000, "1");
    getLog(1).roll();
    long secondOffset = getLog(1).getEndOffset();
    writeValue("omitted", "value");
    writeTombstone(deletedKey);
    writeKeys("tombstone", tombstoneCount, null);
    getLog(1).roll();
    writeValue("omitted", "later");
    getLog(1).flushSegments();
    getLog(1).shrinkCache(0);
    for (long offset : new long[] {0, secondOffset}) {
      Segment segment = getLog(1).getSegments().find(offset);
      try (DiskFile file = cluster.getBroker(1).disk.openForWrite(segment.getPath())) {
        file.write(ByteBuffer.allocate(segment.getSizeBytes()), 0);
      }
      assertThatThrownBy(() -> getLog(1).read(offset, Long.MAX_VALUE, 0, true))
          .isInstanceOf(IOException.class);
    }
    attemptRepair(1, new ReliableCopy(omitBatches(createCopy(2), secondOffset, secondOffset + 2)));

    assertThat(isReadable(1)).isEqualTo(deletedKey.equals("unwritten"));
  }

  private void writeKeys(String prefix, int keyCount, @Nullable String value) {
    for (int startIndex = 0; startIndex < keyCount; startIndex += 10_000) {
      var builder = new RecordBatchBuilder();
      for (int index = startIndex; index < startIndex + 10_000; index++) {
        builder.append(
            Batches.TIMESTAMP,
            UTF_8.encode(prefix + index),
            value == null ? null : UTF_8.encode(value));
      }
      cluster.writeAndCommit(builder.build(0, -1));
    }
  }

  // Expected to fail: journal/bugs/storage/D-1361-dependent-damaged-segments.md
  @Test
  void repairsATransactionWhoseBatchAndMarkerAreDamagedInTwoSegments() throws IOException {
    long batchOffset = transactions.writeRecord(1, 0, 0, "k-committed");
    getLog(1).roll();
    writeValue("key1", "old");
    long markerOffset = getLog(1).getEndOffset();
    transactions.commitTransaction(1, 0);
    writeValue("key1", "new");
    writeValue("key2", "value");
    compactLog(2);
    flipBits(1, markerOffset, /* isIdentifiable= */ false);
    flipBits(1, batchOffset + 1, /* isIdentifiable= */ false);
    flipBits(1, batchOffset, /* isIdentifiable= */ false);
    for (int attempt = 0; attempt < 4 && !isReadable(1); attempt++) {
      attemptRepair(1, new ReliableCopy(createCopy(2)));
    }
    boolean isRepaired = isReadable(1);

    assertThatThrownBy(() -> assertThat(isRepaired).isTrue()).isInstanceOf(AssertionError.class);
  }

  private long writeTombstone(String key) {
    expectedTable.remove(key);
    return cluster.writeAndCommit(
        new RecordBatchBuilder().append(Batches.TIMESTAMP, UTF_8.encode(key), null).build(0, -1));
  }

  /** A move resets {@code cleanOffset}, which proves that no value depends on the lost batch. */
  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false"})
  void keepsTheValuesOfASegmentThatThePeerHasLost(boolean isIdentifiable, boolean isMoved)
      throws IOException {
    writeCompactedTable();
    if (isMoved) {
      moveLog(1);
    }
    damageBatch(1, 14, isIdentifiable);
    attemptRepair(1, omitBatches(createCopy(2), 2, 8));

    assertThat(readTable(1)).isEqualTo(expectedTable);
  }

  @Test
  void refusesAPeerThatLacksMoreKeysThanItsGapCanHaveDeleted() throws IOException {
    writeCompactedTable();
    moveLog(1);
    damageBatch(1, 14, /* isIdentifiable= */ false);
    attemptRepair(1, omitBatches(createCopy(2), 2, 8));
    assertThat(isReadable(1)).isFalse();

    attemptRepair(1, createCopy(3));
    assertThat(readTable(1)).isEqualTo(expectedTable);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void prefersAPeerThatHasTheRecordsOfAnEarlierDamagedSegment(boolean hasReliableGaps)
      throws IOException {
    damageTwoCompactedSegments();
    RemoteCopy incomplete = omitBatches(createCopy(2), 2, 4);
    attemptRepair(1, hasReliableGaps ? new ReliableCopy(incomplete) : incomplete, createCopy(3));

    assertThat(readTable(1)).isEqualTo(expectedTable);
  }

  @Test
  void prefersAPeerThatHasTheRecordsAfterTheFirstDamagedBatch() throws IOException {
    for (int index = 0; index < 6; index++) {
      writeValue("key" + index, "value");
      if (index == 0 || index >= 3) {
        getLog(1).roll();
      }
    }
    compactLog(2);
    compactLog(3);
    flipBits(1, 4, /* isIdentifiable= */ false);
    flipBits(1, 2, /* isIdentifiable= */ false);
    assertThat(isReadable(1)).isFalse();

    attemptRepair(1, omitBatches(createCopy(2), 4, 6), createCopy(3));

    assertThat(readTable(1)).isEqualTo(expectedTable);
  }

  @Test
  void refusesPeersThatHaveEachLostAnotherDamagedSegment() throws IOException {
    damageTwoCompactedSegments();
    attemptRepair(1, omitBatches(createCopy(2), 2, 4), omitBatches(createCopy(3), 6, 8));
    assertThat(isReadable(1)).isFalse();

    attemptRepair(1, createCopy(3));
    assertThat(readTable(1)).isEqualTo(expectedTable);
  }

  // Expected to fail: journal/bugs/storage/D-1391-peer-lost-earlier-segment.md
  @Test
  void repairsEachSegmentFromThePeerThatHasItsRecords() throws IOException {
    damageTwoCompactedSegments();
    for (int attempt = 0; attempt < 4 && !isReadable(1); attempt++) {
      attemptRepair(1, omitBatches(createCopy(2), 2, 4), omitBatches(createCopy(3), 6, 8));
    }
    boolean isRepaired = isReadable(1);

    assertThatThrownBy(() -> assertThat(isRepaired).isTrue()).isInstanceOf(AssertionError.class);
  }

  // Expected to fail: journal/bugs/storage/D-1401-lagging-peer-blocks-repair.md
  @Test
  void repairsASegmentBesideAPeerWhoseLogEndsInsideIt() throws IOException {
    for (int index = 0; index < 6; index++) {
      writeValue("key" + (index == 1 ? 2 : index), "value");
      if (index == 0 || index >= 3) {
        getLog(1).roll();
      }
    }
    compactLog(2);
    flipBits(1, 4, /* isIdentifiable= */ false);
    flipBits(1, 2, /* isIdentifiable= */ false);
    assertThat(isReadable(1)).isFalse();
    var compacted = new ReliableCopy(createCopy(2));
    RemoteCopy uncompacted = createCopy(3);

    attemptRepair(
        1, compacted, offset -> offset < 4 ? uncompacted.read(offset) : ByteBuffer.allocate(0));
    boolean isRepaired = isReadable(1);
    attemptRepair(1, compacted);

    assertThat(isReadable(1)).as("without the lagging peer").isTrue();
    assertThatThrownBy(() -> assertThat(isRepaired).isTrue()).isInstanceOf(AssertionError.class);
  }

  @Test
  void logsTheFailureOfASegmentThatHasWaitedForALaterOne() throws IOException {
    damageTwoCompactedSegments();
    var logger = (Logger) LoggerFactory.getLogger("io.towline.storage.recovery.SegmentRepair");
    var appender = new ListAppender<ILoggingEvent>();
    appender.start();
    logger.addAppender(appender);
    logger.setLevel(Level.ERROR);
    try {
      RemoteCopy copy = createCopy(2);
      attemptRepair(1, offset -> offset < 6 ? copy.read(offset) : ByteBuffer.allocate(0));
      attemptRepair(1);
    } finally {
      logger.setLevel(null);
      logger.detachAppender(appender);
    }

    assertThat(appender.list)
        .map(ILoggingEvent::getFormattedMessage)
        .filteredOn(message -> message.contains("at offset=2,"))
        .singleElement()
        .asString()
        .endsWith("Other replicas: []");
  }

  /** Damages broker 1's batches at offsets 2 and 6. Both have a gap on the other brokers. */
  private void damageTwoCompactedSegments() throws IOException {
    for (int index = 0; index < 6; index++) {
      writeValue("key" + index, "value");
      getLog(1).roll();
    }
    compactLog(2);
    compactLog(3);
    flipBits(1, 2, /* isIdentifiable= */ false);
    flipBits(1, 6, /* isIdentifiable= */ false);
    assertThat(isReadable(1)).isFalse();
    assertThatThrownBy(() -> getLog(1).read(6, Long.MAX_VALUE, 0, true))
        .isInstanceOf(IOException.class);
  }

  /** The first peer's gap could have held the tombstone of the one key that it lacks. */
  @Test
  void prefersAPeerThatHasEveryLastValue() throws IOException {
    writeCompactedTable();
    moveLog(1);
    damageBatch(1, 14, /* isIdentifiable= */ false);
    attemptRepair(1, omitBatches(createCopy(2), 2, 4), createCopy(3));

    assertThat(readTable(1)).isEqualTo(expectedTable);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsTheValuesThatThePeerHasCompactedForDiscardedRecords(boolean isIdentifiable)
      throws IOException {
    discardRecordAfterCompaction();
    assertThat(readTable(1)).doesNotContainKey("key1");
    damageBatch(2, 14, isIdentifiable);
    attemptRepair(2, new ReliableCopy(createCopy(1)));

    assertThat(readTable(2)).isEqualTo(expectedTable);
  }

  @Test
  void followerRegainsTheValuesThatItHasCompactedForDiscardedRecords() throws IOException {
    discardRecordAfterCompaction();
    assertThat(cluster.getPartition().isr()).contains(1);
    assertThat(readTable(2)).isEqualTo(expectedTable);
    Map<String, String> table = readTable(1);

    // Expected to fail: journal/bugs/storage/D-560-repair-imports-lost-records.md
    assertThatThrownBy(() -> assertThat(table).isEqualTo(expectedTable))
        .isInstanceOf(AssertionError.class);
  }

  /** No read has found the damage when the followers truncate. */
  @Test
  void repairsAnUncleanlyElectedLeaderFromAFollowerThatHasTruncated() throws IOException {
    writeCompactedTable();
    writeRecordThatBrokerTwoLacks();
    flipBits(2, 4, /* isIdentifiable= */ true);
    electBrokerTwoUncleanly();
    assertThat(cluster.getPartition().isr()).hasSize(3);
    assertThat(isReadable(2)).isFalse();
    attemptRepair(2, createCopy(1));

    assertThat(readTable(2)).isEqualTo(expectedTable);
  }

  @Test
  void followerKeepsTheCommonRecordsThroughoutAnUncleanElection() throws IOException {
    writeCompactedTable();
    writeRecordThatBrokerTwoLacks();
    long commonEndOffset = getLog(2).getEndOffset();
    cluster.getBroker(2).isIsolated = false;
    cluster.electLeader(2, 2);
    for (int elapsedMs = 0; elapsedMs < ScriptedCluster.MAX_LAG_MS; elapsedMs++) {
      cluster.runFor(1);
      assertThat(getLog(1).getEndOffset()).isGreaterThanOrEqualTo(commonEndOffset);
    }

    assertThat(readTable(1)).isEqualTo(expectedTable);
  }

  @ParameterizedTest
  @ValueSource(strings = {"stock", "out of sync"})
  void reportsReliableGapsOnlyForAnInSyncTowlinePeer(String thirdBrokerState) {
    if (thirdBrokerState.equals("stock")) {
      cluster.registerAsStock(3);
    } else {
      cluster.electLeader(1, 1, 2);
    }
    DataPlane plane = cluster.getBroker(1).getPlane();

    assertThat(PeerCopy.findCopies(plane.getReplicas().getBroker(), plane.getPeers(), getLog(1)))
        .extracting(RemoteCopy::toString, RemoteCopy::hasReliableGaps)
        .containsExactly(tuple("broker 2", true), tuple("broker 3", false));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void repairsReplicasThatHaveDifferentDamage(boolean isIdentifiable) throws IOException {
    writeCompactedTable();
    damageBatch(1, 4, isIdentifiable);
    damageBatch(2, 14, isIdentifiable);
    for (int round = 0; round < 2; round++) {
      attemptRepair(1, createCopy(2));
      attemptRepair(2, createCopy(1));
    }

    assertThat(readTable(1)).isEqualTo(expectedTable);
    assertThat(readTable(2)).isEqualTo(expectedTable);
  }

  // Expected to fail: journal/bugs/storage/D-561-repair-never-ends.md
  @Test
  void repairsReplicasThatNeedEachOthersLostBatches() throws IOException {
    writeCompactedTable();
    moveLog(2);
    damageBatch(1, 4, /* isIdentifiable= */ false);
    damageBatch(2, 14, /* isIdentifiable= */ false);
    for (int round = 0; round < 2; round++) {
      attemptRepair(1, createCopy(2));
      attemptRepair(2, createCopy(1));
    }
    boolean isRepaired = isReadable(1);

    assertThatThrownBy(() -> assertThat(isRepaired).isTrue()).isInstanceOf(AssertionError.class);
  }

  /** Broker 3 has the value and its tombstone, and broker 2 has neither. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsAKeyDeletedIfTheBatchOfItsExpiredTombstoneIsDamagedToo(boolean isSecondDamaged)
      throws IOException {
    cluster.setTopicConfig("segment.bytes", "130");
    cluster.writeAndCommit(
        createBatchBuilder("deleted", "value")
            .append(Batches.TIMESTAMP, UTF_8.encode("first"), UTF_8.encode("value"))
            .build(0, -1));
    long secondOffset =
        cluster.writeAndCommit(
            createBatchBuilder("second", "value")
                .append(Batches.TIMESTAMP, UTF_8.encode("deleted"), null)
                .build(0, -1));
    writeValue("third", "value");
    for (int count = 0; count < 2; count++) {
      compactLog(1);
      compactLog(2);
    }
    moveLog(1);
    Map<String, String> expected = readTable(3);
    flipBits(1, 0, /* isIdentifiable= */ false);
    if (isSecondDamaged) {
      flipBits(1, secondOffset, /* isIdentifiable= */ true);
    }
    assertThat(isReadable(1)).isFalse();
    repairLog(1, List.of(3, 2));

    assertThat(readTable(1)).isEqualTo(expected);
  }

  /** If {@code isOpenAtDamage}, only its header shows that the damaged batch was no marker. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void repairsALogWithAbortsThatThePeerHasCompacted(boolean isEvicted, boolean isOpenAtDamage)
      throws IOException {
    long damagedOffset = writeAbortsThatThePeerCompacts(isOpenAtDamage);
    if (isEvicted) {
      evictAbortedRanges(1);
    }
    damageBatch(1, damagedOffset, /* isIdentifiable= */ true);
    attemptRepair(1, new ReliableCopy(createCopy(2)));

    assertThat(readTable(1)).isEqualTo(expectedTable);
  }

  // Expected to fail: journal/bugs/storage/D-1210-repair-after-evicted-aborts.md
  @Test
  void repairsADamagedHeaderInsideALargeEvictedAbort() throws IOException {
    long damagedOffset = writeAbortsThatThePeerCompacts(/* isOpenAtDamage= */ true);
    evictAbortedRanges(1);
    flipControlFlag(1, damagedOffset);
    attemptRepair(1, new ReliableCopy(createCopy(2)));
    boolean isRepaired = isReadable(1);

    assertThatThrownBy(() -> assertThat(isRepaired).isTrue()).isInstanceOf(AssertionError.class);
  }

  /** The producer's next marker after the damaged commit is an abort. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAPeerThatHasLostAnEvictedTransactionWithItsCommit(boolean isFlagDamaged)
      throws IOException {
    transactions.writeRecord(2, 0, 0, "a-aborted");
    transactions.abortTransaction(2, 0);
    long firstOffset = getLog(1).getEndOffset();
    for (int sequence = 0; sequence < 5; sequence++) {
      transactions.writeRecord(1, 0, sequence, sequence + "-committed");
    }
    long markerOffset = getLog(1).getEndOffset();
    transactions.commitTransaction(1, 0);
    transactions.writeRecord(1, 0, 5, "b-aborted");
    transactions.abortTransaction(1, 0);
    writeValue("key1", "value");
    evictAbortedRanges(1);
    if (isFlagDamaged) {
      flipControlFlag(1, markerOffset);
    } else {
      damageBatch(1, markerOffset, /* isIdentifiable= */ true);
    }
    attemptRepair(1, new ReliableCopy(omitBatches(createCopy(2), firstOffset, markerOffset + 1)));

    assertThat(isReadable(1)).isFalse();
  }

  /** The peer lacks five values, whose successors are in a transaction with an evicted outcome. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void explainsAMissingValueOnlyByACommittedSuccessor(boolean isCommitted) throws IOException {
    transactions.writeRecord(2, 0, 0, "a-aborted");
    transactions.abortTransaction(2, 0);
    long firstOffset = getLog(1).getEndOffset();
    for (int sequence = 0; sequence < 5; sequence++) {
      transactions.writeRecord(1, 0, sequence, sequence + "-first");
    }
    transactions.commitTransaction(1, 0);
    long damagedOffset = transactions.writeRecord(2, 0, 1, "b-aborted");
    transactions.abortTransaction(2, 0);
    for (int sequence = 0; sequence < 5; sequence++) {
      transactions.writeRecord(3, 0, sequence, sequence + "-second");
    }
    if (isCommitted) {
      transactions.commitTransaction(3, 0);
    } else {
      transactions.abortTransaction(3, 0);
    }
    writeValue("key1", "value");
    evictAbortedRanges(1);
    damageBatch(1, damagedOffset, /* isIdentifiable= */ true);
    attemptRepair(1, new ReliableCopy(omitBatches(createCopy(2), firstOffset, damagedOffset + 1)));

    assertThat(isReadable(1)).isEqualTo(isCommitted);
  }

  /** Returns the offset of an aborted batch that broker 2 has removed. */
  private long writeAbortsThatThePeerCompacts(boolean isOpenAtDamage) throws IOException {
    writeValue("key0", "value");
    for (int sequence = 0; sequence < 10; sequence++) {
      transactions.writeRecord(1, 0, sequence, sequence + "-aborted");
    }
    if (!isOpenAtDamage) {
      transactions.abortTransaction(1, 0);
    }
    long damagedOffset = transactions.writeRecord(2, 0, 0, "a-aborted");
    transactions.abortTransaction(2, 0);
    if (isOpenAtDamage) {
      transactions.abortTransaction(1, 0);
    }
    // Compaction keeps the headers of a producer's last batches, which would leave no gap.
    for (int index = 0; index < 10; index++) {
      transactions.writeRecord(1, 0, 10 + index, "b-aborted");
      transactions.writeRecord(2, 0, 1 + index, "c-aborted");
    }
    transactions.abortTransaction(1, 0);
    transactions.abortTransaction(2, 0);
    writeValue("key1", "value");
    compactLog(2);
    return damagedOffset;
  }

  /** The peer removes another early value before each of its first reads. */
  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "false, true"})
  void completesWhileThePeerCompactsOtherBatches(boolean isIdentifiable, boolean isMoved)
      throws IOException {
    writeCompactedTable();
    if (isMoved) {
      moveLog(3);
    }
    damageBatch(3, 14, isIdentifiable);
    var keyIndexes = new ArrayDeque<>(List.of(6, 5, 4, 3, 2, 1, 0));
    attemptRepair(
        3,
        offset -> {
          if (!keyIndexes.isEmpty()) {
            writeValue("key" + keyIndexes.removeFirst(), "updated");
            compactLog(2);
          }
          return getLog(2).read(offset, Long.MAX_VALUE, 0, true);
        });

    assertThat(readTable(3)).isEqualTo(expectedTable);
  }

  /** The peer may also have removed that key after a tombstone in the lost batch. */
  @Test
  void refusesAPeerWithUnreliableGapsThatLacksALastValue() throws IOException {
    writeCompactedTable();
    moveLog(1);
    damageBatch(1, 14, /* isIdentifiable= */ false);
    attemptRepair(1, omitBatches(createCopy(2), 2, 4));
    assertThat(isReadable(1)).isFalse();

    attemptRepair(1, createCopy(3));
    assertThat(readTable(1)).isEqualTo(expectedTable);
  }

  // Expected to fail: journal/bugs/storage/D-560-repair-imports-lost-records.md
  @Test
  void repairsALostTombstoneFromAnIntactPeerWithUnreliableGaps() throws IOException {
    writeCompactedTable();
    long tombstoneOffset =
        cluster.writeAndCommit(
            new RecordBatchBuilder()
                .append(Batches.TIMESTAMP, UTF_8.encode("key1"), null)
                .build(0, -1));
    expectedTable.remove("key1");
    writeValue("key2", "later");
    compactLog(2);
    compactLog(2);
    assertThat(readTable(2)).isEqualTo(expectedTable);
    damageBatch(1, tombstoneOffset, /* isIdentifiable= */ false);

    attemptRepair(1, createCopy(2));
    boolean isRepaired = isReadable(1);
    attemptRepair(1, new ReliableCopy(createCopy(2)));
    assertThat(readTable(1)).isEqualTo(expectedTable);

    assertThatThrownBy(() -> assertThat(isRepaired).isTrue()).isInstanceOf(AssertionError.class);
  }

  /** The peer has copied its log from a stock leader that had lost a segment. */
  @Test
  void savesAStrayBeforeItRemovesAValueThatTheOnlyPeerLacks() throws IOException {
    writeCompactedTable();
    moveLog(1);
    damageBatch(1, 14, /* isIdentifiable= */ false);
    Path segmentPath = getLog(1).getSegments().find(2).getPath();
    MemoryDisk disk = cluster.getBroker(1).disk;
    byte[] expectedBytes = disk.readAll(segmentPath);
    attemptRepair(1, new ReliableCopy(omitBatches(createCopy(2), 2, 4)));
    Path stray =
        disk.list(getStore(1).getDirectory()).stream()
            .filter(DirectoryNames::isStray)
            .findFirst()
            .orElseThrow();
    assertThat(disk.readAll(stray.resolve(segmentPath.getFileName()))).isEqualTo(expectedBytes);
    Map<String, String> table = readTable(1);

    // Expected to fail: journal/bugs/storage/D-560-repair-imports-lost-records.md
    assertThatThrownBy(() -> assertThat(table).isEqualTo(expectedTable))
        .isInstanceOf(AssertionError.class);
  }

  /** No read has found the damage when the follower returns. */
  @Test
  void repairsFromAReturningFollowerBeforeThatDiscardsItsLog() throws IOException {
    writeCompactedTable();
    cluster.getBroker(2).isIsolated = true;
    cluster.electLeader(1, 1, 3);
    writeValue("later", "first");
    writeValue("later", "second");
    compactLog(1);
    flipBits(1, 4, /* isIdentifiable= */ true);
    cluster.getBroker(2).isIsolated = false;
    cluster.runFor(3 * ScriptedCluster.MAX_LAG_MS);
    attemptRepair(1, createCopy(2));
    cluster.runFor(3 * ScriptedCluster.MAX_LAG_MS);

    assertThat(readTable(1)).isEqualTo(expectedTable);
    assertThat(readTable(2)).isEqualTo(expectedTable);
  }

  /** Batch N starts at offset 2 * N, and has lost its second record on every replica. */
  private void writeCompactedTable() throws IOException {
    for (int index = 0; index < 10; index++) {
      writeValue("key" + index, "value");
    }
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      compactLog(brokerId);
    }
  }

  /** Broker 1 removes the value of key1 for a later record, which it then truncates. */
  private void discardRecordAfterCompaction() throws IOException {
    writeCompactedTable();
    writeRecordThatBrokerTwoLacks();
    compactLog(1);
    electBrokerTwoUncleanly();
  }

  private void writeRecordThatBrokerTwoLacks() {
    cluster.getBroker(2).isIsolated = true;
    cluster.electLeader(1, 1, 3);
    cluster.writeAndCommit(createBatchBuilder("key1", "discarded").build(0, -1));
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
  }

  private void electBrokerTwoUncleanly() {
    cluster.getBroker(2).isIsolated = false;
    cluster.electLeader(2, 2);
    cluster.runFor(3 * ScriptedCluster.MAX_LAG_MS);
  }

  private void writeValue(String key, String value) {
    cluster.writeAndCommit(createBatchBuilder(key, value).build(0, -1));
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    expectedTable.put(key, value);
    expectedTable.put("counter", value);
  }

  private static RecordBatchBuilder createBatchBuilder(String key, String value) {
    return new RecordBatchBuilder()
        .append(Batches.TIMESTAMP, UTF_8.encode(key), UTF_8.encode(value))
        .append(Batches.TIMESTAMP, UTF_8.encode("counter"), UTF_8.encode(value));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAPeerThatHasACommittedValueWithoutItsTombstone(boolean isEvicted) throws IOException {
    transactions.writeRecord(1, 0, 0, "a-aborted");
    transactions.abortTransaction(1, 0);
    transactions.writeRecord(2, 0, 0, "k-deleted");
    transactions.commitTransaction(2, 0);
    long tombstoneOffset =
        cluster.writeAndCommit(
            new RecordBatchBuilder()
                .setTransactional(true)
                .setProducer(3, (short) 0, 0)
                .append(Batches.TIMESTAMP, UTF_8.encode("k"), null)
                .build(0, -1));
    transactions.commitTransaction(3, 0);
    writeValue("key1", "value");
    if (isEvicted) {
      evictAbortedRanges(1);
    }
    damageBatch(1, tombstoneOffset + 1, /* isIdentifiable= */ false);

    attemptRepair(
        1, new ReliableCopy(omitBatches(createCopy(2), tombstoneOffset, tombstoneOffset + 2)));

    assertThat(isReadable(1)).isFalse();
  }

  private void evictAbortedRanges(int brokerId) {
    evictAbortedRangesIfAny(brokerId);
    AbortedTransactions aborted =
        getLog(brokerId).getStateProvider().getTransactionOutcomes().aborted();
    assertThat(aborted.isUnverified(0)).isTrue();
  }

  private void evictAbortedRangesIfAny(int brokerId) {
    cluster
        .getBroker(brokerId)
        .getReplica(0)
        .accessProducers(producers -> {
          producers.getTransactions().evictAborted(/* segmentOffsets= */ new long[] {0});
          return producers.recountTransactionBytes();
        });
  }

  private void damageBatch(int brokerId, long offset, boolean isIdentifiable) throws IOException {
    flipBits(brokerId, offset, isIdentifiable);
    assertThat(isReadable(brokerId)).isFalse();
  }

  /** Flips a bit of the batch's last record, and unless it is identifiable, one of its checksum. */
  private void flipBits(int brokerId, long offset, boolean isIdentifiable) throws IOException {
    PartitionLog log = getLog(brokerId);
    long position = findFilePosition(log, offset);
    Segment segment = log.getSegments().find(offset);
    long endPosition = position + log.read(offset, Long.MAX_VALUE, 0, true).remaining();
    MemoryDisk disk = cluster.getBroker(brokerId).disk;
    disk.flipBit(segment.getPath(), 8 * (endPosition - 2));
    if (!isIdentifiable) {
      disk.flipBit(segment.getPath(), 8 * (position + RecordBatch.CHECKSUM_INDEX));
    }
  }

  private void flipControlFlag(int brokerId, long offset) throws IOException {
    PartitionLog log = getLog(brokerId);
    long position = findFilePosition(log, offset) + RecordBatch.ATTRIBUTES_INDEX + 1;
    cluster
        .getBroker(brokerId)
        .disk
        .flipBit(log.getSegments().find(offset).getPath(), 8 * position + 5);
    assertThat(isReadable(brokerId)).isFalse();
  }

  /** Also moves the batch at {@code offset} from the cache to its file. */
  private static long findFilePosition(PartitionLog log, long offset) throws IOException {
    log.flushSegments();
    log.shrinkCache(0);
    return log.read(log.getSegments().find(offset).getBaseOffset(), offset, 1 << 20, true)
        .remaining();
  }

  private void attemptRepair(int brokerId, RemoteCopy... copies) throws IOException {
    getStore(brokerId).setCopyFinder(_ -> List.of(copies));
    getStore(brokerId).repairSegments();
  }

  private RemoteCopy createCopy(int brokerId) {
    return offset -> getLog(brokerId).read(offset, Long.MAX_VALUE, 0, true);
  }

  /** Stock leaves no filler for a lost segment. {@code copy} must return one batch per read. */
  private static RemoteCopy omitBatches(RemoteCopy copy, long startOffset, long endOffset) {
    return offset -> copy.read(offset >= startOffset && offset < endOffset ? endOffset : offset);
  }

  private void writeRecords() {
    transactions.setVerificationResult(ErrorCode.NONE);
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      if (random.nextBoolean()) {
        writeTransaction(random.nextInt(PRODUCER_COUNT));
      } else {
        applyChanges(writeBatch(new RecordBatchBuilder(), 1 + random.nextInt(3)));
      }
    }
    cluster.runFor(ScriptedCluster.FETCH_TIMEOUT_MS);
  }

  private void writeTransaction(int producerId) {
    var changes = new HashMap<String, @Nullable String>();
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      int recordCount = 1 + random.nextInt(2);
      var builder =
          new RecordBatchBuilder()
              .setTransactional(true)
              .setProducer(producerId, (short) 0, sequences[producerId]);
      sequences[producerId] += recordCount;
      changes.putAll(writeBatch(builder, recordCount));
    }
    if (random.nextBoolean()) {
      transactions.commitTransaction(producerId, 0);
      applyChanges(changes);
    } else {
      transactions.abortTransaction(producerId, 0);
    }
  }

  /** Returns the batch's last value of each key, which is null for a tombstone. */
  private Map<String, @Nullable String> writeBatch(RecordBatchBuilder builder, int recordCount) {
    var changes = new HashMap<String, @Nullable String>();
    long baseOffset = getLog(1).getEndOffset();
    for (int index = 0; index < recordCount; index++) {
      // Keys go out of use, so that no later record hides a wrong result.
      String key = "key" + (valueCount / 6 + random.nextInt(KEY_COUNT));
      String value = random.nextInt(3) == 0 ? null : "value" + valueCount;
      valueCount++;
      builder.append(
          Batches.TIMESTAMP, UTF_8.encode(key), value == null ? null : UTF_8.encode(value));
      changes.put(key, value);
      writtenRecords.put(baseOffset + index, key + "=" + value);
    }
    cluster.writeAndCommit(builder.build(0, -1));
    if (random.nextInt(4) == 0) {
      getLog(1 + random.nextInt(3)).roll();
    }
    return changes;
  }

  private void applyChanges(Map<String, @Nullable String> changes) {
    changes.forEach((key, value) -> expectedTable.compute(key, (_, _) -> value));
  }

  /** The first pass starts the periods of tombstones and markers, and later ones end them. */
  private void compactLog(int brokerId) throws IOException {
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      recordAge = recordAge.plusDays(2);
      cluster.getBroker(brokerId).compactLog(recordAge);
    }
  }

  private void moveLog(int brokerId) {
    ScriptedBroker broker = cluster.getBroker(brokerId);
    int targetIndex = 1 - broker.paths.indexOf(getStore(brokerId).getDirectory());
    broker.startMove(targetIndex);
    cluster.runFor(ScriptedCluster.MAX_LAG_MS);
    assertThat(getStore(brokerId).getDirectory()).isEqualTo(broker.paths.get(targetIndex));
  }

  /**
   * Broker 3 starts again without its disks, and has a part of the log when broker 1 repairs it.
   */
  private void damageLeaderDuringCopy() throws IOException {
    ScriptedBroker third = cluster.getBroker(3);
    third.losePower();
    for (Path path : third.paths) {
      third.disk.erase(path);
    }
    cluster.electLeader(1, 1, 2);
    cluster.setTopicConfig("follower.replication.throttled.replicas", "*");
    cluster.applyRecord(
        new ConfigRecord(ConfigResource.BROKER, "3", "follower.replication.throttled.rate", "500"));
    cluster.start(3);
    cluster.runFor(random.nextInt(6_000));
    third.isIsolated = true;
    damageLog(1);
    repairLog(1, List.of(2));
    third.isIsolated = false;
    cluster.setTopicConfig("follower.replication.throttled.replicas", "");
    cluster.runFor(3 * ScriptedCluster.MAX_LAG_MS);
    assertThat(cluster.getPartition().isr()).hasSize(3);
  }

  private void damageAndRepair(int brokerId) throws IOException {
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      damageLog(brokerId);
    }
    var peerIds = new ArrayList<>(List.of(1, 2, 3));
    peerIds.remove(/* index */ brokerId - 1);
    Collections.shuffle(peerIds, random);
    repairLog(brokerId, peerIds);
  }

  private void damageLog(int brokerId) throws IOException {
    PartitionLog log = getLog(brokerId);
    log.flushSegments();
    log.shrinkCache(0);
    List<Segment> segments =
        log.getSegments().copySegments().stream()
            .filter(segment -> segment.getSizeBytes() > 0)
            .toList();
    Segment segment = segments.get(random.nextInt(segments.size()));
    cluster
        .getBroker(brokerId)
        .disk
        .flipBit(segment.getPath(), random.nextLong(8L * segment.getSizeBytes()));
  }

  /** Each attempt uses the next peer, which may compact between two reads. */
  private void repairLog(int brokerId, List<Integer> peerIds) throws IOException {
    for (int attempt = 0; attempt < 20 && !isReadable(brokerId); attempt++) {
      int peerId = peerIds.get(attempt % peerIds.size());
      RemoteCopy copy =
          offset -> {
            if (random.nextInt(100) == 0) {
              compactLog(peerId);
            }
            return getLog(peerId).read(offset, Long.MAX_VALUE, 1_000, true);
          };
      getStore(brokerId).setCopyFinder(_ -> List.of(new ReliableCopy(copy)));
      getStore(brokerId).repairSegments();
    }
    assertThat(isReadable(brokerId)).isTrue();
  }

  private boolean isReadable(int brokerId) {
    try {
      getLog(brokerId).forEachBatch(0, _ -> {});
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private Map<String, String> readTable(int brokerId) throws IOException {
    PartitionLog log = getLog(brokerId);
    AbortedTransactions aborted = log.getStateProvider().getTransactionOutcomes().aborted();
    AbortScan.verifyRange(log, aborted, 0, log.getEndOffset(), Long.MAX_VALUE, () -> false);
    var table = new TreeMap<String, String>();
    var openProducerIds = new HashSet<Long>();
    log.forEachBatch(
        0,
        bytes -> {
          RecordBatch batch = RecordBatch.wrap(bytes);
          if (batch.isControl()) {
            openProducerIds.remove(batch.producerId());
            return;
          }
          if (batch.isTransactional()) {
            openProducerIds.add(batch.producerId());
          }
          for (RecordCursor record = batch.openCursor();
              !aborted.contains(batch) && record.next(); ) {
            ByteBuffer value = record.value();
            table.compute(
                UTF_8.decode(record.key()).toString(),
                (_, _) -> value == null ? null : UTF_8.decode(value).toString());
          }
        });
    assertThat(openProducerIds).isEmpty();
    return table;
  }

  private PartitionLog getLog(int brokerId) {
    return cluster.getBroker(brokerId).getReplica(0).getLog();
  }

  private LogStore getStore(int brokerId) {
    return cluster.getBroker(brokerId).getReplica(0).getStore();
  }
}
