package io.towline.node.follower;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.config.Config;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.ReplayException;
import io.towline.metadata.Topic;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.metadata.log.MetadataBatchBuilder;
import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.BeginTransactionRecord;
import io.towline.protocol.metadata.EndTransactionRecord;
import io.towline.protocol.metadata.FeatureLevelRecord;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.metadata.NoOpRecord;
import io.towline.protocol.metadata.PartitionRecordBuilder;
import io.towline.protocol.metadata.ProducerIdsRecord;
import io.towline.protocol.metadata.TopicRecord;
import io.towline.protocol.record.Compression;
import io.towline.protocol.record.RecordBatch;
import io.towline.raft.LogPosition;
import io.towline.raft.ReplicatedLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LogFollowerTest {
  private static final Config BROKER_CONFIG =
      new Config("test", Map.of("process.roles", "broker", "node.id", "1"));
  private static final FeatureLevelRecord VERSION =
      new FeatureLevelRecord("metadata.version", MetadataVersion.LATEST.level());

  private final List<MetadataUpdate> updates = new ArrayList<>();
  private final List<Long> ownCommitOffsets = new ArrayList<>();
  private final Map<LogPosition, List<ByteBuffer>> snapshots = new LinkedHashMap<>();
  private LogFollower follower = createFollower(Map.of());
  private long endOffset;
  private long timestampMs;
  private boolean isDiskFull;

  @Test
  void countsTheUncompressedSizeOfABatchTowardASnapshot() {
    var records = new MetadataRecord[100];
    Arrays.fill(records, VERSION);
    RecordBatch plain = RecordBatch.wrap(encodeNext(1, records));
    RecordBatch compressed = plain.recompress(Compression.ZSTD, plain.sizeBytes());

    for (int maxBytes : List.of(plain.sizeBytes() + 1, plain.sizeBytes())) {
      createFollower(
              Map.of("metadata.log.max.record.bytes.between.snapshots", String.valueOf(maxBytes)))
          .handleCommit(compressed.toBuffer(), endOffset);
      assertThat(snapshots).hasSize(maxBytes == plain.sizeBytes() ? 1 : 0);
    }
  }

  @Test
  void writesOneSnapshotAfterAFeatureDowngrade() {
    var enabled = new FeatureLevelRecord("share.version", (short) 2);
    var disabled = new FeatureLevelRecord("share.version", (short) 0);
    follower.handleCommit(encodeNext(1, VERSION), endOffset);
    assertThat(snapshots).isEmpty();

    // A replay at start-up sees both changes in one image, before it has caught up.
    follower = createFollower(Map.of());
    endOffset = 0;
    follower.replayBatches(
        List.of(
            RecordBatch.wrap(encodeNext(1, VERSION, enabled)),
            RecordBatch.wrap(encodeNext(1, disabled))),
        endOffset + 1);
    follower.handleCommit(encodeNext(1, createTopic("first")), endOffset);
    follower.handleCommit(encodeNext(1, enabled), endOffset);

    assertThat(snapshots).containsOnlyKeys(new LogPosition(4, 1));
  }

  private static MetadataRecord[] createLargeTopic() {
    TopicRecord topic = createTopic("large");
    var records = new ArrayList<MetadataRecord>(List.of(VERSION, topic));
    int[] replicas = {1};
    for (int index = 0; index < 50_000; index++) {
      records.add(
          new PartitionRecordBuilder()
              .setTopicId(topic.topicId())
              .setPartitionId(index)
              .setReplicas(replicas)
              .setIsr(replicas)
              .setLeader(1)
              .setDirectories(List.of(Uuid.ZERO))
              .build());
    }
    return records.toArray(MetadataRecord[]::new);
  }

  @Test
  void writesARequestedSnapshotWithinABurstOfThreeMillionRecords() {
    follower = createFollower(Map.of("node.id", "1"));
    commit(1, createLargeTopic());
    var burst = new MetadataRecord[10_000];
    Arrays.fill(burst, VERSION);
    for (int count = 0; count < 300; count++) {
      timestampMs += 100;
      commit(1, burst);
    }
    follower.handleSnapshotRequest();

    assertThat(snapshots).hasSize(1);
  }

  @Test
  void burstsDeferALargeSnapshotUntilTheLogHasEightTimesTheThreshold() {
    follower =
        createFollower(
            Map.of("node.id", "0", "metadata.log.max.record.bytes.between.snapshots", "2500000"));
    commit(1, createLargeTopic());
    var burst = new MetadataRecord[10_000];
    Arrays.fill(burst, VERSION);
    for (int count = 0; count < 100; count++) {
      timestampMs += 5_000;
      commit(1, burst);
      // The topic has 3.7 MB, and a burst 0.3 MB.
      assertThat(count > 40 || snapshots.isEmpty()).isTrue();
    }
    assertThat(snapshots).hasSize(1);
  }

  @Test
  void nodesWriteALargeSnapshotAtDifferentTimes() {
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      endOffset = 0;
      follower =
          createFollower(
              Map.of(
                  "node.id",
                  "" + nodeId,
                  "metadata.log.max.record.bytes.between.snapshots",
                  "1000000"));
      commit(1, createLargeTopic());
      for (int second = 0; second < 70; second++) {
        timestampMs += 1_000;
        commit(1, VERSION);
      }
    }

    assertThat(snapshots).as("one snapshot of each node, by end offset").hasSize(3);
  }

  // KAFKA-14618
  @Test
  void followerThatResumesFromASnapshotAppliesEachRecordOnce() {
    follower = createFollower(Map.of("metadata.log.max.record.bytes.between.snapshots", "1"));
    commit(1, VERSION, createTopic("a"), new ProducerIdsRecord(1, 1, 1000));
    var id = new LogPosition(3, 1);
    List<ByteBuffer> batches = snapshots.get(id);

    follower = createFollower(Map.of());
    follower.handleSnapshotChunk(id, batches.getFirst(), true, true);
    commit(1, createTopic("b"), new ProducerIdsRecord(1, 1, 2000));

    assertThat(getImage().getTopics()).extracting(Topic::name).containsExactly("a", "b");
    assertThat(getImage().endOffset()).isEqualTo(5);
  }

  @Test
  void snapshotAtTheHighWatermarkEndsTheCatchUp() {
    follower = createFollower(Map.of("metadata.log.max.record.bytes.between.snapshots", "1"));
    commit(1, VERSION);
    var id = new LogPosition(1, 1);
    follower = createFollower(Map.of());
    follower.handleSnapshotChunk(id, snapshots.get(id).getFirst(), true, true);
    assertThat(updates.getLast().isCaughtUp()).isFalse();

    follower.handleCurrentSnapshot();

    assertThat(updates.getLast().isCaughtUp()).isTrue();
  }

  // KAFKA-17713
  @Test
  void snapshotWaitsForABatchBoundaryOutsideTheTransaction() {
    follower = createFollower(Map.of("metadata.log.max.record.bytes.between.snapshots", "1"));

    commit(1, VERSION, createTopic("a"), new BeginTransactionRecord(null), createTopic("b"));
    commit(1, createTopic("c"));
    assertThat(snapshots).isEmpty();
    assertThat(getImage().getTopics()).extracting(Topic::name).containsExactly("a");

    commit(2, new EndTransactionRecord(), createTopic("d"));
    assertThat(snapshots).containsOnlyKeys(new LogPosition(7, 2));
    assertThat(getImage().topicCount()).isEqualTo(4);
  }

  @Test
  void snapshotIsDueAfterTheIntervalAndAgainAfterAFailedWrite() {
    follower = createFollower(Map.of("metadata.log.max.snapshot.interval.ms", "100"));
    isDiskFull = true;

    for (timestampMs = 0; timestampMs <= 300; timestampMs += 50) {
      commit(1, VERSION);
      isDiskFull = timestampMs < 100;
    }

    assertThat(snapshots).containsOnlyKeys(new LogPosition(6, 1));
  }

  @Test
  void requestedSnapshotIsWrittenOnlyIfItCoversNewRecordsOutsideATransaction() {
    follower.handleSnapshotRequest();
    commit(1, VERSION, createTopic("a"));
    follower.handleSnapshotRequest();
    assertThat(snapshots.remove(new LogPosition(2, 1))).isNotNull();

    follower.handleSnapshotRequest();
    commit(1, new BeginTransactionRecord(null), createTopic("b"));
    follower.handleSnapshotRequest();
    assertThat(snapshots).isEmpty();
  }

  @Test
  void incompleteSnapshotIsNeverPublished() {
    commit(1, VERSION, createTopic("old"));

    follower.handleSnapshotChunk(
        new LogPosition(50, 1), encode(VERSION, createTopic("abandoned")), true, false);
    follower.handleSnapshotChunk(
        new LogPosition(90, 2), encode(VERSION, createTopic("a")), true, false);
    assertThat(updates).hasSize(1);
    follower.handleSnapshotChunk(new LogPosition(90, 2), encode(createTopic("b")), false, true);

    assertThat(getImage().getTopics()).extracting(Topic::name).containsExactly("a", "b");
    assertThat(getImage().endOffset()).isEqualTo(90);
  }

  @Test
  void bootstrapSnapshotIsNotState() {
    follower.handleSnapshotChunk(new LogPosition(0, 0), encode(VERSION), true, true);
    commit(1, new NoOpRecord());

    assertThat(getImage().features().isBootstrapped()).isFalse();
  }

  // KAFKA-14644, KAFKA-14275
  @Test
  void failedReplayPropagatesAndPublishesNothingOfItsBatch() {
    commit(1, VERSION);

    assertThatThrownBy(() -> commit(1, createTopic("a"), createTopic("a")))
        .isInstanceOf(ReplayException.class)
        .hasMessageContaining("offset 2");
    assertThat(getImage().topicCount()).isZero();
  }

  @Test
  void refusesAGapInTheLog() {
    endOffset = 1;

    assertThatThrownBy(() -> commit(1, VERSION)).isInstanceOf(ReplayException.class);
  }

  @Test
  void leaderReusesPendingImagesOfItsOwnEpochOnly() {
    commit(1, VERSION);
    MetadataImageBuilder pending = getImage().toBuilder();
    pending.replay(createTopic("a"));
    follower.addPendingImage(1, pending.build());
    follower.addPendingImage(1, null);
    pending.replay(createTopic("lost"));
    follower.addPendingImage(1, pending.build());

    commit(1, createTopic("a"));
    assertThat(getImage().getTopic("a")).isSameAs(pending.getTopic("a"));
    commit(1, createTopic("b"));
    commit(2, createTopic("c"));

    assertThat(getImage().getTopics()).extracting(Topic::name).containsExactly("a", "b", "c");
    assertThat(ownCommitOffsets).containsExactly(2L, 3L);
  }

  @Test
  void reportsCaughtUpOnceReplayHasReachedTheHighWatermark() {
    follower.handleCommit(encode(VERSION), 2);
    endOffset = 1;
    commit(1, new NoOpRecord());

    assertThat(updates).extracting(MetadataUpdate::isCaughtUp).containsExactly(false, true);
  }

  @Test
  void isNotCaughtUpBeforeTheBootstrapRecordsHaveCommitted() {
    // The first leader commits its control batch before it writes a metadata record.
    commit(1, new NoOpRecord());
    follower.handleCurrentSnapshot();
    commit(1, new BeginTransactionRecord(null), VERSION);
    assertThat(updates).isNotEmpty().noneMatch(MetadataUpdate::isCaughtUp);

    commit(1, new EndTransactionRecord());

    assertThat(updates.getLast().isCaughtUp()).isTrue();
  }

  @Test
  void publisherDeliversQueuedCommitsInOrderBeforeItCloses() {
    var resumed = new CompletableFuture<Void>();
    try (var publisher = createPublisher(resumed::join)) {
      publisher.handleCommit(encodeNext(1, VERSION), endOffset);
      publisher.addPendingImage(2, MetadataImage.EMPTY.withEndOffset(1));
      publisher.handleCommit(encodeNext(2, VERSION), endOffset);
      resumed.complete(null);
    }
    assertThat(updates).extracting(update -> update.image().endOffset()).containsExactly(1L, 2L);
  }

  @Test
  void publisherMergesQueuedCommitsUpToTheRecordLimit() {
    var blocked = new CompletableFuture<Void>();
    var resumed = new CompletableFuture<Void>();
    var records = new MetadataRecord[MetadataPublisher.MAX_MERGED_RECORD_COUNT / 2];
    Arrays.fill(records, VERSION);
    MetadataPublisher publisher =
        createPublisher(() -> {
          blocked.complete(null);
          resumed.join();
        });
    try (publisher) {
      publisher.handleCommit(encodeNext(1, VERSION), endOffset);
      blocked.join();
      for (int count = 0; count < 3; count++) {
        publisher.handleCommit(encodeNext(1, records), endOffset);
      }
      publisher.handleLeaderChange(2, 2);
      publisher.handleCommit(encodeNext(2, VERSION), endOffset);
      resumed.complete(null);
    }

    assertThat(updates)
        .extracting(update -> update.image().endOffset())
        .containsExactly(1L, 1L + 2L * records.length, endOffset - 1, endOffset);
    assertThat(publisher.getQueuedBytes()).isZero();
  }

  private MetadataPublisher createPublisher(Runnable updateAction) {
    var publisher = new MetadataPublisher(BROKER_CONFIG, new SnapshotRecorder());
    publisher.addListener(
        new MetadataListener() {
          @Override
          public void handleUpdate(MetadataUpdate update) {
            updateAction.run();
            updates.add(update);
          }
        });
    return publisher;
  }

  private MetadataImage getImage() {
    return updates.getLast().image();
  }

  private static TopicRecord createTopic(String name) {
    return new TopicRecord(name, new Uuid(1, name.hashCode()));
  }

  private ByteBuffer encode(MetadataRecord... records) {
    return MetadataBatchBuilder.encode(List.of(records), MetadataVersion.LATEST, timestampMs);
  }

  private void commit(int epoch, MetadataRecord... records) {
    follower.handleCommit(encodeNext(epoch, records), endOffset);
  }

  private ByteBuffer encodeNext(int epoch, MetadataRecord... records) {
    ByteBuffer bytes = encode(records);
    RecordBatch batch = RecordBatch.wrap(bytes);
    batch.setBaseOffset(endOffset);
    batch.setLeaderEpoch(epoch);
    endOffset = batch.endOffset();
    return bytes;
  }

  private LogFollower createFollower(Map<String, String> settings) {
    var listener =
        new MetadataListener() {
          @Override
          public void handleUpdate(MetadataUpdate update) {
            updates.add(update);
          }

          @Override
          public void handleBatchCommit(int epoch, long batchEndOffset) {
            assertThat(getImage().endOffset()).isGreaterThanOrEqualTo(batchEndOffset);
            ownCommitOffsets.add(batchEndOffset);
          }
        };
    return new LogFollower(
        BROKER_CONFIG,
        listener,
        new SnapshotScheduler(new Config("test", settings), new SnapshotRecorder(), Runnable::run));
  }

  private final class SnapshotRecorder implements ReplicatedLog {
    @Override
    public void append(int epoch, ByteBuffer batch) {
      throw new AssertionError("A follower must not append");
    }

    @Override
    public void resign(int epoch) {
      throw new AssertionError("A follower must not resign");
    }

    @Override
    public long[] getObserverOffsets() {
      return new long[0];
    }

    @Override
    public void writeSnapshot(
        LogPosition snapshotId, long lastTimestampMs, Iterator<ByteBuffer> dataBatches)
        throws IOException {
      if (isDiskFull) {
        throw new IOException("No space left on device");
      }
      dataBatches.forEachRemaining(
          snapshots.computeIfAbsent(snapshotId, _ -> new ArrayList<>())::add);
    }
  }
}
