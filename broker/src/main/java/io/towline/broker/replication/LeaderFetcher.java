package io.towline.broker.replication;

import io.towline.broker.fetch.Fetches;
import io.towline.broker.partition.DeadlineTimer;
import io.towline.broker.partition.IdleTraffic;
import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.follower.FetchOutcome;
import io.towline.broker.replication.stock.StockLookups;
import io.towline.config.concurrent.Scheduler;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.network.Futures;
import io.towline.network.RequestSender;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.PeerVersion;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.store.LogStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies all the partitions that one other broker leads, through one fetch session with one request
 * in flight. A fetch offset acknowledges the records before it, so the next request waits until the
 * previous response is on disk. All state is confined to the leader's scheduler.
 */
final class LeaderFetcher {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderFetcher.class);
  private static final long MAX_THROTTLE_STEP_MS = 1_000;
  private static final long OVERLOAD_BACKOFF_MS = 2;
  private static final int TIMEOUT_MS = 30_000;

  /**
   * One followed partition. It is in the session, waits to be listed in a request, or is delayed.
   */
  private static final class Entry {
    final PartitionReplica replica;
    final int leaderEpoch;

    /** The position that the leader's session holds, or null if it does not hold the partition. */
    FetchRequest.@Nullable Partition position;

    final Backoff backoff = new Backoff();

    Entry(PartitionReplica replica, int leaderEpoch) {
      this.replica = replica;
      this.leaderEpoch = leaderEpoch;
    }
  }

  private record Delay(long untilMs, Entry entry) {}

  private final LocalBroker broker;
  private final int leaderId;
  private final Peers peers;
  private final Scheduler scheduler;
  private final FetchLimits limits;
  private final IntSupplier maxResponseBytes;
  private final Consumer<PartitionReplica> progressListener;
  private final Map<PartitionId, Entry> entries = new LinkedHashMap<>();
  private final Set<Entry> changed = new LinkedHashSet<>();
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

  /** A store that was overloaded after an append from the last response. */
  private @Nullable LogStore overloadedStore;

  private final Backoff reconnectBackoff = new Backoff();
  private long reconnectMs = Long.MIN_VALUE;

  LeaderFetcher(
      LocalBroker broker,
      int leaderId,
      Peers peers,
      FetchLimits limits,
      IntSupplier maxResponseBytes,
      Consumer<PartitionReplica> progressListener) {
    this.broker = broker;
    this.leaderId = leaderId;
    this.peers = peers;
    this.limits = limits;
    this.maxResponseBytes = maxResponseBytes;
    this.progressListener = progressListener;
    scheduler = peers.getScheduler(leaderId);
  }

  /** Runs {@code tasks}, which call the methods below, on this fetcher's thread. */
  void update(List<Runnable> tasks) {
    scheduler.execute(() -> {
      tasks.forEach(Runnable::run);
      interruptPoll();
      sendFetch();
    });
  }

  void add(PartitionReplica replica, int leaderEpoch) {
    var entry = new Entry(replica, leaderEpoch);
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
    Entry entry = entries.remove(id);
    if (entry != null) {
      leaveSession(entry);
    }
  }

  void close() {
    entries.clear();
    disconnect();
  }

  /**
   * Ends a long poll that lacks new partitions. A Towline leader answers a poll once another
   * request waits behind it, and this one reads nothing.
   */
  private void interruptPoll() {
    if (isInFlight && !isInterrupted && !changed.isEmpty() && sender != null) {
      isInterrupted = true;
      var _ =
          sender.send(
              new FetchRequestBuilder()
                  .setReplicaId(broker.getId())
                  .setReplicaState(new FetchRequest.ReplicaState(broker.getId(), broker.getEpoch()))
                  .build(),
              Fetches.VERSIONS,
              TIMEOUT_MS + limits.maxWaitMs());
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
      Entry entry = delays.remove().entry;
      if (entry.equals(entries.get(entry.replica.getId())) && !delayIfThrottled(entry)) {
        changed.add(entry);
      }
    }
    long nextDelayEndMs = delays.isEmpty() ? Long.MAX_VALUE : delays.element().untilMs;
    if (entries.isEmpty()) {
      resetSession();
    } else if (nowMs < reconnectMs) {
      timer.arm(scheduler, reconnectMs);
    } else if (changed.isEmpty()
        && forgotten.isEmpty()
        && entries.size() <= delays.size()
        && !hasSessionEntry()) {
      timer.arm(scheduler, nextDelayEndMs);
    } else {
      int maxWaitMs = getMaxWaitMs();
      sendRequest(delays.isEmpty() ? maxWaitMs : Math.clamp(nextDelayEndMs - nowMs, 0, maxWaitMs));
    }
  }

  /** A leader of release 0.4.0 or later uses the longer wait only while the session is idle. */
  private int getMaxWaitMs() {
    MetadataImage image = broker.getImage();
    return PeerCapabilities.getBrokerVersion(image.cluster(), leaderId)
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
          .forEach(entry -> remove(entry.replica.getId()));
    }
  }

  /**
   * A delayed partition must leave the leader's session before it returns. Otherwise the leader
   * would assume that this follower has the high watermark of a response that it did not apply.
   */
  private boolean canResume(Delay delay, long nowMs) {
    return delay.untilMs <= nowMs && !forgotten.contains(delay.entry.replica.getId());
  }

  private void listSessionEntries() {
    entries.values().stream().filter(entry -> entry.position != null).forEach(changed::add);
  }

  private boolean hasSessionEntry() {
    return entries.values().stream().anyMatch(entry -> entry.position != null);
  }

  private void sendRequest(int maxWaitMs) {
    Map<Uuid, FetchRequest.Topic> topics = new LinkedHashMap<>();
    for (Entry entry : changed) {
      int maxBytes =
          isThrottled(entry)
              ? broker.getFollowerThrottle().limitBytes(limits.maxPartitionBytes())
              : limits.maxPartitionBytes();
      FetchRequest.Partition position =
          entry.replica.getFetchPosition(
              entry.leaderEpoch, maxBytes, scheduler, durabilityCallback);
      if (position == null) {
        unsyncedCount++;
      } else {
        entry.position = position;
        forgotten.remove(entry.replica.getId());
        topics
            .computeIfAbsent(
                entry.replica.getId().topicId(),
                id -> new FetchRequest.Topic("", id, new ArrayList<>()))
            .partitions()
            .add(position);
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
      handleFailure("it has registered no inter-broker listener");
      return;
    }
    var request =
        new FetchRequest(
            broker.getId(),
            maxWaitMs,
            /* minBytes= */ 1,
            maxResponseBytes.getAsInt(),
            /* isolationLevel= */ (byte) 0,
            sessionId,
            sessionEpoch,
            List.copyOf(topics.values()),
            forgotten.isEmpty() ? List.of() : listForgottenTopics(),
            /* rackId= */ "",
            /* clusterId= */ null,
            new FetchRequest.ReplicaState(broker.getId(), broker.getEpoch()));
    changed.clear();
    forgotten.clear();
    isInFlight = true;
    isInterrupted = false;
    Futures.handleResult(
        sender.send(request, Fetches.VERSIONS, TIMEOUT_MS + maxWaitMs), this::handleResponse);
  }

  private List<FetchRequest.ForgottenTopic> listForgottenTopics() {
    return forgotten.stream()
        .collect(
            Collectors.groupingBy(PartitionId::topicId, LinkedHashMap::new, Collectors.toList()))
        .entrySet()
        .stream()
        .map(topic ->
            new FetchRequest.ForgottenTopic(
                "",
                topic.getKey(),
                topic.getValue().stream().mapToInt(PartitionId::index).toArray()))
        .toList();
  }

  private void handleDurable() {
    unsyncedCount--;
    sendFetch();
  }

  private void handleResponse(@Nullable FetchResponse response, @Nullable Throwable failure) {
    isInFlight = false;
    if (response == null) {
      handleFailure(String.valueOf(failure));
      return;
    }
    StockLookups lookups = broker.isStockBroker(leaderId) ? new StockLookups(broker) : null;
    if (response.errorCode() != ErrorCode.NONE.code()) {
      boolean wasIncremental = sessionEpoch != 0;
      resetSession();
      if (!wasIncremental) {
        handleFailure(ErrorCode.forCode(response.errorCode()).name());
      }
    } else {
      reconnectBackoff.reset();
      response
          .responses()
          .forEach(topic ->
              topic
                  .partitions()
                  .forEach(partition -> applyPartition(topic.topicId(), partition, lookups)));
      broker.getFollowerReads().recordResponse(leaderId, scheduler.getNowMs() + getMaxWaitMs());
      sessionId = response.sessionId();
      sessionEpoch = sessionEpoch == Integer.MAX_VALUE ? 1 : sessionEpoch + 1;
      if (sessionId == 0) {
        resetSession();
      }
    }
    if (lookups != null && !lookups.isEmpty()) {
      if (sender == null) {
        handleFailure("the connection is closed");
        return;
      }
      isInFlight = true;
      isInterrupted = true;
      lookups.sendRequests(
          sender,
          TIMEOUT_MS,
          () -> {
            isInFlight = false;
            sendFetch();
          });
    }
    sendFetch();
  }

  /** {@code lookups} is null unless the leader is stock. */
  private void applyPartition(
      Uuid topicId, FetchResponse.Partition response, @Nullable StockLookups lookups) {
    Entry entry = entries.get(new PartitionId(topicId, response.partitionIndex()));
    if (entry == null || entry.position == null) {
      return;
    }
    List<RecordBatch> batches;
    try {
      batches = Fetches.readBatches(response);
    } catch (MalformedInputException e) {
      handlePartitionFailure(entry, e.toString());
      return;
    }
    int byteCount = Objects.requireNonNullElse(response.records(), Records.EMPTY).sizeBytes();
    if (lookups == null) {
      applyBatches(entry, response, batches, byteCount);
      return;
    }
    lookups.completeResponse(
        entry.replica,
        entry.position,
        response,
        batches,
        (completed, allBatches) -> applyBatches(entry, completed, allBatches, byteCount),
        problem -> {
          if (entry.position != null) {
            handlePartitionFailure(entry, problem);
          }
        });
  }

  private void applyBatches(
      Entry entry, FetchResponse.Partition response, List<RecordBatch> batches, int byteCount) {
    if (entry.position == null) {
      return;
    }
    try {
      switch (entry.replica.applyFetch(entry.position, response, batches)) {
        case FetchOutcome.Applied _ -> recordProgress(entry, entry.position, byteCount);
        case FetchOutcome.Unapplied outcome -> handlePartitionFailure(entry, outcome.reason());
      }
    } catch (MalformedInputException e) {
      handlePartitionFailure(entry, e.toString());
    }
  }

  private void handlePartitionFailure(Entry entry, String problem) {
    // Most errors mean that one of the two brokers is a few milliseconds behind in metadata.
    if (entry.backoff.increaseDelay()) {
      LOG.warn(
          "Cannot replicate {} from broker {}, and will keep trying: {}",
          entry.replica,
          leaderId,
          problem);
    }
    delayEntry(entry, entry.backoff.getDelayMs());
  }

  private void recordProgress(Entry entry, FetchRequest.Partition position, int byteCount) {
    entry.backoff.reset();
    progressListener.accept(entry.replica);
    if (byteCount > 0 && entry.replica.getStore().isOverloaded()) {
      overloadedStore = entry.replica.getStore();
    }
    PartitionLog log = entry.replica.getLog();
    if (byteCount > 0 && isThrottled(entry)) {
      broker.getFollowerThrottle().recordBytes(byteCount);
      if (delayIfThrottled(entry)) {
        return;
      }
    }
    if (log.getEndOffset() != position.fetchOffset()
        || log.getStartOffset() != position.logStartOffset()
        || log.getEpochs().getLastEpoch() != position.lastFetchedEpoch()) {
      changed.add(entry);
    }
  }

  private boolean delayIfThrottled(Entry entry) {
    long delayMs = isThrottled(entry) ? broker.getFollowerThrottle().getDelayMs() : 0;
    if (delayMs > 0) {
      // The wait is cut into steps, since the operator may raise the rate meanwhile.
      delayEntry(entry, Math.min(delayMs, MAX_THROTTLE_STEP_MS));
    }
    return delayMs > 0;
  }

  private boolean isThrottled(Entry entry) {
    PartitionId id = entry.replica.getId();
    return entry.replica.getPolicy().followerThrottled().test(id.index())
        && !broker.isInIsr(id, broker.getId());
  }

  private void delayEntry(Entry entry, long delayMs) {
    leaveSession(entry);
    delays.add(new Delay(scheduler.getNowMs() + delayMs, entry));
  }

  private void leaveSession(Entry entry) {
    changed.remove(entry);
    entry.position = null;
    forgotten.add(entry.replica.getId());
  }

  private void handleFailure(String reason) {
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
