package io.towline.raft.core.io;

import io.towline.raft.LogPosition;
import io.towline.raft.core.model.CommittedVoters;
import io.towline.raft.core.model.ElectionState;
import io.towline.raft.core.model.LogMark;
import io.towline.raft.core.model.VoterSet;
import io.towline.raft.core.model.Witness;
import java.nio.ByteBuffer;
import java.util.Map;

/** One step of disk work. Tasks run in the order of submission. */
public sealed interface DiskTask {
  record WriteElection(ElectionState election, short kraftVersion, VoterSet voterSet)
      implements DiskTask {}

  /** Appends {@code batches}, after which the log ends at {@code logEnd}. */
  record Append(ByteBuffer batches, LogPosition logEnd) implements DiskTask {}

  record Truncate(LogPosition logEnd) implements DiskTask {}

  /** See {@link RaftStore#copyLog}. */
  record CopyLog(long fromOffset, int epoch) implements DiskTask {}

  record WriteSnapshotChunk(LogPosition id, long position, ByteBuffer bytes) implements DiskTask {}

  record InstallSnapshot(LogPosition id) implements DiskTask {}

  /** Syncs the log, and stores {@code position} as {@code mark}. */
  record WriteMark(LogMark mark, LogPosition position) implements DiskTask {}

  /** Syncs the log, and stores {@code voters}. */
  record WriteCommittedVoters(CommittedVoters voters) implements DiskTask {}

  /** Replaces the generations, by node id. */
  record WriteGenerations(Map<Integer, Long> generations) implements DiskTask {}

  record SetWitnessStatus(Witness.Status status) implements DiskTask {}

  record ReadLog(long fromOffset, long toOffset, int maxBytes) implements DiskTask {}

  record ReadSnapshot(LogPosition id, long position, int maxBytes) implements DiskTask {}

  record ApplyRetention(long wallClockMs) implements DiskTask {}
}
