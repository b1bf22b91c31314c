package io.towline.node.upstream;

import io.towline.network.ConnectionException;
import io.towline.node.ControllerChannel;
import io.towline.node.QuorumLink;
import io.towline.node.relay.RelayTopology;
import io.towline.node.upstream.HedgedRequest.Call;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.extension.LeaseGrant;
import io.towline.protocol.extension.RelayClientId.Lane;
import io.towline.protocol.message.cluster.AlterPartitionRequest;
import io.towline.protocol.message.cluster.BrokerHeartbeatRequest;
import io.towline.protocol.message.cluster.BrokerHeartbeatResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of a broker's requests go through its relays. A heartbeat does if it only renews
 * the latest direct one. ISR proposals follow the relay that carried the latest heartbeat, and
 * leave it when a heartbeat overtakes it. All state belongs to the link's thread.
 */
final class RelayRouter {
  /**
   * The controller learns of a broker's exit from its direct connection, which a firewall may drop
   * silently if it is idle. Each broker adds up to as much again, so that they do not send at once.
   */
  private static final int MIN_DIRECT_INTERVAL_MS = 20_000;

  private static final int URGENT_HEDGE_DELAY_MS = 160;

  /** The controller holds expansions back while brokers lag, so a short delay says nothing. */
  private static final int EXPANSION_HEDGE_DELAY_MS = 5_000;

  /** A heartbeat that the controller has accepted directly, and the delay that it asked for. */
  private record DirectHeartbeat(BrokerHeartbeatRequest request, int delayMs, long expiryMs) {}

  private final QuorumLink link;
  private final int brokerId;
  private final RelaySelector selector;
  private final int directIntervalMs;
  private List<RelayRoute> routes = List.of();
  private @Nullable RelayRoute proposalRoute;
  private @Nullable DirectHeartbeat lastDirect;

  RelayRouter(QuorumLink link, int brokerId, RelaySelector selector) {
    this.link = link;
    this.brokerId = brokerId;
    this.selector = selector;
    directIntervalMs =
        MIN_DIRECT_INTERVAL_MS
            + Math.floorMod(RelayTopology.computeScore(brokerId, 0), MIN_DIRECT_INTERVAL_MS);
    link.addLeaderListener(this::closeRoutes);
  }

  /** Returns a channel for the requests of {@code lane} that falls back to {@code direct}. */
  ControllerChannel createChannel(Lane lane, ControllerChannel direct) {
    return new ControllerChannel() {
      @Override
      public <R extends Response> CompletableFuture<R> send(
          Request<R> request, Predicate<R> isNotController, int timeoutMs, Runnable retryListener) {
        var call =
            new Call<>(
                request, isNotController, timeoutMs, retryListener, new CompletableFuture<>());
        if (!link.tryExecute(() -> routeCall(lane, call, direct))) {
          call.result()
              .completeExceptionally(
                  new ConnectionException(
                      ConnectionException.Reason.CLOSED, "The network has stopped"));
        }
        return call.result();
      }

      @Override
      public void close() {
        direct.close();
        link.execute(RelayRouter.this::closeRoutes);
      }
    };
  }

  private <R extends Response> void routeCall(Lane lane, Call<R> call, ControllerChannel direct) {
    if (call.request() instanceof BrokerHeartbeatRequest heartbeat) {
      routeHeartbeat(heartbeat, call, direct);
    } else {
      RelayRoute route = call.request() instanceof AlterPartitionRequest ? proposalRoute : null;
      new HedgedRequest<>(link, lane, call, direct, (_, _) -> {})
          .start(
              route == null ? List.of() : List.of(route),
              lane == Lane.URGENT ? URGENT_HEDGE_DELAY_MS : EXPANSION_HEDGE_DELAY_MS);
    }
  }

  private <R extends Response> void routeHeartbeat(
      BrokerHeartbeatRequest heartbeat, Call<R> call, ControllerChannel direct) {
    updateRoutes();
    var request =
        new HedgedRequest<>(
            link,
            Lane.HEARTBEATS,
            call,
            direct,
            (response, route) ->
                recordHeartbeat(heartbeat, (BrokerHeartbeatResponse) response, route));
    // A broker that cannot reach the leader must not keep its lease: its other requests fail.
    if (lastDirect != null
        && link.hasLeaderContact()
        && link.getNowMs() < lastDirect.expiryMs()
        && HeartbeatStates.isRenewal(lastDirect.request(), heartbeat)) {
      // The direct copy leaves before the controller has missed half a suspicion timeout.
      request.start(
          routes.stream().filter(RelayRoute::acceptsHeartbeat).toList(),
          lastDirect.delayMs() * 2 / 3);
    } else {
      lastDirect = null;
      request.start(List.of(), 0);
    }
  }

  private void recordHeartbeat(
      BrokerHeartbeatRequest request,
      BrokerHeartbeatResponse response,
      @Nullable RelayRoute route) {
    proposalRoute = route != null && routes.contains(route) ? route : null;
    routes.forEach(RelayRoute::reportStall);
    if (route == null) {
      // A controller that asks for no delay suspects no broker, and gets few heartbeats.
      int delayMs = LeaseGrant.decode(response).heartbeatDelayMs();
      lastDirect =
          response.isFenced() || delayMs <= 0
              ? null
              : new DirectHeartbeat(request, delayMs, link.getNowMs() + directIntervalMs);
    }
  }

  private void updateRoutes() {
    QuorumLink.Leader leader = link.findLeader().orElse(null);
    var next = new ArrayList<RelayRoute>();
    if (leader != null) {
      for (RelaySelector.Relay relay : selector.listRelays(leader.nodeId())) {
        next.add(
            routes.stream()
                .filter(route -> route.leadsTo(relay, leader.epoch()))
                .findFirst()
                .orElseGet(() -> new RelayRoute(link, brokerId, leader.epoch(), relay)));
      }
    }
    replaceRoutes(next);
  }

  /** The next heartbeat goes directly, so that a new leader learns of the broker's connection. */
  private void closeRoutes() {
    lastDirect = null;
    replaceRoutes(List.of());
  }

  private void replaceRoutes(List<RelayRoute> next) {
    List<RelayRoute> previous = routes;
    routes = next;
    if (proposalRoute != null && !next.contains(proposalRoute)) {
      proposalRoute = null;
    }
    previous.stream().filter(route -> !next.contains(route)).forEach(RelayRoute::close);
  }
}
