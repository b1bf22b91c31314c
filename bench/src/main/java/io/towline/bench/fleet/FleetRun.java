package io.towline.bench.fleet;

import io.towline.bench.harness.LocalNodes;
import io.towline.testkit.Waits;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;

/**
 * One generator's part of a run. The generator that has phases marks their start and end with
 * topics, between which the other generators produce.
 */
record FleetRun(Target target, @Nullable LocalNodes nodes, Path directory) {
  private static final String START_TOPIC = "run-started";
  private static final String END_TOPIC = "run-ended";
  private static final long POLL_INTERVAL_MS = 500;

  void run() throws Exception {
    var topics = new LoadTopics(target, "fleet-", target.workload.getInt("topic.count"));
    boolean hasPhases = !target.workload.getList("phases").isEmpty();
    var windows = new ArrayList<Window>();
    var samplesByName = new TreeMap<String, Samples>();
    if (hasPhases) {
      windows.addAll(createPartitions(topics));
      createMarker(START_TOPIC);
    }
    waitForMarker(START_TOPIC);
    var faultProbes = new FaultProbes(target, topics, samplesByName);
    var producers = new Producers(target, topics, faultProbes::recordCompletion);
    samplesByName.put("produce", producers.latencies);
    if (hasPhases) {
      windows.addAll(runPhases(new Phases(target, topics, nodes), samplesByName));
      createMarker(END_TOPIC);
    }
    waitForMarker(END_TOPIC);
    producers.stopProducers();
    faultProbes.stopProbes();
    RunFiles.writeRun(directory, windows, samplesByName);
    producers.verifyRecords();
  }

  private List<Window> createPartitions(LoadTopics topics) throws Exception {
    int brokerCount = target.workload.getInt("broker.count");
    Waits.waitUntil(brokerCount + " brokers", () -> target.listBrokers().size() >= brokerCount);
    return List.of(
        Window.timeAction("creation", topics::createTopics),
        Window.timeAction("first_write", () -> topics.writeRecords(Long.BYTES)),
        Window.timeAction("upload", topics::writeInitialRecords));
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

  private void createMarker(String topic) throws ExecutionException, InterruptedException {
    target.admin.createTopics(List.of(new NewTopic(topic, 1, (short) 3))).all().get();
  }

  private void waitForMarker(String topic) throws ExecutionException, InterruptedException {
    while (true) {
      try {
        target.admin.describeTopics(List.of(topic)).allTopicNames().get();
        return;
      } catch (ExecutionException e) {
        if (!(e.getCause() instanceof UnknownTopicOrPartitionException)) {
          throw e;
        }
      }
      Thread.sleep(POLL_INTERVAL_MS);
    }
  }
}
