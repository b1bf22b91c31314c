package io.towline.bench.data;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.ObjDoubleConsumer;
import org.HdrHistogram.Histogram;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;

/** Moves a {@link MovedTopic} and reads it from the disk, both beside a running load. */
final class MovePhase {
  private static final int SAMPLE_INTERVAL_MS = 100;

  private record Transfer(double mebibytes, double seconds) {}

  private final Load load;
  private final BrokerProcesses brokers;
  private final ObjDoubleConsumer<String> reporter;

  /** The load's partitions that have lacked a replica in their ISR, or their preferred leader. */
  private final Set<TopicPartition> disturbedPartitions = new HashSet<>();

  MovePhase(Load load, BrokerProcesses brokers, ObjDoubleConsumer<String> reporter) {
    this.load = load;
    this.brokers = brokers;
    this.reporter = reporter;
  }

  void measureFigures() throws IOException, InterruptedException, ExecutionException {
    Workload workload = load.context.workload();
    try (var topic = new MovedTopic(workload, brokers)) {
      load.drainProducers();
      topic.writeRecords();
      Path copy = brokers.getCluster().getDirectory().resolve("socket-copy");
      List<Path> segments = topic.evictSegments(brokers.getCluster().getBrokers());
      double copyRate = DiskRates.measureSocketCopy(segments, copy) / DataRun.MEBIBYTE;
      reporter.accept("socket.copy.mib.per.second", copyRate);
      DiskRates.evictFiles(segments);
      load.context.routes().waitUntilInSync();
      load.activateProducers(workload.getSteps().getFirst());
      Thread.sleep(1000L * workload.getInt("step.warmup.seconds"));

      double quietMs =
          measureBesideLoad(
              "quiet",
              0,
              () -> {
                Thread.sleep(1000L * workload.getInt("step.seconds"));
                return 0L;
              });
      measureBesideLoad(
          "move",
          quietMs,
          () -> {
            topic.moveToLastBroker();
            return topic.getSizeBytes();
          });
      reporter.accept("move.disturbed.partitions", disturbedPartitions.size());
      topic.evictSegments(List.of(brokers.getCluster().getBrokers().getLast()));
      // The sources delete their replicas meanwhile.
      Thread.sleep(1000L * workload.getInt("step.warmup.seconds"));
      measureBesideLoad(
          "cold.read",
          quietMs,
          () -> {
            topic.verifyRecords();
            return topic.getSizeBytes();
          });
      load.context.meters().violationCount.addAndGet(topic.getViolationCount());
    }
  }

  /** Runs {@code transfer}, which returns its byte count, and returns the load's p99 meanwhile. */
  private double measureBesideLoad(String name, double quietMs, Callable<Long> transfer)
      throws InterruptedException, ExecutionException {
    load.context.meters().produceMicros.reset();
    double cpuSeconds = brokers.getCpuSeconds();
    var task =
        new FutureTask<>(() -> {
          long startNanos = System.nanoTime();
          double mebibytes = transfer.call() / DataRun.MEBIBYTE;
          return new Transfer(mebibytes, (System.nanoTime() - startNanos) / 1e9);
        });
    Thread.ofPlatform().name(name).start(task);
    while (!task.isDone()) {
      Thread.sleep(SAMPLE_INTERVAL_MS);
      samplePartitions();
    }
    Histogram micros = load.context.meters().produceMicros.getIntervalHistogram();
    double p99Ms = DataRun.getMillis(micros, 99);
    reporter.accept(name + ".produce.p50.ms", DataRun.getMillis(micros, 50));
    reporter.accept(name + ".produce.p90.ms", DataRun.getMillis(micros, 90));
    reporter.accept(name + ".produce.p99.ms", p99Ms);
    double mebibytes = task.get().mebibytes;
    if (mebibytes > 0) {
      reporter.accept(name + ".produce.p99.ratio", p99Ms / quietMs);
      reporter.accept(name + ".mib.per.second", mebibytes / task.get().seconds);
      reporter.accept(
          name + ".broker.cpu.ms.per.mib",
          (brokers.getCpuSeconds() - cpuSeconds) * 1e3 / mebibytes);
    }
    return p99Ms;
  }

  private void samplePartitions() throws InterruptedException, ExecutionException {
    for (TopicDescription topic :
        brokers
            .getCluster()
            .getAdmin()
            .describeTopics(load.context.routes().getTopicNames())
            .allTopicNames()
            .get()
            .values()) {
      for (TopicPartitionInfo partition : topic.partitions()) {
        if (partition.isr().size() < partition.replicas().size()
            || !partition.replicas().getFirst().equals(partition.leader())) {
          disturbedPartitions.add(new TopicPartition(topic.name(), partition.partition()));
        }
      }
    }
  }
}
