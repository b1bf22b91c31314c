package io.towline.bench.fleet;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.data.ProduceResponse;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.testkit.Waits;
import io.towline.testkit.WireConnection;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;

/** Elections of one partition's leader, each timed until the new leader acknowledges a write. */
final class LeaderProbes {
  private static final String TOPIC = "leader-probe";
  private static final int PARTITION_COUNT = 8;
  private static final long ELECTION_RETRY_INTERVAL_MS = 1000;

  final Samples written = new Samples();

  private final Target target;
  private final Threads threads = new Threads();

  LeaderProbes(Target target) throws ExecutionException, InterruptedException {
    this.target = target;
    if (target.workload.getInt("leader.probe.interval.ms") == 0) {
      return;
    }
    var brokers = new ArrayList<>(target.listProbedBrokers());
    var replicas = new ArrayList<List<Node>>();
    var assignments = new HashMap<Integer, List<Integer>>();
    for (int index = 0; index < PARTITION_COUNT; index++) {
      Collections.shuffle(brokers);
      replicas.add(new ArrayList<>(brokers.subList(0, 3)));
      assignments.put(index, replicas.getLast().stream().map(Node::id).toList());
    }
    target.admin.createTopics(List.of(new NewTopic(TOPIC, assignments))).all().get();
    threads.startThreads(PARTITION_COUNT, index -> sendProbes(index, replicas.get(index)));
  }

  /** Sends one record with {@code acks=all}, and returns its result. */
  static ProduceResponse.Partition sendRecord(WireConnection connection, TopicPartition partition)
      throws IOException {
    ByteBuffer batch =
        new RecordBatchBuilder()
            .append(System.currentTimeMillis(), null, ByteBuffer.allocate(8))
            .build(0, -1);
    var data = new ProduceRequest.Partition(partition.partition(), new Records.Memory(batch));
    var topic = new ProduceRequest.Topic(partition.topic(), Uuid.ZERO, List.of(data));
    var response = connection.send(new ProduceRequest(null, (short) -1, 30_000, List.of(topic)), 9);
    return response.responses().getFirst().partitionResponses().getFirst();
  }

  void stopProbes() throws InterruptedException {
    threads.stopThreads();
  }

  /** A partition has one probe at a time, so a probe that falls due during another is skipped. */
  private void sendProbes(int index, List<Node> replicas) throws Exception {
    var partition = new TopicPartition(TOPIC, index);
    long intervalMs = target.workload.getInt("leader.probe.interval.ms");
    try (Admin admin = target.createAdmin()) {
      long dueMs = System.currentTimeMillis() + index * intervalMs;
      while (!threads.isStopping()) {
        Collections.rotate(replicas, 1);
        var order = new NewPartitionReassignment(replicas.stream().map(Node::id).toList());
        admin.alterPartitionReassignments(Map.of(partition, Optional.of(order))).all().get();
        try (WireConnection connection = target.openConnection(replicas.getFirst())) {
          while (dueMs < System.currentTimeMillis()) {
            dueMs += PARTITION_COUNT * intervalMs;
          }
          Threads.sleepUntil(dueMs);
          timeElection(admin, connection, partition, dueMs);
        }
      }
    }
  }

  /** An election of a replica outside the ISR is refused. Its repetitions count as latency. */
  private void timeElection(
      Admin admin, WireConnection connection, TopicPartition partition, long dueMs)
      throws IOException, ExecutionException, InterruptedException {
    var election = admin.electLeaders(ElectionType.PREFERRED, Set.of(partition)).partitions();
    long retryMs = dueMs + ELECTION_RETRY_INTERVAL_MS;
    while (true) {
      long sentMs = System.currentTimeMillis();
      var result = sendRecord(connection, partition);
      if (result.errorCode() == ErrorCode.NONE.code()) {
        written.addCompletion(dueMs);
        election.get();
        return;
      }
      if (sentMs > dueMs + Waits.TIMEOUT.toMillis()) {
        throw new IllegalStateException("The elected leader still answers " + result);
      }
      if (sentMs >= retryMs && election.isDone()) {
        election = admin.electLeaders(ElectionType.PREFERRED, Set.of(partition)).partitions();
        retryMs = sentMs + ELECTION_RETRY_INTERVAL_MS;
      }
      Threads.sleepUntil(sentMs + target.workload.getInt("poll.interval.ms"));
    }
  }
}
