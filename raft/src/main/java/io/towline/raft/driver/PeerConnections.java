package io.towline.raft.driver;

import io.towline.network.Client;
import io.towline.network.ConnectionException;
import io.towline.network.RequestSender;
import io.towline.network.VersionRange;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.extension.ControllerReport;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.quorum.AddRaftVoterRequest;
import io.towline.protocol.message.quorum.BeginQuorumEpochResponse;
import io.towline.protocol.message.quorum.VoteRequest;
import io.towline.protocol.message.quorum.VoteResponse;
import io.towline.raft.MonotonicClock;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.io.OutboundRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;

/** The outbound connections of a replica, which live on its {@link RaftThread}. */
final class PeerConnections {
  private static final int PRE_VOTE_MIN_VERSION = 2;
  private static final int AUTO_JOIN_MIN_VERSION = 1;

  /**
   * Much longer than a request, and than the pause between the requests of a lane that is in use.
   */
  private static final long IDLE_TIMEOUT_MS = 600_000;

  private static final long RECONNECT_INTERVAL_MS = 1000;

  private record Key(int nodeId, RaftEndpoint endpoint, OutboundRequest.Lane lane) {}

  private static final class Peer {
    RequestSender sender;
    long expiryMs;
    long nextReconnectMs = Long.MIN_VALUE;

    Peer(RequestSender sender) {
      this.sender = sender;
    }
  }

  private final Function<RaftEndpoint, Client> clients;
  private final RaftThread raftThread;
  private final List<IntConsumer> finListeners = new CopyOnWriteArrayList<>();
  private final Map<Key, Peer> peers = new HashMap<>();

  /** {@code clients} returns the client with the security of an endpoint's listener. */
  PeerConnections(Function<RaftEndpoint, Client> clients, RaftThread raftThread) {
    this.clients = clients;
    this.raftThread = raftThread;
  }

  void send(OutboundRequest outbound) {
    Peer peer = getPeer(outbound);
    var _ =
        peer.sender
            .send(outbound.request(), getRequiredVersions(outbound.request()), outbound.timeoutMs())
            .whenComplete((response, error) -> {
              if (error == null && isFromOtherNode(outbound, response)) {
                reconnect(peer, outbound.endpoint());
              }
              if (outbound.lane() == OutboundRequest.Lane.FETCH
                  && error instanceof ConnectionException failure
                  && failure.hasReceivedFin()
                  && !failure.isUnsent()) {
                finListeners.forEach(listener -> listener.accept(outbound.nodeId()));
              }
              raftThread.submit(replica -> {
                if (error == null) {
                  replica.handleResponse(outbound, response);
                } else {
                  replica.handleFailure(outbound, classifyFailure(error));
                }
              });
            });
  }

  /** Any thread may call it. */
  void addFinListener(IntConsumer listener) {
    finListeners.add(listener);
  }

  boolean isReceivingFetchResponse(int nodeId, RaftEndpoint endpoint, int maxAgeMs) {
    Peer peer = peers.get(new Key(nodeId, endpoint, OutboundRequest.Lane.FETCH));
    return peer != null && peer.sender.isReceivingResponse(maxAgeMs);
  }

  /** Closes the connections whose endpoint satisfies {@code isObsolete}. Their requests fail. */
  void closePeers(Predicate<RaftEndpoint> isObsolete) {
    for (Key key : peers.keySet().stream().filter(key -> isObsolete.test(key.endpoint)).toList()) {
      Objects.requireNonNull(peers.remove(key)).sender.close();
    }
  }

  void close() {
    peers.values().forEach(peer -> peer.sender.close());
  }

  private Peer getPeer(OutboundRequest outbound) {
    RaftEndpoint endpoint = outbound.endpoint();
    var key = new Key(outbound.nodeId(), endpoint, outbound.lane());
    long nowMs = MonotonicClock.getMs();
    Peer peer = peers.get(key);
    if (peer == null) {
      closeReplacedPeers(key, nowMs);
      peer = new Peer(createSender(endpoint));
      peers.put(key, peer);
    }
    peer.expiryMs = nowMs + outbound.timeoutMs() + IDLE_TIMEOUT_MS;
    return peer;
  }

  private RequestSender createSender(RaftEndpoint endpoint) {
    // A follower always has a Fetch in flight or about to leave, so its failure is signal enough.
    return clients
        .apply(endpoint)
        .createSender(endpoint.host(), endpoint.port(), raftThread.eventLoop(), _ -> {});
  }

  /** Replaces a connection that may lead to another node, so that its address is resolved again. */
  private void reconnect(Peer peer, RaftEndpoint endpoint) {
    if (MonotonicClock.getMs() >= peer.nextReconnectMs) {
      peer.nextReconnectMs = MonotonicClock.getMs() + RECONNECT_INTERVAL_MS;
      RequestSender previous = peer.sender;
      peer.sender = createSender(endpoint);
      previous.close();
    }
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

  private static boolean isFromOtherNode(OutboundRequest outbound, Response response) {
    short otherCluster = ErrorCode.INCONSISTENT_CLUSTER_ID.code();
    short otherVoter = ErrorCode.INVALID_VOTER_KEY.code();
    return switch (response) {
      case FetchResponse fetch ->
          fetch.errorCode() == otherCluster
              || fetch.responses().stream()
                  .flatMap(topic -> topic.partitions().stream())
                  .anyMatch(partition -> mayBeFromOtherNode(outbound.nodeId(), partition));
      case VoteResponse vote ->
          vote.errorCode() == otherCluster
              || vote.topics().stream()
                  .flatMap(topic -> topic.partitions().stream())
                  .anyMatch(partition -> partition.errorCode() == otherVoter);
      case BeginQuorumEpochResponse begin ->
          begin.errorCode() == otherCluster
              || begin.topics().stream()
                  .flatMap(topic -> topic.partitions().stream())
                  .anyMatch(partition -> partition.errorCode() == otherVoter);
      default -> false;
    };
  }

  /** A resigned leader also refuses a Fetch while it names {@code nodeId} as the leader. */
  private static boolean mayBeFromOtherNode(int nodeId, FetchResponse.Partition partition) {
    int senderId = ControllerReport.readSenderId(partition);
    return nodeId >= 0
        && (senderId >= 0
            ? senderId != nodeId
            : partition.errorCode() == ErrorCode.NOT_LEADER_OR_FOLLOWER.code()
                && partition.currentLeader().leaderId() == nodeId);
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
