package io.towline.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.tiered.TieredSettings;
import io.towline.metadata.TopicNames;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.data.ListOffsetsRequest;
import io.towline.protocol.message.topic.DeleteTopicsRequest;
import io.towline.protocol.message.topic.ElectLeadersRequest;
import io.towline.simulator.quorum.QuorumNode;
import io.towline.storage.EpochCache;
import io.towline.storage.log.RemotePrefix;
import io.towline.storage.stock.LeaderEpochFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TieredStorageTest {
  private static final int RECORD_COUNT = 18;

  /** The end of the sealed segments. */
  private static final int TIERED_END = 16;

  private TieredFixture fixture = new TieredFixture(Map.of());

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @Test
  void listsLocalTieredAndTimestampOffsets() {
    assertThat(fixture.listOffset(ListOffsetsRequest.LATEST_TIERED).offset()).isEqualTo(-1);
    fixture.produceRecord(0, TieredFixture.getTimestamp(0));
    fixture.produceRecord(1, TieredFixture.getTimestamp(100));
    fixture.produceRecord(2, TieredFixture.getTimestamp(99));
    fixture.produceRecords(RECORD_COUNT - 3);
    fixture.waitUntilTiered(TIERED_END);

    assertThat(fixture.listOffset(ListOffsetsRequest.EARLIEST).offset()).isZero();
    assertThat(fixture.listOffset(ListOffsetsRequest.EARLIEST_LOCAL).offset())
        .isEqualTo(TIERED_END);
    assertThat(fixture.listOffset(ListOffsetsRequest.LATEST_TIERED).offset())
        .isEqualTo(TIERED_END - 1);
    assertThat(fixture.listOffset(ListOffsetsRequest.EARLIEST_PENDING_UPLOAD).offset())
        .isEqualTo(TIERED_END);
    assertThat(fixture.listOffset(ListOffsetsRequest.MAX_TIMESTAMP).offset()).isOne();
    fixture.deleteRecords(2);
    assertThat(fixture.listOffset(ListOffsetsRequest.MAX_TIMESTAMP).offset()).isEqualTo(2);
    fixture.deleteRecords(3);
    assertThat(fixture.listOffset(ListOffsetsRequest.MAX_TIMESTAMP).offset())
        .isEqualTo(RECORD_COUNT - 1);
    assertThat(fixture.listOffset(TieredFixture.getTimestamp(6) - 1).offset()).isEqualTo(9);
  }

  @Test
  void copiesOnlyTheLocalTailToANewReplica() {
    tierRecords();
    int readCount = fixture.cluster.getStore().getReadCount();
    fixture.reassignPartition(5);
    assertThat(fixture.cluster.getStore().getReadCount()).isEqualTo(readCount);
    assertThat(fixture.getLog(5).getSizeBytes())
        .isEqualTo((RECORD_COUNT - TIERED_END) * TieredFixture.BATCH_BYTES);
    fixture.restartBrokers();
    assertValues(0, RECORD_COUNT);
  }

  @Test
  void keepsLocalRecordsAndAcceptsWritesWhileTheStoreFails() {
    fixture.cluster.getStore().setFaults(1, 5);
    fixture.produceRecords(RECORD_COUNT);
    fixture.scheduler.runFor(10_000);
    assertThat(fixture.getLeaderLog().getStartOffset()).isZero();
    assertValues(0, RECORD_COUNT);

    fixture.cluster.getStore().setFaults(0, 5);
    fixture.waitUntilTiered(TIERED_END);
    fixture.waitUntil(
        () -> fixture.listObjects().size() == TIERED_END / TieredFixture.RECORDS_PER_SEGMENT);
    assertValues(0, RECORD_COUNT);
  }

  /** The indexes are those of a base offset, a length, a last offset delta and a value. */
  @ParameterizedTest
  @ValueSource(ints = {7, 11, 26, 70})
  void failsAtADamagedBatchUntilItIsRestored(int byteIndex) {
    tierRecords();
    byte[] segment = fixture.listObjects().get(1).get("log");
    for (int mask : new int[] {1, 2}) {
      segment[TieredFixture.BATCH_BYTES + byteIndex] ^= (byte) mask;
      fixture.restartBrokers();
      assertThat(fixture.readValues(0)).containsExactly(0L, 1L, 2L, 3L, 4L);
      assertThat(fixture.fetch(5).errorCode()).isEqualTo(ErrorCode.KAFKA_STORAGE_ERROR.code());
      assertThat(fixture.readValues(6)).isIn(List.of(), listValues(6, RECORD_COUNT));
      segment[TieredFixture.BATCH_BYTES + byteIndex] ^= (byte) mask;
    }
    fixture.scheduler.runFor(1_000);
    assertValues(0, RECORD_COUNT);
  }

  @Test
  void failsAtAMissingObjectAndSkipsNothing() {
    tierRecords();
    byte[] segment = fixture.listObjects().getFirst().remove("log");
    fixture.scheduler.runFor(5_000);
    assertThat(fixture.fetch(0).errorCode()).isEqualTo(ErrorCode.KAFKA_STORAGE_ERROR.code());
    assertThat(fixture.listOffset(TieredFixture.getTimestamp(1)).errorCode())
        .isEqualTo(ErrorCode.KAFKA_STORAGE_ERROR.code());
    assertThat(fixture.listOffset(ListOffsetsRequest.EARLIEST).offset()).isZero();

    fixture.listObjects().getFirst().put("log", segment);
    fixture.scheduler.runFor(1_000);
    assertValues(0, RECORD_COUNT);
  }

  /** The indexes are those of the low bytes of the third entry's timestamp and offset, or none. */
  @ParameterizedTest
  @ValueSource(ints = {30, 35, -1})
  void findsTimestampsDespiteADamagedTimeIndex(int byteIndex) {
    fixture.setConfigs(
        Map.of("internal.segment.bytes", Integer.toString(250 * TieredFixture.BATCH_BYTES)));
    fixture.produceRecords(251);
    fixture.waitUntilTiered(250);
    var index = ByteBuffer.wrap(fixture.listObjects().getFirst().get("TIMESTAMP"));
    if (byteIndex >= 0) {
      index.put(byteIndex, (byte) (index.get(byteIndex) + (byteIndex == 30 ? -4 : 80)));
    } else {
      for (int position = 0; position < index.limit(); position += 12) {
        index.putLong(position, index.getLong(position) - 1_500);
      }
    }
    for (long offset = 0; offset < 250; offset += 7) {
      assertThat(fixture.listOffset(TieredFixture.getTimestamp(offset)).offset()).isEqualTo(offset);
    }
  }

  @Test
  void takesTheLeaderEpochsOfANewReplicaFromItsLeader() {
    for (int brokerId : new int[] {3, 4, 2}) {
      fixture.produceRecords(RECORD_COUNT / 3);
      fixture.reassignPartition(brokerId);
    }
    fixture.waitUntilTiered(12);
    EpochCache history = fixture.getLeaderLog().getEpochHistory();
    for (Map<String, byte[]> objects : fixture.listObjects()) {
      objects.put(
          "LEADER_EPOCH",
          LeaderEpochFile.encodeEpochs(
              LeaderEpochFile.parseEpochs(objects.get("LEADER_EPOCH")).truncateFromStart(2)));
    }
    fixture.reassignPartition(5);
    assertThat(fixture.getLog(5).getEpochHistory().truncateFromEnd(RECORD_COUNT))
        .isEqualTo(history.truncateFromEnd(RECORD_COUNT));
    assertValues(0, RECORD_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletesAnObjectThatTheStoreWritesLongAfterItsTimeout(boolean deletesTopic) {
    fixture.cluster.getStore().setWriteDelayMs(25 * SimulatedStore.COPY_TIMEOUT_MS);
    fixture.produceRecords(TieredFixture.RECORDS_PER_SEGMENT + 1);
    fixture.scheduler.runFor(1_000);
    fixture.cluster.getStore().setWriteDelayMs(0);
    fixture.waitUntilTiered(TieredFixture.RECORDS_PER_SEGMENT);
    if (deletesTopic) {
      fixture.callController(
          new DeleteTopicsRequest(
              List.of(new DeleteTopicsRequest.Topic(TieredFixture.TOPIC, Uuid.ZERO)),
              List.of(),
              0));
    }
    int expectedCount = deletesTopic ? 0 : 1;
    fixture.waitUntil(() -> fixture.listObjects().size() == expectedCount);
    fixture.waitUntil(() -> fixture.listObjects().size() > expectedCount);
    fixture.cluster.getBrokerNodes().forEach(QuorumNode::losePower);
    fixture.cluster.getBrokerNodes().forEach(QuorumNode::start);
    fixture.waitUntil(() -> fixture.listObjects().size() == expectedCount);
  }

  @Test
  void deletesRemoteRecordsDurablyRightAfterARestart() {
    tierRecords();
    fixture.restartBrokers();
    assertThat(fixture.deleteRecords(6)).isEqualTo(ErrorCode.NONE);
    fixture.restartBrokers();
    assertThat(fixture.fetch(5).errorCode()).isEqualTo(ErrorCode.OFFSET_OUT_OF_RANGE.code());
    assertValues(6, RECORD_COUNT);
    assertThat(fixture.listObjects()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsRemoteRecordsWhenTheOnlyReplicaLosesItsFileOfThem(boolean losesDirectory) {
    fixture.reassignPartition(2);
    fixture.setConfigs(Map.of("local.retention.bytes", "0"));
    tierRecords();
    fixture.waitUntilTiered(RECORD_COUNT);
    Path directory = fixture.getLog(2).getDirectory();
    QuorumNode node = fixture.cluster.getQuorum().getNode(2);
    fixture.cluster.findBroker(2).beginShutdown(() -> {});
    fixture.waitUntil(() -> node.findHost() == null);
    node.changeDisk(
        "damage the prefix",
        disk -> {
          if (losesDirectory) {
            disk.erase(directory);
          } else {
            disk.replace(RemotePrefix.getPath(directory), new byte[9]);
          }
        });
    node.start();
    fixture.scheduler.runFor(10_000);
    assertValues(0, RECORD_COUNT);
  }

  @Test
  void movesATieredReplicaBetweenDirectories() {
    fixture.reassignPartition(2);
    tierRecords();
    Path source = fixture.getLog(2).getDirectory();
    fixture.waitUntil(() -> {
      fixture.cluster.findBroker(2).moveReplica();
      fixture.scheduler.runFor(2_000);
      return !fixture.getLog(2).getDirectory().equals(source);
    });
    fixture.restartBrokers();
    assertValues(0, RECORD_COUNT);
  }

  @Test
  void expiresRemoteAndLocalRecordsByAge() {
    tierRecords();
    fixture.setConfigs(Map.of("retention.ms", "1000"));
    fixture.waitUntil(() -> fixture.listObjects().isEmpty());
    fixture.cluster.findBroker(fixture.getPartition().leader()).applyRetention();
    fixture.waitUntil(() -> fixture.getLeaderLog().getLogStartOffset() == RECORD_COUNT);
  }

  @Test
  void countsRemoteAndLocalBytesForRetention() {
    tierRecords();
    fixture.setConfigs(Map.of("retention.bytes", Integer.toString(9 * TieredFixture.BATCH_BYTES)));
    fixture.waitUntil(() -> fixture.listObjects().size() == 2);
    fixture.scheduler.runFor(5_000);
    assertValues(8, RECORD_COUNT);
  }

  @Test
  void keepsRemoteRecordsReadableOnceCopyingIsDisabled() {
    tierRecords();
    fixture.setConfigs(Map.of("remote.log.copy.disable", "true", "local.retention.bytes", "-2"));
    fixture.scheduler.runFor(1_000);
    fixture.produceRecords(10);
    fixture.scheduler.runFor(5_000);
    assertThat(fixture.listObjects()).hasSize(4);
    assertValues(0, RECORD_COUNT + 10);
  }

  @Test
  void deletesRemoteRecordsOnDisableAndTiersAgain() {
    tierRecords();
    fixture.setConfigs(
        Map.of("remote.storage.enable", "false", "remote.log.delete.on.disable", "true"));
    fixture.waitUntil(() -> fixture.listObjects().isEmpty());
    assertValues(TIERED_END, RECORD_COUNT);

    fixture.setConfigs(Map.of("remote.storage.enable", "true"));
    fixture.produceRecords(7);
    fixture.waitUntilTiered(24);
    fixture.reassignPartition(5);
    assertValues(TIERED_END, RECORD_COUNT + 7);
  }

  @Test
  void deletesNoObjectOnDisableUntilAllReplicasStartAtOneOffset() {
    fixture.setConfigs(Map.of("local.retention.bytes", "-2"));
    fixture.produceRecords(RECORD_COUNT);
    fixture.waitUntil(
        () -> fixture.listOffset(ListOffsetsRequest.LATEST_TIERED).offset() == TIERED_END - 1);
    // Only the first replica is stopped while the local retention is low.
    QuorumNode stopped = fixture.cluster.getBrokerNodes().stream().findFirst().orElseThrow();
    stopped.losePower();
    fixture.waitUntil(() -> fixture.getPartition().isr().length == 2);
    fixture.setConfigs(Map.of("local.retention.bytes", "1"));
    fixture.waitUntilTiered(TIERED_END);
    fixture.setConfigs(Map.of("local.retention.bytes", "-2"));
    stopped.start();
    fixture.waitUntil(() -> fixture.getPartition().isr().length == 3);
    fixture.callController(new ElectLeadersRequest((byte) 0, null, 0));
    fixture.waitUntil(() -> fixture.getPartition().leader() == 2);
    assertThat(fixture.getLeaderLog().getStartOffset()).isZero();
    fixture.setConfigs(
        Map.of("remote.storage.enable", "false", "remote.log.delete.on.disable", "true"));
    fixture.waitUntil(() -> fixture.listObjects().isEmpty());

    assertThat(fixture.listOffset(ListOffsetsRequest.EARLIEST).offset()).isEqualTo(TIERED_END);
  }

  @Test
  void neverTiersTheMetadataTopic() {
    tierRecords();
    Map<String, String> configs =
        Map.of("remote.storage.enable", "true", "local.retention.bytes", "0");
    fixture
        .cluster
        .getControllers()
        .forEach(controller -> controller.setTopicConfigs(TopicNames.REMOTE_LOG_METADATA, configs));
    fixture.scheduler.runFor(10_000);
    assertThat(fixture.listObjects()).hasSize(TIERED_END / TieredFixture.RECORDS_PER_SEGMENT);
    fixture.restartBrokers();
    assertValues(0, RECORD_COUNT);
  }

  /** All records have the same key, so a compaction pass would keep only the last local one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void neverCompactsALogThatIsTieredOrHasRemoteRecords(boolean isEnabled) {
    if (isEnabled) {
      fixture.cluster.getStore().setPaused(true);
      fixture.produceRecords(RECORD_COUNT);
    } else {
      tierRecords();
    }
    fixture.setConfigs(
        Map.of("remote.storage.enable", Boolean.toString(isEnabled), "cleanup.policy", "compact"));
    for (int round = 0; round < 3; round++) {
      fixture.cluster.findBroker(fixture.getPartition().leader()).compactLogs();
      fixture.scheduler.runFor(1_000);
    }
    assertThat(fixture.getLeaderLog().getSizeBytes())
        .isEqualTo((RECORD_COUNT - (isEnabled ? 0L : TIERED_END)) * TieredFixture.BATCH_BYTES);
    assertValues(0, RECORD_COUNT);
  }

  @Test
  void delaysUploadsByTheCopyLag() {
    fixture.setConfigs(
        Map.of(
            "local.retention.bytes",
            "5000",
            "remote.copy.lag.ms",
            "-1",
            "remote.copy.lag.bytes",
            Integer.toString(7 * TieredFixture.BATCH_BYTES)));
    fixture.scheduler.runFor(1_000);
    fixture.produceRecords(RECORD_COUNT);
    fixture.scheduler.runFor(5_000);
    assertThat(fixture.listObjects()).hasSize(2);
  }

  @Test
  void limitsUploadsAndReadsToTheirQuotas() {
    fixture.close();
    fixture =
        new TieredFixture(
            Map.of(
                TieredSettings.COPY_BYTES_PER_SECOND.name(),
                "30",
                TieredSettings.FETCH_BYTES_PER_SECOND.name(),
                "30"));
    long startMs = fixture.scheduler.getNowMs();
    tierRecords();
    long uploadedMs = fixture.scheduler.getNowMs();
    assertValues(0, RECORD_COUNT);
    // The last transfer, and the burst of one second, are not delayed. The time is simulated.
    long minDurationMs =
        (TIERED_END - TieredFixture.RECORDS_PER_SEGMENT) * TieredFixture.BATCH_BYTES * 1_000L / 30
            - 1_000;
    assertThat(List.of(uploadedMs - startMs, fixture.scheduler.getNowMs() - uploadedMs))
        .allMatch(durationMs -> durationMs >= minDurationMs);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesOnlyTheLineageOfAnUncleanLeader(boolean returnsLeadershipFirst) {
    fixture.setConfigs(
        Map.of("unclean.leader.election.enable", "true", "min.insync.replicas", "1"));
    fixture.reassignPartition(2, 3);
    fixture.produceRecords(6);
    fixture.waitUntilTiered(4);
    fixture.cluster.getQuorum().getNode(3).kill();
    fixture.produceRecords(RECORD_COUNT - 6);
    fixture.waitUntilTiered(TIERED_END);
    fixture.cluster.getQuorum().getNode(2).kill();
    fixture.cluster.getStore().setPaused(returnsLeadershipFirst);
    fixture.cluster.getQuorum().getNode(3).start();
    fixture.waitUntil(() -> fixture.getPartition().leader() == 3);
    fixture.produceRecords(11);
    fixture.cluster.getQuorum().getNode(2).start();
    fixture.waitUntil(() -> fixture.getPartition().isr().length == 2);
    if (returnsLeadershipFirst) {
      // Broker 2 has the offsets 4 and 5 only in the copy that ends in its former lineage.
      fixture.reassignPartition(2);
      fixture.cluster.getStore().setPaused(false);
    }
    fixture.waitUntilTiered(12);
    fixture.scheduler.runFor(10_000);

    List<Long> expected =
        Stream.concat(
                listValues(0, 6).stream(), listValues(RECORD_COUNT, RECORD_COUNT + 11).stream())
            .toList();
    assertThat(fixture.readValues(0)).isEqualTo(expected);
    // Stock would read the former leader's copy of the offsets 4 to 8, unless a later one starts
    // there.
    assertThat(fixture.listBaseOffsets()).filteredOn(offset -> offset == 4).hasSize(2);
    assertThat(fixture.listBaseOffsets().contains(6L)).isEqualTo(returnsLeadershipFirst);
    for (int brokerId : new int[] {2, 5}) {
      fixture.reassignPartition(brokerId);
      assertThat(fixture.readValues(0)).isEqualTo(expected);
    }
  }

  @Test
  void finishesOneCopyWhenTheLeaderChangesDuringAnUpload() {
    fixture.reassignPartition(2, 3);
    fixture.cluster.getStore().setPaused(true);
    fixture.produceRecords(TieredFixture.RECORDS_PER_SEGMENT + 1);
    fixture.scheduler.runFor(1_000);
    fixture.reassignPartition(3, 2);
    fixture.callController(new ElectLeadersRequest((byte) 0, null, 0));
    fixture.waitUntil(() -> fixture.getPartition().leader() == 3);
    fixture.scheduler.runFor(1_000);
    fixture.cluster.getStore().setPaused(false);
    fixture.waitUntilTiered(TieredFixture.RECORDS_PER_SEGMENT);
    fixture.scheduler.runFor(20_000);
    assertThat(fixture.listBaseOffsets()).containsExactly(0L);
    assertValues(0, TieredFixture.RECORDS_PER_SEGMENT + 1);
  }

  @Test
  void catchesUpAfterAStoreOutageWhileTheLocalStartAdvances() {
    fixture.cluster.getQuorum().getNode(4).kill();
    tierRecords();
    fixture.cluster.getStore().setFaults(1, 5);
    fixture.cluster.getQuorum().getNode(4).start();
    fixture.scheduler.runFor(15_000);
    fixture.cluster.getStore().setFaults(0, 5);
    // Each poll appends a segment, which leaves the leader sooner than the longest fetch backoff.
    fixture.waitUntil(() -> {
      fixture.produceRecords(TieredFixture.RECORDS_PER_SEGMENT);
      return fixture.getPartition().isr().length == 3;
    });
  }

  private void tierRecords() {
    fixture.produceRecords(RECORD_COUNT);
    fixture.waitUntilTiered(TIERED_END);
  }

  private void assertValues(long startOffset, long endOffset) {
    assertThat(fixture.listOffset(ListOffsetsRequest.EARLIEST).offset()).isEqualTo(startOffset);
    assertThat(fixture.readValues(startOffset)).isEqualTo(listValues(startOffset, endOffset));
  }

  private static List<Long> listValues(long first, long end) {
    return LongStream.range(first, end).boxed().toList();
  }
}
