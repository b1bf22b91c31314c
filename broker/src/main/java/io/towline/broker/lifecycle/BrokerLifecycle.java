package io.towline.broker.lifecycle;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.metadata.Broker;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataChanges;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.config.BrokerConfigs;
import io.towline.metadata.config.HandoverRequests;
import io.towline.metadata.config.NodeOverrides;
import io.towline.network.Futures;
import io.towline.node.ActiveControllerChannel;
import io.towline.node.ControllerChannel;
import io.towline.node.LeadershipLease;
import io.towline.node.QuorumLink;
import io.towline.node.upstream.BrokerUpstream;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.FullDirectories;
import io.towline.protocol.extension.HandoverApproval;
import io.towline.protocol.extension.RegistrationOrder;
import io.towline.protocol.extension.RelayClientId.Lane;
import io.towline.storage.witness.WitnessLocation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a broker from registration to unfenced, and later through controlled shutdown. Thread-safe.
 */
public final class BrokerLifecycle {
  private static final Logger LOG = LoggerFactory.getLogger(BrokerLifecycle.class);
  private static final int FINAL_METADATA_TIMEOUT_MS = 500;
  private static final int BACKLOG_TIMEOUT_MS = 5_000;
  private static final int BACKLOG_CHECK_INTERVAL_MS = 20;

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

    /** Called from one thread, for each heartbeat. */
    default FullDirectories getFullDirectories() {
      return FullDirectories.NONE;
    }

    /** The epoch up to which the directories hold every acknowledged record, or -1. */
    long getPreviousEpoch();

    LeadershipLease getLease();

    WitnessLocation getWitnessLocation(Path logDirectory) throws IOException;

    /**
     * Throws if the cluster that {@code image} describes needs what this broker lacks. It may
     * block.
     */
    void requireAdmission(MetadataImage image) throws BrokerStartException;

    /** Called once, after registration and before any metadata. */
    void start(long brokerEpoch) throws IOException;

    /** Called from one thread, first with an image that holds this incarnation's registration. */
    void applyMetadata(MetadataImage image);

    /** Opens the listeners. Called once the first image is applied, before unfencing. */
    void startServing();

    /**
     * Called before a controlled shutdown. Returns the topics in which this broker, as a leader,
     * has acknowledged {@code acks=1} records that are not committed.
     */
    List<Uuid> beginShutdown();

    /** Returns whether the ISR of a led partition has yet to copy or commit such records. */
    boolean isReplicatingBacklog();
  }

  private final Config config;
  private final int brokerId;
  private final ControllerChannel channel;
  private final LifecycleEnvironment environment;
  private final QuorumLink link;
  private final Registrar registrar;
  private final MetadataApplier applier;
  private final Member member;
  private final CompletableFuture<Void> startup = new CompletableFuture<>();

  /** The other brokers in controlled shutdown. It belongs to the applier's thread. */
  private final Set<Integer> stoppingBrokerIds = new HashSet<>();

  private final AtomicBoolean isRefreshing = new AtomicBoolean();
  private volatile @Nullable Heartbeats heartbeats;

  /** The handover request in the metadata that the replicas have applied. */
  private volatile long handoverRequestId = HandoverRequests.NO_REQUEST;

  @GuardedBy("this")
  private boolean isStopping;

  private volatile State state = State.STARTING;

  public BrokerLifecycle(
      Config config,
      String clusterId,
      LifecycleEnvironment environment,
      BrokerUpstream upstream,
      MetadataApplier applier,
      Member member) {
    this.config = config;
    this.environment = environment;
    link = environment.link();
    this.applier = applier;
    this.member = member;
    brokerId = config.get(NodeSettings.NODE_ID);
    var direct =
        new ActiveControllerChannel(
            link, Integer.toString(brokerId), config.get(LifecycleSettings.HEARTBEAT_INTERVAL_MS));
    channel = upstream.createChannel(Lane.HEARTBEATS, direct);
    registrar =
        new Registrar(
            config, clusterId, environment.endpoints(), environment.relayLevel(), link, direct);
    // A new leader knows neither the broker's offset nor its connection.
    link.addLeaderListener(this::triggerHeartbeat);
  }

  public State getState() {
    return state;
  }

  /**
   * Returns a future that completes once the broker is unfenced and serving. It fails with the
   * exception of a start-up step, or with a {@link BrokerStartException} after {@link #stop}.
   */
  public CompletableFuture<Void> start() {
    return start(CompletableFuture.completedFuture(null));
  }

  /** Like {@link #start()}, but stays fenced until {@code readiness} completes. */
  public CompletableFuture<Void> start(CompletableFuture<?> readiness) {
    long previousEpoch = member.getPreviousEpoch();
    continueStartup(
        previousEpoch < 0 ? waitUntilCaughtUp() : CompletableFuture.completedFuture(null),
        () -> register(previousEpoch, readiness));
    return startup;
  }

  /** Has the controller move this broker's leaderships, then stops heartbeats and metadata. */
  public synchronized CompletableFuture<Void> stop() {
    boolean isControlled = !isStopping && config.get(LifecycleSettings.CONTROLLED_SHUTDOWN_ENABLE);
    isStopping = true;
    startup.completeExceptionally(
        new BrokerStartException("Broker %d was stopped during start-up".formatted(brokerId)));
    Heartbeats started = heartbeats;
    CompletableFuture<Void> handover =
        started != null && isControlled
            ? requestShutdown(started)
            : CompletableFuture.completedFuture(null);
    return handover.thenCompose(_ -> {
      if (started != null) {
        started.close();
      }
      state = State.SHUTTING_DOWN;
      channel.close();
      return applier.stop();
    });
  }

  private void register(long previousEpoch, CompletableFuture<?> readiness) throws IOException {
    if (previousEpoch < 0) {
      member.requireAdmission(applier.getReceivedImage().getImage());
    }
    Map<Path, Uuid> directoryIds = member.getDirectoryIds();
    Map.Entry<Path, Uuid> first =
        Collections.min(directoryIds.entrySet(), Map.Entry.comparingByKey());
    environment.disk().delete(first.getKey().resolve(PendingRegistration.FILE_NAME));
    var pending =
        new PendingRegistration(
            environment.disk(),
            member.getWitnessLocation(first.getKey()).directory(),
            first.getValue());
    CompletableFuture<Long> epoch =
        registrar.register(
            pending.reserveIncarnationId(previousEpoch, environment.random()),
            List.copyOf(directoryIds.values()),
            previousEpoch,
            applier.getReceivedImage()::getImage);
    continueStartup(epoch, () -> startRecovery(epoch.resultNow(), pending, readiness));
  }

  private void startRecovery(
      long epoch, PendingRegistration pending, CompletableFuture<?> readiness) throws IOException {
    var started = new Heartbeats(config, epoch, link, channel, new Report(), member.getLease());
    heartbeats = started;
    started.triggerHeartbeat();
    state = State.RECOVERY;
    member.start(epoch);
    pending.delete();
    applier.start(image -> hasEpoch(image, epoch), member::applyMetadata, this::handleApplied);
    continueStartup(
        applier
            .getAppliedImage()
            .waitUntil(image -> hasEpoch(image, epoch))
            .thenCompose(_ -> readiness),
        () -> startServing(started, epoch));
  }

  private void startServing(Heartbeats started, long epoch) {
    // Listeners open first, so that no partition gets a leader that refuses connections.
    member.startServing();
    started.setGoal(Heartbeats.Goal.UNFENCED);
    state = State.RUNNING;
    continueStartup(
        applier.getAppliedImage().waitUntil(image -> !isFenced(image)),
        () -> {
          LOG.info("Broker {} is serving with epoch {}", brokerId, epoch);
          startup.complete(null);
        });
  }

  /** A part of the start-up, which may block on the disk. */
  private interface StartupStep {
    void run() throws IOException;
  }

  /** Runs {@code step} on the applier's worker after {@code prerequisite}. */
  private void continueStartup(CompletableFuture<?> prerequisite, StartupStep step) {
    Futures.handleResult(
        prerequisite,
        (_, failure) -> {
          if (failure == null) {
            applier.getWorker().execute(() -> runStep(step));
          } else {
            startup.completeExceptionally(failure);
          }
        });
  }

  private synchronized void runStep(StartupStep step) {
    try {
      if (!startup.isDone()) {
        step.run();
      }
    } catch (IOException | RuntimeException e) {
      startup.completeExceptionally(e);
    }
  }

  private CompletableFuture<Void> requestShutdown(Heartbeats started) {
    state = State.PENDING_CONTROLLED_SHUTDOWN;
    int timeoutMs = config.get(LifecycleSettings.CONTROLLED_SHUTDOWN_TIMEOUT_MS);
    var drain = new CompletableFuture<Void>();
    var _ = member.beginShutdown();
    checkBacklog(drain, link.getNowMs() + Math.min(timeoutMs, BACKLOG_TIMEOUT_MS));
    return drain
        .thenCompose(
            _ -> started.requestRelease(member.beginShutdown(), timeoutMs, this::countIsrs))
        .thenCompose(isReleased -> {
          if (!isReleased) {
            LOG.warn(
                "Stopping broker {} without the controller's confirmation; its partitions fail over when it is fenced",
                brokerId);
            return CompletableFuture.completedFuture(null);
          }
          // With the last changes applied, waiting requests are answered with their new leaders.
          CompletableFuture<Void> fencing = applier.getAppliedImage().waitUntil(this::isFenced);
          link.schedule(() -> fencing.complete(null), FINAL_METADATA_TIMEOUT_MS);
          return fencing.thenRun(
              () -> LOG.info("Completed the controlled shutdown of broker {}", brokerId));
        });
  }

  /**
   * Completes {@code drain} once a successor would have the {@code acks=1} records, or at the
   * deadline.
   */
  private void checkBacklog(CompletableFuture<Void> drain, long deadlineMs) {
    if (link.getNowMs() < deadlineMs && member.isReplicatingBacklog()) {
      link.schedule(() -> checkBacklog(drain, deadlineMs), BACKLOG_CHECK_INTERVAL_MS);
    } else {
      drain.complete(null);
    }
  }

  private int countIsrs() {
    return (int)
        applier.getAppliedImage().getImage().getPartitionsOfBroker(brokerId).stream()
            .filter(entry -> entry.partition().isInIsr(brokerId))
            .count();
  }

  private CompletableFuture<Void> waitUntilCaughtUp() {
    CompletableFuture<Void> catchUp = applier.waitUntilCaughtUp();
    scheduleCatchUpTimeout(catchUp);
    return catchUp;
  }

  /** The timeout applies only without a leader, because a snapshot's download can take longer. */
  private void scheduleCatchUpTimeout(CompletableFuture<Void> catchUp) {
    int timeoutMs = config.get(LifecycleSettings.REGISTRATION_TIMEOUT_MS);
    link.schedule(
        () -> {
          if (link.findLeader().isEmpty()) {
            catchUp.completeExceptionally(
                new BrokerStartException(
                    "Cannot register broker %d: no active controller answered within %s=%d. Check the controllers' addresses, the cluster id and the credentials."
                        .formatted(
                            brokerId,
                            LifecycleSettings.REGISTRATION_TIMEOUT_MS.name(),
                            timeoutMs)));
          } else if (!catchUp.isDone()) {
            scheduleCatchUpTimeout(catchUp);
          }
        },
        timeoutMs);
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
    refreshRegistration(changes.current());
    long previousRequestId = handoverRequestId;
    handoverRequestId = HandoverRequests.findRequestId(changes.current(), brokerId);
    // A stopping broker is released once every other one has reported the changes that it caused.
    boolean isAwaited =
        !stoppingBrokerIds.isEmpty()
            && (!changedIds.isEmpty() || !changes.getChangedTopics().isEmpty());
    if (isAwaited
        || handoverRequestId > previousRequestId
        || changedIds.contains(brokerId)
        || changes.getChangedConfigResources().contains(ConfigResource.ofBroker(brokerId))) {
      triggerHeartbeat();
    }
  }

  /**
   * Registers the directories once an upgrade of {@code metadata.version} lets the log store them.
   */
  private void refreshRegistration(MetadataImage image) {
    Broker registration = image.getBroker(brokerId);
    if (registration == null
        || !registration.logDirs().isEmpty()
        || !image.metadataVersion().supportsDirectoryAssignment()
        || state != State.RUNNING
        || !isRefreshing.compareAndSet(false, true)) {
      return;
    }
    Futures.handleResult(
        registrar.register(
            registration.incarnationId(),
            List.copyOf(member.getDirectoryIds().values()),
            RegistrationOrder.encodeObservedEpoch(registration.epoch()),
            () -> image),
        (_, failure) -> {
          if (failure != null) {
            LOG.warn("Cannot register the log directories; retrying: {}", failure.getMessage());
            isRefreshing.set(false);
          }
        });
  }

  /** Sends the next heartbeat without waiting for the interval. */
  public void triggerHeartbeat() {
    Heartbeats started = heartbeats;
    if (started != null) {
      started.triggerHeartbeat();
    }
  }

  private final class Report implements Heartbeats.Report {
    private HandoverApproval approval = HandoverApproval.NONE;

    /** A broker that has applied a request adds no backlog, so one check approves it. */
    @Override
    public HandoverApproval getHandoverApproval() {
      long requestId = handoverRequestId;
      if (requestId != approval.requestId()) {
        approval =
            requestId == HandoverRequests.NO_REQUEST || member.isReplicatingBacklog()
                ? HandoverApproval.NONE
                : new HandoverApproval(requestId);
      }
      return approval;
    }

    @Override
    public long getMetadataOffset() {
      return applier.getAppliedImage().getImage().endOffset() - 1;
    }

    @Override
    public List<Uuid> getOfflineDirectoryIds() {
      return member.getOfflineDirectoryIds();
    }

    @Override
    public FullDirectories getFullDirectories() {
      return member.getFullDirectories();
    }

    @Override
    public @Nullable List<Uuid> findCordonedDirectoryIds() {
      MetadataImage image = applier.getAppliedImage().getImage();
      if (!image.metadataVersion().supportsCordonedDirectories()) {
        return null;
      }
      List<String> cordoned =
          NodeOverrides.read(config, image)
              .resolveConfig(BrokerConfigs.CORDONED_LOG_DIRS::equals)
              .get(LifecycleSettings.CORDONED_LOG_DIRS);
      return member.getDirectoryIds().entrySet().stream()
          .filter(directory ->
              cordoned.contains("*")
                  || cordoned.stream()
                      .anyMatch(path -> LifecycleSettings.namesDirectory(path, directory.getKey())))
          .map(Map.Entry::getValue)
          .toList();
    }
  }
}
