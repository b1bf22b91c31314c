package io.towline.simulator.dataplane;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.ConfigResource;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.protocol.record.RecordCursor;
import io.towline.storage.batch.AbortedTransactions;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.recovery.RemoteCopy;
import io.towline.storage.segment.Segment;
import io.towline.storage.store.LogStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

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
    random.setSeed(seed * 0x9E3779B97F4A7C15L);
    for (int step = 0; step < STEP_COUNT; step++) {
      writeRecords();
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
    for (int index = 0; index < recordCount; index++) {
      // Keys go out of use, so that no later record hides a wrong result.
      String key = "key" + (valueCount / 6 + random.nextInt(KEY_COUNT));
      String value = random.nextInt(3) == 0 ? null : "value" + valueCount;
      valueCount++;
      builder.append(
          Batches.TIMESTAMP, UTF_8.encode(key), value == null ? null : UTF_8.encode(value));
      changes.put(key, value);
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
      getStore(brokerId).setCopyFinder(_ -> List.of(copy));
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
