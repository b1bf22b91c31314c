package io.towline.raft.core.fetch;

import static java.util.Objects.requireNonNull;

import io.towline.protocol.MalformedInputException;
import io.towline.protocol.message.quorum.FetchSnapshotRequest;
import io.towline.protocol.message.quorum.FetchSnapshotResponse;
import io.towline.protocol.message.quorum.SnapshotId;
import io.towline.raft.LogPosition;
import io.towline.raft.core.io.DiskTask;
import io.towline.raft.core.log.CommitDelivery;
import io.towline.raft.core.log.ForcedRecord;
import io.towline.raft.core.log.SnapshotAssembler;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.model.SnapshotFile;
import io.towline.raft.core.state.ReplicaContext;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Receives one snapshot at a time, and streams it to the disk and the listener together. */
public final class SnapshotDownload {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotDownload.class);

  private final ReplicaContext context;
  private final CommitDelivery delivery;
  private @Nullable SnapshotAssembler assembler;
  private long unwrittenBytes;

  public SnapshotDownload(ReplicaContext context, CommitDelivery delivery) {
    this.context = context;
    this.delivery = delivery;
  }

  public boolean isActive() {
    return assembler != null;
  }

  long getUnwrittenBytes() {
    return unwrittenBytes;
  }

  /** Starts to download {@code id}, unless it is not ahead of the local log. */
  public boolean beginDownload(LogPosition id) {
    if (id.compareTo(context.log().getEnd()) <= 0
        || !context.log().checkTruncation(id.endOffset(), id)) {
      return false;
    }
    // The state machine would take the difference between two histories for changes, and delete
    // replicas.
    if (context.log().getHighWatermark() >= 0
        && id.epoch() - context.log().getEnd().epoch() >= ForcedRecord.MIN_EPOCH_INCREMENT) {
      throw new RestartRequiredException(
          "Cannot replace the log that ends at %s with snapshot %s while running: towline quorum recover may have discarded applied records. Start this node again."
              .formatted(context.log().getEnd(), id));
    }
    LOG.info("Downloading snapshot {}: the local log ends at {}", id, context.log().getEnd());
    assembler = new SnapshotAssembler(id);
    return true;
  }

  public void abortDownload() {
    assembler = null;
    delivery.abandonDownload();
  }

  public FetchSnapshotRequest buildRequest(ReplicaKey sender, int epoch) {
    SnapshotAssembler active = requireNonNull(assembler);
    return context
        .requests()
        .buildFetchSnapshot(sender, epoch, active.getId(), active.getPosition());
  }

  /** Stores a chunk and installs the snapshot after the last. An invalid one ends the download. */
  public boolean addChunk(FetchSnapshotResponse.Partition partition) {
    SnapshotAssembler active = requireNonNull(assembler);
    LogPosition id = active.getId();
    long position = active.getPosition();
    ByteBuffer chunk = partition.unalignedRecords().toBuffer();
    int sizeBytes = chunk.remaining();
    boolean isLast = position + sizeBytes == partition.size();
    ByteBuffer batches;
    try {
      ensureExpected(partition, id, position);
      batches = active.addChunk(chunk, isLast);
    } catch (MalformedInputException e) {
      LOG.warn("Abandoning the download of snapshot {}: {}", id, e.getMessage());
      abortDownload();
      return false;
    }
    unwrittenBytes += sizeBytes;
    context
        .disk()
        .write(
            new DiskTask.WriteSnapshotChunk(id, position, chunk),
            () -> unwrittenBytes -= sizeBytes);
    if (isLast) {
      assembler = null;
      context
          .log()
          .installSnapshot(new SnapshotFile(id, partition.size()), active.getControlBatches());
    }
    delivery.deliverDownload(id, batches, position == 0, isLast);
    return true;
  }

  private static void ensureExpected(
      FetchSnapshotResponse.Partition partition, LogPosition id, long position) {
    int sizeBytes = partition.unalignedRecords().sizeBytes();
    if (!partition.snapshotId().equals(new SnapshotId(id.endOffset(), id.epoch()))
        || partition.position() != position
        || sizeBytes == 0
        || position + sizeBytes > partition.size()) {
      throw new MalformedInputException(
          "expected position %d, received %d bytes at position %d of %s with size %d"
              .formatted(
                  position,
                  sizeBytes,
                  partition.position(),
                  partition.snapshotId(),
                  partition.size()));
    }
  }
}
