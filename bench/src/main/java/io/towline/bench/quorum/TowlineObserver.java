package io.towline.bench.quorum;

import io.towline.metadata.MetadataImage;
import io.towline.node.follower.MetadataListener;
import io.towline.node.follower.MetadataUpdate;
import io.towline.raft.LogPosition;
import io.towline.raft.RaftListener;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;

/**
 * Checks and times what the Raft node of a {@link TowlineBroker} delivers. It replaces the broker's
 * replay thread: each delivery yields the image that {@link SharedImages} has for its offset.
 */
final class TowlineObserver extends Observer {
  private final Simulation simulation;

  TowlineObserver(int replicaId, Simulation simulation, Runnable visibilityListener) {
    super(replicaId, visibilityListener);
    this.simulation = simulation;
  }

  /** Returns the listener of a new incarnation, whose Raft node must run on {@code raftThread}. */
  RaftListener createListener(Executor raftThread, MetadataListener imageListener) {
    return new Incarnation(raftThread, imageListener);
  }

  private final class Incarnation implements RaftListener {
    private final Executor raftThread;
    private final MetadataListener imageListener;
    private final ArrayDeque<Batch> unappliedBatches = new ArrayDeque<>();
    private long deliveredOffset;
    private long highWatermark;

    Incarnation(Executor raftThread, MetadataListener imageListener) {
      this.raftThread = raftThread;
      this.imageListener = imageListener;
    }

    @Override
    public void handleCommit(ByteBuffer batches, long highWatermark) {
      this.highWatermark = highWatermark;
      Batch batch = null;
      for (int position = batches.position(); position < batches.limit(); ) {
        int sizeBytes =
            SharedLog.LOG_OVERHEAD_BYTES + batches.getInt(position + SharedLog.LENGTH_POSITION);
        batch = simulation.log.internBatch(batches, position, sizeBytes, batch);
        if (batch.baseOffset != deliveredOffset) {
          simulation.checks.reportViolation(
              "Observer %d received %s, expected baseOffset=%d"
                  .formatted(replicaId, batch, deliveredOffset));
          return;
        }
        simulation.log.commitBatch(batch);
        deliveredOffset = batch.endOffset;
        position += sizeBytes;
        // A restarted broker first replays its local log.
        if (deliveredOffset > visibleOffset) {
          unappliedBatches.add(batch);
          logBytes.add(sizeBytes);
          simulation.deliveredBytes.add(sizeBytes);
        }
      }
      requestImage();
    }

    @Override
    public void handleSnapshotChunk(
        LogPosition snapshotId, ByteBuffer batches, boolean isFirst, boolean isLast) {
      snapshotBytes.add(batches.remaining());
      simulation.deliveredBytes.add(batches.remaining());
      if (isLast) {
        if (measured) {
          simulation.log.markRangeVisible(
              deliveredOffset, snapshotId.endOffset(), Batch.SHARED_SLOT_INDEX, System.nanoTime());
        }
        deliveredOffset = snapshotId.endOffset();
        requestImage();
      }
    }

    @Override
    public void handleCurrentSnapshot() {
      highWatermark = deliveredOffset;
      requestImage();
    }

    @Override
    public void handleLeaderChange(int leaderId, int epoch) {
      if (leaderId >= 0) {
        simulation.checks.recordLeader(leaderId, epoch);
      }
    }

    private void requestImage() {
      long offset = deliveredOffset;
      simulation.images.requestImage(
          offset, image -> raftThread.execute(() -> applyImage(offset, image)));
    }

    private void applyImage(long offset, MetadataImage image) {
      if (offset < visibleOffset) {
        return;
      }
      long nowNanos = System.nanoTime();
      while (!unappliedBatches.isEmpty() && unappliedBatches.getFirst().endOffset <= offset) {
        Batch batch = unappliedBatches.removeFirst();
        if (measured) {
          batch.markVisible(Batch.SHARED_SLOT_INDEX, nowNanos);
        }
      }
      publishVisibleOffset(offset, highWatermark, nowNanos);
      imageListener.handleUpdate(
          new MetadataUpdate(image, System.currentTimeMillis(), caughtUpNanos != 0));
    }
  }
}
