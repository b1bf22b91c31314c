package io.towline.bench.streams;

import io.towline.bench.data.SystemComparison;
import io.towline.bench.harness.WorkloadProperties;
import io.towline.testkit.Cluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.CloseOptions;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.TaskMetadata;
import org.apache.kafka.streams.kstream.Consumed;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.state.Stores;

/**
 * The entry point of {@code bench/streams-rebalance}. Each figure is the time until every instance
 * of an application runs an equal number of the tasks, and no task runs twice.
 */
public final class StreamsRebalance {
  private static final String TOPIC = "words";
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int POLL_INTERVAL_MS = 10;

  private final WorkloadProperties workload;
  private final Cluster cluster;
  private final int taskCount;

  private StreamsRebalance(WorkloadProperties workload, Cluster cluster) {
    this.workload = workload;
    this.cluster = cluster;
    taskCount = workload.getInt("partition.count");
  }

  public static void main(String[] arguments) throws Exception {
    SystemComparison.compareSystems(
        "streams.properties",
        arguments,
        (workload, cluster) -> new StreamsRebalance(workload, cluster).run());
  }

  private Map<String, Double> run() throws InterruptedException, ExecutionException {
    cluster.createTopics(new NewTopic(TOPIC, taskCount, (short) cluster.getBrokers().size()));
    int applicationCount = workload.getInt("application.count");
    var figures = new TreeMap<String, Double>();
    try (ExecutorService executor = Executors.newFixedThreadPool(applicationCount)) {
      var runs = new ArrayList<Future<Map<String, Double>>>();
      for (int index = 0; index < applicationCount; index++) {
        String applicationId = "application-" + index;
        long delayMs = (long) workload.getInt("phase.range.ms") * index / applicationCount;
        runs.add(executor.submit(() -> runApplication(applicationId, delayMs)));
      }
      for (Future<Map<String, Double>> run : runs) {
        run.get()
            .forEach(
                (name, seconds) -> figures.merge(name, seconds / applicationCount, Double::sum));
      }
    }
    return figures;
  }

  /** Waits for {@code delayMs} before each event, which varies its phase in the heartbeat timer. */
  private Map<String, Double> runApplication(String applicationId, long delayMs)
      throws InterruptedException {
    try (KafkaStreams first = createInstance(applicationId, "first");
        KafkaStreams second = createInstance(applicationId, "second")) {
      Thread.sleep(delayMs);
      double startSeconds = timeRebalance(first::start, first);
      Thread.sleep(delayMs);
      double joinSeconds = timeRebalance(second::start, first, second);
      Thread.sleep(delayMs);
      var leave =
          CloseOptions.groupMembershipOperation(CloseOptions.GroupMembershipOperation.LEAVE_GROUP);
      double leaveSeconds = timeRebalance(() -> second.close(leave), first);
      return Map.of(
          "start_seconds",
          startSeconds,
          "join_seconds",
          joinSeconds,
          "leave_seconds",
          leaveSeconds);
    }
  }

  private double timeRebalance(Runnable event, KafkaStreams... instances)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    event.run();
    while (!isBalanced(instances)) {
      if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
        throw new IllegalStateException(
            "%d instances did not divide %d tasks within %s"
                .formatted(instances.length, taskCount, TIMEOUT));
      }
      Thread.sleep(POLL_INTERVAL_MS);
    }
    return (System.nanoTime() - startNanos) / 1e9;
  }

  private boolean isBalanced(KafkaStreams... instances) {
    List<List<TaskMetadata>> tasksByInstance =
        Stream.of(instances)
            .filter(instance -> instance.state() == KafkaStreams.State.RUNNING)
            .map(instance ->
                instance.metadataForLocalThreads().stream()
                    .flatMap(thread -> thread.activeTasks().stream())
                    .toList())
            .toList();
    return tasksByInstance.stream().allMatch(tasks -> tasks.size() == taskCount / instances.length)
        && tasksByInstance.stream()
                .flatMap(List::stream)
                .map(TaskMetadata::taskId)
                .distinct()
                .count()
            == taskCount;
  }

  private KafkaStreams createInstance(String applicationId, String instanceName) {
    var builder = new StreamsBuilder();
    builder.stream(TOPIC, Consumed.with(Serdes.String(), Serdes.String()))
        .groupByKey()
        .count(Materialized.as(Stores.inMemoryKeyValueStore("counts")));
    Path stateDirectory = cluster.getBrokers().getFirst().getDirectory().resolve(instanceName);
    return new KafkaStreams(
        builder.build(),
        new StreamsConfig(
            Map.of(
                "bootstrap.servers", cluster.getBootstrapServers(),
                "application.id", applicationId,
                "group.protocol", "streams",
                "num.stream.threads", workload.getString("threads.per.instance"),
                "state.dir", stateDirectory.toString())));
  }
}
