package io.towline.raft.core.io;

import io.towline.raft.Handovers;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.model.QuorumView;

/**
 * What the core asks of its host. No method may block or call back into the core.
 *
 * <p>The host sends requests and responses at once: the core itself withholds every message until
 * the state that the message promises is durable.
 */
public interface RaftEffects {
  void sendRequest(OutboundRequest request);

  /** Returns whether part of a response on the FETCH lane has arrived within {@code maxAgeMs}. */
  default boolean isReceivingFetchResponse(int nodeId, RaftEndpoint endpoint, int maxAgeMs) {
    return false;
  }

  /** Queues {@code task} for {@link DiskWorker#execute}, in call order. */
  void submitDiskTask(DiskTask task);

  /** Publishes a changed state, at most once in each {@link QuorumReplica#poll}. */
  void publishView(QuorumView view);

  /**
   * Reports, in each poll of a leader, the monotonic time since which a majority has fetched from
   * it. That is {@link Long#MAX_VALUE} for a sole voter.
   */
  default void publishMajorityContact(long contactMs) {}

  /** Reports that the leader begins a handover because it delays the cluster. */
  void reportHandover(Handovers.Cause cause, String reason);
}
