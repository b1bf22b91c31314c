package io.towline.broker.replication;

import static java.util.Objects.requireNonNull;

import io.towline.broker.fetch.Fetches;
import io.towline.broker.partition.DeadlineTimer;
import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.replication.FollowedPartition.Delay;
import io.towline.config.concurrent.Scheduler;
import io.towline.metadata.Broker;
import io.towline.network.Futures;
import io.towline.network.RequestSender;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies committed records to the replicas that are outside the ISR and behind their leaders. It
 * has its own thread and connections, so no in-sync replica waits for it, and all state is confined
 * to that thread. See journal/decisions/replication/catch-up.md.
 *
 * <p>Its requests have no session, and fetch only below the leader's high watermark. Such an offset
 * commits nothing and joins no ISR, so a request need not wait until earlier records are on disk.
 */
final class CatchUpFetcher {
  private static final Logger LOG = LoggerFactory.getLogger(CatchUpFetcher.class);

  /** All leaders share this broker's link and disks, so the limit is for all of them. */
  private static final int MAX_REQUEST_COUNT = 4;

  /** An older request counts only for its own leader, which thus cannot stop the others. */
  private static final long SLOW_REQUEST_MS = 250;

  private static final int MAX_PARTITIONS_PER_REQUEST = 64;
  private static final long DISK_BACKOFF_MS = 1;

  /** Bounds the cost of thousands of partitions that wait for one disk or throttle. */
  private static final int MAX_RETRIES_PER_MS = 16;

  /** The delay after a response without records, which shows the leader's throttle. */
  private static final long THROTTLED_LEADER_BACKOFF_MS = 50;

  private final LocalBroker broker;
  private final Peers peers;
  private final Scheduler scheduler;
  private final FetchLimits limits;
  private final Map<Integer, CatchUpSource> sources = new HashMap<>();

  /** The sources that may have a ready partition and may take a request, in round-robin order. */
  private final SequencedSet<CatchUpSource> readySources = new LinkedHashSet<>();

  /** The requests in flight that count toward {@link #MAX_REQUEST_COUNT}, the oldest first. */
  private final SequencedSet<Exchange> countedExchanges = new LinkedHashSet<>();

  private final PriorityQueue<Delay> delays =
      new PriorityQueue<>(Comparator.comparingLong(Delay::untilMs));
  private final DeadlineTimer timer = new DeadlineTimer(this::sendRequests);

  /** {@code peers} must have the same scheduler for all brokers. */
  CatchUpFetcher(LocalBroker broker, Peers peers, FetchLimits limits) {
    this.broker = broker;
    this.peers = peers;
    this.limits = limits;
    scheduler = peers.getScheduler(broker.getId());
  }

  /**
   * Takes {@code partition}, and passes it to {@code completionHandler} once it is durable and not
   * known to be behind. Any thread may call it, always with the same handler for one leader.
   */
  void addPartition(FollowedPartition partition, Consumer<FollowedPartition> completionHandler) {
    scheduler.execute(() -> {
      int maxBytes = Math.min(limits.maxPartitionBytes(), limits.maxResponseBytes());
      CatchUpSource source =
          sources.computeIfAbsent(
              partition.leaderId, id -> new CatchUpSource(id, maxBytes, completionHandler));
      source.partitionCount++;
      source.closeOutdatedSenders(broker.getImage().getBroker(partition.leaderId));
      markReady(partition);
      sendRequests();
    });
  }

  private void sendRequests() {
    long nowMs = scheduler.getNowMs();
    while (!delays.isEmpty() && delays.element().untilMs() <= nowMs) {
      markReady(delays.remove().partition());
    }
    countedExchanges.removeIf(exchange -> nowMs - exchange.startMs >= SLOW_REQUEST_MS);
    while (countedExchanges.size() < MAX_REQUEST_COUNT && !readySources.isEmpty()) {
      CatchUpSource source = readySources.removeFirst();
      new Exchange(source, nowMs).sendRequest();
      updateReadiness(source);
    }
    if (!readySources.isEmpty()) {
      timer.arm(scheduler, countedExchanges.getFirst().startMs + SLOW_REQUEST_MS);
    }
    if (!delays.isEmpty()) {
      timer.arm(scheduler, delays.element().untilMs());
    }
  }

  private void markReady(FollowedPartition partition) {
    CatchUpSource source = requireNonNull(sources.get(partition.leaderId));
    source.addReady(partition);
    updateReadiness(source);
  }

  private void updateReadiness(CatchUpSource source) {
    if (source.hasReady() && source.requestCount < MAX_REQUEST_COUNT) {
      readySources.add(source);
    } else if (source.partitionCount == 0 && source.requestCount == 0) {
      source.closeIdleSenders();
      sources.remove(source.leaderId);
    }
  }

  private void delayPartition(FollowedPartition partition, long delayMs) {
    delays.add(new Delay(scheduler.getNowMs() + delayMs, partition));
  }

  /** Returns null if {@code partition} is complete, or must wait and will be ready again. */
  private FetchRequest.@Nullable Partition preparePosition(
      CatchUpSource source, FollowedPartition partition) {
    boolean isBehind = partition.replica.getFetches().isBehindLeader();
    if (isBehind && !partition.isRemoved) {
      long delayMs =
          partition.replica.getStore().isCatchUpBacklogged()
              ? DISK_BACKOFF_MS
              : partition.getCatchUpDelayMs();
      if (delayMs > 0) {
        delayPartition(partition, delayMs + delays.size() / MAX_RETRIES_PER_MS);
        return null;
      }
    }
    if (!partition.isRemoved) {
      // The session would wait with all its partitions until this one is durable.
      FetchRequest.Partition position =
          partition
              .replica
              .getFetches()
              .getFetchPosition(
                  partition.leaderEpoch,
                  partition.limitBytes(source.sizer.getSizeBytes()),
                  /* isPipelined= */ isBehind,
                  scheduler,
                  () -> {
                    markReady(partition);
                    sendRequests();
                  });
      if (position == null || isBehind) {
        return position;
      }
      source.completionHandler.accept(partition);
    }
    source.partitionCount--;
    return null;
  }

  /** One request and its response. */
  private final class Exchange implements ResponseApplier.Listener {
    private final CatchUpSource source;
    private final long startMs;
    private final Map<PartitionId, FollowedPartition> partitions = new LinkedHashMap<>();
    private final Map<PartitionId, FetchRequest.Partition> positions = new LinkedHashMap<>();
    private long receivedBytes;

    Exchange(CatchUpSource source, long startMs) {
      this.source = source;
      this.startMs = startMs;
    }

    /** Lists only as many partitions as fill the response, so that other requests get the rest. */
    void sendRequest() {
      int maxBytes = source.sizer.getSizeBytes();
      long expectedBytes = 0;
      while (source.hasReady()
          && (partitions.isEmpty() || expectedBytes < maxBytes)
          && partitions.size() < MAX_PARTITIONS_PER_REQUEST) {
        FollowedPartition partition = source.takeReady();
        FetchRequest.Partition position = preparePosition(source, partition);
        if (position != null) {
          partitions.put(partition.getId(), partition);
          positions.put(partition.getId(), position);
          long lag = partition.replica.getFetches().getFollowerLag();
          partition.lagAtRequest = lag;
          expectedBytes +=
              partition.bytesPerOffset == 0
                  ? maxBytes
                  : Math.min(lag, maxBytes) * partition.bytesPerOffset;
        }
      }
      if (partitions.isEmpty()) {
        return;
      }
      Broker leader = broker.getImage().getBroker(source.leaderId);
      RequestSender sender = leader == null ? null : source.takeSender(peers, leader);
      if (sender == null) {
        delayAfterFailure("it has registered no inter-broker listener");
        return;
      }
      source.requestCount++;
      countedExchanges.add(this);
      FetchRequest request =
          FetchRequestParts.startRequest(broker)
              .setMaxBytes(maxBytes)
              .setTopics(FetchRequestParts.listTopics(positions))
              .build();
      // The handler runs as a task of its own, since a sender may fail a request at once.
      Futures.handleResult(
          sender.send(request, Fetches.VERSIONS, FetchRequestParts.TIMEOUT_MS),
          (response, failure) ->
              scheduler.execute(() -> handleResponse(sender, response, failure)));
    }

    @Override
    public void handleProgress(FollowedPartition partition, int byteCount) {
      receivedBytes += byteCount;
      partition.recordCatchUp(byteCount);
    }

    @Override
    public void handleFailure(FollowedPartition partition) {
      // Its backoff now has a delay, which finishExchange applies.
    }

    private void handleResponse(
        RequestSender sender, @Nullable FetchResponse response, @Nullable Throwable failure) {
      long durationMs = scheduler.getNowMs() - startMs;
      if (response == null || response.errorCode() != ErrorCode.NONE.code()) {
        // The next connection takes the leader's address from the metadata again.
        source.releaseSender(sender);
        source.closeIdleSenders();
        delayAfterFailure(
            response == null
                ? String.valueOf(failure)
                : ErrorCode.forCode(response.errorCode()).name());
        releaseRequest();
        return;
      }
      source.reconnectBackoff.reset();
      var applier = new ResponseApplier(broker, source.leaderId, this);
      for (FetchResponse.Topic topic : response.responses()) {
        for (FetchResponse.Partition result : topic.partitions()) {
          var id = new PartitionId(topic.topicId(), result.partitionIndex());
          FetchRequest.Partition position = positions.remove(id);
          if (position != null) {
            applier.applyPartition(requireNonNull(partitions.get(id)), position, result);
          }
        }
      }
      if (applier.needsLookups()) {
        applier.sendLookups(sender, () -> finishExchange(sender, durationMs));
      } else {
        finishExchange(sender, durationMs);
      }
    }

    private void finishExchange(RequestSender sender, long durationMs) {
      long lagGrowth = 0;
      for (FollowedPartition partition : partitions.values()) {
        lagGrowth += partition.replica.getFetches().getFollowerLag() - partition.lagAtRequest;
        delayPartition(
            partition,
            Math.max(
                partition.backoff.getDelayMs(),
                receivedBytes == 0 ? THROTTLED_LEADER_BACKOFF_MS : 0));
      }
      if (receivedBytes > 0) {
        source.sizer.recordResponse(receivedBytes, durationMs, lagGrowth > 0);
      }
      source.releaseSender(sender);
      releaseRequest();
    }

    private void delayAfterFailure(String reason) {
      if (source.reconnectBackoff.increaseDelay()) {
        LOG.warn(
            "Cannot catch up with broker {}, and will keep trying: {}", source.leaderId, reason);
      }
      long delayMs = source.reconnectBackoff.getDelayMs();
      partitions.values().forEach(partition -> delayPartition(partition, delayMs));
    }

    private void releaseRequest() {
      source.requestCount--;
      countedExchanges.remove(this);
      updateReadiness(source);
      sendRequests();
    }
  }
}
