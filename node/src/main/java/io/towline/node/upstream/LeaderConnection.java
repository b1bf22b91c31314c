package io.towline.node.upstream;

import io.towline.network.Futures;
import io.towline.network.RequestSender;
import io.towline.network.VersionRange;
import io.towline.node.PeerCapabilities;
import io.towline.node.QuorumLink;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.extension.RelayClientId;
import io.towline.protocol.extension.RelayClientId.Hop;
import io.towline.protocol.extension.RelayClientId.Lane;
import io.towline.protocol.message.common.ApiVersionsRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One lane of a relay to the leader of one epoch, until its first failure. Requests that arrive
 * together share a write. All state belongs to the link's thread.
 */
final class LeaderConnection {
  /** How long a request that is not urgent waits for those of the other children. */
  private static final int LINGER_MS = 4;

  private final QuorumLink link;
  private final QuorumLink.Leader leader;
  private final Lane lane;
  private final RequestSender sender;

  /** The children's connections bound it, since each has one unanswered request at most. */
  private final List<Runnable> queuedSends = new ArrayList<>();

  private boolean isConfirmed;
  private boolean isClosed;

  LeaderConnection(QuorumLink link, int nodeId, QuorumLink.Leader leader, Lane lane) {
    this.link = link;
    this.leader = leader;
    this.lane = lane;
    sender =
        link.connect(
            leader.address(), new RelayClientId(leader.epoch(), Hop.RELAY, lane).encode(nodeId));
    // After a rollback the leader's registration is outdated, and an earlier release would take a
    // relayed heartbeat for a direct one.
    Futures.handleResult(
        sender.send(ApiVersionsRequest.DEFAULT, getTimeoutMs(lane)),
        (handshake, _) -> {
          isConfirmed = handshake != null && PeerCapabilities.isVersionConfirmed(handshake);
          if (isConfirmed) {
            writeQueued();
          } else {
            close();
          }
        });
  }

  /** Returns the time after which a connection of {@code lane} without a response is replaced. */
  static int getTimeoutMs(Lane lane) {
    return lane == Lane.HEARTBEATS ? 2_000 : 10_000;
  }

  boolean isOpenTo(QuorumLink.Leader currentLeader) {
    return !isClosed && leader.equals(currentLeader);
  }

  /** Passes the leader's response to {@code responder}, or null if there is none. */
  <R extends Response> void queueRequest(
      Request<R> request, short version, Consumer<@Nullable R> responder) {
    queuedSends.add(() -> sendRequest(request, version, responder));
    if (queuedSends.size() == 1 && isConfirmed) {
      link.schedule(this::writeQueued, lane == Lane.URGENT ? 0 : LINGER_MS);
    }
  }

  void close() {
    if (!isClosed) {
      isClosed = true;
      sender.close();
      writeQueued();
    }
  }

  private void writeQueued() {
    List<Runnable> sends = List.copyOf(queuedSends);
    queuedSends.clear();
    sender.sendBatch(() -> sends.forEach(Runnable::run));
  }

  private <R extends Response> void sendRequest(
      Request<R> request, short version, Consumer<@Nullable R> responder) {
    if (isClosed) {
      responder.accept(null);
      return;
    }
    Futures.handleResult(
        sender.send(request, new VersionRange(version, version), getTimeoutMs(lane)),
        (response, _) -> {
          // The sender reconnects unnoticed if an idle connection ends.
          if (response != null
              && sender.findHandshake().map(PeerCapabilities::isVersionConfirmed).orElse(true)) {
            responder.accept(response);
          } else {
            responder.accept(null);
            close();
          }
        });
  }
}
