package io.towline.controller;

import io.towline.protocol.record.RecordBatch;
import io.towline.raft.LogPosition;
import io.towline.raft.ReplicatedLog;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Iterator;

/** A log in memory whose batches commit when a test says so. */
public class ManualLog implements ReplicatedLog {
  final ArrayDeque<ByteBuffer> uncommittedBatches = new ArrayDeque<>();
  private long observerOffset = Long.MAX_VALUE;
  private int observerCount = 200;
  private int replyIntervalMicros;

  public int getReplyIntervalMicros() {
    return replyIntervalMicros;
  }

  @Override
  public void setObserverReplyInterval(int intervalMicros) {
    replyIntervalMicros = intervalMicros;
  }

  public int getUncommittedBatchCount() {
    return uncommittedBatches.size();
  }

  public void setObserverCount(int count) {
    observerCount = count;
  }

  public void setObserverOffset(long offset) {
    observerOffset = offset;
  }

  @Override
  public void append(int epoch, ByteBuffer batch) {
    RecordBatch.wrap(batch).setLeaderEpoch(epoch);
    uncommittedBatches.add(batch);
  }

  @Override
  public void resign(int epoch) {
    throw new AssertionError("Unexpected resignation of epoch " + epoch);
  }

  @Override
  public long[] getObserverOffsets() {
    var offsets = new long[observerCount];
    Arrays.fill(offsets, observerOffset);
    return offsets;
  }

  @Override
  public void writeSnapshot(
      LogPosition snapshotId, long lastTimestampMs, Iterator<ByteBuffer> dataBatches) {
    throw new AssertionError("Unexpected snapshot " + snapshotId);
  }

  public RecordBatch getLastUncommittedBatch() {
    return RecordBatch.wrap(uncommittedBatches.getLast());
  }

  public int getUncommittedBytes() {
    return uncommittedBatches.stream().mapToInt(ByteBuffer::remaining).sum();
  }
}
