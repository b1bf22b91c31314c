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
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Replays whole snapshots and log batches into an image, for a tool. */
public final class ImageReader implements RaftListener {
  private MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
  private Predicate<LogPosition> batchFilter = _ -> true;
  private Consumer<Features> featureListener = _ -> {};
  private LogPosition position = LogPosition.ORIGIN;

  /** Returns the committed metadata of a running quorum. */
  public static MetadataImage readRemote(QuorumClient quorum) throws IOException {
    return readRemotePrefix(quorum, _ -> true).getImage();
  }

  /**
   * Reads the quorum's snapshot, if its log requires one, and the batches whose end {@code
   * isInPrefix} accepts.
   */
  static ImageReader readRemotePrefix(QuorumClient quorum, Predicate<LogPosition> isInPrefix)
      throws IOException {
    var reader = new ImageReader();
    reader.batchFilter = isInPrefix;
    new RemoteLogReader(quorum, reader).readToHighWatermark();
    return reader;
  }

  /** Returns the end of the last snapshot or batch that was replayed. */
  LogPosition getPosition() {
    return position;
  }

  /**
   * {@code listener} gets the current feature levels, and those after each later snapshot chunk or
   * batch.
   */
  void setFeatureListener(Consumer<Features> listener) {
    featureListener = listener;
    listener.accept(builder.features());
  }

  MetadataImage getImage() {
    return builder.build().getStableImage();
  }

  @Override
  public void handleCommit(ByteBuffer batches, long highWatermark) {
    for (RecordBatch batch : RecordBatch.split(batches)) {
      var end = new LogPosition(batch.endOffset(), batch.leaderEpoch());
      if (batchFilter.test(end)) {
        BatchReplay.replayLogBatch(builder, batch);
        position = end;
        featureListener.accept(builder.features());
      }
    }
  }

  @Override
  public void handleSnapshotChunk(
      LogPosition snapshotId, ByteBuffer batches, boolean isFirst, boolean isLast) {
    if (isFirst) {
      builder = MetadataImage.EMPTY.toBuilder();
    }
    BatchReplay.replaySnapshotBatches(builder, batches, snapshotId.endOffset());
    position = snapshotId;
    featureListener.accept(builder.features());
  }

  @Override
  public void handleLeaderChange(int leaderId, int epoch) {}
}
