package io.towline.server.status;

import io.towline.protocol.message.quorum.DescribeQuorumResponse;
import io.towline.raft.RaftStatus;
import java.util.Optional;

/**
 * What a node can confirm about the quorum at one instant.
 *
 * @param description every replica's progress, if this node leads with a majority
 */
public record QuorumObservation(
    RaftStatus status,
    Optional<DescribeQuorumResponse.Partition> description,
    boolean hasReplayedLog) {
  /** Waits for the Raft thread on a leader, and throws if that is stuck. */
  public static QuorumObservation observeQuorum(NodeComponents node) {
    RaftStatus status = node.raft().getStatus();
    return new QuorumObservation(
        status,
        isLeader(status)
            ? node.describeQuorum().filter(ClusterStatus::hasMajority)
            : Optional.empty(),
        node.publisher().getLatestUpdate().isCaughtUp());
  }

  /** Returns the working leader, or -1. */
  public int getLeaderId() {
    return isLeader(status) && description.isEmpty() ? -1 : status.confirmedLeaderId();
  }

  /**
   * Returns whether the node's metadata follows a working leader, and so describes the cluster now.
   */
  public boolean isMetadataCurrent() {
    return getLeaderId() >= 0 && hasReplayedLog;
  }

  private static boolean isLeader(RaftStatus status) {
    return status.state().equals("leader");
  }
}
