package io.towline.node.follower;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.metadata.Features;
import io.towline.metadata.ForeignChanges;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.ReplayException;
import io.towline.metadata.log.BatchReplay;
import io.towline.protocol.control.ControlRecords;
import io.towline.protocol.control.SnapshotHeaderRecord;
import io.towline.protocol.record.RecordBatch;
import io.towline.raft.LogPosition;
import io.towline.raft.RaftListener;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns the committed log into images. It has no thread or clock: it does its work in the calling
 * thread, and lets a {@link ReplayException} propagate so that the process halts.
 */
public final class LogFollower implements RaftListener {
  private record PendingImage(int epoch, @Nullable MetadataImage image) {}

  private static final Logger LOG = LoggerFactory.getLogger(LogFollower.class);

  private final MetadataListener listener;
  private final SnapshotScheduler snapshots;
  private final Queue<PendingImage> pendingImages = new ConcurrentLinkedQueue<>();
  private final Set<Integer> lostEpochs = new TreeSet<>();
  private final ForeignChanges foreignChanges = new ForeignChanges();
  private final MetadataImage emptyImage;
  private MetadataImage image;
  private @Nullable MetadataImageBuilder loadingSnapshot;
  private @Nullable RecordBatch lastBatch;
  private long snapshotTimestampMs;
  private int loadedSnapshotEpoch = -1;
  private boolean isCaughtUp;

  /** Takes the roles from {@code config}, since only a controller needs all indexes. */
  public LogFollower(Config config, MetadataListener listener, SnapshotScheduler snapshots) {
    emptyImage =
        config.get(NodeSettings.PROCESS_ROLES).contains(NodeSettings.Role.CONTROLLER)
            ? MetadataImage.EMPTY
            : MetadataImage.createForBroker(config.get(NodeSettings.NODE_ID));
    image = emptyImage;
    this.listener = listener;
    this.snapshots = snapshots;
  }

  /**
   * Announces a leader's batch, so that {@link MetadataListener#handleBatchCommit} reports it. A
   * leader calls this, from any thread, just before each append.
   *
   * @param nextImage the state after the batch, which spares a second replay; null to replay it
   */
  public void addPendingImage(int epoch, @Nullable MetadataImage nextImage) {
    pendingImages.add(new PendingImage(epoch, nextImage));
  }

  @Override
  public void handleCommit(ByteBuffer batches, long highWatermark) {
    replayBatches(RecordBatch.split(batches), highWatermark);
  }

  /** Publishes one image for the consecutive batches in {@code committed}. */
  void replayBatches(List<RecordBatch> committed, long highWatermark) {
    if (committed.isEmpty()) {
      return;
    }
    MetadataImageBuilder builder = image.toBuilder();
    List<RecordBatch> ownBatches = new ArrayList<>();
    List<RecordBatch> adoptedBatches = new ArrayList<>();
    long uncompressedBytes = 0;
    for (RecordBatch batch : committed) {
      Features previousFeatures = builder.features();
      PendingImage pending = takePendingImage(batch);
      if (pending != null) {
        ownBatches.add(batch);
      }
      MetadataImage pendingImage = pending == null ? null : pending.image();
      if (pendingImage == null) {
        uncompressedBytes += BatchReplay.replayLogBatch(builder, batch, foreignChanges);
      } else {
        adoptedBatches.add(batch);
        builder = pendingImage.toBuilder();
        builder.setEndOffset(batch.endOffset());
      }
      if (builder.features().hasDowngradeFrom(previousFeatures)) {
        snapshots.handleDowngrade();
      }
    }
    image = builder.build();
    lastBatch = committed.getLast();
    isCaughtUp |= image.endOffset() >= highWatermark && isBootstrapped();
    listener.handleReplay(committed, image);
    listener.handleUpdate(
        new MetadataUpdate(image.getStableImage(), committed.getLast().maxTimestamp(), isCaughtUp));
    ownBatches.forEach(batch -> listener.handleBatchCommit(batch.leaderEpoch(), batch.endOffset()));
    lostEpochs.forEach(listener::handleBatchLoss);
    lostEpochs.clear();
    // Measuring decompresses a batch, so it follows the listeners.
    for (RecordBatch batch : adoptedBatches) {
      uncompressedBytes += batch.measureUncompressedBytes();
    }
    snapshots.countBatches(committed.getFirst(), uncompressedBytes);
    // During start-up a snapshot would be out of date at once, and would slow the replay.
    if (isCaughtUp) {
      snapshots.startSnapshotIfDue(image, committed.getLast());
    }
  }

  @Override
  public void handleSnapshotChunk(
      LogPosition snapshotId, ByteBuffer batches, boolean isFirst, boolean isLast) {
    // The snapshot that formatting writes holds input for the first leader, not state.
    if (snapshotId.endOffset() == 0) {
      return;
    }
    if (isFirst) {
      loadingSnapshot = emptyImage.toBuilder();
      snapshotTimestampMs = readLastLogTimestamp(batches);
    }
    MetadataImageBuilder builder =
        Objects.requireNonNull(loadingSnapshot, "A snapshot must begin with isFirst=true");
    BatchReplay.replaySnapshotBatches(builder, batches, snapshotId.endOffset());
    if (isLast) {
      image = builder.build();
      loadingSnapshot = null;
      lastBatch = null;
      loadedSnapshotEpoch = snapshotId.epoch();
      snapshots.handleSnapshotLoad();
      LOG.info(
          "Loaded snapshot {} with {} topics and {} partitions",
          snapshotId,
          image.topicCount(),
          image.partitionCount());
      listener.handleReplay(List.of(), image);
      listener.handleUpdate(new MetadataUpdate(image, snapshotTimestampMs, isCaughtUp));
    }
  }

  @Override
  public void handleCurrentSnapshot() {
    if (!isCaughtUp && isBootstrapped()) {
      isCaughtUp = true;
      listener.handleUpdate(new MetadataUpdate(image, snapshotTimestampMs, true));
    }
  }

  @Override
  public void handleLeaderChange(int leaderId, int epoch) {
    listener.handleLeaderChange(leaderId, epoch, image);
  }

  @Override
  public void handleSnapshotRequest() {
    if (lastBatch != null) {
      snapshots.startSnapshot(image, lastBatch);
    }
  }

  /** A new cluster's high watermark passes the leader's control batch before any metadata. */
  private boolean isBootstrapped() {
    return image.getStableImage().features().isBootstrapped();
  }

  private @Nullable PendingImage takePendingImage(RecordBatch batch) {
    // A snapshot may have covered some of its epoch's batches, so their images no longer pair up.
    int minEpoch = Math.max(batch.leaderEpoch(), loadedSnapshotEpoch + 1);
    PendingImage head = pendingImages.peek();
    while (head != null && head.epoch() < minEpoch) {
      if (head.epoch() > loadedSnapshotEpoch) {
        lostEpochs.add(head.epoch());
      }
      pendingImages.remove();
      head = pendingImages.peek();
    }
    return head == null || head.epoch() != batch.leaderEpoch() || batch.isControl()
        ? null
        : pendingImages.remove();
  }

  private static long readLastLogTimestamp(ByteBuffer firstBatches) {
    return RecordBatch.split(firstBatches).stream()
        .filter(RecordBatch::isControl)
        .flatMap(batch -> ControlRecords.readBatch(batch).stream())
        .mapToLong(record ->
            record instanceof SnapshotHeaderRecord header ? header.lastContainedLogTimestamp() : 0)
        .findFirst()
        .orElse(0);
  }
}
