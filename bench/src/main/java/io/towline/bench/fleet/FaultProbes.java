package io.towline.bench.fleet;

import io.towline.protocol.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;

/**
 * Times the partitions of the brokers in {@code fault.broker.ids}, while something outside this
 * process injects faults. A partition counts by the broker's role at the start.
 */
final class FaultProbes {
  private static final int PROBED_PARTITIONS_PER_BROKER = 3;

  /** A machine that has lost power never closes its connections. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(15);

  private final Target target;
  private final Threads threads = new Threads();
  private final Map<TopicPartition, List<Samples>> samplesByPartition = new HashMap<>();

  FaultProbes(Target target, LoadTopics topics, Map<String, Samples> samplesByName)
      throws ExecutionException, InterruptedException {
    this.target = target;
    for (String brokerId : target.workload.getList("fault.broker.ids")) {
      Samples led = samplesByName.computeIfAbsent("led_by_" + brokerId, _ -> new Samples());
      Samples followed =
          samplesByName.computeIfAbsent("followed_by_" + brokerId, _ -> new Samples());
      Samples gaps = samplesByName.computeIfAbsent("write_gap_" + brokerId, _ -> new Samples());
      int probedCount = 0;
      for (var entry : topics.describePartitions().entrySet()) {
        List<Node> replicas = entry.getValue().replicas();
        int replicaIndex = replicas.stream().map(Node::idString).toList().indexOf(brokerId);
        if (replicaIndex >= 0) {
          samplesByPartition
              .computeIfAbsent(entry.getKey(), _ -> new ArrayList<>())
              .add(replicaIndex == 0 ? led : followed);
        }
        if (replicaIndex == 0 && probedCount++ < PROBED_PARTITIONS_PER_BROKER) {
          var lastWriteMs = new AtomicLong(System.currentTimeMillis());
          threads.startThreads(
              replicas.size(),
              index -> probeReplica(entry.getKey(), replicas.get(index), lastWriteMs, gaps));
        }
      }
    }
  }

  /** Records the acknowledgement of a producer's record that was due at {@code intendedMs}. */
  void recordCompletion(TopicPartition partition, long intendedMs) {
    samplesByPartition
        .getOrDefault(partition, List.of())
        .forEach(samples -> samples.addCompletion(intendedMs));
  }

  void stopProbes() throws InterruptedException {
    threads.stopThreads();
  }

  /** Every replica gets writes, so the gap between acknowledgements includes no client timeout. */
  private void probeReplica(
      TopicPartition partition, Node replica, AtomicLong lastWriteMs, Samples gaps)
      throws InterruptedException {
    int intervalMs = target.workload.getInt("poll.interval.ms");
    while (!threads.isStopping()) {
      try (var connection = target.openConnection(replica, REQUEST_TIMEOUT)) {
        while (!threads.isStopping()) {
          if (LeaderProbes.sendRecord(connection, partition).errorCode() == ErrorCode.NONE.code()) {
            gaps.addCompletion(lastWriteMs.getAndSet(System.currentTimeMillis()));
          }
          Thread.sleep(intervalMs);
        }
      } catch (IOException _) {
        // The fault has hit this broker.
        Thread.sleep(intervalMs);
      }
    }
  }
}
