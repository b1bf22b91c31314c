package io.towline.raft.core.io;

import io.towline.raft.LogPosition;
import io.towline.raft.core.model.CommittedVoters;
import io.towline.raft.core.model.ElectionState;
import io.towline.raft.core.model.LogMark;
import io.towline.raft.core.model.VoterSet;
import io.towline.raft.core.model.Witness;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;

/** The files of one replica. Calls block; {@link DiskWorker} makes them from one thread. */
public interface RaftStore {
  /** Replaces {@code quorum-state} atomically and durably. */
  void writeElection(ElectionState election, short kraftVersion, VoterSet voterSet)
      throws IOException;

  /** Writes whole, validated batches at the end of the log, without changing the buffer. */
  void append(ByteBuffer batches) throws IOException;

  /** Removes the records from {@code endOffset} on, durably. */
  void truncate(long endOffset) throws IOException;

  /**
   * Durably copies the segments and snapshots that have records from {@code fromOffset} on, before
   * the leader of {@code epoch} replaces them, and logs an error.
   */
  void copyLog(long fromOffset, int epoch) throws IOException;

  /** Makes every append durable. */
  void syncLog() throws IOException;

  /**
   * Returns whole batches from the one that contains {@code fromOffset} up to {@code toOffset}: at
   * least one, and more while they fit {@code maxBytes}. Empty if {@code fromOffset} was deleted.
   */
  ByteBuffer readLog(long fromOffset, long toOffset, int maxBytes) throws IOException;

  /** Returns up to {@code maxBytes} of a snapshot; empty if the snapshot was deleted. */
  ByteBuffer readSnapshot(LogPosition id, long position, int maxBytes) throws IOException;

  /** Writes part of a download. Position 0 discards any earlier incomplete download. */
  void writeSnapshotChunk(LogPosition id, long position, ByteBuffer bytes) throws IOException;

  /**
   * Makes the download a durable snapshot, deletes older snapshots and the whole log, and restarts
   * the log at the snapshot's end offset.
   */
  void installSnapshot(LogPosition id) throws IOException;

  /**
   * Deletes the snapshots and segments that exceed the retention limits.
   *
   * @return the log start offset: unchanged, or the end offset of the earliest remaining snapshot
   */
  long applyRetention(long wallClockMs) throws IOException;

  /** Durably replaces the position of {@code mark}. */
  void writeMark(LogMark mark, LogPosition position) throws IOException;

  /** Durably replaces the committed voters. */
  void writeCommittedVoters(CommittedVoters voters) throws IOException;

  /** Durably replaces the generations, by node id. */
  void writeGenerations(Map<Integer, Long> generations) throws IOException;

  /** Replaces the witness, as durably as its location allows. */
  void writeWitness(Witness witness) throws IOException;
}
