package io.towline.network.transport.client;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.towline.network.Client;
import io.towline.network.ConnectionException;
import io.towline.network.RequestSender;
import io.towline.network.sasl.SaslClientConfig;
import io.towline.network.tls.TlsContext;
import io.towline.network.transport.channel.SocketOptions;
import io.towline.protocol.ApiKey;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the senders of one client id share. */
public record NettyClient(
    String clientId,
    AtomicInteger nextCorrelationId,
    EventLoopGroup eventLoops,
    Dialer dialer,
    SocketOptions options,
    ResponsePools responsePools,
    @Nullable TlsContext tls,
    @Nullable SaslClientConfig sasl,
    Set<ApiKey> unadvertisedApis)
    implements Client {
  @Override
  public RequestSender createSender(
      String host,
      int port,
      EventLoop eventLoop,
      Consumer<ConnectionException> disconnectListener) {
    return new NettySender(this, host, port, eventLoop, disconnectListener);
  }

  @Override
  public Client withUnadvertisedApis(Set<ApiKey> apis) {
    return new NettyClient(
        clientId,
        nextCorrelationId,
        eventLoops,
        dialer,
        options,
        responsePools,
        tls,
        sasl,
        Set.copyOf(apis));
  }

  @Override
  public Client withBoundedResponses() {
    return new NettyClient(
        clientId,
        nextCorrelationId,
        eventLoops,
        dialer,
        options,
        responsePools.withMediumPool(),
        tls,
        sasl,
        unadvertisedApis);
  }

  @Override
  public RequestSender createSender(String host, int port) {
    return createSender(host, port, eventLoops.next(), _ -> {});
  }
}
