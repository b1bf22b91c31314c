package io.towline.network;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.towline.protocol.ApiKey;
import io.towline.protocol.Principal;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One received request and the means to answer it. Exactly one of the {@code send} methods or
 * {@link #closeConnection} must be called, from any thread. Responses leave a connection in request
 * order.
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

  /** The header and body without the size prefix, as an Envelope carries them. */
  ByteBuffer frame();

  Principal principal();

  InetAddress clientAddress();

  String listenerName();

  /** The thread that owns the connection and calls its handlers. */
  EventLoop eventLoop();

  void sendResponse(R response);

  /** Sends a response body that is already encoded in {@link #version}, and releases it. */
  void sendEncodedResponse(ByteBuf body);

  /** Completes a request that has no response, such as Produce with {@code acks=0}. */
  void sendNoResponse();

  void closeConnection();
}
