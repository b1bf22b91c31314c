package io.towline.raft.core.state;

import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.runtime.RequestTracker;
import java.util.List;

/** Replicates from the leader of the epoch, and judges whether that leader is alive. */
public final class Follower implements Role {
  private static final long NOT_WAITING = -1;

  private final int leaderId;
  private final RequestTracker fetches;
  private List<RaftEndpoint> leaderEndpoints;
  private boolean hasFetched;
  private boolean isLeaderSuspected;
  private boolean isLeaderResigned;
  private boolean hasSeenIdleInterval;
  private long waitStartMs = NOT_WAITING;
  private long leaderHighWatermark = -1;

  Follower(int leaderId, List<RaftEndpoint> leaderEndpoints, RequestTracker fetches) {
    this.leaderId = leaderId;
    this.leaderEndpoints = leaderEndpoints;
    this.fetches = fetches;
  }

  public int getLeaderId() {
    return leaderId;
  }

  public List<RaftEndpoint> getLeaderEndpoints() {
    return leaderEndpoints;
  }

  void setLeaderEndpoints(List<RaftEndpoint> leaderEndpoints) {
    this.leaderEndpoints = leaderEndpoints;
  }

  public RequestTracker getFetches() {
    return fetches;
  }

  /** Returns whether the leader has ever answered. */
  public boolean hasFetched() {
    return hasFetched;
  }

  /** Returns whether the leader has answered and has not been suspected since. */
  public boolean hasLeaderContact() {
    return hasFetched && !isLeaderSuspected;
  }

  public boolean isLeaderSuspected() {
    return isLeaderSuspected;
  }

  void setLeaderSuspected() {
    isLeaderSuspected = true;
  }

  public boolean isLeaderResigned() {
    return isLeaderResigned;
  }

  public void setLeaderResigned() {
    isLeaderResigned = true;
    isLeaderSuspected = true;
    fetches.cancel();
  }

  public boolean hasSeenIdleInterval() {
    return hasSeenIdleInterval;
  }

  public void recordIdleInterval() {
    hasSeenIdleInterval = true;
  }

  public long getLeaderHighWatermark() {
    return leaderHighWatermark;
  }

  public void setLeaderHighWatermark(long leaderHighWatermark) {
    this.leaderHighWatermark = leaderHighWatermark;
  }

  /** Starts the silence timer, which does not run while the node waits for its own disk. */
  public void recordRequest(long nowMs) {
    if (waitStartMs == NOT_WAITING) {
      waitStartMs = nowMs;
    }
  }

  void recordResponse() {
    hasFetched = true;
    isLeaderSuspected = false;
    waitStartMs = NOT_WAITING;
  }

  /** Returns when the leader will have been silent for {@code timeoutMs}. */
  public long getSilenceDeadlineMs(int timeoutMs) {
    return waitStartMs == NOT_WAITING ? Long.MAX_VALUE : waitStartMs + timeoutMs;
  }
}
