package io.towline.network.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.towline.network.Connection;
import io.towline.network.Endpoint;
import io.towline.protocol.Api;
import io.towline.protocol.Request;
import io.towline.protocol.RequestHeader;
import io.towline.protocol.Response;
import io.towline.protocol.WireWriter;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A request that arrived on a connection, and its result until its turn to be written. */
final class DirectExchange<Q extends Request<R>, R extends Response> extends ReceivedRequest<Q, R> {
  private final ServerConnection connection;
  private @Nullable Runnable writeListener;
  private @Nullable R response;
  private @Nullable ByteBuf encodedResponse;
  private boolean isComplete;

  DirectExchange(
      ServerConnection connection,
      Api<Q, R> api,
      RequestHeader header,
      Q request,
      ByteBuffer frame) {
    super(api, header, request, frame, connection.getCaller());
    this.connection = connection;
  }

  @Override
  public Endpoint listener() {
    return connection.getListener().endpoint();
  }

  @Override
  public Connection connection() {
    return connection;
  }

  @Override
  public boolean isForwarded() {
    return false;
  }

  @Override
  public EventLoop eventLoop() {
    return connection.eventLoop();
  }

  @Override
  public void setWriteListener(Runnable listener) {
    writeListener = listener;
  }

  @Override
  public void sendResponse(R response) {
    complete(response, null);
  }

  @Override
  public void sendNotController(R response) {
    sendResponse(response);
  }

  @Override
  public void sendEncodedResponse(ByteBuf body) {
    complete(null, body);
  }

  @Override
  public void sendNoResponse() {
    complete(null, null);
  }

  @Override
  public void closeConnection() {
    connection.close();
    sendNoResponse();
  }

  boolean isComplete() {
    return isComplete;
  }

  void writeTo(FrameWriter output) {
    if (response != null || encodedResponse != null) {
      WireWriter writer = FrameWriter.beginFrame();
      writeResponse(writer, response);
      output.endFrame(writer, encodedResponse == null ? Unpooled.EMPTY_BUFFER : encodedResponse);
      encodedResponse = null;
    }
    if (writeListener != null) {
      output.addWriteListener(writeListener);
      writeListener = null;
    }
  }

  /** Releases a response that can no longer be written. */
  void discard() {
    if (encodedResponse != null) {
      encodedResponse.release();
      encodedResponse = null;
    }
    Runnable listener = writeListener;
    writeListener = null;
    if (listener != null) {
      listener.run();
    }
  }

  private void complete(@Nullable R result, @Nullable ByteBuf encodedResult) {
    if (!eventLoop().inEventLoop()) {
      connection.execute(() -> complete(result, encodedResult));
      return;
    }
    if (isComplete) {
      throw new IllegalStateException(
          "%s correlationId=%d was answered twice".formatted(api(), correlationId()));
    }
    isComplete = true;
    response = result;
    encodedResponse = encodedResult;
    if (connection.isOpen()) {
      connection.writeCompleted();
    } else {
      discard();
    }
  }
}
