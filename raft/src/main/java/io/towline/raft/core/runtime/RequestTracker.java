package io.towline.raft.core.runtime;

import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.io.OutboundRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** The requests of one activity: at most one in flight to each peer, with backoff on failure. */
public final class RequestTracker {
  private static final int MAX_BACKOFF_SHIFT = 3;

  private static final class Peer {
    boolean isInFlight;
    long retryMs;
    int failureCount;
  }

  private final Outbox outbox;
  private final ReplicaClock clock;
  private final OutboundRequest.Lane lane;
  private final int retryBackoffMs;
  private final Map<Integer, Peer> peers = new HashMap<>();
  private boolean isCancelled;

  public RequestTracker(
      Outbox outbox, ReplicaClock clock, OutboundRequest.Lane lane, int retryBackoffMs) {
    this.outbox = outbox;
    this.clock = clock;
    this.lane = lane;
    this.retryBackoffMs = retryBackoffMs;
  }

  public OutboundRequest.Lane getLane() {
    return lane;
  }

  public boolean isReady(int nodeId) {
    Peer peer = peers.get(nodeId);
    return peer == null || (!peer.isInFlight && clock.hasExpired(peer.retryMs));
  }

  /** Sends {@code request}. One of the callbacks runs, unless {@link #cancel} is called first. */
  public <R extends Response> void send(
      int nodeId,
      RaftEndpoint endpoint,
      Request<R> request,
      Class<R> responseType,
      Consumer<R> onResponse,
      Consumer<OutboundRequest.Failure> onFailure) {
    Peer peer = getPeer(nodeId);
    peer.isInFlight = true;
    var callbacks =
        new Outbox.Callbacks(
            response -> {
              peer.isInFlight = false;
              peer.failureCount = 0;
              if (!isCancelled) {
                onResponse.accept(responseType.cast(response));
              }
            },
            failure -> {
              peer.isInFlight = false;
              delayNextRequest(
                  nodeId, retryBackoffMs << Math.min(peer.failureCount++, MAX_BACKOFF_SHIFT));
              if (!isCancelled) {
                onFailure.accept(failure);
              }
            });
    outbox.send(nodeId, endpoint, lane, request, callbacks);
  }

  /** Delays the next request to {@code nodeId} by the retry backoff. */
  public void backOff(int nodeId) {
    delayNextRequest(nodeId, retryBackoffMs);
  }

  public void delayNextRequest(int nodeId, int delayMs) {
    getPeer(nodeId).retryMs = clock.getNowMs() + delayMs;
  }

  /** Ends the delay of every next request. */
  public void clearDelays() {
    peers.values().forEach(peer -> peer.retryMs = 0);
  }

  /** Discards the outcome of every request in flight. */
  public void cancel() {
    isCancelled = true;
  }

  private Peer getPeer(int nodeId) {
    return peers.computeIfAbsent(nodeId, _ -> new Peer());
  }
}
