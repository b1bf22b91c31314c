package io.towline.broker.partition;

import io.towline.metadata.Partition;
import io.towline.storage.log.PartitionLog;
import java.util.ArrayList;
import java.util.List;

/**
 * What both roles of a replica share, and what outlasts them. Changes need the replica's lock, and
 * so do reads of the fields that are not volatile.
 */
public final class ReplicaState {
  private final LocalBroker broker;
  private final PartitionId id;
  private final List<ReplicaWatcher> watchers = new ArrayList<>(0);
  private volatile ReplicaLog log;
  private volatile TopicPolicy policy;
  private volatile int leaderEpoch = -1;
  private volatile boolean isAtMinIsr;
  private DurableStartOffset durableStart;
  private int minIsrCap;

  /**
   * The end of this process's latest {@code acks=1} acknowledgement, in any leader epoch. It starts
   * at the end of the log, any of which an earlier process may have acknowledged.
   */
  private long backlogEndOffset;

  ReplicaState(LocalBroker broker, ReplicaLog log, TopicPolicy policy) {
    this.broker = broker;
    this.log = log;
    this.policy = policy;
    id = new PartitionId(getLog().getTopicId(), getLog().getPartition());
    backlogEndOffset = getLog().getEndOffset();
    durableStart = new DurableStartOffset(getLog(), getLog().getLogStartOffset());
  }

  public PartitionId getId() {
    return id;
  }

  public String getTopic() {
    return getLog().getTopic();
  }

  public PartitionLog getLog() {
    return log.get();
  }

  public ReplicaLog getReplicaLog() {
    return log;
  }

  void setReplicaLog(ReplicaLog copy) {
    log = copy;
    durableStart = new DurableStartOffset(getLog(), durableStart.getOffset());
  }

  public TopicPolicy getPolicy() {
    return policy;
  }

  void setPolicy(TopicPolicy newPolicy) {
    policy = newPolicy;
    getLog().setPolicy(newPolicy.logPolicy());
  }

  public int getLeaderEpoch() {
    return leaderEpoch;
  }

  void applyMetadata(Partition partition) {
    minIsrCap = partition.getLeaderMinIsr(Integer.MAX_VALUE);
    leaderEpoch = partition.leaderEpoch();
  }

  public long getDurableStartOffset() {
    return durableStart.getOffset();
  }

  public long getDurableLocalStartOffset() {
    return durableStart.getLocalOffset();
  }

  long getBacklogEndOffset() {
    return Math.min(backlogEndOffset, getLog().getEndOffset());
  }

  public void recordBacklogEnd(long endOffset) {
    backlogEndOffset = endOffset;
  }

  /** Whether acknowledgements wait until the followers have received the high watermark. */
  public boolean isAtMinIsr() {
    return isAtMinIsr;
  }

  public void setAtMinIsr(boolean value) {
    isAtMinIsr = value;
  }

  public int getMinIsrSize() {
    return Math.min(policy.minInSyncReplicas(), minIsrCap);
  }

  public void notifyWatchers(ReplicaWatcher.Change change) {
    for (ReplicaWatcher watcher : watchers) {
      watcher.handleChange(change);
    }
  }

  /** Whether a new high watermark ends the followers' polls even without records. */
  public boolean isHighWatermarkUrgent() {
    return isAtMinIsr || broker.getFollowerReads().isEnabled();
  }

  void addWatcher(ReplicaWatcher watcher) {
    watchers.add(watcher);
  }

  void removeWatcher(ReplicaWatcher watcher) {
    watchers.remove(watcher);
  }

  @Override
  public String toString() {
    return log.toString();
  }
}
