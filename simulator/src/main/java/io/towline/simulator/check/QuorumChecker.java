package io.towline.simulator.check;

import io.towline.protocol.record.RecordBatch;
import io.towline.raft.LogPosition;
import io.towline.raft.core.io.StoredState;
import io.towline.raft.core.io.WitnessCheck;
import io.towline.raft.core.model.LogView;
import io.towline.raft.core.model.QuorumView;
import io.towline.raft.core.model.RecoveryPhase;
import io.towline.raft.core.model.RoleName;
import io.towline.raft.core.model.Witness;
import io.towline.simulator.engine.Scheduler;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks durability and leadership against what the disks have synced and the replicas publish. */
public final class QuorumChecker {
  private record NodeEpoch(int nodeId, int epoch) {}

  private final Scheduler scheduler;
  private final CommittedLog committedLog = new CommittedLog();
  private final Map<Integer, Integer> leaderIds = new HashMap<>();
  private final Map<NodeEpoch, Integer> grantedIds = new HashMap<>();

  /** The highest log end of each epoch that each node's disk has ever synced. */
  private final Map<NodeEpoch, Long> syncedOffsets = new HashMap<>();

  private final Set<Integer> faultedDiskIds = new HashSet<>();

  /** The nodes that have recovered since they last started without a log and a witness. */
  private final Set<Integer> recoveredIds = new HashSet<>();

  private LogPosition commitPoint = LogPosition.ORIGIN;
  private int latestLeaderEpoch;

  public QuorumChecker(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public CommittedLog getCommittedLog() {
    return committedLog;
  }

  /** Returns the highest high watermark of any leader. */
  public long getCommitOffset() {
    return commitPoint.endOffset();
  }

  /** Returns whether the node has synced a record of the epoch of the latest commit. */
  public boolean hasSyncedCommittedRecord(int nodeId) {
    return syncedOffsets.getOrDefault(new NodeEpoch(nodeId, commitPoint.epoch()), 0L) > 0;
  }

  /** Returns whether {@code log} holds every committed record. */
  public boolean holdsCommitPoint(LogView log) {
    long offset = commitPoint.endOffset();
    return offset <= log.endOffset()
        && (offset < log.startOffset() || log.getPositionAt(offset).equals(commitPoint));
  }

  public int getLatestLeaderEpoch() {
    return latestLeaderEpoch;
  }

  public void recordSync(int nodeId, LogPosition logEnd) {
    syncedOffsets.merge(new NodeEpoch(nodeId, logEnd.epoch()), logEnd.endOffset(), Math::max);
  }

  /** Checks one vote per epoch. A node that loses its disk may repeat one that has expired. */
  public void checkVote(int voterId, int epoch, int candidateId) {
    Integer previousId = grantedIds.put(new NodeEpoch(voterId, epoch), candidateId);
    if (previousId != null && previousId != candidateId) {
      throw new SafetyViolation(
          "One leader: node %d voted for %d and %d in epoch %d"
              .formatted(voterId, previousId, candidateId, epoch));
    }
  }

  /** Checks that crashes alone never look like damage, which can make a quorum need an operator. */
  public void checkStoredState(int nodeId, StoredState stored) {
    if (stored.witness() == null && stored.log().endOffset() == 0) {
      recoveredIds.remove(nodeId);
    }
    // A new directory is marked INCOMPLETE until it has recovered, but is never behind its witness.
    StoredState checked = recoveredIds.contains(nodeId) ? stored : clearWitnessStatus(stored);
    if (!hasHadDiskFault(nodeId)
        && WitnessCheck.getRecoveryStatus(checked) == Witness.Status.INCOMPLETE) {
      throw new IllegalStateException(
          "Recovery: node %d has had no disk fault, but %s"
              .formatted(nodeId, WitnessCheck.findRecoveryReason(stored)));
    }
  }

  private static StoredState clearWitnessStatus(StoredState stored) {
    Witness witness = stored.witness();
    return new StoredState(
        stored.election(),
        stored.log(),
        stored.snapshotControlBatches(),
        stored.logControlBatches(),
        stored.committedOffset(),
        stored.ownAdditionOffset(),
        stored.isTrusted(),
        stored.committedVoters(),
        stored.generations(),
        witness == null ? null : witness.withStatus(Witness.Status.UNVERIFIED));
  }

  public boolean hasHadDiskFault(int nodeId) {
    return faultedDiskIds.contains(nodeId);
  }

  public void recordDiskLoss(int nodeId) {
    faultedDiskIds.add(nodeId);
    grantedIds.keySet().removeIf(key -> key.nodeId == nodeId);
  }

  /** Checks that an observer was sent no record beyond the commit point. */
  public void checkObserverRecords(int observerId, ByteBuffer records) {
    List<RecordBatch> batches = RecordBatch.split(records);
    if (!batches.isEmpty()) {
      checkCommitted(observerId, batches.getLast().endOffset());
    }
  }

  /** Checks a published view; {@code previous} is the same process's last one, if any. */
  public void checkView(int nodeId, @Nullable QuorumView previous, QuorumView view) {
    if (previous != null && view.epoch() < previous.epoch()) {
      throw new SafetyViolation(
          "One leader: node %d went from epoch %d to %d"
              .formatted(nodeId, previous.epoch(), view.epoch()));
    }
    if (view.recoveryPhase() == RecoveryPhase.CURRENT && view.recoveryStatus() == null) {
      recoveredIds.add(nodeId);
    }
    // A leader that commits its own removal or handover resigns in the same step.
    boolean wasLeader =
        previous != null && previous.role() == RoleName.LEADER && previous.epoch() == view.epoch();
    if (view.role() == RoleName.LEADER && !wasLeader) {
      checkNewLeader(nodeId, view);
    }
    if ((wasLeader || view.role() == RoleName.LEADER) && view.highWatermark() > getCommitOffset()) {
      checkCommit(nodeId, view);
    }
    checkCommitted(nodeId, view.highWatermark());
  }

  void checkCommitted(int nodeId, long offset) {
    if (offset > getCommitOffset()) {
      throw new SafetyViolation(
          "Prefix: node %d reached offset %d, past the commit point %s"
              .formatted(nodeId, offset, commitPoint));
    }
  }

  private void checkNewLeader(int nodeId, QuorumView view) {
    scheduler.countEvent("leader elected");
    Integer previousId = leaderIds.put(view.epoch(), nodeId);
    if (previousId != null) {
      throw new SafetyViolation(
          "One leader: nodes %d and %d both became leader of epoch %d"
              .formatted(previousId, nodeId, view.epoch()));
    }
    latestLeaderEpoch = Math.max(latestLeaderEpoch, view.epoch());
    if (view.epoch() > commitPoint.epoch()) {
      checkHoldsCommitPoint(nodeId, view);
    }
  }

  private void checkHoldsCommitPoint(int nodeId, QuorumView view) {
    LogView log = view.log();
    if (!holdsCommitPoint(log)) {
      throw new SafetyViolation(
          "Durable: leader %d of epoch %d, whose log ends at %s, lacks the committed %s"
              .formatted(nodeId, view.epoch(), log.end(), commitPoint));
    }
  }

  private void checkCommit(int nodeId, QuorumView view) {
    checkHoldsCommitPoint(nodeId, view);
    LogPosition committed = view.log().getPositionAt(view.highWatermark());
    long durableCount =
        view.voterSet().voters().stream()
            .map(voter -> new NodeEpoch(voter.nodeId(), view.epoch()))
            .filter(key -> syncedOffsets.getOrDefault(key, -1L) >= committed.endOffset())
            .count();
    // Only a record of the leader's own epoch on a majority makes every later leader hold it.
    if (committed.epoch() != view.epoch() || 2 * durableCount <= view.voterSet().size()) {
      throw new SafetyViolation(
          "Durable: leader %d of epoch %d committed %s, which %d of %d voters have synced"
              .formatted(nodeId, view.epoch(), committed, durableCount, view.voterSet().size()));
    }
    commitPoint = committed;
  }
}
