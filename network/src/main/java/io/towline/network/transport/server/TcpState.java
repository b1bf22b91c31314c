package io.towline.network.transport.server;

import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the kernel's {@code TCP_INFO} of a connection. Every value of a closed connection is 0. */
final class TcpState {
  private static final Logger LOG = LoggerFactory.getLogger(TcpState.class);
  private static final ThreadLocal<EpollTcpInfo> TCP_INFO =
      ThreadLocal.withInitial(EpollTcpInfo::new);

  private TcpState() {}

  static long readUnacknowledgedBytes(EpollSocketChannel channel) {
    return readValue(channel, info -> info.unacked() * info.sndMss());
  }

  static long readRoundTripMicros(EpollSocketChannel channel) {
    return readValue(channel, EpollTcpInfo::rtt);
  }

  private static long readValue(EpollSocketChannel channel, ToLongFunction<EpollTcpInfo> reader) {
    try {
      return reader.applyAsLong(channel.tcpInfo(TCP_INFO.get()));
    } catch (ChannelException e) {
      LOG.debug("No TCP state for {}: it has closed", channel, e);
      return 0;
    }
  }
}
