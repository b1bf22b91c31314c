package io.towline.broker.replication;

import io.towline.broker.fetch.Fetches;
import io.towline.broker.partition.DeadlineTimer;
import io.towline.broker.partition.IdleTraffic;
import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.replication.FollowedPartition.Delay;
import io.towline.config.concurrent.Backoff;
import io.towline.config.concurrent.Scheduler;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.network.Futures;
import io.towline.network.RequestSender;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.PeerVersion;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.store.LogStore;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies all the partitions that one other broker leads, through one fetch session with one request
 * in flight. A fetch offset acknowledges the records before it, so the next request waits until the
 * previous response is on disk. A replica that is outside the ISR and behind leaves the session
 * until the {@link CatchUpFetcher} returns it. All state is confined to the leader's scheduler.
 */
final class LeaderFetcher implements ResponseApplier.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderFetcher.class);
  private static final long OVERLOAD_BACKOFF_MS = 2;

  /** What a replica outside the ISR fetches in the session before it knows how far it is behind. */
  private static final int FIRST_FETCH_BYTES = 16 << 10;

  /**
   * How long a partition that has caught up stays in the session. It is behind again by what was
   * produced while it waited for its disk and for the end of a stock leader's poll.
   */
  private static final long JOIN_PERIOD_MS = 5_000;

  private final LocalBroker broker;
  private final int leaderId;
  private final Peers peers;
  private final Scheduler scheduler;
  private final CatchUpFetcher catchUpFetcher;
  private final FailoverRequests failoverRequests;
  private final FetchLimits limits;
  private final IntSupplier maxResponseBytes;
  private final Consumer<PartitionReplica> progressListener;
  private final Map<PartitionId, FollowedPartition> entries = new LinkedHashMap<>();
  private final Set<FollowedPartition> changed = new LinkedHashSet<>();
  private final Set<PartitionId> forgotten = new LinkedHashSet<>();
  private final PriorityQueue<Delay> delays =
      new PriorityQueue<>(Comparator.comparingLong(Delay::untilMs));
  private final DeadlineTimer timer = new DeadlineTimer(this::sendFetch);
  private final Runnable durabilityCallback = this::handleDurable;
  private @Nullable RequestSender sender;
  private long connectedBrokerEpoch;
  private long seenElectionCount;
  private int sessionId;
  private int sessionEpoch;
  private boolean isInFlight;
  private boolean isInterrupted;
  private int unsyncedCount;

  /** The number of partitions with a {@code sessionPosition}. */
  private int sessionSize;

  /** A store that was overloaded after an append from the last response. */
  private @Nullable LogStore overloadedStore;

  private final Backoff reconnectBackoff = FetchRequestParts.createBackoff();
  private long reconnectMs = Long.MIN_VALUE;

  /** Other threads read it. */
  private volatile long lastResponseMs;

  LeaderFetcher(
      LocalBroker broker,
      int leaderId,
      Peers peers,
      CatchUpFetcher catchUpFetcher,
      FailoverRequests failoverRequests,
      FetchLimits limits,
      IntSupplier maxResponseBytes,
      Consumer<PartitionReplica> progressListener) {
    this.broker = broker;
    this.leaderId = leaderId;
    this.peers = peers;
    this.catchUpFetcher = catchUpFetcher;
    this.failoverRequests = failoverRequests;
    this.limits = limits;
    this.maxResponseBytes = maxResponseBytes;
    this.progressListener = progressListener;
    scheduler = peers.getScheduler(leaderId);
  }

  /** Runs {@code tasks}, which call the methods below, on this fetcher's thread. */
  void update(List<Runnable> tasks) {
    scheduler.execute(() -> {
      tasks.forEach(Runnable::run);
      if (!changed.isEmpty()) {
        interruptPoll();
      }
      sendFetch();
    });
  }

  void add(PartitionReplica replica, int leaderEpoch) {
    var entry = new FollowedPartition(broker, replica, leaderId, leaderEpoch);
    entries.put(replica.getId(), entry);
    changed.add(entry);
    // A broker that has just been elected is probably reachable again.
    reconnectBackoff.reset();
    reconnectMs = Long.MIN_VALUE;
    Broker leader = broker.getImage().getBroker(leaderId);
    if (leader != null && leader.epoch() != connectedBrokerEpoch) {
      // A machine that lost power never closed the connection, so a poll on it would time out.
      disconnect();
    }
  }

  void remove(PartitionId id) {
    FollowedPartition entry = entries.remove(id);
    if (entry != null) {
      entry.isRemoved = true;
      failoverRequests.removePartition(entry);
      leaveSession(entry);
    }
  }

  void close() {
    List.copyOf(entries.keySet()).forEach(this::remove);
    disconnect();
  }

  /**
   * Ends a long poll that lacks new partitions. A Towline leader answers a poll once another
   * request waits behind it, and this one reads nothing.
   */
  private void interruptPoll() {
    if (isInFlight && !isInterrupted && sender != null) {
      isInterrupted = true;
      var _ =
          sender.send(
              FetchRequestParts.startRequest(broker).build(),
              Fetches.VERSIONS,
              FetchRequestParts.TIMEOUT_MS + limits.maxWaitMs());
    }
  }

  private void sendFetch() {
    if (isInFlight || unsyncedCount > 0) {
      return;
    }
    removeOutdatedEntries();
    long nowMs = scheduler.getNowMs();
    if (overloadedStore != null && overloadedStore.isOverloaded() && !overloadedStore.hasFailed()) {
      timer.arm(scheduler, nowMs + OVERLOAD_BACKOFF_MS);
      return;
    }
    overloadedStore = null;
    while (!delays.isEmpty() && canResume(delays.element(), nowMs)) {
      FollowedPartition entry = delays.remove().partition();
      if (!entry.isRemoved && !delayIfThrottled(entry)) {
        changed.add(entry);
      }
    }
    long nextDelayEndMs = delays.isEmpty() ? Long.MAX_VALUE : delays.element().untilMs();
    if (entries.isEmpty()) {
      resetSession();
    } else if (nowMs < reconnectMs) {
      timer.arm(scheduler, reconnectMs);
    } else if (changed.isEmpty() && forgotten.isEmpty() && sessionSize == 0) {
      timer.arm(scheduler, nextDelayEndMs);
    } else {
      int maxWaitMs = getMaxWaitMs();
      sendRequest(delays.isEmpty() ? maxWaitMs : Math.clamp(nextDelayEndMs - nowMs, 0, maxWaitMs));
    }
  }

  /**
   * A leader of release 0.4.0 or later uses the longer wait only while the session is idle. With
   * follower reads, each response also shows that this broker may still serve consumers.
   */
  private int getMaxWaitMs() {
    MetadataImage image = broker.getImage();
    return !broker.getFollowerReads().isEnabled()
            && PeerCapabilities.getBrokerVersion(image.cluster(), leaderId)
                .isAtLeast(PeerVersion.RELEASE_0_4)
        ? Math.max(limits.maxWaitMs(), IdleTraffic.getIntervalMs(image))
        : limits.maxWaitMs();
  }

  /**
   * The leader takes a partition that remains in the session as proof that this broker has not led
   * it since. A replica can act as leader before its {@link #remove} reaches this thread.
   */
  private void removeOutdatedEntries() {
    long electionCount = broker.getElectionCount();
    if (electionCount != seenElectionCount) {
      seenElectionCount = electionCount;
      entries.values().stream()
          .filter(entry -> entry.replica.getLeaderEpoch() != entry.leaderEpoch)
          .toList()
          .forEach(entry -> remove(entry.getId()));
    }
  }

  /**
   * A delayed partition must leave the leader's session before it returns. Otherwise the leader
   * would assume that this follower has the high watermark of a response that it did not apply.
   */
  private boolean canResume(Delay delay, long nowMs) {
    return delay.untilMs() <= nowMs && !forgotten.contains(delay.partition().getId());
  }

  private void listSessionEntries() {
    entries.values().stream().filter(entry -> entry.sessionPosition != null).forEach(changed::add);
  }

  private void sendRequest(int maxWaitMs) {
    Map<PartitionId, FetchRequest.Partition> positions = new LinkedHashMap<>();
    for (FollowedPartition entry : changed) {
      FetchRequest.Partition position =
          entry
              .replica
              .getFetches()
              .getFetchPosition(
                  entry.leaderEpoch,
                  getMaxBytes(entry),
                  /* isPipelined= */ false,
                  scheduler,
                  durabilityCallback);
      if (position == null) {
        unsyncedCount++;
      } else {
        sessionSize += entry.sessionPosition == null ? 1 : 0;
        entry.sessionPosition = position;
        forgotten.remove(entry.getId());
        positions.put(entry.getId(), position);
      }
    }
    if (unsyncedCount > 0) {
      return;
    }
    if (sender == null) {
      Broker leader = broker.getImage().getBroker(leaderId);
      if (leader != null) {
        sender = peers.connect(leader);
        connectedBrokerEpoch = leader.epoch();
      }
    }
    if (sender == null) {
      handleConnectionFailure("it has registered no inter-broker listener");
      return;
    }
    FetchRequest request =
        FetchRequestParts.startRequest(broker)
            .setMaxWaitMs(maxWaitMs)
            .setMinBytes(1)
            .setMaxBytes(maxResponseBytes.getAsInt())
            .setSessionId(sessionId)
            .setSessionEpoch(sessionEpoch)
            .setTopics(FetchRequestParts.listTopics(positions))
            .setForgottenTopicsData(FetchRequestParts.listForgottenTopics(forgotten))
            .build();
    changed.clear();
    forgotten.clear();
    isInFlight = true;
    isInterrupted = false;
    Futures.handleResult(
        sender.send(request, Fetches.VERSIONS, FetchRequestParts.TIMEOUT_MS + maxWaitMs),
        this::handleResponse);
  }

  private int getMaxBytes(FollowedPartition entry) {
    return entry.limitBytes(
        entry.isLagKnown || entry.isInIsr()
            ? limits.maxPartitionBytes()
            : Math.min(limits.maxPartitionBytes(), FIRST_FETCH_BYTES));
  }

  private void handleDurable() {
    unsyncedCount--;
    sendFetch();
  }

  private void handleResponse(@Nullable FetchResponse response, @Nullable Throwable failure) {
    isInFlight = false;
    if (response == null) {
      handleConnectionFailure(String.valueOf(failure));
      return;
    }
    lastResponseMs = scheduler.getNowMs();
    var applier = new ResponseApplier(broker, leaderId, this);
    if (response.errorCode() != ErrorCode.NONE.code()) {
      boolean wasIncremental = sessionEpoch != 0;
      resetSession();
      if (!wasIncremental) {
        handleConnectionFailure(ErrorCode.forCode(response.errorCode()).name());
      }
    } else {
      reconnectBackoff.reset();
      response
          .responses()
          .forEach(topic ->
              topic
                  .partitions()
                  .forEach(partition -> applyPartition(topic.topicId(), partition, applier)));
      broker.getFollowerReads().recordResponse(leaderId, scheduler.getNowMs() + getMaxWaitMs());
      sessionId = response.sessionId();
      sessionEpoch = sessionEpoch == Integer.MAX_VALUE ? 1 : sessionEpoch + 1;
      if (sessionId == 0) {
        resetSession();
      }
    }
    if (applier.needsLookups()) {
      if (sender == null) {
        handleConnectionFailure("the connection is closed");
        return;
      }
      isInFlight = true;
      isInterrupted = true;
      applier.sendLookups(
          sender,
          () -> {
            isInFlight = false;
            sendFetch();
          });
    }
    sendFetch();
  }

  private void applyPartition(
      Uuid topicId, FetchResponse.Partition response, ResponseApplier applier) {
    FollowedPartition entry = entries.get(new PartitionId(topicId, response.partitionIndex()));
    if (entry != null && entry.sessionPosition != null) {
      applier.applyPartition(entry, entry.sessionPosition, response);
    }
  }

  @Override
  public void handleFailure(FollowedPartition entry) {
    entry.isLagKnown = false;
    delayEntry(entry, entry.backoff.getDelayMs());
  }

  @Override
  public void handleProgress(FollowedPartition entry, int byteCount) {
    FetchRequest.Partition position = Objects.requireNonNull(entry.sessionPosition);
    progressListener.accept(entry.replica);
    if (byteCount > 0 && lastResponseMs >= entry.nextActivityReportMs) {
      entry.nextActivityReportMs = lastResponseMs + FailoverRequests.ACTIVITY_INTERVAL_MS;
      failoverRequests.recordActivity(entry, () -> lastResponseMs, lastResponseMs);
    }
    if (byteCount > 0 && entry.replica.getStore().isOverloaded()) {
      overloadedStore = entry.replica.getStore();
    }
    if (entry.replica.getFetches().isBehindLeader()
        && !entry.isInIsr()
        && scheduler.getNowMs() >= entry.nextCatchUpMs) {
      leaveSession(entry);
      catchUpFetcher.addPartition(entry, this::resumeAfterCatchUp);
      return;
    }
    if (byteCount > 0 && delayIfThrottled(entry)) {
      return;
    }
    boolean wasLagKnown = entry.isLagKnown;
    entry.isLagKnown = entry.replica.getFetches().matchesLeader();
    // This precedes the read of the start offset, which a disk thread can advance in between.
    awaitDeletion(entry);
    PartitionLog log = entry.replica.getLog();
    if (log.getEndOffset() != position.fetchOffset()
        || log.getLogStartOffset() != position.logStartOffset()
        || log.getEpochHistory().getLastEpoch() != position.lastFetchedEpoch()
        || (!wasLagKnown && getMaxBytes(entry) > position.partitionMaxBytes())) {
      changed.add(entry);
    }
  }

  /** The leader acknowledges DeleteRecords once a position has the new start offset. */
  private void awaitDeletion(FollowedPartition entry) {
    CompletableFuture<Void> deletion = entry.replica.getFetches().findPendingDeletion();
    if (deletion != null && !entry.isAwaitingDeletion) {
      entry.isAwaitingDeletion = true;
      Futures.handleResult(deletion, (_, _) -> update(List.of(() -> reportStartOffset(entry))));
    }
  }

  private void reportStartOffset(FollowedPartition entry) {
    entry.isAwaitingDeletion = false;
    if (entry.sessionPosition != null) {
      awaitDeletion(entry);
      changed.add(entry);
    }
  }

  /** Any thread may call it. */
  private void resumeAfterCatchUp(FollowedPartition entry) {
    scheduler.execute(() -> {
      entry.isLagKnown = entry.replica.getFetches().matchesLeader();
      if (entry.isLagKnown) {
        entry.nextCatchUpMs = scheduler.getNowMs() + JOIN_PERIOD_MS;
      }
      delays.add(new Delay(scheduler.getNowMs(), entry));
      interruptPoll();
      sendFetch();
    });
  }

  private boolean delayIfThrottled(FollowedPartition entry) {
    long delayMs = entry.getThrottleDelayMs();
    if (delayMs > 0) {
      delayEntry(entry, delayMs);
    }
    return delayMs > 0;
  }

  private void delayEntry(FollowedPartition entry, long delayMs) {
    leaveSession(entry);
    delays.add(new Delay(scheduler.getNowMs() + delayMs, entry));
  }

  private void leaveSession(FollowedPartition entry) {
    changed.remove(entry);
    sessionSize -= entry.sessionPosition == null ? 0 : 1;
    entry.sessionPosition = null;
    forgotten.add(entry.getId());
  }

  private void handleConnectionFailure(String reason) {
    if (reconnectBackoff.increaseDelay()) {
      LOG.warn("Cannot fetch from broker {}, and will keep trying: {}", leaderId, reason);
    }
    reconnectMs = scheduler.getNowMs() + reconnectBackoff.getDelayMs();
    // The next connection takes the leader's address from the metadata again.
    disconnect();
    resetSession();
    timer.arm(scheduler, reconnectMs);
  }

  private void disconnect() {
    if (sender != null) {
      sender.close();
      sender = null;
    }
  }

  private void resetSession() {
    sessionId = 0;
    sessionEpoch = 0;
    forgotten.clear();
    listSessionEntries();
  }
}
