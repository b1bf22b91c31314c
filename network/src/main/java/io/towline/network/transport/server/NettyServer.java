package io.towline.network.transport.server;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.GlobalEventExecutor;
import io.towline.config.Config;
import io.towline.config.NodeSettings.Role;
import io.towline.network.Authorizer;
import io.towline.network.Endpoint;
import io.towline.network.Exchange;
import io.towline.network.Network;
import io.towline.network.NetworkSettings;
import io.towline.network.Server;
import io.towline.network.VersionRange;
import io.towline.network.tls.TlsContext;
import io.towline.network.transport.memory.ConnectionSlots;
import io.towline.protocol.Api;
import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.message.common.EnvelopeRequest;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Binds the listeners of one role and gives each accepted socket a {@link ServerConnection}. */
public final class NettyServer implements Server {
  private static final Logger LOG = LoggerFactory.getLogger(NettyServer.class);

  private final Config config;
  private final Role role;
  private final Authorizer authorizer;
  private final EventLoopGroup eventLoops;
  private final Executor blockingExecutor;
  private final NetworkCounters counters;
  private final ConnectionLimits limits;
  private final ConnectionSlots slots;
  private final int maxHandshakeCount;
  private final List<ListenerContext> listeners;
  private final @Nullable Route<?, ?>[] routes = new Route<?, ?>[ApiKey.ID_LIMIT];
  private final ChannelGroup channels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);
  private final List<Channel> acceptors = new CopyOnWriteArrayList<>();
  private volatile ConnectionThrottle connectionThrottle = (_, _) -> 0;

  public NettyServer(
      Network network, ServerResources resources, Config config, Role role, Authorizer authorizer) {
    this.config = config;
    this.role = role;
    this.authorizer = authorizer;
    eventLoops = network.eventLoops();
    blockingExecutor = resources.blockingExecutor();
    counters = resources.counters();
    List<Endpoint> endpoints = network.listeners().getBound(role);
    String peerListenerName = network.listeners().getOutboundName(role);
    limits = new ConnectionLimits(config, endpoints, peerListenerName);
    slots = resources.traffic().slots();
    maxHandshakeCount = network.resources().getMaxHandshakeCount();
    listeners =
        endpoints.stream()
            .map(endpoint ->
                new ListenerContext(
                    endpoint,
                    role,
                    endpoint.listenerName().equals(peerListenerName),
                    resources.traffic(),
                    resources.security().apply(endpoint.listenerName()),
                    resources.options(),
                    authorizer,
                    this::findRoute,
                    counters))
            .toList();
    ConnectionIdentity.registerApis(this);
  }

  @Override
  public <Q extends Request<R>, R extends Response> void register(
      Class<Q> requestType, Consumer<Exchange<Q, R>> handler) {
    Api<Q, R> api = Api.forRequestType(requestType);
    if (routes[api.key().id()] != null || !acceptors.isEmpty()) {
      throw new IllegalStateException(
          api.key() + " is registered twice, or after the server started");
    }
    routes[api.key().id()] =
        new Route<>(
            api,
            authorizer.wrapHandler(role, api.key(), handler),
            counters.getOrCreateRequestCounters(api.key(), /* isFromFollower= */ false),
            counters.getOrCreateRequestCounters(api.key(), api.key() == ApiKey.FETCH));
  }

  @Override
  public void serveEnvelopes() {
    register(
        EnvelopeRequest.class,
        envelope ->
            ForwardedExchange.handleEnvelope(
                envelope, ((ServerConnection) envelope.connection()).getListener()));
  }

  @Override
  public void setConnectionThrottle(ConnectionThrottle throttle) {
    connectionThrottle = throttle;
  }

  @Override
  public Map<ApiKey, VersionRange> getApiVersions() {
    var versions = new EnumMap<ApiKey, VersionRange>(ApiKey.class);
    for (Route<?, ?> route : routes) {
      if (route != null) {
        versions.put(
            route.api().key(),
            new VersionRange(route.api().minVersion(), route.api().maxVersion()));
      }
    }
    return versions;
  }

  @Override
  public void start() {
    listeners.forEach(this::bind);
  }

  @Override
  public void close() {
    // Listeners close first, so that a peer that sees a reset is refused when it reconnects.
    acceptors.forEach(acceptor -> acceptor.close().awaitUninterruptibly());
    acceptors.clear();
    channels.close().awaitUninterruptibly();
  }

  public void reconfigure(Config next, Set<String> controllerHosts) {
    limits.reconfigure(next, role == Role.CONTROLLER ? controllerHosts : Set.of());
  }

  private @Nullable Route<?, ?> findRoute(int apiKey) {
    return apiKey >= 0 && apiKey < routes.length ? routes[apiKey] : null;
  }

  private void bind(ListenerContext listener) {
    Endpoint endpoint = listener.endpoint();
    var handshakes = new HandshakeQueue(maxHandshakeCount);
    ChannelFuture bound =
        new ServerBootstrap()
            .group(
                listener.security().tls() == null
                    ? eventLoops
                    : listener.traffic().handshakeLoops())
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, config.get(NetworkSettings.LISTEN_BACKLOG))
            .handler(new DescriptorCounter())
            .childOption(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
            .childHandler(
                new ChannelInitializer<EpollSocketChannel>() {
                  @Override
                  protected void initChannel(EpollSocketChannel channel) {
                    accept(channel, listener, handshakes);
                  }
                })
            .bind(
                endpoint.host().isEmpty()
                    ? new InetSocketAddress(endpoint.port())
                    : new InetSocketAddress(endpoint.host(), endpoint.port()))
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw config.createError(
          NetworkSettings.LISTENERS,
          "cannot bind %s: %s"
              .formatted(
                  endpoint,
                  Objects.toString(bound.cause().getMessage(), "the host does not resolve")));
    }
    acceptors.add(bound.channel());
    LOG.info("Listening on {} ({})", endpoint, endpoint.protocol());
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Nothing follows the closing of a socket.
  private void accept(
      EpollSocketChannel channel, ListenerContext listener, HandshakeQueue handshakes) {
    String name = listener.endpoint().listenerName();
    InetAddress address = channel.remoteAddress().getAddress();
    int throttleMs = connectionThrottle.chargeConnection(address, limits.isExempt(name));
    Optional<String> exceededLimit =
        throttleMs < 0
            ? Optional.of("the connection creation rate")
            : limits.acquire(name, address);
    if (exceededLimit.isPresent()) {
      counters.rejectedConnections.increment();
      LOG.info(
          "Rejected a connection from {} on {}: {} is reached",
          address.getHostAddress(),
          name,
          exceededLimit.get());
      channel.close();
      return;
    }
    counters.acceptedConnections.increment();
    counters.addConnections(name, 1);
    channel
        .closeFuture()
        .addListener(_ -> {
          limits.release(name, address);
          counters.addConnections(name, -1);
        });
    TlsContext tls = listener.security().tls();
    var tasks = new HandshakeGate.TaskCounter(blockingExecutor);
    SslHandler tlsHandler = tls == null ? null : tls.createServerHandler(channel.alloc(), tasks);
    listener.options().configure(channel, tlsHandler);
    var connection = new ServerConnection(channel, listener);
    channel.pipeline().addLast(connection);
    if (tlsHandler != null) {
      channel
          .pipeline()
          .addFirst(new HandshakeGate(handshakes, connection, tlsHandler.handshakeFuture(), tasks));
    }
    if (throttleMs > 0) {
      connection.throttle(throttleMs);
    }
    channels.add(channel);
  }

  /** Counts on the accepting thread, since a busy event loop would leave its sockets uncounted. */
  private final class DescriptorCounter extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      var accepted = (Channel) message;
      if (slots.tryAcquireDescriptor()) {
        accepted.closeFuture().addListener(_ -> slots.releaseDescriptor());
        context.fireChannelRead(accepted);
      } else {
        counters.rejectedConnections.increment();
        accepted.unsafe().closeForcibly();
      }
    }
  }
}
