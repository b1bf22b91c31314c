package io.towline.bench.data;

import io.towline.testkit.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.common.TopicPartition;

/**
 * A topic of large batches with one replica, which moves from the other brokers to the last one.
 * That broker then leads it, so the read-back verifies every copied record.
 */
final class MovedTopic implements AutoCloseable {
  private static final int POLL_INTERVAL_MS = 20;

  private final Workload workload;
  private final Load load;
  private final Admin admin;
  private final List<Node> brokers;

  MovedTopic(Workload parent, BrokerProcesses processes) throws IOException {
    int partitionCount = parent.getInt("move.partition.count");
    workload =
        parent.withOverrides(
            "topic.prefix=moved",
            "topic.count=1",
            "partitions.per.topic=" + partitionCount,
            "partitions.per.producer=" + partitionCount,
            "replication.factor=1",
            "min.insync.replicas=1",
            "producer.counts=2",
            "records.per.producer.second=0",
            "record.bytes=1000",
            "batch.bytes=262144",
            "use.java.producer=false");
    load = new Load(workload, processes.getBootstrapServers());
    admin = processes.getCluster().getAdmin();
    brokers = processes.getCluster().getBrokers();
  }

  /** Creates the topic on all brokers but the last, and writes {@code move.mib} to it. */
  void writeRecords() throws InterruptedException, ExecutionException {
    load.createTopics();
    reassignPartitions(index -> brokers.get(index % (brokers.size() - 1)).getId());
    waitForReassignments();
    int producerCount = workload.getSteps().getFirst();
    load.addProducers(producerCount);
    load.activateProducers(producerCount);
    load.awaitCount(
        "acknowledged",
        load.context.meters().acknowledgedCount,
        ((long) workload.getInt("move.mib") << 20) / workload.getInt("record.bytes"));
    load.drainProducers();
  }

  /**
   * Returns the topic's segment files on {@code holders}, after evicting them from the page cache.
   */
  List<Path> evictSegments(List<Node> holders) throws IOException, InterruptedException {
    var segments = new ArrayList<Path>();
    for (Node broker : holders) {
      for (int index = 0; index < workload.getPartitionCount(); index++) {
        Path directory = broker.getDataDirectory().resolve(getName() + "-" + index);
        if (Files.isDirectory(directory)) {
          try (Stream<Path> files = Files.list(directory)) {
            files.filter(file -> file.toString().endsWith(".log")).sorted().forEach(segments::add);
          }
        }
      }
    }
    DiskRates.evictFiles(segments);
    return segments;
  }

  void moveToLastBroker() throws InterruptedException, ExecutionException {
    reassignPartitions(_ -> brokers.getLast().getId());
    waitForReassignments();
  }

  void verifyRecords() throws InterruptedException {
    load.startConsumers(workload.getInt("generator.threads"));
    load.verifyConsumers();
  }

  long getSizeBytes() {
    return load.context.meters().acknowledgedCount.sum() * workload.getInt("record.bytes");
  }

  long getViolationCount() {
    return load.context.meters().violationCount.get();
  }

  @Override
  public void close() {
    load.close();
  }

  private String getName() {
    return load.context.routes().getTopicName(0);
  }

  private void reassignPartitions(IntUnaryOperator brokerSelector)
      throws InterruptedException, ExecutionException {
    var plan =
        IntStream.range(0, workload.getPartitionCount())
            .boxed()
            .collect(
                Collectors.toMap(
                    index -> new TopicPartition(getName(), index),
                    index ->
                        Optional.of(
                            new NewPartitionReassignment(
                                List.of(brokerSelector.applyAsInt(index))))));
    admin.alterPartitionReassignments(plan).all().get();
  }

  private void waitForReassignments() throws InterruptedException, ExecutionException {
    while (!admin.listPartitionReassignments().reassignments().get().isEmpty()) {
      Thread.sleep(POLL_INTERVAL_MS);
    }
  }
}
