package io.towline.node.follower;

import io.towline.config.Config;
import io.towline.metadata.MetadataImage;
import io.towline.network.MetadataPriority;
import io.towline.network.SerialExecutor;
import io.towline.protocol.record.RecordBatch;
import io.towline.raft.LogPosition;
import io.towline.raft.RaftListener;
import io.towline.raft.ReplicatedLog;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link LogFollower} on its own thread and publishes its images. A process has one, which
 * is the listener of its Raft node. Every method is thread-safe.
 */
@SuppressWarnings("ThreadPriorityCheck") // The priorities affect only latency.
public final class MetadataPublisher implements RaftListener, AutoCloseable {
  private sealed interface Task {}

  private record Commit(List<RecordBatch> batches, long highWatermark, int sizeBytes)
      implements Task {}

  private record Action(Runnable body, int sizeBytes) implements Task {}

  /**
   * Queued commits share one image up to this many records. That spreads the fixed cost of an image
   * and its listeners, and bounds the delay of the first commit.
   */
  static final int MAX_MERGED_RECORD_COUNT = 2_000;

  /** The Raft node bounds the queue through {@link #getQueuedBytes}. */
  private final SerialExecutor<Task> replayThread =
      new SerialExecutor<>("metadata-replay", this::executeTasks);

  private final ExecutorService snapshotThread =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform()
              .name("metadata-snapshot")
              .priority(Thread.MIN_PRIORITY)
              .daemon()
              .factory());
  private final List<MetadataListener> listeners = new ArrayList<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicLong snapshotLoadCount = new AtomicLong();
  private final SnapshotScheduler snapshots;
  private final LogFollower follower;
  private volatile MetadataUpdate latestUpdate = MetadataUpdate.NONE;

  public MetadataPublisher(Config config, ReplicatedLog log) {
    snapshots = new SnapshotScheduler(config, log, snapshotThread);
    follower = new LogFollower(config, new Broadcaster(), snapshots);
    enqueue(0, MetadataPriority::applyToCurrentThread);
    replayThread.start();
  }

  /** Returns the latest committed image. It is set before the listeners are called. */
  public MetadataImage getImage() {
    return latestUpdate.image();
  }

  public MetadataUpdate getLatestUpdate() {
    return latestUpdate;
  }

  public Optional<SnapshotScheduler.WrittenSnapshot> getLatestSnapshot() {
    return snapshots.getLatestSnapshot();
  }

  public long getSnapshotLoadCount() {
    return snapshotLoadCount.get();
  }

  /** Returns the size of the batches that wait for replay, for the sender to bound. */
  @Override
  public long getQueuedBytes() {
    return queuedBytes.get();
  }

  /**
   * Adds a listener, which first receives the latest update if there is one. Listeners are called
   * in the order of their addition. One that needs leader changes must be added before the Raft
   * node starts.
   */
  public void addListener(MetadataListener listener) {
    enqueue(
        0,
        () -> {
          listeners.add(listener);
          if (!latestUpdate.equals(MetadataUpdate.NONE)) {
            listener.handleUpdate(latestUpdate);
          }
        });
  }

  /** See {@link LogFollower#addPendingImage}. */
  public void addPendingImage(int epoch, @Nullable MetadataImage image) {
    follower.addPendingImage(epoch, image);
  }

  @Override
  public void handleCommit(ByteBuffer batches, long highWatermark) {
    int sizeBytes = batches.remaining();
    queuedBytes.addAndGet(sizeBytes);
    replayThread.submit(new Commit(RecordBatch.split(batches), highWatermark, sizeBytes));
  }

  @Override
  public void handleSnapshotChunk(
      LogPosition snapshotId, ByteBuffer batches, boolean isFirst, boolean isLast) {
    snapshotLoadCount.addAndGet(isLast ? 1 : 0);
    enqueue(
        batches.remaining(),
        () -> follower.handleSnapshotChunk(snapshotId, batches, isFirst, isLast));
  }

  @Override
  public void handleLeaderChange(int leaderId, int epoch) {
    enqueue(0, () -> follower.handleLeaderChange(leaderId, epoch));
  }

  @Override
  public void handleCurrentSnapshot() {
    enqueue(0, follower::handleCurrentSnapshot);
  }

  @Override
  public void handleSnapshotRequest() {
    enqueue(0, follower::handleSnapshotRequest);
  }

  /** Waits for queued replay and for a snapshot in progress. Later deliveries are ignored. */
  @Override
  public void close() {
    replayThread.close();
    snapshotThread.close();
  }

  private void enqueue(int sizeBytes, Runnable task) {
    queuedBytes.addAndGet(sizeBytes);
    replayThread.submit(new Action(task, sizeBytes));
  }

  private long executeTasks(List<Task> tasks) {
    var remaining = new ArrayDeque<>(tasks);
    while (!remaining.isEmpty()) {
      switch (remaining.remove()) {
        case Commit commit -> replayCommits(commit, remaining);
        case Action action -> {
          action.body().run();
          queuedBytes.addAndGet(-action.sizeBytes());
        }
      }
    }
    return SerialExecutor.NO_TIMEOUT;
  }

  /** Replays {@code first} together with the commits that it removes from {@code remaining}. */
  private void replayCommits(Commit first, Queue<Task> remaining) {
    var batches = new ArrayList<>(first.batches());
    long sizeBytes = first.sizeBytes();
    // Until the catch-up has ended, each commit's highWatermark is compared with its own end.
    while (latestUpdate.isCaughtUp()
        && remaining.peek() instanceof Commit next
        && canMerge(batches, next.batches())) {
      remaining.remove();
      batches.addAll(next.batches());
      sizeBytes += next.sizeBytes();
    }
    follower.replayBatches(batches, first.highWatermark());
    queuedBytes.addAndGet(-sizeBytes);
  }

  private static boolean canMerge(List<RecordBatch> batches, List<RecordBatch> nextBatches) {
    return batches.isEmpty()
        || nextBatches.isEmpty()
        || nextBatches.getLast().endOffset() - batches.getFirst().baseOffset()
            <= MAX_MERGED_RECORD_COUNT;
  }

  private final class Broadcaster implements MetadataListener {
    @Override
    public void handleUpdate(MetadataUpdate update) {
      latestUpdate = update;
      listeners.forEach(listener -> listener.handleUpdate(update));
    }

    @Override
    public void handleBatchCommit(int epoch, long endOffset) {
      listeners.forEach(listener -> listener.handleBatchCommit(epoch, endOffset));
    }

    @Override
    public void handleBatchLoss(int epoch) {
      listeners.forEach(listener -> listener.handleBatchLoss(epoch));
    }

    @Override
    public void handleReplay(List<RecordBatch> batches, MetadataImage latestImage) {
      listeners.forEach(listener -> listener.handleReplay(batches, latestImage));
    }

    @Override
    public void handleLeaderChange(int leaderId, int epoch, MetadataImage latestImage) {
      listeners.forEach(listener -> listener.handleLeaderChange(leaderId, epoch, latestImage));
    }
  }
}
