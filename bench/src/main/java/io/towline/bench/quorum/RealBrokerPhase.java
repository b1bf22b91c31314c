package io.towline.bench.quorum;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiMessage;

/**
 * Adds one real broker, without replicas, to the simulated ones. It measures what only a real
 * broker shows: when a change is applied, the commit gap of forwarded requests, and start-up far
 * behind.
 */
final class RealBrokerPhase {
  private static final int REQUEST_TIMEOUT_MS = 60_000;
  private static final int INTERVAL_MS = 5;

  /** Bounds the Metadata response, whose cost would otherwise hide the time to apply a change. */
  private static final int MAX_TOPIC_PARTITIONS = 50;

  private final Simulation simulation;
  private final ControllerChannel channel;
  private final Iterator<Partition> candidates;
  private boolean isForwarding;

  private RealBrokerPhase(Simulation simulation) {
    this.simulation = simulation;
    channel = new ControllerChannel(simulation, () -> Quorum.REAL_BROKER_ID, REQUEST_TIMEOUT_MS);
    candidates =
        simulation
            .controlLoop
            .call(() ->
                simulation.view.partitionsByTopicName.entrySet().stream()
                    .filter(topic ->
                        topic.getValue().size() <= MAX_TOPIC_PARTITIONS
                            && !topic.getKey().startsWith("probe-"))
                    .flatMap(topic -> topic.getValue().stream())
                    .toList())
            .iterator();
  }

  static void runPhase(Simulation simulation, Figures figures) {
    var phase = new RealBrokerPhase(simulation);
    simulation.quorum.formatNodes(List.of(Quorum.REAL_BROKER_ID));
    figures.put("empty_serving_ms", phase.measureStart());
    phase.measureChanges();
    figures.putPercentiles("applied", phase.measureChanges());
    List<Double> gapMillis = new ArrayList<>();
    for (int index = 0; index < simulation.workload.getInt("real_broker.pause.count"); index++) {
      gapMillis.add(phase.measureSilentLeaderGap());
    }
    figures.putSamples("pause_leader_commit_gap_ms", gapMillis);
    phase.stopBroker();
    LogAdvance.advanceLog(simulation);
    figures.put("returning_serving_ms", phase.measureStart());
    phase.stopBroker();
  }

  /** Returns the time from process start until the broker is listed and shows the newest change. */
  private double measureStart() {
    Change marker = simulation.controlLoop.call(this::submitChange);
    simulation.waitUntilComplete(List.of(marker));
    long startNanos = System.nanoTime();
    simulation.quorum.startNode(Quorum.REAL_BROKER_ID);
    return Figures.toMillis(waitUntilShown(() -> marker) - startNanos);
  }

  private void stopBroker() {
    simulation.waitForResult(
        "the real broker exits", simulation.quorum.stopNode(Quorum.REAL_BROKER_ID, false).onExit());
  }

  /** Times ISR changes, one at a time, from the request until a Metadata response shows them. */
  private Histogram measureChanges() {
    var micros = new Histogram(3);
    List<Change> changes = new ArrayList<>();
    for (int index = 0; index < simulation.workload.getInt("real_broker.change.count"); index++) {
      long shownNanos =
          waitUntilShown(() -> {
            changes.add(submitChange());
            return changes.getLast();
          });
      micros.recordValue((shownNanos - changes.getLast().intendedNanos) / 1000);
    }
    simulation.waitUntilComplete(changes);
    return micros;
  }

  private Change submitChange() {
    while (candidates.hasNext()) {
      Change change = ChangeSource.toggleIsr(simulation, candidates.next(), System.nanoTime());
      if (change != null) {
        return change;
      }
    }
    throw new IllegalStateException(
        "Too few idle partitions in topics of at most " + MAX_TOPIC_PARTITIONS);
  }

  private long waitUntilShown(Supplier<Change> changeSupplier) {
    var shownNanos = new CompletableFuture<Long>();
    simulation.controlLoop.execute(() -> pollMetadata(changeSupplier.get(), shownNanos));
    return simulation.waitForResult("the real broker shows a change", shownNanos);
  }

  private void pollMetadata(Change change, CompletableFuture<Long> shownNanos) {
    var topic =
        new MetadataRequestData.MetadataRequestTopic().setName(change.getPartition().topicName);
    channel.send(
        () -> new MetadataRequestData().setTopics(List.of(topic)).setAllowAutoTopicCreation(false),
        response -> {
          if (showsChange(response, change)) {
            shownNanos.complete(System.nanoTime());
          } else {
            pollMetadata(change, shownNanos);
          }
          return true;
        });
  }

  private static boolean showsChange(ApiMessage message, Change change) {
    var response = (MetadataResponseData) message;
    return response.brokers().find(Quorum.REAL_BROKER_ID) != null
        && response.topics().stream()
            .flatMap(topic -> topic.partitions().stream())
            .anyMatch(partition ->
                partition.partitionIndex() == change.getPartition().index
                    && partition.isrNodes().size() == change.brokerIds.length);
  }

  /** Pauses the leader while one configuration change after another goes through the broker. */
  private double measureSilentLeaderGap() {
    var admin = new AdminClient(simulation, () -> Quorum.REAL_BROKER_ID);
    List<Change> changes = new ArrayList<>();
    simulation.controlLoop.run(() -> {
      isForwarding = true;
      forwardChange(admin, changes);
    });
    simulation.waitUntil("the broker has forwarded changes", () -> changes.size() > 10);
    long startNanos = System.nanoTime();
    simulation.quorum.pauseNode(simulation.checks.getLatestLeader().id());
    int changeCount = simulation.controlLoop.call(changes::size);
    simulation.waitUntil("commits resume", () -> changes.size() > changeCount + 10);
    simulation.controlLoop.run(() -> isForwarding = false);
    long endNanos = System.nanoTime();
    simulation.waitUntilComplete(changes);
    return Figures.toMillis(FailoverPhase.findLongestGap(changes, startNanos, endNanos));
  }

  private void forwardChange(AdminClient admin, List<Change> changes) {
    if (isForwarding) {
      changes.add(admin.alterConfig(simulation.topicNames.getFirst(), System.nanoTime()));
      // The broker may retry too, so the change can be in the log once more than this client sent
      // it.
      changes.getLast().attemptCount++;
      changes.getLast().responseListener =
          _ -> simulation.controlLoop.schedule(INTERVAL_MS, () -> forwardChange(admin, changes));
    }
  }
}
