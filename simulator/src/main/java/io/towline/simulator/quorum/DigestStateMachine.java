package io.towline.simulator.quorum;

import static java.util.Objects.requireNonNull;

import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.protocol.record.RecordCursor;
import io.towline.raft.LogPosition;
import io.towline.raft.RaftListener;
import io.towline.simulator.check.CommittedLog;
import io.towline.simulator.check.SafetyViolation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A state machine whose state is a digest of the log. It numbers its appends within each epoch,
 * checks that they commit in order, and checks every snapshot against the committed history.
 */
public final class DigestStateMachine implements RaftListener {
  private static final int PADDING_BATCH_COUNT = 2;

  private final ReplicaHost host;
  private final int nodeId;
  private final RandomGenerator random;
  private long digest;
  private LogPosition position = LogPosition.ORIGIN;
  private long committedSequence;
  private @Nullable ByteBuffer loadingState;
  private int leaderEpoch = -1;
  private long appendedSequence;

  public DigestStateMachine(ReplicaHost host) {
    this.host = host;
    nodeId = host.getNode().getId();
    random = host.getCluster().getScheduler().getRandom();
  }

  /** Returns the state machine of a host that runs one. */
  public static DigestStateMachine get(ReplicaHost host) {
    return (DigestStateMachine) host.getApplication();
  }

  public boolean isLeading() {
    return leaderEpoch >= 0;
  }

  /** Appends one batch if the node believes that it leads. */
  public void appendBatch(int recordCount) {
    if (isLeading()) {
      var builder = new RecordBatchBuilder();
      ByteBuffer value = ByteBuffer.allocate(Long.BYTES).putLong(0, ++appendedSequence);
      for (int index = 0; index < recordCount; index++) {
        builder.append(0, null, value);
      }
      host.append(leaderEpoch, builder.build(0, 0));
    }
  }

  /** Writes a snapshot with random padding: equal ids must not imply equal bytes. */
  public void writeSnapshot() {
    var batches = new ArrayList<ByteBuffer>();
    ByteBuffer state =
        ByteBuffer.allocate(2 * Long.BYTES).putLong(digest).putLong(committedSequence);
    batches.add(new RecordBatchBuilder().append(0, null, state.flip()).build(0, 0));
    for (int index = 0; index < PADDING_BATCH_COUNT; index++) {
      ByteBuffer padding = ByteBuffer.allocate(random.nextInt(1, 100));
      batches.add(new RecordBatchBuilder().append(0, null, padding).build(0, 0));
    }
    host.writeSnapshot(position, 0, batches.iterator());
  }

  @Override
  public void handleSnapshotRequest() {
    writeSnapshot();
  }

  @Override
  public void handleCommit(ByteBuffer batches, long highWatermark) {
    for (RecordBatch batch : RecordBatch.split(batches)) {
      if (batch.leaderEpoch() != position.epoch()) {
        committedSequence = 0;
      }
      if (!batch.isControl()) {
        long sequence = readFirstValue(batch).getLong();
        if (sequence != ++committedSequence) {
          throw new SafetyViolation(
              "Durable: append %d of epoch %d committed in place of append %d"
                  .formatted(sequence, batch.leaderEpoch(), committedSequence));
        }
      }
      digest = CommittedLog.extendDigest(digest, batch);
      position = new LogPosition(batch.endOffset(), batch.leaderEpoch());
    }
  }

  @Override
  public void handleSnapshotChunk(
      LogPosition snapshotId, ByteBuffer batches, boolean isFirst, boolean isLast) {
    if (isFirst) {
      loadingState = null;
    }
    for (RecordBatch batch : RecordBatch.split(batches)) {
      if (!batch.isControl() && loadingState == null) {
        loadingState = readFirstValue(batch);
      }
    }
    if (isLast) {
      ByteBuffer state = requireNonNull(loadingState, "the snapshot has no state");
      digest = state.getLong();
      committedSequence = state.getLong();
      position = snapshotId;
      host.getCluster()
          .getChecker()
          .getCommittedLog()
          .checkDigest(nodeId, snapshotId.endOffset(), digest);
    }
  }

  @Override
  public void handleLeaderChange(int leaderId, int epoch) {
    leaderEpoch = leaderId == nodeId ? epoch : -1;
    appendedSequence = 0;
  }

  private static ByteBuffer readFirstValue(RecordBatch batch) {
    RecordCursor cursor = batch.openCursor();
    cursor.next();
    return cursor.requireValue();
  }
}
