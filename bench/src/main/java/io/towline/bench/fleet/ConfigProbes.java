package io.towline.bench.fleet;

import io.towline.testkit.Waits;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Small changes that are timed until every broker shows them. A probe sets one of the {@link
 * ProbeConfigs} to its intended send time.
 */
final class ConfigProbes {
  private record Arrival(int brokerId, long epochMicros) {}

  private static final int MAX_RETRY_COUNT = 2;

  final Samples acknowledged = new Samples();
  final Samples medianBroker = new Samples();
  final Samples lastBroker = new Samples();

  private final Target target;
  private final Threads senders = new Threads();
  private final Map<Integer, Poller> pollersByBrokerId = new ConcurrentHashMap<>();
  private final Map<Long, Queue<Arrival>> arrivalsByProbe = new ConcurrentSkipListMap<>();

  /** The intended send times. Each set is confined to its sender until that has stopped. */
  private final List<TreeSet<Long>> probesBySender =
      Stream.generate(TreeSet<Long>::new).limit(ProbeConfigs.SENDER_COUNT).toList();

  ConfigProbes(Target target) throws ExecutionException, InterruptedException {
    this.target = target;
    if (target.workload.getInt("config.probe.interval.ms") == 0) {
      return;
    }
    target.createMissingTopics(ProbeConfigs.buildTopics());
    List<Node> brokers = target.listProbedBrokers();
    Threads.runInParallel(
        brokers.size(),
        index -> pollersByBrokerId.put(brokers.get(index).id(), startPoller(brokers.get(index))));
    printClockOffsets();
    var admins = Stream.generate(target::createAdmin).limit(ProbeConfigs.SENDER_COUNT).toList();
    long startMs = System.currentTimeMillis();
    senders.startThreads(admins.size(), index -> sendProbes(index, admins.get(index), startMs));
  }

  /** Waits until every probe has reached every broker, and computes the brokers' latencies. */
  void stopProbes() throws InterruptedException {
    senders.stopThreads();
    var pollers = List.copyOf(pollersByBrokerId.entrySet());
    Threads.runInParallel(
        pollers.size(),
        index -> {
          int brokerId = pollers.get(index).getKey();
          try (Poller poller = pollers.get(index).getValue()) {
            waitForProbes(brokerId, poller)
                .microsByProbe()
                .forEach((intendedMs, micros) ->
                    arrivalsByProbe
                        .computeIfAbsent(intendedMs, _ -> new ConcurrentLinkedQueue<>())
                        .add(new Arrival(brokerId, micros)));
          }
        });
    var lastCountsByBrokerId = new HashMap<Integer, Long>();
    arrivalsByProbe.forEach((intendedMs, arrivals) -> {
      var sorted =
          arrivals.stream().sorted(Comparator.comparingLong(Arrival::epochMicros)).toList();
      medianBroker.addSample(
          intendedMs, sorted.get(sorted.size() / 2).epochMicros / 1000 - intendedMs);
      lastBroker.addSample(intendedMs, sorted.getLast().epochMicros / 1000 - intendedMs);
      lastCountsByBrokerId.merge(sorted.getLast().brokerId, 1L, Long::sum);
    });
    System.out.println(
        "  brokers that were most often last: "
            + lastCountsByBrokerId.entrySet().stream()
                .sorted(Map.Entry.<Integer, Long>comparingByValue().reversed())
                .limit(6)
                .toList());
  }

  /** Writes a row for each probe: its intended send time, and each broker's latency in ms. */
  void writeArrivals(Path directory) throws IOException {
    var lines = new ArrayList<String>();
    lines.add(formatRow("intended_ms", pollersByBrokerId.keySet().stream().sorted()));
    arrivalsByProbe.forEach((intendedMs, arrivals) ->
        lines.add(
            formatRow(
                intendedMs,
                arrivals.stream()
                    .sorted(Comparator.comparingInt(Arrival::brokerId))
                    .map(arrival -> arrival.epochMicros / 1000 - intendedMs))));
    Files.write(Files.createDirectories(directory).resolve("arrivals.csv"), lines);
  }

  private static String formatRow(Object first, Stream<?> others) {
    return first + "," + others.map(String::valueOf).collect(Collectors.joining(","));
  }

  /** Probes that fall due while a request is in flight share the next request. */
  private void sendProbes(int senderIndex, Admin admin, long startMs)
      throws ExecutionException, InterruptedException {
    long intervalMs = target.workload.getInt("config.probe.interval.ms");
    var resource =
        new ConfigResource(ConfigResource.Type.TOPIC, ProbeConfigs.getTopic(senderIndex));
    try (admin) {
      long dueMs = startMs + senderIndex * intervalMs;
      while (!senders.isStopping()) {
        Threads.sleepUntil(dueMs);
        var intendedTimesMs = new ArrayList<Long>();
        for (;
            dueMs <= System.currentTimeMillis();
            dueMs += ProbeConfigs.SENDER_COUNT * intervalMs) {
          intendedTimesMs.add(dueMs);
          probesBySender.get(senderIndex).add(dueMs);
        }
        var entry =
            new ConfigEntry(ProbeConfigs.getKey(senderIndex), intendedTimesMs.getLast().toString());
        var operation = new AlterConfigOp(entry, AlterConfigOp.OpType.SET);
        alterConfig(admin, resource, operation);
        intendedTimesMs.forEach(acknowledged::addCompletion);
      }
    }
  }

  /** Repeats a change whose outcome a failover of the controller has left unknown. */
  private static void alterConfig(Admin admin, ConfigResource resource, AlterConfigOp operation)
      throws ExecutionException, InterruptedException {
    int failureCount = 0;
    while (true) {
      try {
        admin.incrementalAlterConfigs(Map.of(resource, List.of(operation))).all().get();
        return;
      } catch (ExecutionException e) {
        if (!(e.getCause() instanceof TimeoutException) || ++failureCount > MAX_RETRY_COUNT) {
          throw e;
        }
      }
    }
  }

  private Poller startPoller(Node broker) throws IOException {
    int portOffset = target.workload.getInt("poller.port.offset");
    return portOffset == 0
        ? new DirectPoller(
            target.openConnection(broker), target.workload.getInt("poll.interval.ms"))
        : new RemotePoller(new InetSocketAddress(broker.host(), broker.port() + portOffset));
  }

  private void printClockOffsets() {
    long maxOffsetMicros = 0;
    var roundTrips = new LongSummaryStatistics();
    for (Poller poller : pollersByBrokerId.values()) {
      if (poller instanceof RemotePoller remote) {
        ClockOffset offset = remote.getStartOffset();
        maxOffsetMicros = Math.max(maxOffsetMicros, Math.abs(offset.offsetMicros()));
        roundTrips.accept(offset.roundTripMicros());
      }
    }
    System.out.printf(
        "  largest clock offset: %d us; largest error bound: %d us; mean least round trip: %.0f us%n",
        maxOffsetMicros, Math.max(0, roundTrips.getMax() / 2), roundTrips.getAverage());
  }

  private ProbeVisibility waitForProbes(int brokerId, Poller poller) {
    int probeCount = probesBySender.stream().mapToInt(TreeSet::size).sum();
    var latest = new AtomicReference<ProbeVisibility>();
    Waits.waitUntil(
        "every probe on broker " + brokerId,
        () -> {
          var joined = ProbeVisibility.joinObservations(probesBySender, poller.readObservations());
          latest.set(joined);
          return joined.microsByProbe().size() == probeCount;
        });
    ProbeVisibility visibility = Objects.requireNonNull(latest.get());
    if (visibility.revertedCount() > 0) {
      String message =
          "Broker %d showed %d reverted values".formatted(brokerId, visibility.revertedCount());
      // After a partition, stock applies changes that had timed out and were since superseded.
      if (!target.workload.getBoolean("allow.reverted.configs")) {
        throw new IllegalStateException(message);
      }
      System.out.println("  " + message);
    }
    return visibility;
  }
}
