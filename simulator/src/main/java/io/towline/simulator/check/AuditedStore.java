package io.towline.simulator.check;

import io.towline.protocol.record.RecordBatch;
import io.towline.raft.LogPosition;
import io.towline.raft.core.io.RaftStore;
import io.towline.raft.core.model.CommittedVoters;
import io.towline.raft.core.model.ElectionState;
import io.towline.raft.core.model.LogMark;
import io.towline.raft.core.model.VoterSet;
import io.towline.raft.core.model.Witness;
import io.towline.simulator.engine.Machine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;

/** Tells the checker what a store has made durable, independently of the core's own accounting. */
public final class AuditedStore implements RaftStore {
  private final RaftStore store;
  private final QuorumChecker checker;
  private final Machine machine;
  private LogPosition writtenEnd;
  private boolean isNextSyncLost;

  public AuditedStore(RaftStore store, LogPosition logEnd, QuorumChecker checker, Machine machine) {
    this.store = store;
    this.checker = checker;
    this.machine = machine;
    writtenEnd = logEnd;
    checker.recordSync(machine.getId(), logEnd);
  }

  /** Makes the disk acknowledge the next sync of the log without storing it. */
  public void loseNextSync() {
    isNextSyncLost = true;
  }

  @Override
  public void writeElection(ElectionState election, short kraftVersion, VoterSet voterSet)
      throws IOException {
    store.writeElection(election, kraftVersion, voterSet);
  }

  @Override
  public void append(ByteBuffer batches) throws IOException {
    store.append(batches);
    RecordBatch last = RecordBatch.split(batches).getLast();
    writtenEnd = new LogPosition(last.endOffset(), last.leaderEpoch());
  }

  @Override
  public void truncate(long endOffset) throws IOException {
    machine.getScheduler().countEvent("log truncated");
    writtenEnd = LogPosition.ORIGIN;
    store.truncate(endOffset);
  }

  @Override
  public void copyLog(long fromOffset, int epoch) throws IOException {
    store.copyLog(fromOffset, epoch);
  }

  @Override
  public void syncLog() throws IOException {
    if (isNextSyncLost) {
      isNextSyncLost = false;
      machine.getDisk().loseNextSync();
    }
    store.syncLog();
    checker.recordSync(machine.getId(), writtenEnd);
  }

  @Override
  public ByteBuffer readLog(long fromOffset, long toOffset, int maxBytes) throws IOException {
    return store.readLog(fromOffset, toOffset, maxBytes);
  }

  @Override
  public ByteBuffer readSnapshot(LogPosition id, long position, int maxBytes) throws IOException {
    return store.readSnapshot(id, position, maxBytes);
  }

  @Override
  public void writeSnapshotChunk(LogPosition id, long position, ByteBuffer bytes)
      throws IOException {
    store.writeSnapshotChunk(id, position, bytes);
  }

  @Override
  public void installSnapshot(LogPosition id) throws IOException {
    machine.getScheduler().countEvent("snapshot installed");
    store.installSnapshot(id);
    writtenEnd = id;
    checker.recordSync(machine.getId(), id);
  }

  @Override
  public long applyRetention(long wallClockMs) throws IOException {
    return store.applyRetention(wallClockMs);
  }

  @Override
  public void writeMark(LogMark mark, LogPosition position) throws IOException {
    store.writeMark(mark, position);
  }

  @Override
  public void writeCommittedVoters(CommittedVoters voters) throws IOException {
    store.writeCommittedVoters(voters);
  }

  @Override
  public void writeGenerations(Map<Integer, Long> generations) throws IOException {
    store.writeGenerations(generations);
  }

  @Override
  public void writeWitness(Witness witness) throws IOException {
    store.writeWitness(witness);
  }
}
