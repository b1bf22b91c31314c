package io.towline.bench.quorum;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.jspecify.annotations.Nullable;

/**
 * A non-blocking socket to one controller with at most one request in flight. It connects on
 * demand, negotiates versions with ApiVersions, and is confined to its event loop.
 *
 * <p>It emulates a round trip itself, since not every kernel has netem: each request waits that
 * long, and so does each read after one that has emptied a full receive buffer.
 */
final class Connection {
  /** A round trip, to which a busy machine adds a log-normal delay with the given median. */
  record Latency(int roundTripMs, double medianJitterMs) {
    boolean isZero() {
      return roundTripMs == 0 && medianJitterMs == 0;
    }

    long sampleMs() {
      return roundTripMs
          + Math.round(medianJitterMs * Math.exp(ThreadLocalRandom.current().nextGaussian()));
    }
  }

  private interface SocketStep {
    void run() throws IOException;
  }

  private static final short API_VERSIONS_VERSION = 4;
  private static final int MAX_FRAME_BYTES = 128 << 20;

  /** Stock's default {@code socket.receive.buffer.bytes}. */
  private static final int RECEIVE_BUFFER_BYTES = 100 << 10;

  private final EventLoop loop;
  private final InetSocketAddress address;
  private final @Nullable SslContext tlsContext;
  private final Latency latency;
  private @Nullable Transport transport;
  private boolean isEstablished;
  private @Nullable ApiVersionsResponseData apiVersions;
  private ByteBuffer sendBuffer = ByteBuffer.allocate(0);
  private @Nullable ByteBuffer receiveBuffer;
  private ApiKeys sentApiKey = ApiKeys.API_VERSIONS;
  private short sentVersion;
  private int correlationId;
  private int windowIndex;
  private @Nullable ApiMessage request;
  private Consumer<ApiMessage> responseHandler = _ -> {};
  private Runnable failureHandler = () -> {};
  private long deadlineNanos;

  Connection(
      EventLoop loop, InetSocketAddress address, @Nullable SslContext tlsContext, Latency latency) {
    this.latency = latency;
    this.loop = loop;
    this.address = address;
    this.tlsContext = tlsContext;
  }

  static ApiVersionsRequestData buildApiVersionsRequest() {
    return new ApiVersionsRequestData()
        .setClientSoftwareName("quorum-load")
        .setClientSoftwareVersion("1");
  }

  /** Record sets in the response are valid only until {@code responseHandler} returns. */
  void send(
      ApiMessage request,
      long timeoutMs,
      Consumer<ApiMessage> responseHandler,
      Runnable failureHandler) {
    this.request = request;
    this.responseHandler = responseHandler;
    this.failureHandler = failureHandler;
    deadlineNanos = System.nanoTime() + timeoutMs * 1_000_000;
    try {
      if (transport == null) {
        connect();
      } else if (latency.isZero()) {
        writeRequest(request);
      } else {
        runAfterRoundTrip(() -> writeRequest(request));
      }
    } catch (IOException e) {
      fail();
    }
  }

  /** Drops {@code step} if the socket closes first. */
  private void runAfterRoundTrip(SocketStep step) {
    Transport expectedTransport = transport;
    loop.schedule(
        latency.sampleMs(),
        () -> {
          try {
            if (Objects.equals(transport, expectedTransport)) {
              step.run();
            }
          } catch (IOException e) {
            fail();
          }
        });
  }

  /** Closes the socket and drops the request in flight without calling a handler. */
  void close() {
    try {
      if (transport != null) {
        transport.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (receiveBuffer != null) {
      loop.releaseBuffer(receiveBuffer);
    }
    transport = null;
    isEstablished = false;
    apiVersions = null;
    receiveBuffer = null;
    request = null;
  }

  void failIfExpired(long nowNanos) {
    if (request != null && nowNanos > deadlineNanos) {
      fail();
    }
  }

  void handleReady(SelectionKey key) {
    try {
      if (!key.isValid() || transport == null) {
        return;
      }
      if (!isEstablished) {
        advanceSetup(transport);
      } else if (key.isWritable()) {
        transport.write(sendBuffer);
      } else {
        readFrame(transport);
        if (!latency.isZero() && receiveBuffer != null && isNextWindow(receiveBuffer.position())) {
          key.interestOps(0);
          runAfterRoundTrip(() -> key.interestOps(SelectionKey.OP_READ));
        }
      }
    } catch (IOException e) {
      fail();
    }
  }

  private boolean isNextWindow(int receivedBytes) {
    int previousIndex = windowIndex;
    windowIndex = receivedBytes / RECEIVE_BUFFER_BYTES;
    return windowIndex > previousIndex;
  }

  private void fail() {
    boolean hadRequest = request != null;
    close();
    if (hadRequest) {
      failureHandler.run();
    }
  }

  private void connect() throws IOException {
    var socket = SocketChannel.open();
    socket.configureBlocking(false);
    socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
    if (!latency.isZero()) {
      socket.setOption(StandardSocketOptions.SO_RCVBUF, RECEIVE_BUFFER_BYTES);
    }
    SelectionKey key = socket.register(loop.selector, SelectionKey.OP_CONNECT, this);
    transport =
        tlsContext == null
            ? new Transport(key)
            : new TlsTransport(key, tlsContext.newEngine(ByteBufAllocator.DEFAULT));
    if (socket.connect(address)) {
      advanceSetup(transport);
    }
  }

  private void advanceSetup(Transport channel) throws IOException {
    isEstablished = channel.advanceSetup();
    if (isEstablished) {
      writeRequest(buildApiVersionsRequest());
    }
  }

  private short selectVersion(ApiKeys apiKey) {
    if (apiKey == ApiKeys.API_VERSIONS) {
      return API_VERSIONS_VERSION;
    }
    var supported = requireNonNull(apiVersions).apiKeys().find(apiKey.id);
    if (supported == null) {
      throw new IllegalStateException(address + " does not advertise " + apiKey);
    }
    return (short) Math.min(supported.maxVersion(), apiKey.latestVersion(false));
  }

  private void writeRequest(ApiMessage message) throws IOException {
    windowIndex = 0;
    sentApiKey = ApiKeys.forId(message.apiKey());
    sentVersion = selectVersion(sentApiKey);
    short headerVersion = sentApiKey.requestHeaderVersion(sentVersion);
    var header =
        new RequestHeaderData()
            .setRequestApiKey(sentApiKey.id)
            .setRequestApiVersion(sentVersion)
            .setCorrelationId(++correlationId)
            .setClientId("quorum-load");
    var cache = new ObjectSerializationCache();
    int sizeBytes = header.size(cache, headerVersion) + message.size(cache, sentVersion);
    sendBuffer = ByteBuffer.allocate(Integer.BYTES + sizeBytes).putInt(sizeBytes);
    var writer = new ByteBufferAccessor(sendBuffer);
    header.write(writer, cache, headerVersion);
    message.write(writer, cache, sentVersion);
    sendBuffer.flip();
    requireNonNull(transport).write(sendBuffer);
  }

  private void readFrame(Transport channel) throws IOException {
    if (receiveBuffer == null) {
      receiveBuffer = loop.acquireBuffer(EventLoop.BUFFER_SIZE_BYTES);
    }
    loop.receivedBytes.add(channel.read(receiveBuffer));
    if (receiveBuffer.position() < Integer.BYTES) {
      return;
    }
    int frameBytes = Integer.BYTES + receiveBuffer.getInt(0);
    if (request == null || frameBytes < receiveBuffer.position() || frameBytes > MAX_FRAME_BYTES) {
      close();
      throw new IllegalStateException(
          "Unexpected frame from " + address + ": frameBytes=" + frameBytes);
    }
    if (frameBytes > receiveBuffer.position()) {
      reserveCapacity(receiveBuffer, frameBytes + TlsTransport.OVERHEAD_BYTES);
    } else {
      ByteBuffer frame = receiveBuffer.flip().position(Integer.BYTES);
      receiveBuffer = null;
      try {
        dispatchResponse(new ByteBufferAccessor(frame));
      } finally {
        loop.releaseBuffer(frame);
      }
    }
  }

  private void reserveCapacity(ByteBuffer current, int capacityBytes) {
    if (capacityBytes > current.capacity()) {
      receiveBuffer = loop.acquireBuffer(capacityBytes).put(current.flip());
      loop.releaseBuffer(current);
    }
  }

  private void dispatchResponse(ByteBufferAccessor reader) throws IOException {
    var header = new ResponseHeaderData(reader, sentApiKey.responseHeaderVersion(sentVersion));
    if (header.correlationId() != correlationId) {
      throw new IllegalStateException(
          "%s sent correlationId=%d, expected %d"
              .formatted(address, header.correlationId(), correlationId));
    }
    ApiMessage response = sentApiKey.messageType.newResponse();
    response.read(reader, sentVersion);
    if (apiVersions == null) {
      var versions = (ApiVersionsResponseData) response;
      if (versions.errorCode() != 0) {
        throw new IOException("ApiVersions failed: errorCode=" + versions.errorCode());
      }
      apiVersions = versions;
      writeRequest(requireNonNull(request));
    } else {
      request = null;
      responseHandler.accept(response);
    }
  }
}
