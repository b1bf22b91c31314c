package io.towline.testkit.load;

import io.towline.testkit.Waits;
import io.towline.testkit.history.Event.RegisterRead;
import io.towline.testkit.history.Event.RegisterWrite;
import io.towline.testkit.history.HistoryWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;

/** Moves partitions that are being written to random brokers, with stock's admin client. */
final class Reassigner implements Client {
  private static final Duration INTERVAL = Duration.ofSeconds(2);
  private static final Duration MIN_RESEND_DURATION = Duration.ofMillis(400);
  private static final List<TopicPartition> PARTITIONS =
      Stream.concat(DataTopics.PARTITIONS.stream(), TransactionLoad.PARTITIONS.stream()).toList();

  private final HistoryWriter history;
  private final List<Integer> brokerIds;
  private final Admin admin;
  private final Map<Integer, String> racksById;
  private final Set<TopicPartition> movedPartitions = new HashSet<>();

  Reassigner(Target target, HistoryWriter history) {
    this.history = history;
    brokerIds = new ArrayList<>(target.brokers().keySet());
    admin = target.createAdmin();
    racksById =
        Waits.retryUntilSuccess("the brokers' racks", () -> admin.describeCluster().nodes().get())
            .stream()
            .filter(Node::hasRack)
            .collect(Collectors.toMap(Node::id, Node::rack, (first, _) -> first, HashMap::new));
    if (Set.copyOf(racksById.values()).size() < DataTopics.REPLICATION_FACTOR) {
      racksById.clear();
    }
  }

  @Override
  public void runStep() throws InterruptedException {
    Waits.sleep(INTERVAL);
    TopicPartition partition =
        PARTITIONS.get(ThreadLocalRandom.current().nextInt(PARTITIONS.size()));
    Collections.shuffle(brokerIds);
    // The balancer would repair a choice of fewer racks, and so overwrite it.
    var racks = new HashSet<String>();
    List<Integer> replicas =
        brokerIds.stream()
            .filter(id -> !racksById.containsKey(id) || racks.add(racksById.get(id)))
            .limit(DataTopics.REPLICATION_FACTOR)
            .toList();
    long startMicros = history.getTimeMicros();
    var call =
        admin.alterPartitionReassignments(
            Map.of(partition, Optional.of(new NewPartitionReassignment(replicas))));
    boolean acknowledged =
        AdminCalls.waitForResult(call.all().thenApply(_ -> true), history).isPresent();
    long endMicros = history.getTimeMicros();
    boolean definite =
        acknowledged
            && endMicros - startMicros < TimeUnit.MICROSECONDS.convert(MIN_RESEND_DURATION);
    history.append(
        new RegisterWrite(
            "replicas/" + partition,
            replicas.toString(),
            acknowledged,
            definite,
            startMicros,
            endMicros));
    if (acknowledged) {
      movedPartitions.add(partition);
    }
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }

  /** Records the replicas once no reassignment is running and every replica is in sync. */
  void recordFinalReplicas() {
    long startMicros = history.getTimeMicros();
    Waits.retryUntilSuccess("reassignments to end with all replicas in sync", this::listReplicas)
        .forEach((partition, replicas) -> {
          if (movedPartitions.contains(partition)) {
            history.append(
                new RegisterRead(
                    "replicas/" + partition,
                    replicas.toString(),
                    /* brokerId= */ -1,
                    startMicros,
                    history.getTimeMicros()));
          }
        });
  }

  private Map<TopicPartition, List<Integer>> listReplicas()
      throws ExecutionException, InterruptedException {
    var replicas = new HashMap<TopicPartition, List<Integer>>();
    for (TopicDescription topic :
        admin
            .describeTopics(PARTITIONS.stream().map(TopicPartition::topic).distinct().toList())
            .allTopicNames()
            .get()
            .values()) {
      for (TopicPartitionInfo partition : topic.partitions()) {
        if (!CatchUpConditions.isFullyReplicated(partition)) {
          throw new IllegalStateException(topic.name() + " has " + partition);
        }
        replicas.put(
            new TopicPartition(topic.name(), partition.partition()),
            partition.replicas().stream().map(broker -> broker.id()).toList());
      }
    }
    return replicas;
  }
}
