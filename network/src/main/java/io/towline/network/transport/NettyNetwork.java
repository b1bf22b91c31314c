package io.towline.network.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.config.NodeSettings.Role;
import io.towline.config.resource.MemoryOwner;
import io.towline.config.resource.MemoryPool;
import io.towline.config.resource.ResourceBudget;
import io.towline.network.Authorizer;
import io.towline.network.Client;
import io.towline.network.ClientTraffic;
import io.towline.network.Listeners;
import io.towline.network.Network;
import io.towline.network.NetworkSettings;
import io.towline.network.NetworkStatus;
import io.towline.network.SecurityProtocol;
import io.towline.network.Server;
import io.towline.network.sasl.CredentialStore;
import io.towline.network.sasl.SaslClientConfig;
import io.towline.network.tls.TlsContext;
import io.towline.network.tls.TlsSettings;
import io.towline.network.transport.channel.SocketOptions;
import io.towline.network.transport.client.Dialer;
import io.towline.network.transport.client.NettyClient;
import io.towline.network.transport.client.ResponsePools;
import io.towline.network.transport.memory.ConnectionSlots;
import io.towline.network.transport.memory.TrafficMemory;
import io.towline.network.transport.server.ConnectionLimits;
import io.towline.network.transport.server.NettyServer;
import io.towline.network.transport.server.NetworkCounters;
import io.towline.network.transport.server.ServerResources;
import io.towline.network.transport.server.Traffic;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link Network} of a running node. */
public final class NettyNetwork implements Network {
  private static final Logger LOG = LoggerFactory.getLogger(NettyNetwork.class);
  private static final int MAX_DEFAULT_EVENT_LOOPS = 8;
  private static final int SHUTDOWN_TIMEOUT_SECONDS = 5;

  private final Config config;
  private final Listeners listeners;
  private final ResourceBudget resources;
  private final SocketOptions options;
  private final NetworkSecurity security;
  private final BiFunction<String, Integer, EventLoopGroup> loopFactory;
  private final EventLoopGroup eventLoops;
  private final Traffic traffic;
  private final MemoryPool largeResponses;
  private final NetworkCounters counters = new NetworkCounters();
  private final List<EventLoopGroup> groups = new CopyOnWriteArrayList<>();
  private final List<Long> clientThreadIds = new CopyOnWriteArrayList<>();
  private final List<NettyServer> servers = new CopyOnWriteArrayList<>();

  /** Runs name resolution, TLS handshakes and key store reloads. */
  private final ExecutorService blockingExecutor = Executors.newVirtualThreadPerTaskExecutor();

  private volatile Config latestConfig;
  private volatile Set<String> controllerHosts = Set.of();

  /** Creates a network on which no SCRAM user or delegation token exists. */
  public NettyNetwork(Config config) {
    this(config, CredentialStore.EMPTY);
  }

  /** Loads every key store and login, and throws {@code ConfigException} if one is unusable. */
  public NettyNetwork(Config config, CredentialStore credentials) {
    this(config, credentials, NettyNetwork::startEventLoops);
  }

  /**
   * Takes its event loops from {@code loopFactory}, by name and thread count, and stops them when
   * it closes.
   */
  public NettyNetwork(
      Config config,
      CredentialStore credentials,
      BiFunction<String, Integer, EventLoopGroup> loopFactory) {
    this(config, credentials, loopFactory, ResourceBudget.createForProcess());
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The periodic task ends with its event loop.
  NettyNetwork(
      Config config,
      CredentialStore credentials,
      BiFunction<String, Integer, EventLoopGroup> loopFactory,
      ResourceBudget resources) {
    this.resources = resources;
    this.loopFactory = loopFactory;
    this.config = config;
    latestConfig = config;
    listeners = new Listeners(config);
    options = SocketOptions.read(config);
    security = new NetworkSecurity(config, listeners, credentials);
    int defaultCount =
        Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_DEFAULT_EVENT_LOOPS);
    int loopCount = config.find(NetworkSettings.EVENT_LOOP_COUNT).orElse(defaultCount);
    eventLoops = createEventLoops("network", loopCount);
    eventLoops.forEach(
        loop -> loop.execute(() -> clientThreadIds.add(Thread.currentThread().threadId())));
    // With one pool for both directions, two brokers could each hold what the other waits for.
    largeResponses = new MemoryPool(resources.getPool(MemoryOwner.LARGE_BATCHES).getLimitBytes());
    MemoryPool clientPool = resources.getPool(MemoryOwner.CLIENT_TRAFFIC);
    config.find(NetworkSettings.REQUEST_MEMORY_BYTES).ifPresent(clientPool::setLimitBytes);
    traffic =
        new Traffic(
            new TrafficMemory(
                NetworkSettings.REQUEST_MEMORY_BYTES.name(), clientPool, System::nanoTime),
            new TrafficMemory(
                "the limit for cluster traffic",
                resources.getPool(MemoryOwner.CLUSTER_TRAFFIC),
                System::nanoTime),
            TrafficMemory.createForLargeBatches(
                resources.getPool(MemoryOwner.LARGE_BATCHES), System::nanoTime),
            createEventLoops("cluster", Math.ceilDiv(loopCount, 2)),
            eventLoops,
            security.usesTls() ? createEventLoops("handshake", loopCount) : eventLoops,
            createEventLoops("bulk", loopCount),
            new ConnectionSlots(resources));
    if (security.usesTls()) {
      long periodMs = config.get(TlsSettings.RELOAD_CHECK_INTERVAL_MS);
      eventLoops.scheduleWithFixedDelay(
          () -> blockingExecutor.execute(security::reloadChangedStores),
          periodMs,
          periodMs,
          MILLISECONDS);
    }
  }

  @Override
  public Listeners listeners() {
    return listeners;
  }

  @Override
  public ResourceBudget resources() {
    return resources;
  }

  @Override
  public EventLoopGroup eventLoops() {
    return eventLoops;
  }

  @Override
  public EventLoopGroup clusterEventLoops() {
    return traffic.clusterLoops();
  }

  @Override
  public EventLoopGroup createEventLoops(String name, int threadCount) {
    EventLoopGroup group = loopFactory.apply(name, threadCount);
    groups.add(group);
    return group;
  }

  static EventLoopGroup startEventLoops(String name, int threadCount) {
    var index = new AtomicInteger();
    ThreadFactory threads =
        task -> new FastThreadLocalThread(task, name + "-" + index.getAndIncrement());
    return new MultiThreadIoEventLoopGroup(threadCount, threads, EpollIoHandler.newFactory());
  }

  @Override
  public Server createServer(Role role, Authorizer authorizer) {
    var shared =
        new ServerResources(traffic, options, counters, blockingExecutor, security::getInbound);
    var server = new NettyServer(this, shared, config, role, authorizer);
    servers.add(server);
    return server;
  }

  @Override
  public Client createClient(Role peerRole, String clientId) {
    return buildClient(
        clientId, security.findOutboundTls(peerRole), security.findOutboundSasl(peerRole));
  }

  @Override
  public @Nullable Client findBrokerClient(SecurityProtocol protocol, String clientId) {
    Role role = security.findCredentialRole(protocol);
    return role == null
        ? null
        : buildClient(
            clientId,
            protocol.usesTls() ? security.findOutboundTls(role) : null,
            protocol.usesSasl() ? security.findOutboundSasl(role) : null);
  }

  private Client buildClient(
      String clientId, @Nullable TlsContext tls, @Nullable SaslClientConfig sasl) {
    return new NettyClient(
        clientId,
        new AtomicInteger(),
        eventLoops,
        new Dialer(blockingExecutor),
        options,
        new ResponsePools(largeResponses),
        tls,
        sasl,
        Set.of());
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The outcome of closing is of no interest.
  public CompletableFuture<Void> probe(String host, int port, int timeoutMs) {
    var result = new CompletableFuture<Void>();
    new Dialer(blockingExecutor)
        .connect(eventLoops.next(), host, /* firstAddressIndex= */ 0, port, timeoutMs)
        .whenComplete((channel, failure) -> {
          if (failure == null) {
            channel.close();
            result.complete(null);
          } else {
            result.completeExceptionally(failure);
          }
        });
    return result;
  }

  @Override
  public void reconfigure(Config next) {
    latestConfig = next;
    blockingExecutor.execute(this::applyConnectionLimits);
    security.setConfig(next);
    blockingExecutor.execute(security::reloadChangedStores);
  }

  @Override
  public void setControllerHosts(Set<String> hosts) {
    controllerHosts = hosts;
    blockingExecutor.execute(this::applyConnectionLimits);
  }

  @Override
  public void validate(Config next) {
    ConnectionLimits.validate(next);
    security.validateStores(next);
  }

  @Override
  public NetworkStatus getStatus() {
    return counters.getStatus(security.getCertificateExpiries(), measureBusyNanos());
  }

  private long measureBusyNanos() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    return clientThreadIds.stream().mapToLong(id -> Math.max(0, threads.getThreadCpuTime(id))).sum()
        / Math.max(1, clientThreadIds.size());
  }

  @Override
  public List<ClientTraffic> takeClientTraffic() {
    return counters.takeClientTraffic();
  }

  @Override
  public void close() {
    servers.forEach(NettyServer::close);
    groups.stream()
        .map(group -> group.shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, SECONDS))
        .toList()
        .forEach(
            termination -> termination.awaitUninterruptibly(SHUTDOWN_TIMEOUT_SECONDS, SECONDS));
    blockingExecutor.shutdownNow();
    security.close();
  }

  Executor blockingExecutor() {
    return blockingExecutor;
  }

  /** Reads the latest configuration under the lock, since the executor's tasks run in any order. */
  private synchronized void applyConnectionLimits() {
    try {
      servers.forEach(server -> server.reconfigure(latestConfig, controllerHosts));
    } catch (ConfigException e) {
      LOG.error("Kept the previous connection limits: {}", e.getMessage());
    }
  }
}
