package io.towline.network;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.towline.config.concurrent.Scheduler;
import io.towline.protocol.ApiKey;
import io.towline.protocol.Principal;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.extension.EnvelopeSignals;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One received request and the means to answer it. Exactly one of the {@code send} methods or
 * {@link #closeConnection} must be called, from any thread. Responses leave a connection in request
 * order. Consecutive Produce requests are handled while earlier ones are unanswered; any other
 * request waits for the responses before it, and the requests after it wait for its response.
 *
 * @param <Q> the request type
 * @param <R> the response type
 */
public interface Exchange<Q extends Request<R>, R extends Response> {
  Q request();

  ApiKey api();

  short version();

  int correlationId();

  @Nullable String clientId();

  /** The client id of the connection's peer: inside an Envelope, the Envelope's own. */
  default @Nullable String peerClientId() {
    return clientId();
  }

  /**
   * The header and body without the size prefix, as an Envelope carries them. Unless the API can be
   * forwarded, it is empty once the handler has returned.
   */
  ByteBuffer frame();

  RequestMemory memory();

  /**
   * Runs {@code task}, which answers this request, on an event loop where milliseconds of work
   * delay no small request. The connection moves there, and no later request of it is handled
   * first. If {@code task} throws, the connection is closed; if that has closed, {@code task} is
   * dropped.
   */
  void continueOnBulkLoop(Runnable task);

  /** The connection's identity or, inside an Envelope, the forwarded one. */
  Caller caller();

  default Principal principal() {
    return caller().principal();
  }

  default InetAddress clientAddress() {
    return caller().address();
  }

  /** The listener that accepted the connection. */
  Endpoint listener();

  default String listenerName() {
    return listener().listenerName();
  }

  Connection connection();

  /** Whether the request arrived inside an Envelope. */
  boolean isForwarded();

  /** The thread that owns the connection and calls its handlers. */
  EventLoop eventLoop();

  /**
   * That thread and its clocks. A handler that needs no more than this also runs in the simulator.
   */
  default Scheduler scheduler() {
    return new EventLoopScheduler(eventLoop());
  }

  /**
   * Inside an Envelope, makes the response carry {@code endOffset}: see {@link
   * EnvelopeSignals#writeCommitOffset}.
   */
  default void setCommitOffset(long endOffset) {}

  void sendResponse(R response);

  /**
   * Sends {@code response}, which says that this node is not the active controller. Inside an
   * Envelope it sends the envelope error NOT_CONTROLLER instead, so that the broker moves on.
   */
  void sendNotController(R response);

  /**
   * Like {@link #sendNotController}, but an Envelope also states that the request takes no effect:
   * see {@link EnvelopeSignals#createFinalRefusal}.
   */
  default void sendFinalRefusal(R response) {
    sendNotController(response);
  }

  /** Answers the Envelope of this request with {@link EnvelopeSignals#createConflictRefusal}. */
  default void sendConflictRefusal() {
    throw new IllegalStateException(api() + " was not forwarded");
  }

  /**
   * Sets a callback for when the kernel has taken the whole response or the connection has closed.
   * It runs once, on the event loop. Call this before a {@code send} method.
   */
  void setWriteListener(Runnable listener);

  /** Sends a response body that is already encoded in {@link #version}, and releases it. */
  void sendEncodedResponse(ByteBuf body);

  /** Completes a request that has no response, such as Produce with {@code acks=0}. */
  void sendNoResponse();

  void closeConnection();
}
