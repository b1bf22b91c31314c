package io.towline.raft.core.runtime;

import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.io.DiskTask;
import io.towline.raft.core.io.InboundRequest;
import io.towline.raft.core.io.OutboundRequest;
import io.towline.raft.core.io.RaftEffects;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Sends messages, each only after every election state persisted before it is durable.
 *
 * <p>Invariant: one vote per epoch, across restarts. If a vote left before its write completed, a
 * crash could erase it and let two candidates win the same epoch.
 */
public final class Outbox {
  /** Receives the outcome of one request. */
  record Callbacks(Consumer<Response> onResponse, Consumer<OutboundRequest.Failure> onFailure) {}

  private final RaftEffects effects;
  private final DiskQueue disk;
  private final int requestTimeoutMs;
  private final Map<Long, Callbacks> inFlight = new HashMap<>();

  /** For each pending write, oldest first, the messages that wait for it. */
  private final Deque<List<Runnable>> withheld = new ArrayDeque<>();

  private long nextRequestId;

  public Outbox(RaftEffects effects, DiskQueue disk, int requestTimeoutMs) {
    this.effects = effects;
    this.disk = disk;
    this.requestTimeoutMs = requestTimeoutMs;
  }

  /** Submits {@code task} and withholds all later messages until it is durable. */
  public void persist(DiskTask task) {
    withheld.add(new ArrayList<>());
    disk.write(task, () -> withheld.remove().forEach(Runnable::run));
  }

  public boolean isWithholding() {
    return !withheld.isEmpty();
  }

  public void respond(InboundRequest request, Response response) {
    dispatchMessage(() -> request.sendResponse(response));
  }

  void send(
      int nodeId,
      RaftEndpoint endpoint,
      OutboundRequest.Lane lane,
      Request<?> request,
      Callbacks callbacks) {
    var outbound =
        new OutboundRequest(nextRequestId++, nodeId, endpoint, lane, request, requestTimeoutMs);
    inFlight.put(outbound.id(), callbacks);
    dispatchMessage(() -> effects.sendRequest(outbound));
  }

  public void handleResponse(OutboundRequest request, Response response) {
    removeCallbacks(request).onResponse.accept(response);
  }

  public void handleFailure(OutboundRequest request, OutboundRequest.Failure failure) {
    removeCallbacks(request).onFailure.accept(failure);
  }

  private Callbacks removeCallbacks(OutboundRequest request) {
    Callbacks callbacks = inFlight.remove(request.id());
    if (callbacks == null) {
      throw new IllegalStateException("Request completed twice: " + request);
    }
    return callbacks;
  }

  private void dispatchMessage(Runnable message) {
    if (withheld.isEmpty()) {
      message.run();
    } else {
      withheld.getLast().add(message);
    }
  }
}
