package io.towline.server.inspect;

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

  /** Returns the committed metadata of a running quorum. */
  public static MetadataImage readRemote(QuorumClient quorum) throws IOException {
    var reader = new ImageReader();
    new RemoteLogReader(quorum, reader).readToHighWatermark();
    return reader.getImage();
  }

  MetadataImage getImage() {
    return builder.build().getStableImage();
  }

  @Override
  public void handleCommit(ByteBuffer batches, long highWatermark) {
    RecordBatch.split(batches).forEach(batch -> BatchReplay.replayLogBatch(builder, batch));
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
