package io.towline.network.transport.server;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.towline.network.Connection;
import io.towline.network.Endpoint;
import io.towline.network.Envelopes;
import io.towline.network.Exchange;
import io.towline.network.HeapSizes;
import io.towline.network.MemoryLimitException;
import io.towline.network.transport.channel.FrameWriter;
import io.towline.network.transport.memory.ConnectionMemory;
import io.towline.network.transport.memory.ResponseBuffers;
import io.towline.protocol.ApiKey;
import io.towline.protocol.Records;
import io.towline.protocol.Request;
import io.towline.protocol.RequestHeader;
import io.towline.protocol.Response;
import io.towline.protocol.WireWriter;
import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request that arrived on a connection, and its result until its turn to be written. */
final class DirectExchange<Q extends Request<R>, R extends Response> extends ReceivedRequest<Q, R> {
  /** The handlers of these reserve for their responses before they build them. */
  private static final Set<ApiKey> SELF_RESERVING_APIS =
      EnumSet.of(ApiKey.PRODUCE, ApiKey.METADATA, ApiKey.DESCRIBE_CONFIGS, ApiKey.ENVELOPE);

  private final ServerConnection connection;
  private final ConnectionMemory.Reservation memory;
  private final int frameBytes;
  private ByteBuffer frame;
  private @Nullable Runnable writeListener;
  private @Nullable R response;
  private @Nullable ByteBuf encodedResponse;
  private boolean isComplete;

  DirectExchange(
      ServerConnection connection,
      Route<Q, R> route,
      RequestHeader header,
      Q request,
      ByteBuffer frame,
      ConnectionMemory.Reservation memory) {
    super(route, header, request, connection.getCaller());
    this.connection = connection;
    this.frame = frame;
    this.memory = memory;
    frameBytes = frame.limit();
  }

  @Override
  public ByteBuffer frame() {
    return frame;
  }

  @Override
  public ConnectionMemory.Reservation memory() {
    return memory;
  }

  @Override
  public void continueOnBulkLoop(Runnable task) {
    connection
        .getLoops()
        .runBulkTask(() -> {
          if (OneWayRequests.isOneWay(request())
              ? connection.isChannelOpen()
              : connection.isOpen()) {
            runHandler(task);
          } else {
            sendNoResponse();
          }
        });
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

  /**
   * A response waits for its event loop or for a bulk one before it is encoded, so its objects are
   * counted at once, on the thread that has built it.
   */
  @Override
  public void sendResponse(R response) {
    if (!SELF_RESERVING_APIS.contains(api()) && !ClusterRequests.isClusterApi(api())) {
      try {
        memory.reserveResponse(HeapSizes.estimateBytes(response, memory.getLimitBytes()));
      } catch (MemoryLimitException e) {
        connection.execute(() -> {
          connection.fail(e);
          sendNoResponse();
        });
        return;
      }
    }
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
    // A client that has closed would learn nothing, and its later requests may succeed.
    if (connection.isOpen()) {
      connection.close();
    }
    sendNoResponse();
  }

  boolean isComplete() {
    return isComplete;
  }

  int getFrameBytes() {
    return frameBytes;
  }

  /** Passes the request to {@code handler}, and then drops the frame if nothing refers to it. */
  void dispatch(Consumer<Exchange<Q, R>> handler) {
    runHandler(() -> handler.accept(this));
    if (!isComplete && api() != ApiKey.PRODUCE && !Envelopes.isForwardable(api())) {
      frame = Records.EMPTY.buffer();
      memory.release(frameBytes);
    }
  }

  /** Queues the response, and returns the bytes that it holds until it is written. */
  long writeTo(FrameWriter output) {
    long queuedBytes = 0;
    if (response != null || encodedResponse != null) {
      // An event loop encodes one response at a time, whose bytes count in place of its objects.
      long waitingBytes = memory.releaseResponse();
      var meter =
          new CodecMeter(memory, connection.getLoops(), CodecMeter.MAX_INLINE_RESPONSE_BYTES);
      try {
        queuedBytes = writeFrame(output, meter);
      } catch (CodecMeter.BulkWorkException e) {
        memory.release(meter.getReservedBytes());
        memory.reserveResponse(waitingBytes);
        throw e;
      }
      response = null;
      encodedResponse = null;
    }
    memory.releaseBuffers();
    if (writeListener != null) {
      output.addWriteListener(writeListener);
      writeListener = null;
    }
    recordCompletion();
    return queuedBytes;
  }

  /** Releases a response that can no longer be written. */
  void discard() {
    memory.close(0);
    memory.releaseBuffers();
    response = null;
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

  private long writeFrame(FrameWriter output, CodecMeter meter) {
    Consumer<WireWriter> content = writer -> writeResponse(writer, response);
    ResponseBuffers buffers = memory.findBuffers();
    if (buffers == null) {
      return output.writeFrame(content, encodedResponse, meter);
    }
    // The encoder does not copy these bytes, but the kernel or the cipher does.
    meter.countWork(buffers.getRecordBytes());
    return buffers.getSizeBytes() + output.writeFrame(content, encodedResponse, meter, buffers);
  }

  private void runHandler(Runnable handler) {
    try {
      handler.run();
    } catch (RuntimeException | Error e) {
      memory.close(0);
      connection.fail(e);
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
    if (connection.isChannelOpen()) {
      // A response that waits for its turn or for a bulk loop is freed by closing the connection.
      memory.setCancellation(() -> {});
      connection.writeCompleted();
    } else {
      discard();
    }
  }
}
