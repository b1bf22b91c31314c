package io.towline.bench.quorum;

import io.towline.metadata.MetadataImage;
import io.towline.node.follower.MetadataListener;
import io.towline.node.follower.MetadataUpdate;
import io.towline.raft.LogPosition;
import io.towline.raft.RaftListener;
import java.nio.ByteBuffer;
import java.util.concurrent.Executor;

/**
 * Checks and reports what the Raft node of a {@link HostedBroker} delivers. It replaces the
 * broker's replay thread: each delivery yields the image that {@link SharedImages} has for its
 * offset.
 */
final class CommitChecker {
  private final int brokerId;
  private final BrokerHost.Context context;
  private volatile long visibleOffset;

  CommitChecker(int brokerId, BrokerHost.Context context) {
    this.brokerId = brokerId;
    this.context = context;
  }

  long getVisibleOffset() {
    return visibleOffset;
  }

  /** Returns the listener of a new incarnation, whose Raft node must run on {@code raftThread}. */
  RaftListener createListener(Executor raftThread, MetadataListener imageListener) {
    return new Incarnation(raftThread, imageListener);
  }

  private final class Incarnation implements RaftListener {
    private final Executor raftThread;
    private final MetadataListener imageListener;
    private long deliveredOffset;
    private long highWatermark;
    private long logBytes;
    private long snapshotBytes;
    private boolean isCaughtUp;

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
        batch = context.log().internBatch(batches, position, sizeBytes, batch);
        if (batch.baseOffset != deliveredOffset) {
          context
              .checks()
              .reportViolation(
                  "Observer %d received %s, expected baseOffset=%d"
                      .formatted(brokerId, batch, deliveredOffset));
          return;
        }
        context.log().commitBatch(batch);
        deliveredOffset = batch.endOffset;
        position += sizeBytes;
        // A restarted broker first replays its local log.
        if (deliveredOffset > visibleOffset) {
          logBytes += sizeBytes;
        }
      }
      requestImage();
    }

    @Override
    public void handleSnapshotChunk(
        LogPosition snapshotId, ByteBuffer batches, boolean isFirst, boolean isLast) {
      snapshotBytes += batches.remaining();
      if (isLast) {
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
        context.events().accept(new HostEvent.LeaderSeen(leaderId, epoch));
      }
    }

    private void requestImage() {
      long offset = deliveredOffset;
      context
          .images()
          .requestImage(offset, image -> raftThread.execute(() -> applyImage(offset, image)));
    }

    private void applyImage(long offset, MetadataImage image) {
      if (offset < visibleOffset) {
        return;
      }
      visibleOffset = offset;
      isCaughtUp |= highWatermark > 0 && offset >= highWatermark;
      context
          .events()
          .accept(
              new HostEvent.Applied(
                  brokerId, offset, highWatermark, System.nanoTime(), logBytes, snapshotBytes));
      logBytes = 0;
      snapshotBytes = 0;
      imageListener.handleUpdate(new MetadataUpdate(image, System.currentTimeMillis(), isCaughtUp));
    }
  }
}
