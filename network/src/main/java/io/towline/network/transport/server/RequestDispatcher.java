package io.towline.network.transport.server;

import io.towline.config.NodeSettings.Role;
import io.towline.network.Envelopes;
import io.towline.network.transport.channel.VersionNegotiation;
import io.towline.network.transport.memory.ConnectionMemory;
import io.towline.network.transport.memory.ConnectionSlots;
import io.towline.protocol.Api;
import io.towline.protocol.ApiKey;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.Request;
import io.towline.protocol.RequestHeader;
import io.towline.protocol.Response;
import io.towline.protocol.WireReader;
import java.nio.ByteBuffer;

/**
 * Decodes the frames of one connection and passes each to its handler, on the connection's event
 * loop.
 */
final class RequestDispatcher {
  /** A broker copies a forwarded frame into the Envelope, the encoder and the socket's buffer. */
  private static final int FORWARDING_COPY_COUNT = 4;

  private final ServerConnection connection;
  private final ListenerContext listener;
  private final ConnectionIdentity identity;
  private final LoopAssignment loops;
  private final ResponseQueue responses;
  private final ConnectionMemory memory;
  private final ConnectionSlots.Slot slot;

  RequestDispatcher(
      ServerConnection connection,
      ResponseQueue responses,
      ConnectionMemory memory,
      ConnectionSlots.Slot slot) {
    this.connection = connection;
    this.responses = responses;
    this.memory = memory;
    this.slot = slot;
    listener = connection.getListener();
    identity = connection.getIdentity();
    loops = connection.getLoops();
  }

  /** Returns false if {@code frame} must be dispatched again on an event loop for bulk work. */
  boolean tryDispatch(ByteBuffer frame) {
    long frameBytes = RequestFrameBuffer.getHeldBytes(frame.limit());
    ConnectionMemory.Reservation reservation =
        memory.openReservation(frameBytes, /* canSendFiles= */ listener.security().tls() == null);
    try {
      if (!dispatch(frame, reservation)) {
        reservation.close(0);
      }
    } catch (CodecMeter.BulkWorkException _) {
      reservation.close(frameBytes);
      return false;
    } catch (RuntimeException e) {
      reservation.close(0);
      throw e;
    }
    return true;
  }

  /** Returns whether {@code frame} went to a handler, which holds {@code reservation} from then. */
  private boolean dispatch(ByteBuffer frame, ConnectionMemory.Reservation reservation) {
    if (identity.consumeUnframedToken(frame)) {
      return false;
    }
    var reader = new WireReader(frame);
    RequestHeader header = RequestHeader.read(reader);
    Route<?, ?> route = listener.routes().apply(header.apiKey());
    if (route == null) {
      throw new MalformedInputException(
          "apiKey=%d is not served on this listener".formatted(header.apiKey()));
    }
    return identity.admitRequest(route.api().key())
        && dispatch(route, header, reader, frame, reservation);
  }

  private <Q extends Request<R>, R extends Response> boolean dispatch(
      Route<Q, R> route,
      RequestHeader header,
      WireReader reader,
      ByteBuffer frame,
      ConnectionMemory.Reservation reservation) {
    Api<Q, R> api = route.api();
    if (api.key() == ApiKey.API_VERSIONS
        && !api.requestCodec().supportsVersion(header.apiVersion())) {
      connection.writeFrame(
          writer -> VersionNegotiation.writeUnsupportedVersion(writer, header.correlationId()));
      return false;
    }
    loops.recordRequest();
    boolean isClusterApi = ClusterRequests.isClusterApi(api.key());
    setClusterTraffic(isClusterApi && loops.isClusterTraffic());
    // Sarama sends this version of Kafka 3.9 unasked, and by default ignores a failed commit.
    boolean isLegacyCommit = api.key() == ApiKey.OFFSET_COMMIT && header.apiVersion() == 1;
    Q request =
        ReceivedRequest.readRequest(
            isLegacyCommit ? api.requestCodec()::readForwarded : api.requestCodec()::read,
            header,
            reader,
            new CodecMeter(reservation, loops, CodecMeter.MAX_INLINE_REQUEST_BYTES));
    setClusterTraffic(
        isClusterApi && ClusterRequests.isFromNode(request, listener, connection.getCaller()));
    if (listener.role() == Role.CONTROLLER && loops.isClusterTraffic()) {
      reservation.requireResponseHeadroom();
    }
    if (listener.role() == Role.BROKER && Envelopes.isForwardable(api.key())) {
      reservation.reserve((long) FORWARDING_COPY_COUNT * frame.limit());
    }
    var exchange = new DirectExchange<>(connection, route, header, request, frame, reservation);
    responses.addRequest(exchange);
    exchange.dispatch(route.handler());
    return true;
  }

  private void setClusterTraffic(boolean isClusterTraffic) {
    if (isClusterTraffic != loops.isClusterTraffic()) {
      Traffic traffic = listener.traffic();
      memory.moveTo(isClusterTraffic ? traffic.clusterMemory() : traffic.clientMemory());
      loops.setClusterTraffic(isClusterTraffic);
      slot.setClusterTraffic(isClusterTraffic);
    }
  }
}
