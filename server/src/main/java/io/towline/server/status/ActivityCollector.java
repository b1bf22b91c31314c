package io.towline.server.status;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.metadata.Broker;
import io.towline.protocol.extension.BrokerActivity;
import io.towline.protocol.extension.BrokerActivity.GroupLag;
import io.towline.protocol.extension.BrokerActivity.ReplicaCopy;
import io.towline.protocol.extension.BrokerActivity.Traffic;
import io.towline.protocol.extension.ClusterActivity;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Reads every broker's {@link BrokerActivity}, only while someone asks for it. Thread-safe. */
public final class ActivityCollector {
  private static final int MAX_CONCURRENT_READS = 64;
  private static final Duration LAG_DELAY = Duration.ofMillis(300);
  private static final long MIN_INTERVAL_MS = 3_000;

  /** Limits the mean rate to 100 requests a second. */
  private static final long INTERVAL_MS_PER_BROKER = 10;

  /** A result is shown for this many intervals, so a page has no gap during the next round. */
  private static final int VALID_INTERVAL_COUNT = 3;

  /** The result of one round, with each broker's value but not its lists. */
  public record Snapshot(ClusterActivity cluster, Map<Integer, BrokerActivity> brokers) {
    static final Snapshot PENDING = new Snapshot(ClusterActivity.PENDING, Map.of());
  }

  private final Supplier<List<Broker>> brokers;
  private final Function<Broker, Optional<BrokerActivity>> reader;
  private final LongSupplier clockMs;

  @GuardedBy("this")
  private Snapshot snapshot = Snapshot.PENDING;

  @GuardedBy("this")
  private boolean isCollecting;

  @GuardedBy("this")
  private long nextRoundMs = Long.MIN_VALUE;

  @GuardedBy("this")
  private long expiryMs = Long.MIN_VALUE;

  /** Creates a collector whose {@code reader} may block, and is empty for a failed read. */
  public ActivityCollector(
      Supplier<List<Broker>> brokers,
      Function<Broker, Optional<BrokerActivity>> reader,
      LongSupplier clockMs) {
    this.brokers = brokers;
    this.reader = reader;
    this.clockMs = clockMs;
  }

  /** Returns the latest result without blocking, and starts a round if one is due. */
  public synchronized Snapshot refreshSnapshot() {
    long nowMs = clockMs.getAsLong();
    if (!isCollecting && nowMs >= nextRoundMs) {
      isCollecting = true;
      Thread.startVirtualThread(this::runRound);
    }
    return nowMs < expiryMs ? snapshot : Snapshot.PENDING;
  }

  private void runRound() {
    var values = new ConcurrentHashMap<Integer, BrokerActivity>();
    List<Broker> targets = brokers.get();
    try {
      readValues(targets, values);
      // The first read made each coordinator measure its groups.
      List<Broker> measuring =
          targets.stream()
              .filter(broker ->
                  values.containsKey(broker.id()) && !values.get(broker.id()).isLagCurrent())
              .toList();
      if (!measuring.isEmpty()) {
        Thread.sleep(LAG_DELAY);
        readValues(measuring, values);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      publishRound(values, Math.max(MIN_INTERVAL_MS, targets.size() * INTERVAL_MS_PER_BROKER));
    }
  }

  private void readValues(List<Broker> targets, Map<Integer, BrokerActivity> values)
      throws InterruptedException {
    var permits = new Semaphore(MAX_CONCURRENT_READS);
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Broker broker : targets) {
        permits.acquire();
        executor.execute(() -> {
          try {
            reader.apply(broker).ifPresent(value -> values.put(broker.id(), value));
          } finally {
            permits.release();
          }
        });
      }
    }
  }

  private void publishRound(Map<Integer, BrokerActivity> values, long intervalMs) {
    var result =
        new Snapshot(
            mergeValues(values.values()),
            values.entrySet().stream()
                .collect(
                    Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().withoutNames())));
    synchronized (this) {
      snapshot = result;
      isCollecting = false;
      nextRoundMs = clockMs.getAsLong() + intervalMs;
      expiryMs = clockMs.getAsLong() + VALID_INTERVAL_COUNT * intervalMs;
    }
  }

  /** A client's sum leaves out the brokers on which it is not among the busiest. */
  private static ClusterActivity mergeValues(Collection<BrokerActivity> values) {
    return new ClusterActivity(
        /* isCurrent= */ true,
        values.size(),
        values.stream().mapToLong(BrokerActivity::producedByteRate).sum(),
        values.stream().mapToLong(BrokerActivity::consumedByteRate).sum(),
        Traffic.selectBusiest(
            values.stream()
                .flatMap(value -> value.clients().stream())
                .collect(Collectors.toMap(Traffic::name, Function.identity(), Traffic::add))
                .values()
                .stream()),
        GroupLag.selectMostLagging(values.stream().flatMap(value -> value.groups().stream())),
        ReplicaCopy.selectSlowest(values.stream().flatMap(value -> value.copies().stream())));
  }
}
