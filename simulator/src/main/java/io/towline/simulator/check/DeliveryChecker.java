package io.towline.simulator.check;

import io.towline.protocol.record.RecordBatch;
import io.towline.raft.LogPosition;
import io.towline.raft.RaftListener;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Checks that one process receives a gap-free prefix of the committed log, and passes it on. */
public final class DeliveryChecker implements RaftListener {
  private final QuorumChecker checker;
  private final int nodeId;
  private final RaftListener application;
  private long deliveredOffset;
  private int deliveredEpoch;
  private @Nullable LogPosition openSnapshotId;

  public DeliveryChecker(QuorumChecker checker, int nodeId, RaftListener application) {
    this.checker = checker;
    this.nodeId = nodeId;
    this.application = application;
  }

  public long getDeliveredOffset() {
    return deliveredOffset;
  }

  @Override
  public void handleCommit(ByteBuffer batches, long highWatermark) {
    for (RecordBatch batch : RecordBatch.split(batches)) {
      if (batch.baseOffset() != deliveredOffset) {
        throw new SafetyViolation(
            "Prefix: node %d expected offset %d and received %s"
                .formatted(nodeId, deliveredOffset, batch));
      }
      deliveredOffset = batch.endOffset();
      deliveredEpoch = batch.leaderEpoch();
      checker.checkCommitted(nodeId, Math.max(deliveredOffset, highWatermark));
      checker.getCommittedLog().checkBatch(nodeId, batch);
    }
    application.handleCommit(batches, highWatermark);
  }

  @Override
  public void handleSnapshotChunk(
      LogPosition snapshotId, ByteBuffer batches, boolean isFirst, boolean isLast) {
    if ((!isFirst && !snapshotId.equals(openSnapshotId))
        || snapshotId.endOffset() <= deliveredOffset) {
      throw new SafetyViolation(
          "Prefix: node %d at offset %d received a chunk of snapshot %s while loading %s"
              .formatted(nodeId, deliveredOffset, snapshotId, openSnapshotId));
    }
    checker.checkCommitted(nodeId, snapshotId.endOffset());
    openSnapshotId = isLast ? null : snapshotId;
    if (isLast) {
      deliveredOffset = snapshotId.endOffset();
      deliveredEpoch = snapshotId.epoch();
    }
    application.handleSnapshotChunk(snapshotId, batches, isFirst, isLast);
  }

  @Override
  public void handleCurrentSnapshot() {
    application.handleCurrentSnapshot();
  }

  @Override
  public void handleLeaderChange(int leaderId, int epoch) {
    if (leaderId == nodeId && deliveredEpoch != epoch) {
      throw new SafetyViolation(
          "Prefix: node %d was told to lead epoch %d at a record of epoch %d"
              .formatted(nodeId, epoch, deliveredEpoch));
    }
    application.handleLeaderChange(leaderId, epoch);
  }

  @Override
  public long getQueuedBytes() {
    return application.getQueuedBytes();
  }
}
