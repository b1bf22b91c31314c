package io.towline.broker.lifecycle;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.config.NodeSettings.Role;
import io.towline.metadata.Broker;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataChanges;
import io.towline.metadata.MetadataImage;
import io.towline.network.Network;
import io.towline.node.ActiveControllerChannel;
import io.towline.node.ControllerChannel;
import io.towline.protocol.Uuid;
import io.towline.raft.RaftNode;
import io.towline.storage.disk.LocalDisk;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes a broker from registration to unfenced, and later through controlled shutdown. */
public final class BrokerLifecycle implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BrokerLifecycle.class);
  private static final int FINAL_METADATA_TIMEOUT_MS = 500;

  /** The phases of a broker process, with the codes of stock's {@code BrokerState} metric. */
  public enum State {
    STARTING(1),
    RECOVERY(2),
    RUNNING(3),
    PENDING_CONTROLLED_SHUTDOWN(6),
    SHUTTING_DOWN(7);

    private final int code;

    State(int code) {
      this.code = code;
    }

    public int code() {
      return code;
    }
  }

  /** The rest of the broker, as its lifecycle drives it. */
  public interface Member {
    /** The id of each online log directory. */
    Map<Path, Uuid> getDirectoryIds();

    List<Uuid> getOfflineDirectoryIds();

    /** The epoch up to which the directories hold every acknowledged record, or -1. */
    long getPreviousEpoch();

    /** Called once, after registration and before any metadata. */
    void start(long brokerEpoch) throws IOException;

    /** Called from one thread, first with an image that holds this incarnation's registration. */
    void applyMetadata(MetadataImage image);

    /** Opens the listeners. Called once the first image is applied, before unfencing. */
    void startServing();
  }

  private final Config config;
  private final int brokerId;
  private final ControllerChannel channel;
  private final RaftNode raft;
  private final Registrar registrar;
  private final MetadataApplier applier;
  private final Member member;
  private final CompletableFuture<Void> closing = new CompletableFuture<>();

  /** The other brokers in controlled shutdown. It belongs to the applier's thread. */
  private final Set<Integer> stoppingBrokerIds = new HashSet<>();

  private volatile @Nullable Heartbeats heartbeats;
  private volatile State state = State.STARTING;

  public BrokerLifecycle(
      Config config,
      String clusterId,
      Network network,
      RaftNode raft,
      MetadataApplier applier,
      Member member) {
    this.config = config;
    this.raft = raft;
    this.applier = applier;
    this.member = member;
    brokerId = config.get(NodeSettings.NODE_ID);
    channel =
        new ActiveControllerChannel(
            network,
            raft,
            Integer.toString(brokerId),
            config.get(LifecycleSettings.HEARTBEAT_INTERVAL_MS));
    registrar =
        new Registrar(config, clusterId, network.listeners().getAdvertised(Role.BROKER), channel);
    // A new leader knows neither the broker's offset nor its connection.
    raft.addLeaderListener(this::triggerHeartbeat);
  }

  public State getState() {
    return state;
  }

  /** Blocks until the broker is unfenced and serving. {@link #close} makes it throw. */
  public void start() throws IOException, InterruptedException {
    Map<Path, Uuid> directoryIds = member.getDirectoryIds();
    long previousEpoch = member.getPreviousEpoch();
    if (previousEpoch < 0) {
      waitUntilCaughtUp();
      StockBrokerCheck.requireAdmission(applier.getReceivedImage().getImage(), brokerId);
    }
    var pending =
        new PendingRegistration(LocalDisk.INSTANCE, Collections.min(directoryIds.keySet()));
    long epoch =
        registrar.register(
            pending.reserveIncarnationId(previousEpoch, new SecureRandom()),
            List.copyOf(directoryIds.values()),
            previousEpoch);
    var started = new Heartbeats(config, epoch, channel, new Report());
    synchronized (this) {
      checkOpen();
      heartbeats = started;
      started.start();
      state = State.RECOVERY;
      member.start(epoch);
      pending.delete();
      applier.start(image -> hasEpoch(image, epoch), member::applyMetadata, this::handleApplied);
    }
    waitUntil(image -> hasEpoch(image, epoch));
    synchronized (this) {
      checkOpen();
      // Listeners open first, so that no partition gets a leader that refuses connections.
      member.startServing();
      started.setGoal(Heartbeats.Goal.UNFENCED);
      state = State.RUNNING;
    }
    waitUntil(image -> !isFenced(image));
    LOG.info("Broker {} is serving with epoch {}", brokerId, epoch);
  }

  /** Has the controller move this broker's leaderships, then stops heartbeats and metadata. */
  @Override
  public synchronized void close() {
    closing.complete(null);
    Heartbeats started = heartbeats;
    if (started != null) {
      if (state != State.SHUTTING_DOWN
          && config.get(LifecycleSettings.CONTROLLED_SHUTDOWN_ENABLE)) {
        requestShutdown(started);
      }
      started.close();
    }
    state = State.SHUTTING_DOWN;
    channel.close();
    applier.close();
  }

  private void requestShutdown(Heartbeats started) {
    state = State.PENDING_CONTROLLED_SHUTDOWN;
    started.setGoal(Heartbeats.Goal.SHUT_DOWN);
    try {
      if (!started.waitForRelease(config.get(LifecycleSettings.CONTROLLED_SHUTDOWN_TIMEOUT_MS))) {
        LOG.warn(
            "Stopping broker {} without the controller's confirmation; its partitions fail over when it is fenced",
            brokerId);
        return;
      }
      // With the last changes applied, waiting requests are answered with their new leaders.
      applier
          .getAppliedImage()
          .waitUntil(this::isFenced)
          .completeOnTimeout(null, FINAL_METADATA_TIMEOUT_MS, MILLISECONDS)
          .join();
      LOG.info("Completed the controlled shutdown of broker {}", brokerId);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** The timeout applies only without a leader, because a snapshot's download can take longer. */
  private void waitUntilCaughtUp() throws BrokerStartException {
    int timeoutMs = config.get(LifecycleSettings.REGISTRATION_TIMEOUT_MS);
    CompletableFuture<Void> catchUp = applier.waitUntilCaughtUp();
    while (!catchUp.isDone()) {
      CompletableFuture.anyOf(catchUp, closing)
          .completeOnTimeout(false, timeoutMs, MILLISECONDS)
          .join();
      checkOpen();
      if (!catchUp.isDone() && raft.getStatus().leaderId() < 0) {
        throw new BrokerStartException(
            "Cannot register broker %d: no active controller answered within %s=%d. Check the controllers' addresses, the cluster id and the credentials."
                .formatted(brokerId, LifecycleSettings.REGISTRATION_TIMEOUT_MS.name(), timeoutMs));
      }
    }
  }

  private void waitUntil(Predicate<MetadataImage> condition) throws BrokerStartException {
    CompletableFuture.anyOf(applier.getAppliedImage().waitUntil(condition), closing).join();
    checkOpen();
  }

  private void checkOpen() throws BrokerStartException {
    if (closing.isDone()) {
      throw new BrokerStartException("Broker %d was stopped during start-up".formatted(brokerId));
    }
  }

  private boolean hasEpoch(MetadataImage image, long epoch) {
    Broker broker = image.getBroker(brokerId);
    return broker != null && broker.epoch() == epoch;
  }

  private boolean isFenced(MetadataImage image) {
    Broker broker = image.getBroker(brokerId);
    return broker == null || broker.isFenced();
  }

  private void handleApplied(MetadataChanges changes) {
    List<Integer> changedIds = changes.getChangedBrokerIds();
    for (int id : changedIds) {
      Broker broker = changes.current().getBroker(id);
      if (broker != null && broker.isInControlledShutdown() && !broker.isFenced()) {
        stoppingBrokerIds.add(id);
      } else {
        stoppingBrokerIds.remove(id);
      }
    }
    // A stopping broker is released once every other one has reported the changes that it caused.
    boolean isAwaited =
        !stoppingBrokerIds.isEmpty()
            && (!changedIds.isEmpty() || !changes.getChangedTopics().isEmpty());
    if (isAwaited
        || changedIds.contains(brokerId)
        || changes.getChangedConfigResources().contains(ConfigResource.ofBroker(brokerId))) {
      triggerHeartbeat();
    }
  }

  /** Sends the next heartbeat without waiting for the interval. */
  public void triggerHeartbeat() {
    Heartbeats started = heartbeats;
    if (started != null) {
      started.triggerHeartbeat();
    }
  }

  private final class Report implements Heartbeats.Report {
    @Override
    public long getMetadataOffset() {
      return applier.getAppliedImage().getImage().endOffset() - 1;
    }

    @Override
    public List<Uuid> getOfflineDirectoryIds() {
      return member.getOfflineDirectoryIds();
    }

    @Override
    public @Nullable List<Uuid> findCordonedDirectoryIds() {
      MetadataImage image = applier.getAppliedImage().getImage();
      if (!image.metadataVersion().supportsCordonedDirectories()) {
        return null;
      }
      List<String> cordoned =
          config
              .withOverrides(image.configs().get(ConfigResource.ofBroker(brokerId)))
              .get(LifecycleSettings.CORDONED_LOG_DIRS);
      return member.getDirectoryIds().entrySet().stream()
          .filter(directory ->
              cordoned.contains("*")
                  || cordoned.stream()
                      .anyMatch(path ->
                          new File(path)
                              .getAbsoluteFile()
                              .equals(directory.getKey().toFile().getAbsoluteFile())))
          .map(Map.Entry::getValue)
          .toList();
    }
  }
}
