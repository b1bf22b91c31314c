package io.towline.controller.cluster;

import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.collection.IntTrie;
import io.towline.network.Connection;
import io.towline.network.ConnectionException;
import io.towline.network.Futures;
import io.towline.network.Network;
import io.towline.node.PeerCapabilities;
import io.towline.node.follower.MetadataListener;
import io.towline.node.follower.MetadataUpdate;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.extension.PeerVersion;
import io.towline.protocol.message.cluster.BrokerRegistrationRequest;
import io.towline.protocol.metadata.RegisteredEndpoint;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a broker's death long before its lease ends: it has no heartbeat connection, and every
 * registered listener that used to accept connections now refuses them; one alone may be a proxy. A
 * missing heartbeat, a timeout or an address that never accepted proves nothing, and is left to the
 * lease, unless a new process has asked to register that address.
 *
 * <p>A firewall that rejects packets looks the same, which costs only a fencing. The exit is proven
 * only if the broker's host also ended this term's heartbeat connection with a FIN. A broker in the
 * quorum leader's process has none to a standby, so the FIN on the standby's Fetch connection
 * counts.
 *
 * <p>Standbys learn which listeners accept too, so that a new leader can tell a broker that died
 * during the failover. Thread-safe.
 */
public final class BrokerExitDetector implements MetadataListener {
  /** Opens and closes a TCP connection, like {@link Network#probe}. */
  @FunctionalInterface
  public interface Prober {
    CompletableFuture<Void> probe(String host, int port, int timeoutMs);
  }

  /** Receives the brokers whose processes have ended. */
  @FunctionalInterface
  public interface ExitListener {
    void handleBrokerExit(int brokerId, long brokerEpoch);
  }

  /** Receives an exit before the {@link ExitListener} does. */
  @FunctionalInterface
  public interface EarlyExitListener {
    void handleBrokerExit(int brokerId, long brokerEpoch, boolean isProven);
  }

  private static final Logger LOG = LoggerFactory.getLogger(BrokerExitDetector.class);
  private static final int PROBE_TIMEOUT_MS = 1_000;

  /** A dying process closes its sockets one by one, so its listener may accept for a moment. */
  private static final long FIRST_RETRY_DELAY_MS = 5;

  private static final long FIRST_SEARCH_DELAY_MS = 80;

  /** A standby needs the result only after a failover, and brokers often start by the hundred. */
  private static final long STANDBY_SEARCH_DELAY_MS = 1_280;

  /** A live Towline broker sends a heartbeat as soon as it learns of the new leader. */
  private static final long FAILOVER_DELAY_MS = 640;

  /** A live broker in the previous leader's process is the first to learn of the new one. */
  private static final long COMBINED_FAILOVER_DELAY_MS = 160;

  /** A stock broker needs up to 2 s to find the new leader, and 2 s until its next heartbeat. */
  private static final long STOCK_FAILOVER_DELAY_MS = 5_120;

  /**
   * A broker that cannot verify its disk after a crash counts in a log comparison only if the exits
   * of its ISR's other members were known at its fencing.
   */
  private static final long MIN_FENCING_DELAY_MS = 100;

  /** Bounds the wait for other brokers that neither send a heartbeat nor exit. */
  private static final long MAX_FENCING_DELAY_MS = 1_000;

  private static final long SURVIVOR_CHECK_INTERVAL_MS = 20;

  /** Delays double up to this. A stock broker opens its listeners only after it is unfenced. */
  private static final long MAX_RETRY_DELAY_MS = 10_240;

  /** A process that still accepts connections after retries up to this delay has not exited. */
  private static final long MAX_FIN_RETRY_DELAY_MS = 320;

  /** One broker incarnation. */
  private final class Watch {
    private final Broker broker;
    private volatile @Nullable Connection connection;

    /** The quorum's epoch at the last heartbeat on {@link #connection}. */
    private volatile int connectionEpoch = -1;

    private volatile boolean hasExited;

    /** Whether the listeners refused directly after {@link #handleQuorumFin}. */
    private volatile boolean hasExitedAsVoter;

    private final Set<RegisteredEndpoint> acceptingEndpoints = new CopyOnWriteArraySet<>();

    Watch(Broker broker) {
      this.broker = broker;
    }

    void findAcceptingEndpoints(long retryDelayMs) {
      if (acceptingEndpoints.size() < broker.endpoints().size() && isCurrent()) {
        for (RegisteredEndpoint endpoint : broker.endpoints()) {
          if (!acceptingEndpoints.contains(endpoint)) {
            var _ = probeEndpoint(endpoint).thenRun(() -> adoptEndpoint(endpoint));
          }
        }
        scheduleRetry(retryDelayMs, this::findAcceptingEndpoints);
      }
    }

    /** Returns how long a new leader waits for the broker's first heartbeat before it probes. */
    long getFailoverDelayMs() {
      if (!IncarnationIds.isFromTowline(broker.incarnationId())) {
        return STOCK_FAILOVER_DELAY_MS;
      }
      return broker.id() == previousLeaderId ? COMBINED_FAILOVER_DELAY_MS : FAILOVER_DELAY_MS;
    }

    void checkExit(long retryDelayMs) {
      if (!acceptingEndpoints.isEmpty()) {
        probeForExit(acceptingEndpoints, () -> scheduleRetry(retryDelayMs, this::checkExit));
      }
    }

    boolean isConnected() {
      Connection latest = connection;
      return latest != null && latest.isOpen();
    }

    void probeForExit(Set<RegisteredEndpoint> endpoints, Runnable retry) {
      if (!isLeader || !isCurrent() || isConnected()) {
        return;
      }
      var _ =
          probeForRefusals(endpoints)
              .thenAccept(isRefused -> {
                if (isRefused) {
                  reportExit();
                } else {
                  retry.run();
                }
              });
    }

    void checkVoterExit(long retryDelayMs) {
      var _ =
          probeForRefusals(acceptingEndpoints)
              .thenAccept(isRefused -> {
                if (isRefused) {
                  hasExitedAsVoter = true;
                } else if (retryDelayMs <= MAX_FIN_RETRY_DELAY_MS) {
                  scheduleRetry(retryDelayMs, this::checkVoterExit);
                }
              });
    }

    /** Returns whether all {@code endpoints} refuse connections. */
    private CompletableFuture<Boolean> probeForRefusals(Set<RegisteredEndpoint> endpoints) {
      CompletableFuture<Boolean> allRefuse = CompletableFuture.completedFuture(true);
      for (RegisteredEndpoint endpoint : endpoints) {
        allRefuse =
            allRefuse.thenCombine(
                probeEndpoint(endpoint).handle((_, error) -> isRefusal(error)),
                Boolean::logicalAnd);
      }
      return allRefuse;
    }

    /**
     * A running broker sends a FIN when it learns of another leader. A stock one also does so after
     * a timeout, at which a Towline broker resets the connection.
     */
    private boolean isExitProven() {
      Connection latest = connection;
      boolean hasFin = latest != null && latest.hasReceivedFin() && connectionEpoch == leaderEpoch;
      return (hasFin || hasExitedAsVoter)
          && PeerCapabilities.getBrokerVersion(broker).isAtLeast(PeerVersion.RELEASE_0_4);
    }

    private void reportExit() {
      hasExited = true;
      earlyListener.handleBrokerExit(broker.id(), broker.epoch(), isExitProven());
      long countAtExit = heartbeatCount.get();
      scheduleRetry(MIN_FENCING_DELAY_MS, _ -> checkSurvivors(countAtExit, MIN_FENCING_DELAY_MS));
    }

    /**
     * Requests the fencing once a heartbeat shows that not all brokers have crashed, or all exits
     * are known. Processes that are killed together close their sockets at different times.
     */
    private void checkSurvivors(long countAtExit, long elapsedMs) {
      if (heartbeatCount.get() == countAtExit
          && elapsedMs < MAX_FENCING_DELAY_MS
          && watches.values().stream().anyMatch(Watch::isHeartbeatExpected)) {
        scheduleRetry(
            SURVIVOR_CHECK_INTERVAL_MS,
            _ -> checkSurvivors(countAtExit, elapsedMs + SURVIVOR_CHECK_INTERVAL_MS));
      } else {
        listener.handleBrokerExit(broker.id(), broker.epoch());
      }
    }

    /** A Towline broker sends a heartbeat every 120 ms by default, a stock broker every 2 s. */
    private boolean isHeartbeatExpected() {
      return connection != null
          && !hasExited
          && IncarnationIds.isFromTowline(broker.incarnationId());
    }

    private CompletableFuture<Void> probeEndpoint(RegisteredEndpoint endpoint) {
      return prober.probe(endpoint.host(), endpoint.port(), PROBE_TIMEOUT_MS);
    }

    private void adoptEndpoint(RegisteredEndpoint endpoint) {
      if (acceptingEndpoints.add(endpoint)) {
        LOG.info(
            "Broker {} accepts connections on {}:{}, and is fenced once all such listeners refuse them",
            broker.id(),
            endpoint.host(),
            endpoint.port());
      }
    }

    private boolean isCurrent() {
      return equals(watches.get(broker.id()));
    }
  }

  private final int nodeId;
  private final Prober prober;
  private final ScheduledExecutorService timer;
  private final ExitListener listener;

  private final EarlyExitListener earlyListener;

  /** The unfenced brokers, by id. */
  private final Map<Integer, Watch> watches = new ConcurrentHashMap<>();

  private final AtomicLong heartbeatCount = new AtomicLong();

  private IntTrie<Broker> brokers = IntTrie.createEmpty();
  private volatile boolean isLeader;
  private volatile int leaderEpoch;
  private volatile int previousLeaderId = -1;

  public BrokerExitDetector(
      int nodeId,
      Prober prober,
      ScheduledExecutorService timer,
      EarlyExitListener earlyListener,
      ExitListener listener) {
    this.earlyListener = earlyListener;
    this.nodeId = nodeId;
    this.prober = prober;
    this.timer = timer;
    this.listener = listener;
  }

  @Override
  public void handleUpdate(MetadataUpdate update) {
    IntTrie<Broker> latest = update.image().cluster().brokers();
    if (!update.isCaughtUp() || latest.equals(brokers)) {
      return;
    }
    brokers = latest;
    watches
        .values()
        .removeIf(watch -> {
          Broker broker = latest.get(watch.broker.id());
          return broker == null || broker.isFenced() || broker.epoch() != watch.broker.epoch();
        });
    for (Broker broker : latest) {
      if (!broker.isFenced() && !watches.containsKey(broker.id())) {
        var watch = new Watch(broker);
        watches.put(broker.id(), watch);
        watch.findAcceptingEndpoints(isLeader ? FIRST_SEARCH_DELAY_MS : STANDBY_SEARCH_DELAY_MS);
      }
    }
  }

  @Override
  public void handleLeaderChange(int leaderId, int epoch, MetadataImage latestImage) {
    leaderEpoch = epoch;
    isLeader = leaderId == nodeId;
    if (isLeader) {
      watches
          .values()
          .forEach(watch -> scheduleRetry(watch.getFailoverDelayMs(), watch::checkExit));
    }
    if (leaderId >= 0) {
      previousLeaderId = leaderId;
    }
  }

  /** Notes that the quorum's leader {@code voterId} has ended a Fetch connection with a FIN. */
  public void handleQuorumFin(int voterId) {
    Watch watch = watches.get(voterId);
    if (watch != null && !watch.acceptingEndpoints.isEmpty()) {
      watch.checkVoterExit(FIRST_RETRY_DELAY_MS);
    }
  }

  /** Notes the connection on which a broker has sent an accepted heartbeat. */
  public void handleHeartbeat(int brokerId, long brokerEpoch, Connection connection) {
    Watch watch = watches.get(brokerId);
    if (watch == null || watch.broker.epoch() != brokerEpoch) {
      return;
    }
    heartbeatCount.incrementAndGet();
    boolean isNewConnection = !connection.equals(watch.connection);
    watch.connection = connection;
    watch.hasExitedAsVoter = false;
    watch.connectionEpoch = leaderEpoch;
    if (isNewConnection) {
      connection.addCloseListener(() -> watch.checkExit(FIRST_RETRY_DELAY_MS));
    }
  }

  /**
   * Notes a heartbeat that a relay has forwarded. Returns false if the broker must send it directly
   * instead, since no connection would show its exit.
   */
  public boolean acceptRelayedHeartbeat(int brokerId, long brokerEpoch) {
    Watch watch = watches.get(brokerId);
    if (watch == null || watch.broker.epoch() != brokerEpoch || !watch.isConnected()) {
      return false;
    }
    heartbeatCount.incrementAndGet();
    return true;
  }

  /**
   * Notes a registration that was refused because the id has a lease. If it names an address of the
   * lease's holder, and that address refuses connections, the holder has been restarted. Otherwise
   * each election would renew the lease of a broker that died while the controllers were down.
   */
  public void handleDuplicateRegistration(BrokerRegistrationRequest request) {
    Watch watch = watches.get(request.brokerId());
    if (watch == null) {
      return;
    }
    // The new process repeats its registration, so the probe needs no retry.
    watch.broker.endpoints().stream()
        .filter(endpoint ->
            request.listeners().stream()
                .anyMatch(other ->
                    other.host().equals(endpoint.host()) && other.port() == endpoint.port()))
        .findFirst()
        .ifPresent(endpoint -> watch.probeForExit(Set.of(endpoint), () -> {}));
  }

  /** Calls {@code retry} after {@code delayMs}, with the delay of the retry after it. */
  private void scheduleRetry(long delayMs, LongConsumer retry) {
    if (delayMs <= MAX_RETRY_DELAY_MS && !timer.isShutdown()) {
      var _ = timer.schedule(() -> retry.accept(2 * delayMs), delayMs, TimeUnit.MILLISECONDS);
    }
  }

  private static boolean isRefusal(@Nullable Throwable error) {
    return error != null
        && Futures.unwrapFailure(error) instanceof ConnectionException failure
        && failure.getReason() == ConnectionException.Reason.REFUSED;
  }
}
