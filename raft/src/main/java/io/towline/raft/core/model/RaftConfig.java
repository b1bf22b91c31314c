package io.towline.raft.core.model;

import io.towline.raft.RaftEndpoint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The fixed inputs of one replica.
 *
 * @param localEndpoints the advertised controller listeners; empty on a broker
 * @param listenerName the listener to which this node connects on its peers
 * @param bootstrapServers {@code controller.quorum.bootstrap.servers}; if empty, the static voters
 * @param canVote whether the node has the controller role
 * @param isStrict {@code towline.quorum.strict.stock.replies}
 * @param tailMaxBytes the size of durable batches that is kept in memory
 */
public record RaftConfig(
    String clusterId,
    ReplicaKey localKey,
    List<RaftEndpoint> localEndpoints,
    String listenerName,
    VoterSet staticVoters,
    List<RaftEndpoint> bootstrapServers,
    boolean canVote,
    boolean isAutoJoinEnabled,
    boolean isStrict,
    int fetchMaxBytes,
    int fetchSnapshotMaxBytes,
    long tailMaxBytes,
    Timeouts timeouts) {

  /**
   * Returns the address on which this node reaches a leader that advertises {@code endpoints}. In a
   * static quorum that is the configured one, because stock before 4.4 can advertise a host that
   * only the leader resolves.
   */
  public @Nullable RaftEndpoint findLeaderEndpoint(
      int leaderId, List<RaftEndpoint> endpoints, VoterHistory history) {
    Voter voter = history.kraftVersion() == 0 ? staticVoters.find(leaderId) : null;
    return RaftEndpoint.find(voter == null ? endpoints : voter.endpoints(), listenerName);
  }

  /**
   * Timer lengths. The first five are stock's {@code controller.quorum.*} settings.
   *
   * @param idleResponseMs the longest time for which a leader holds a voter's Fetch
   * @param suspicionMs replaces {@code fetchMs} once the leader has shown that cadence
   * @param diskStallMs how long a leader's write may take before it hands over
   * @param slowLeaderMs by how much a leader's round trip may exceed another voter's
   */
  public record Timeouts(
      int electionMs,
      int fetchMs,
      int electionBackoffMaxMs,
      int requestMs,
      int retryBackoffMs,
      int idleResponseMs,
      int suspicionMs,
      int diskStallMs,
      int slowLeaderMs) {
    public static final Timeouts DEFAULTS =
        new Timeouts(1000, 2000, 1000, 2000, 20, 100, 500, 2000, 50);
  }

  public int localId() {
    return localKey.nodeId();
  }
}
