package io.towline.node.upstream;

import io.towline.network.ApiRegistry;
import io.towline.network.Exchange;
import io.towline.node.QuorumLink;
import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.extension.HeartbeatPhase;
import io.towline.protocol.extension.LeaseGrant;
import io.towline.protocol.extension.RelayClientId;
import io.towline.protocol.extension.RelayClientId.Hop;
import io.towline.protocol.extension.RelayClientId.Lane;
import io.towline.protocol.message.cluster.AlterPartitionRequest;
import io.towline.protocol.message.cluster.AlterPartitionResponse;
import io.towline.protocol.message.cluster.BrokerHeartbeatRequest;
import io.towline.protocol.message.cluster.BrokerHeartbeatResponse;
import io.towline.protocol.message.cluster.BrokerHeartbeatResponseBuilder;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Forwards its children's heartbeats and ISR proposals to the active controller, each at most once
 * and only in the leader epoch that the child knows. It answers NOT_CONTROLLER when it has no
 * response, and the child then sends directly. See journal/decisions/delivery/upstream-relays.md.
 */
public final class UpstreamRelay {
  /** A follower can have hundreds of children, whose heartbeats must not all arrive at once. */
  private static final int CONTROLLER_PHASE_COUNT = 8;

  private final QuorumLink link;
  private final int nodeId;
  private final Predicate<String> isRelayListener;
  private final int phaseCount;
  private final long startMs;

  /** Belongs to the link's thread. */
  private final Map<Lane, LeaderConnection> connections = new EnumMap<>(Lane.class);

  private UpstreamRelay(
      QuorumLink link, int nodeId, int phaseCount, Predicate<String> isRelayListener) {
    this.phaseCount = phaseCount;
    this.link = link;
    this.nodeId = nodeId;
    this.isRelayListener = isRelayListener;
    startMs = link.getNowMs();
    link.addLeaderListener(this::closeConnections);
  }

  /**
   * Takes {@code isRelayListener}, which tells by a listener's name whether this broker may forward
   * the requests on it with its own credentials.
   */
  static UpstreamRelay createOnBroker(
      QuorumLink link, int nodeId, Predicate<String> isRelayListener) {
    return new UpstreamRelay(link, nodeId, 1, isRelayListener);
  }

  public static UpstreamRelay createOnController(QuorumLink link, int nodeId) {
    return new UpstreamRelay(link, nodeId, CONTROLLER_PHASE_COUNT, _ -> true);
  }

  /**
   * Serves {@link RelayClientId#APIS} on a broker, which like stock's disconnects any other sender
   * of them.
   */
  public void registerApis(ApiRegistry registry) {
    registry.register(BrokerHeartbeatRequest.class, this::forwardOrDisconnect);
    registry.register(AlterPartitionRequest.class, this::forwardOrDisconnect);
  }

  /** Returns whether {@code exchange} is a child's, which this relay then answers. */
  @SuppressWarnings("unchecked") // The API determines both type arguments.
  public boolean tryForward(Exchange<?, ?> exchange) {
    RelayClientId child =
        RelayClientId.APIS.contains(exchange.api())
            ? RelayClientId.decode(exchange.clientId(), Hop.CHILD)
            : null;
    if (child == null) {
      return false;
    }
    if (exchange.api() == ApiKey.BROKER_HEARTBEAT) {
      int brokerId = ((BrokerHeartbeatRequest) exchange.request()).brokerId();
      forwardRequest(
          (Exchange<BrokerHeartbeatRequest, BrokerHeartbeatResponse>) exchange,
          child,
          response -> addPhase(response, brokerId),
          error -> new BrokerHeartbeatResponseBuilder().setErrorCode(error.code()).build());
    } else {
      forwardRequest(
          (Exchange<AlterPartitionRequest, AlterPartitionResponse>) exchange,
          child,
          UnaryOperator.identity(),
          error -> new AlterPartitionResponse(0, error.code(), List.of()));
    }
    return true;
  }

  private void forwardOrDisconnect(Exchange<?, ?> exchange) {
    if (!tryForward(exchange)) {
      exchange.closeConnection();
    }
  }

  private <Q extends Request<R>, R extends Response> void forwardRequest(
      Exchange<Q, R> exchange,
      RelayClientId child,
      UnaryOperator<R> responseMapper,
      Function<ErrorCode, R> errorFactory) {
    if (!isRelayListener.test(exchange.listenerName())
        || !exchange.caller().authorizeCluster(AclOperation.CLUSTER_ACTION)) {
      exchange.sendResponse(errorFactory.apply(ErrorCode.CLUSTER_AUTHORIZATION_FAILED));
      return;
    }
    Consumer<@Nullable R> responder =
        response ->
            exchange.sendResponse(
                response == null
                    ? errorFactory.apply(ErrorCode.NOT_CONTROLLER)
                    : responseMapper.apply(response));
    link.execute(() -> {
      LeaderConnection connection = findConnection(child);
      if (connection == null) {
        responder.accept(null);
      } else {
        connection.queueRequest(exchange.request(), exchange.version(), responder);
      }
    });
  }

  /** Returns null unless this node knows the leader of the child's epoch. */
  private @Nullable LeaderConnection findConnection(RelayClientId child) {
    QuorumLink.Leader leader = link.findLeader().orElse(null);
    if (leader == null || leader.epoch() != child.epoch()) {
      return null;
    }
    LeaderConnection connection = connections.get(child.lane());
    if (connection == null || !connection.isOpenTo(leader)) {
      if (connection != null) {
        connection.close();
      }
      connection = new LeaderConnection(link, nodeId, leader, child.lane());
      connections.put(child.lane(), connection);
    }
    return connection;
  }

  private void closeConnections() {
    connections.values().forEach(LeaderConnection::close);
    connections.clear();
  }

  /** Makes the children's next heartbeats arrive together, so that none waits for the others. */
  private BrokerHeartbeatResponse addPhase(BrokerHeartbeatResponse response, int brokerId) {
    int intervalMs = LeaseGrant.decode(response).heartbeatDelayMs();
    if (intervalMs <= 0) {
      return response;
    }
    int offsetMs = Math.floorMod(brokerId, phaseCount) * intervalMs / phaseCount;
    int elapsedMs = Math.floorMod(link.getNowMs() - startMs - offsetMs, intervalMs);
    return new HeartbeatPhase(response, intervalMs - elapsedMs).encode();
  }
}
