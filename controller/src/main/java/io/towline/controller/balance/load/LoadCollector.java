package io.towline.controller.balance.load;

import io.towline.controller.comparison.BrokerChannel;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataView;
import io.towline.network.Futures;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.data.DescribeLogDirsRequest;
import io.towline.protocol.message.data.DescribeLogDirsResponse;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks each active broker in turn for its log directories. A request has a few bytes, and a budget
 * limits the responses, so a large cluster gets a longer interval instead of more traffic. An
 * instance lasts for one term, and belongs to the controller thread.
 */
public final class LoadCollector {
  private static final Logger LOG = LoggerFactory.getLogger(LoadCollector.class);

  /** A replica takes about 25 bytes of a response. */
  private static final int MAX_REPLICAS_PER_SECOND = 20_000;

  /** The budget is this many times larger for the first samples of a broker while a tool waits. */
  private static final int AWAITED_RATE_FACTOR = 10;

  /** A write rate needs this many samples. */
  private static final int MIN_SAMPLE_COUNT = 2;

  /** The share of the budget that a connection costs, in replicas. */
  private static final int REQUEST_COST = 1_000;

  private static final int MAX_IN_FLIGHT_COUNT = 8;
  private static final int FAILURES_PER_WARNING = 360;

  /** Earlier failures are not logged, since a broker exit often causes one. */
  private static final int FIRST_WARNING_FAILURE_COUNT = 3;

  /** Receives each response, for the decisions that concern one broker alone. */
  @FunctionalInterface
  public interface ResponseListener {
    void handleResponse(Sample sample);
  }

  /** A broker's response, with the image, the time and the listener of its request. */
  public record Sample(
      MetadataImage image,
      long timeMs,
      Broker broker,
      int listenerIndex,
      DescribeLogDirsResponse response) {}

  /** The requests to one broker process. */
  private static final class Source {
    final long brokerEpoch;
    long sentMs = Long.MIN_VALUE / 2;

    /** When the latest request that has ended was sent. */
    long attemptMs = Long.MIN_VALUE;

    int firstNewTopicSlot;
    int attemptCount;
    int failureCount;
    int listenerIndex;
    boolean isInFlight;
    @Nullable String problem;

    Source(long brokerEpoch) {
      this.brokerEpoch = brokerEpoch;
    }
  }

  private final BrokerChannel channel;
  private final BackgroundWork background;
  private final ResponseListener listener;
  private final Map<Integer, Source> sources = new TreeMap<>();
  private final Map<Integer, BrokerLoad> loads = new HashMap<>();
  private final Map<Integer, BrokerLoad> removedReplicas = new HashMap<>();
  private long budgetTimeMs = Long.MIN_VALUE;
  private long startMs = Long.MAX_VALUE;

  public LoadCollector(
      BrokerChannel channel, BackgroundWork background, ResponseListener listener) {
    this.channel = channel;
    this.background = background;
    this.listener = listener;
  }

  /** Returns a live view of the active brokers' latest samples, by id. */
  public Map<Integer, BrokerLoad> getLoads() {
    return Collections.unmodifiableMap(loads);
  }

  /** Returns for how long this collector has been sampling. */
  public long getDurationMs(long nowMs) {
    return nowMs - Math.min(nowMs, startMs);
  }

  /** Returns why the broker's last request failed, or null. */
  public @Nullable String findProblem(int brokerId) {
    Source source = sources.get(brokerId);
    return source == null ? null : source.problem;
  }

  public boolean isComplete(MetadataView image) {
    return isComplete(image, Long.MIN_VALUE);
  }

  /**
   * Returns whether every active broker has been asked since {@code sinceMs}, and often enough for
   * a rate. A failure counts, so that an unreachable broker delays nothing.
   */
  public boolean isComplete(MetadataView image, long sinceMs) {
    return image
        .cluster()
        .brokers()
        .streamValues()
        .filter(Broker::isActive)
        .allMatch(broker -> {
          Source source = sources.get(broker.id());
          return source != null
              && source.attemptMs >= sinceMs
              && source.attemptCount
                  >= (image.countPartitionsOfBroker(broker.id()) == 0 ? 1 : MIN_SAMPLE_COUNT);
        });
  }

  /**
   * Sends the requests that are due and fit the budget, to the longest unasked brokers first. All
   * are due at the multiples of {@code intervalMs}, so that their rates cover the same time.
   *
   * @param isAwaited whether a tool waits for {@link #isComplete}
   */
  public void sendRequests(MetadataImage image, long nowMs, long intervalMs, boolean isAwaited) {
    sources
        .entrySet()
        .removeIf(entry -> {
          Broker broker = image.getBroker(entry.getKey());
          return broker == null
              || broker.isFenced()
              || broker.epoch() != entry.getValue().brokerEpoch;
        });
    loads.keySet().retainAll(sources.keySet());
    removedReplicas.keySet().retainAll(sources.keySet());
    startMs = Math.min(startMs, nowMs);
    budgetTimeMs = Math.max(budgetTimeMs, nowMs - 1_000);
    long freeCount =
        MAX_IN_FLIGHT_COUNT - sources.values().stream().filter(s -> s.isInFlight).count();
    if (budgetTimeMs >= nowMs || freeCount <= 0) {
      return;
    }
    List<Broker> due =
        image
            .cluster()
            .brokers()
            .streamValues()
            .filter(Broker::isActive)
            .filter(broker -> {
              Source source = getOrCreateSource(broker);
              return !source.isInFlight
                  && Math.floorDiv(nowMs, intervalMs) > Math.floorDiv(source.sentMs, intervalMs);
            })
            .sorted(Comparator.comparingLong(broker -> getOrCreateSource(broker).sentMs))
            .limit(freeCount)
            .toList();
    for (Broker broker : due) {
      if (budgetTimeMs < nowMs) {
        long cost = REQUEST_COST + (long) image.countPartitionsOfBroker(broker.id());
        boolean isUrgent = isAwaited && getOrCreateSource(broker).attemptCount < MIN_SAMPLE_COUNT;
        budgetTimeMs +=
            cost * 1_000 / MAX_REPLICAS_PER_SECOND / (isUrgent ? AWAITED_RATE_FACTOR : 1);
        sendRequest(image, broker, nowMs);
      }
    }
  }

  /** Discards every sample, once nothing needs them. */
  public void clear() {
    startMs = Long.MAX_VALUE;
    sources.clear();
    loads.clear();
    removedReplicas.clear();
  }

  private Source getOrCreateSource(Broker broker) {
    return sources.computeIfAbsent(broker.id(), _ -> new Source(broker.epoch()));
  }

  private void sendRequest(MetadataImage image, Broker broker, long nowMs) {
    Source source = getOrCreateSource(broker);
    source.isInFlight = true;
    source.sentMs = nowMs;
    Futures.handleResult(
        channel.send(broker, source.listenerIndex, new DescribeLogDirsRequest(null)),
        (response, failure) -> {
          if (!source.equals(sources.get(broker.id()))) {
            return;
          }
          if (response == null) {
            recordFailure(
                broker,
                source,
                String.valueOf(
                    failure == null ? null : Futures.unwrapFailure(failure).getMessage()));
          } else if (response.errorCode() != ErrorCode.NONE.code()) {
            recordFailure(broker, source, ErrorCode.forCode(response.errorCode()).toString());
          } else {
            listener.handleResponse(
                new Sample(image, nowMs, broker, source.listenerIndex, response));
            computeLoad(image, broker, source, response);
          }
        });
  }

  private void computeLoad(
      MetadataImage image, Broker broker, Source source, DescribeLogDirsResponse response) {
    var history =
        new LoadSampler.History(
            Map.copyOf(loads),
            List.copyOf(removedReplicas.values()),
            startMs,
            source.firstNewTopicSlot);
    long timeMs = source.sentMs;
    Futures.handleResult(
        background.submit(
            () -> LoadSampler.computeLoad(image, broker.id(), response, timeMs, history)),
        (load, failure) -> {
          if (load == null) {
            recordFailure(broker, source, String.valueOf(failure));
          } else if (source.equals(sources.get(broker.id()))) {
            BrokerLoad previous = loads.put(broker.id(), load);
            if (previous != null) {
              removedReplicas.put(broker.id(), previous.selectRemovedReplicas(load));
            }
            source.firstNewTopicSlot = image.getNextTopicSlot();
            source.failureCount = 0;
            endAttempt(source, null);
          }
        });
  }

  private static void recordFailure(Broker broker, Source source, String problem) {
    source.listenerIndex++;
    if (++source.failureCount % FAILURES_PER_WARNING == FIRST_WARNING_FAILURE_COUNT) {
      LOG.warn(
          "Cannot measure the load of broker {}: {}. See docs/operations/balancing.md#permissions",
          broker.id(),
          problem);
    }
    endAttempt(source, problem);
  }

  private static void endAttempt(Source source, @Nullable String problem) {
    source.isInFlight = false;
    source.attemptMs = source.sentMs;
    source.attemptCount++;
    source.problem = problem;
  }
}
