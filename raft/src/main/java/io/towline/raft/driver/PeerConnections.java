package io.towline.raft.driver;

import io.towline.network.Client;
import io.towline.network.ConnectionException;
import io.towline.network.RequestSender;
import io.towline.network.VersionRange;
import io.towline.protocol.Request;
import io.towline.protocol.message.quorum.AddRaftVoterRequest;
import io.towline.protocol.message.quorum.VoteRequest;
import io.towline.raft.MonotonicClock;
import io.towline.raft.core.io.OutboundRequest;
import io.towline.raft.core.model.Endpoint;
import java.util.HashMap;
import java.util.Map;

/** The outbound connections of a replica, which live on its {@link RaftThread}. */
final class PeerConnections {
  private static final int PRE_VOTE_MIN_VERSION = 2;
  private static final int AUTO_JOIN_MIN_VERSION = 1;

  /**
   * Much longer than a request, and than the pause between the requests of a lane that is in use.
   */
  private static final long IDLE_TIMEOUT_MS = 600_000;

  private record Key(int nodeId, Endpoint endpoint, OutboundRequest.Lane lane) {}

  private static final class Peer {
    final RequestSender sender;
    long expiryMs;

    Peer(RequestSender sender) {
      this.sender = sender;
    }
  }

  private final Client client;
  private final RaftThread raftThread;
  private final Map<Key, Peer> peers = new HashMap<>();

  PeerConnections(Client client, RaftThread raftThread) {
    this.client = client;
    this.raftThread = raftThread;
  }

  void send(OutboundRequest outbound) {
    var _ =
        getSender(outbound)
            .send(outbound.request(), getRequiredVersions(outbound.request()), outbound.timeoutMs())
            .whenComplete((response, error) ->
                raftThread.submit(replica -> {
                  if (error == null) {
                    replica.handleResponse(outbound, response);
                  } else {
                    replica.handleFailure(outbound, classifyFailure(error));
                  }
                }));
  }

  void close() {
    peers.values().forEach(peer -> peer.sender.close());
  }

  private RequestSender getSender(OutboundRequest outbound) {
    Endpoint endpoint = outbound.endpoint();
    var key = new Key(outbound.nodeId(), endpoint, outbound.lane());
    long nowMs = MonotonicClock.getMs();
    Peer peer = peers.get(key);
    if (peer == null) {
      closeReplacedPeers(key, nowMs);
      // A follower always has a Fetch in flight or about to leave, so its failure is signal enough.
      peer =
          new Peer(
              client.createSender(
                  endpoint.host(), endpoint.port(), raftThread.eventLoop(), _ -> {}));
      peers.put(key, peer);
    }
    peer.expiryMs = nowMs + outbound.timeoutMs() + IDLE_TIMEOUT_MS;
    return peer.sender;
  }

  /** Closes the idle connections to other endpoints of the node and lane of {@code key}. */
  private void closeReplacedPeers(Key key, long nowMs) {
    peers
        .entrySet()
        .removeIf(entry -> {
          boolean isReplaced =
              entry.getKey().nodeId == key.nodeId
                  && entry.getKey().lane == key.lane
                  && entry.getValue().expiryMs < nowMs;
          if (isReplaced) {
            entry.getValue().sender.close();
          }
          return isReplaced;
        });
  }

  /** Excludes the versions that would silently drop a field that changes the request's meaning. */
  private static VersionRange getRequiredVersions(Request<?> request) {
    return switch (request) {
      case VoteRequest vote when vote.topics().getFirst().partitions().getFirst().preVote() ->
          VersionRange.atLeast(PRE_VOTE_MIN_VERSION);
      case AddRaftVoterRequest add when !add.ackWhenCommitted() ->
          VersionRange.atLeast(AUTO_JOIN_MIN_VERSION);
      default -> VersionRange.ALL;
    };
  }

  private static OutboundRequest.Failure classifyFailure(Throwable error) {
    if (!(error instanceof ConnectionException failure)) {
      throw new IllegalStateException("A quorum request failed outside its connection", error);
    }
    return switch (failure.getReason()) {
      case REFUSED -> OutboundRequest.Failure.REFUSED;
      case RESET -> OutboundRequest.Failure.DISCONNECTED;
      case UNSUPPORTED_VERSION -> OutboundRequest.Failure.UNSUPPORTED_VERSION;
      case TIMED_OUT, UNREACHABLE, AUTHENTICATION_FAILED, MALFORMED_RESPONSE, CLOSED ->
          OutboundRequest.Failure.UNREACHABLE;
    };
  }
}
