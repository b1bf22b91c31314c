package io.towline.network.transport.channel;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.netty.channel.ChannelPipeline;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.stream.ChunkedWriteHandler;
import io.towline.config.Config;
import io.towline.network.NetworkSettings;
import io.towline.network.sasl.SaslSettings;
import org.jspecify.annotations.Nullable;

/** The settings that every connection of a process shares. */
public record SocketOptions(
    int maxRequestBytes,
    int maxUnauthenticatedBytes,
    int maxPipelinedRequests,
    long setupTimeoutMs,
    long loginStepTimeoutMs,
    long maxIdleMs,
    int sendBufferBytes,
    int receiveBufferBytes) {
  /** A connection with more unsent bytes than the high mark gets no further request handled. */
  private static final WriteBufferWaterMark WATER_MARK =
      new WriteBufferWaterMark(128 << 10, 256 << 10);

  private static final SharedReceiveBuffer SHARED_RECEIVE_BUFFER = new SharedReceiveBuffer();

  public static SocketOptions read(Config config) {
    int maxRequestBytes = config.get(NetworkSettings.MAX_REQUEST_BYTES);
    return new SocketOptions(
        maxRequestBytes,
        Math.min(maxRequestBytes, config.get(SaslSettings.MAX_RECEIVE_BYTES)),
        config.get(NetworkSettings.MAX_PIPELINED_REQUESTS),
        config.get(NetworkSettings.CONNECT_TIMEOUT_MS),
        readLoginStepTimeoutMs(config),
        config.get(NetworkSettings.MAX_IDLE_MS),
        config.get(NetworkSettings.SEND_BUFFER_BYTES),
        config.get(NetworkSettings.RECEIVE_BUFFER_BYTES));
  }

  /** A Java consumer advances its login only inside {@code poll}, which may be minutes apart. */
  private static long readLoginStepTimeoutMs(Config config) {
    if (config.isSet(NetworkSettings.CONNECT_TIMEOUT_MS)) {
      return config.get(NetworkSettings.CONNECT_TIMEOUT_MS);
    }
    long maxIdleMs = config.get(NetworkSettings.MAX_IDLE_MS);
    return maxIdleMs < 0 ? MINUTES.toMillis(10) : maxIdleMs;
  }

  /** Sets the socket options and, if {@code tlsHandler} is not null, installs it. */
  public void configure(EpollSocketChannel channel, @Nullable SslHandler tlsHandler) {
    channel.config().setTcpNoDelay(true).setKeepAlive(true).setWriteBufferWaterMark(WATER_MARK);
    if (sendBufferBytes > 0) {
      channel.config().setSendBufferSize(sendBufferBytes);
    }
    if (receiveBufferBytes > 0) {
      channel.config().setReceiveBufferSize(receiveBufferBytes);
    }
    if (tlsHandler == null) {
      channel.config().setRecvByteBufAllocator(SHARED_RECEIVE_BUFFER);
    } else {
      // ConnectionTimeouts limits an inbound handshake.
      tlsHandler.setHandshakeTimeoutMillis(
          tlsHandler.engine().getUseClientMode() ? setupTimeoutMs : 0);
      // Closing must not wait for a peer that has stopped reading.
      tlsHandler.setCloseNotifyFlushTimeoutMillis(1);
      // In TLS 1.3 close_notify closes one direction only, and clients wait for the other.
      tlsHandler
          .sslCloseFuture()
          .addListener(_ -> {
            // With half closure, the connection's handler decides when to close.
            if (!channel.config().isAllowHalfClosure()) {
              var _ = channel.close();
            }
          });
      ChannelPipeline pipeline = channel.pipeline().addLast(tlsHandler);
      pipeline.addLast(new TlsEncryptor(pipeline.context(tlsHandler)), new ChunkedWriteHandler());
    }
  }
}
