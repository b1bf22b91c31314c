package io.towline.network.transport.client;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.NetUtil;
import io.towline.network.ConnectionException;
import io.towline.network.ConnectionException.Reason;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Opens outbound TCP connections. Host names are resolved each time, off the event loop. */
public record Dialer(Executor blockingExecutor, Resolver resolver) {
  /** ECONNREFUSED in a message of Netty, whose remaining text depends on the locale. */
  private static final String REFUSAL_CODE = "error(-111)";

  /** Blocks until it has the addresses of a host name. */
  public interface Resolver {
    InetAddress[] resolveHost(String host) throws UnknownHostException;
  }

  public Dialer(Executor blockingExecutor) {
    this(blockingExecutor, InetAddress::getAllByName);
  }

  /**
   * Connects to the first address of {@code host} that accepts, counting cyclically from {@code
   * firstAddressIndex}. The future completes on {@code eventLoop}, and fails with a {@link
   * ConnectionException}. That is a refusal only if every address has refused.
   */
  public CompletableFuture<EpollSocketChannel> connect(
      EventLoop eventLoop, String host, int firstAddressIndex, int port, long timeoutMs) {
    var result = new CompletableFuture<EpollSocketChannel>();
    Bootstrap bootstrap =
        new Bootstrap()
            .group(eventLoop)
            .channel(EpollSocketChannel.class)
            .disableResolver()
            .option(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
            .option(ChannelOption.AUTO_READ, false)
            .option(
                ChannelOption.CONNECT_TIMEOUT_MILLIS, Math.clamp(timeoutMs, 1, Integer.MAX_VALUE));
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    if (literal != null) {
      connect(bootstrap, List.of(literal), port, null, result);
    } else {
      blockingExecutor.execute(
          () -> eventLoop.execute(resolveHost(bootstrap, host, firstAddressIndex, port, result)));
    }
    return result;
  }

  /** Resolves {@code host} and returns the step that follows on the event loop. */
  private Runnable resolveHost(
      Bootstrap bootstrap,
      String host,
      int firstAddressIndex,
      int port,
      CompletableFuture<EpollSocketChannel> result) {
    try {
      List<InetAddress> addresses = new ArrayList<>(List.of(resolver.resolveHost(host)));
      Collections.rotate(addresses, -firstAddressIndex);
      return () -> connect(bootstrap, addresses, port, null, result);
    } catch (UnknownHostException e) {
      return () ->
          result.completeExceptionally(
              new ConnectionException(Reason.UNREACHABLE, "Cannot resolve " + e.getMessage()));
    }
  }

  private static void connect(
      Bootstrap bootstrap,
      List<InetAddress> addresses,
      int port,
      @Nullable ConnectionException previousFailure,
      CompletableFuture<EpollSocketChannel> result) {
    // A handler belongs to one channel.
    ChannelFuture attempt =
        bootstrap.handler(new ChannelInboundHandlerAdapter()).connect(addresses.getFirst(), port);
    attempt.addListener(_ -> {
      if (attempt.isSuccess()) {
        result.complete((EpollSocketChannel) attempt.channel());
        return;
      }
      ConnectionException failure =
          previousFailure == null || previousFailure.getReason() == Reason.REFUSED
              ? classifyFailure(attempt.cause())
              : previousFailure;
      if (addresses.size() > 1) {
        connect(bootstrap, addresses.subList(1, addresses.size()), port, failure, result);
      } else {
        result.completeExceptionally(failure);
      }
    });
  }

  static ConnectionException classifyFailure(Throwable cause) {
    // Netty's prefix, such as "finishConnect(..) failed with error(-111): ", repeats the reason.
    String message =
        String.valueOf(cause.getMessage()).replaceFirst("^\\w+\\(\\.\\.\\) failed[^:]*: ", "");
    if (cause instanceof ConnectTimeoutException) {
      return new ConnectionException(Reason.TIMED_OUT, message);
    }
    // Netty reports most errno values as ConnectException, and only the text tells them apart.
    return new ConnectionException(
        String.valueOf(cause.getMessage()).contains(REFUSAL_CODE)
            ? Reason.REFUSED
            : Reason.UNREACHABLE,
        message);
  }
}
