package io.towline.server.inspect;

import io.towline.metadata.Features;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.log.BatchReplay;
import io.towline.protocol.record.RecordBatch;
import io.towline.raft.LogPosition;
import io.towline.raft.RaftListener;
import io.towline.server.client.QuorumClient;
import io.towline.server.client.RemoteLogReader;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Replays whole snapshots and log batches into an image, for a tool. */
public final class ImageReader implements RaftListener {
  private MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
  private long maxEndOffset = Long.MAX_VALUE;

  /** Returns the committed metadata of a running quorum. */
  public static MetadataImage readRemote(QuorumClient quorum) throws IOException {
    return readRemote(quorum, Long.MAX_VALUE);
  }

  /**
   * Like {@link #readRemote(QuorumClient)}, but stops at {@code maxEndOffset} or a later snapshot.
   */
  static MetadataImage readRemote(QuorumClient quorum, long maxEndOffset) throws IOException {
    var reader = new ImageReader();
    reader.maxEndOffset = maxEndOffset;
    new RemoteLogReader(quorum, reader).readToHighWatermark();
    return reader.getImage();
  }

  Features getFeatures() {
    return builder.features();
  }

  MetadataImage getImage() {
    return builder.build().getStableImage();
  }

  @Override
  public void handleCommit(ByteBuffer batches, long highWatermark) {
    RecordBatch.split(batches).stream()
        .filter(batch -> batch.endOffset() <= maxEndOffset)
        .forEach(batch -> BatchReplay.replayLogBatch(builder, batch));
  }

  @Override
  public void handleSnapshotChunk(
      LogPosition snapshotId, ByteBuffer batches, boolean isFirst, boolean isLast) {
    if (isFirst) {
      builder = MetadataImage.EMPTY.toBuilder();
    }
    BatchReplay.replaySnapshotBatches(builder, batches, snapshotId.endOffset());
  }

  @Override
  public void handleLeaderChange(int leaderId, int epoch) {}
}
