package io.towline.bench.fleet;

import io.towline.bench.harness.LocalNodes;
import io.towline.testkit.Waits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.NewTopic;
import org.jspecify.annotations.Nullable;

/**
 * One generator's part of a run. The generator that has phases marks their start and end with
 * topics, between which the other generators produce. All share the writes to new partitions.
 */
record FleetRun(Target target, @Nullable LocalNodes nodes, Path directory) {
  private static final long POLL_INTERVAL_MS = 500;
  private static final Duration MARKER_TIMEOUT = Duration.ofSeconds(10);

  void run() throws Exception {
    var topics = new LoadTopics(target, "fleet-", target.workload.getInt("topic.count"));
    boolean hasPhases = !target.workload.getList("phases").isEmpty();
    var windows = new ArrayList<Window>();
    var samplesByName = new TreeMap<String, Samples>();
    if (target.workload.getBoolean("create.topics")) {
      windows.addAll(createPartitions(topics, hasPhases));
    }
    var faultProbes = new FaultProbes(target, topics, samplesByName);
    var producers = new Producers(target, topics, faultProbes::recordCompletion);
    samplesByName.put("produce", producers.latencies);
    if (hasPhases) {
      var moveRequests = new Samples();
      samplesByName.put("move_request", moveRequests);
      windows.addAll(runPhases(new Phases(target, topics, nodes, moveRequests), samplesByName));
      createMarker("ended");
    }
    waitForMarker("ended");
    producers.stopProducers();
    faultProbes.stopProbes();
    RunFiles.writeRun(directory, windows, samplesByName);
    producers.verifyRecords();
  }

  private List<Window> createPartitions(LoadTopics topics, boolean hasPhases) throws Exception {
    if (!hasPhases) {
      waitForMarker("created");
      writePartitions(topics);
      return List.of();
    }
    int brokerCount = target.workload.getInt("broker.count");
    Waits.waitUntil(brokerCount + " brokers", () -> target.listBrokers().size() >= brokerCount);
    var windows = new ArrayList<>(List.of(Window.timeAction("creation", topics::createTopics)));
    createMarker("created");
    windows.addAll(writePartitions(topics));
    return windows;
  }

  private List<Window> writePartitions(LoadTopics topics) throws Exception {
    int initialBytes = target.workload.getInt("initial.record.bytes");
    return List.of(
        Window.timeAction("first_write", () -> writeShare(topics, "written", Long.BYTES)),
        Window.timeAction("upload", () -> writeShare(topics, "uploaded", initialBytes)));
  }

  /** Writes to this generator's topics, and waits until every generator has written to its own. */
  private void writeShare(LoadTopics topics, String marker, int sizeBytes) throws Exception {
    int generatorIndex = target.workload.getInt("generator.index");
    int generatorCount = target.workload.getInt("generator.count");
    topics.writeRecords(sizeBytes, generatorIndex, generatorCount);
    createMarker(marker + generatorIndex);
    for (int index = 0; index < generatorCount; index++) {
      waitForMarker(marker + index);
    }
  }

  private List<Window> runPhases(Phases phases, Map<String, Samples> samplesByName)
      throws Exception {
    var configProbes = new ConfigProbes(target);
    var leaderProbes = new LeaderProbes(target);
    var fencingCheck = new Threads();
    if (target.workload.getList("fault.broker.ids").isEmpty()) {
      fencingCheck.startThreads(1, _ -> checkFencing(fencingCheck));
    }
    Thread.sleep(1000L * target.workload.getInt("warmup.seconds"));
    var windows = new ArrayList<Window>();
    for (String name : target.workload.getList("phases")) {
      windows.add(phases.runPhase(name));
      phases.pauseBetweenPhases();
    }
    fencingCheck.stopThreads();
    leaderProbes.stopProbes();
    configProbes.stopProbes();
    configProbes.writeArrivals(directory);
    samplesByName.put("acknowledged", configProbes.acknowledged);
    samplesByName.put("median_broker", configProbes.medianBroker);
    samplesByName.put("last_broker", configProbes.lastBroker);
    samplesByName.put("leader_change", leaderProbes.written);
    return windows;
  }

  private void checkFencing(Threads threads) throws ExecutionException, InterruptedException {
    var expected = target.listProbedBrokers();
    while (!threads.isStopping()) {
      var fenced = new ArrayList<>(expected);
      fenced.removeAll(target.listProbedBrokers());
      if (!fenced.isEmpty()) {
        throw new IllegalStateException("Live brokers were fenced: " + fenced);
      }
      Thread.sleep(POLL_INTERVAL_MS);
    }
  }

  private void createMarker(String name) throws ExecutionException, InterruptedException {
    target.createMissingTopics(List.of(new NewTopic(getMarkerTopic(name), 1, (short) 3)));
  }

  private String getMarkerTopic(String name) {
    return "run-%s-%s".formatted(directory.getFileName().toString().replace('+', '-'), name);
  }

  private void waitForMarker(String name) throws ExecutionException, InterruptedException {
    new TopicWaiter(target::createAdmin, MARKER_TIMEOUT, Duration.ofMillis(POLL_INTERVAL_MS))
        .waitForTopic(getMarkerTopic(name));
  }
}
