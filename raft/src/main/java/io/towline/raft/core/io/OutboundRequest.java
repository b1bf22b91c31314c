package io.towline.raft.core.io;

import io.towline.protocol.Request;
import io.towline.raft.RaftEndpoint;

/**
 * A request for the host to send. The host passes it back exactly once, to {@link
 * QuorumReplica#handleResponse} or {@link QuorumReplica#handleFailure}.
 *
 * @param nodeId the destination; below -1 for a bootstrap server
 * @param lane the host keeps one connection for each node id, endpoint and lane
 */
public record OutboundRequest(
    long id, int nodeId, RaftEndpoint endpoint, Lane lane, Request<?> request, int timeoutMs) {
  /** Bootstrap servers have no known node id, so their requests use ids from this one downward. */
  public static final int FIRST_BOOTSTRAP_ID = -2;

  /** A held Fetch blocks its connection, so elections use another one. */
  public enum Lane {
    FETCH,
    CONTROL,
    /** Probes, whose lost packets must not delay a vote. */
    HEALTH
  }

  /** Why a request has no response. */
  public enum Failure {
    /** The connection attempt was refused: no process listens on the port. */
    REFUSED,
    /** An established connection was closed or reset by the peer. */
    DISCONNECTED,
    /** The peer lacks the API, or the version that a pre-vote or an auto-join needs. */
    UNSUPPORTED_VERSION,
    /** A timeout or any other failure. */
    UNREACHABLE
  }
}
