package io.towline.node.upstream;

import io.towline.config.NodeSettings.Role;
import io.towline.network.Futures;
import io.towline.network.RequestSender;
import io.towline.node.QuorumLink;
import io.towline.protocol.ControllerResponse;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.extension.RelayClientId;
import io.towline.protocol.extension.RelayClientId.Hop;
import io.towline.protocol.extension.RelayClientId.Lane;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A broker's connections to one relay in one leader epoch. It belongs to the link's thread. */
final class RelayRoute {
  private static final int FAILURE_BACKOFF_MS = 1_000;

  private final QuorumLink link;
  private final int brokerId;
  private final int epoch;
  private final RelaySelector.Relay relay;
  private final Map<Lane, RequestSender> senders = new EnumMap<>(Lane.class);

  /** One for each unanswered request. */
  private final Set<Runnable> stallListeners = new LinkedHashSet<>();

  private boolean isAwaitingHeartbeat;
  private boolean isClosed;
  private long backoffEndMs = Long.MIN_VALUE;

  RelayRoute(QuorumLink link, int brokerId, int epoch, RelaySelector.Relay relay) {
    this.link = link;
    this.brokerId = brokerId;
    this.epoch = epoch;
    this.relay = relay;
  }

  boolean leadsTo(RelaySelector.Relay other, int leaderEpoch) {
    return epoch == leaderEpoch && relay.equals(other);
  }

  /** A relay gets one heartbeat at a time, so that hedging cannot pile up behind a slow leader. */
  boolean acceptsHeartbeat() {
    return !isAwaitingHeartbeat && link.getNowMs() >= backoffEndMs;
  }

  /** Call it when a heartbeat has been answered: a relay that still owes that answer is stalled. */
  void reportStall() {
    if (isAwaitingHeartbeat) {
      List.copyOf(stallListeners).forEach(Runnable::run);
    }
  }

  /** Passes the response to {@code responder}, or null if the relay has failed. */
  <R extends Response> void sendRequest(
      Lane lane, Request<R> request, Runnable stallListener, Consumer<@Nullable R> responder) {
    if (isClosed) {
      responder.accept(null);
      return;
    }
    isAwaitingHeartbeat |= lane == Lane.HEARTBEATS;
    stallListeners.add(stallListener);
    Futures.handleResult(
        senders
            .computeIfAbsent(lane, this::connect)
            .send(request, LeaderConnection.getTimeoutMs(lane)),
        (response, _) -> {
          isAwaitingHeartbeat &= lane != Lane.HEARTBEATS;
          stallListeners.remove(stallListener);
          if (response instanceof ControllerResponse result
              && result.errorCode() != ErrorCode.CLUSTER_AUTHORIZATION_FAILED.code()) {
            responder.accept(response);
          } else {
            backoffEndMs = link.getNowMs() + FAILURE_BACKOFF_MS;
            responder.accept(null);
          }
        });
  }

  void close() {
    isClosed = true;
    List.copyOf(senders.values()).forEach(RequestSender::close);
  }

  private RequestSender connect(Lane lane) {
    String clientId = new RelayClientId(epoch, Hop.CHILD, lane).encode(brokerId);
    return relay.role() == Role.BROKER
        ? link.connectToBroker(relay.address(), clientId)
        : link.connect(relay.address(), clientId);
  }
}
