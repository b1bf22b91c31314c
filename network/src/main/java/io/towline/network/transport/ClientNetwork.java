package io.towline.network.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.towline.config.Config;
import io.towline.config.resource.MemoryPool;
import io.towline.network.Client;
import io.towline.network.SecurityProtocol;
import io.towline.network.sasl.SaslClientConfig;
import io.towline.network.tls.TlsContext;
import io.towline.network.transport.channel.SocketOptions;
import io.towline.network.transport.client.Dialer;
import io.towline.network.transport.client.NettyClient;
import io.towline.network.transport.client.ResponsePools;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The network of a command-line tool: no listeners, and the security of a Kafka client's keys. */
public final class ClientNetwork implements AutoCloseable {
  private static final String LISTENER_NAME = "client";

  private final SocketOptions options;
  private final @Nullable TlsContext tls;
  private final @Nullable SaslClientConfig sasl;
  private final EventLoopGroup eventLoops;
  private final ExecutorService blockingExecutor = Executors.newVirtualThreadPerTaskExecutor();

  /** Loads the key stores and the login, and throws {@code ConfigException} if one is unusable. */
  public ClientNetwork(Config config) {
    SecurityPlugins.checkBuiltInOnly(config);
    SecurityProtocol protocol = config.get(ClientSecurityKeys.SECURITY_PROTOCOL);
    options = SocketOptions.read(config);
    tls = protocol.usesTls() ? new TlsContext(config, LISTENER_NAME, protocol, false) : null;
    sasl =
        protocol.usesSasl()
            ? SaslClientConfig.forClient(config, config.get(ClientSecurityKeys.SASL_MECHANISM))
            : null;
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory("client", true), EpollIoHandler.newFactory());
  }

  public Client createClient(String clientId) {
    return new NettyClient(
        clientId,
        new AtomicInteger(),
        eventLoops,
        new Dialer(blockingExecutor),
        options,
        new ResponsePools(new MemoryPool(Long.MAX_VALUE)),
        tls,
        sasl,
        Set.of());
  }

  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
    blockingExecutor.shutdownNow();
    if (sasl != null) {
      sasl.login().close();
    }
  }
}
