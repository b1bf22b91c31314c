package io.towline.testkit.fault;

import io.towline.testkit.Cluster;
import io.towline.testkit.Node;
import io.towline.testkit.Waits;
import io.towline.testkit.history.DataTopic;
import io.towline.testkit.history.Event.RegisterWrite;
import io.towline.testkit.history.HistoryWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.AlterConfigsOptions;
import org.apache.kafka.clients.admin.AlterPartitionReassignmentsOptions;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidReplicaAssignmentException;
import org.apache.kafka.common.errors.NoReassignmentInProgressException;

/** An operator's requests for the partition that the producers favor. */
record BusiestPartition(Cluster cluster, HistoryWriter history) {
  private static final TopicPartition PARTITION =
      new TopicPartition(DataTopic.PLAIN.getTopicName(), 0);

  /** A request can go to a paused broker, so each attempt is short. */
  private static final int ATTEMPT_TIMEOUT_MS = 2000;

  /** Waits until the partition has three replicas, all in sync. The leader is the first. */
  List<Node> listReplicasFromLeader() {
    return Waits.retryUntilSuccess(
        "three in-sync replicas of " + PARTITION,
        () -> {
          TopicPartitionInfo state = describePartition();
          if (state.replicas().size() != 3 || state.isr().size() != 3) {
            throw new IllegalStateException(PARTITION + " has " + state);
          }
          return state.replicas().stream()
              .sorted(Comparator.comparing(replica -> replica.id() != state.leader().id()))
              .map(replica -> cluster.getNode(replica.id()))
              .toList();
        });
  }

  Node findLeader() {
    return Waits.retryUntilSuccess(
        "the leader of " + PARTITION, () -> cluster.getNode(describePartition().leader().id()));
  }

  void setMinIsr(int size) {
    alterMinIsr(AlterConfigOp.OpType.SET, Integer.toString(size));
  }

  void resetMinIsr() {
    alterMinIsr(AlterConfigOp.OpType.DELETE, "");
  }

  /** Starts a reassignment, and records it as a write that may take effect at any time. */
  void reassign(List<Node> replicas) {
    List<Integer> ids = replicas.stream().map(Node::getId).toList();
    long startMicros = history.getTimeMicros();
    Waits.waitUntil(
        "a reassignment to " + ids,
        () -> sendReassignment(Optional.of(new NewPartitionReassignment(ids))));
    history.append(
        new RegisterWrite(
            "replicas/" + PARTITION,
            ids.toString(),
            /* acknowledged= */ true,
            /* definite= */ false,
            startMicros,
            history.getTimeMicros()));
  }

  /** Returns once the controller has accepted or refused the cancellation. */
  void requestCancellation() {
    Waits.waitUntil(
        "an answer to the cancellation",
        () -> {
          try {
            return sendReassignment(Optional.empty());
          } catch (ExecutionException e) {
            return e.getCause() instanceof InvalidReplicaAssignmentException
                || e.getCause() instanceof NoReassignmentInProgressException;
          }
        });
  }

  private boolean sendReassignment(Optional<NewPartitionReassignment> target)
      throws ExecutionException, InterruptedException {
    var options = new AlterPartitionReassignmentsOptions().timeoutMs(ATTEMPT_TIMEOUT_MS);
    cluster.getAdmin().alterPartitionReassignments(Map.of(PARTITION, target), options).all().get();
    return true;
  }

  private void alterMinIsr(AlterConfigOp.OpType type, String value) {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, PARTITION.topic());
    var change = new AlterConfigOp(new ConfigEntry("min.insync.replicas", value), type);
    var options = new AlterConfigsOptions().timeoutMs(ATTEMPT_TIMEOUT_MS);
    Waits.waitUntil(
        "the change " + change,
        () -> {
          cluster
              .getAdmin()
              .incrementalAlterConfigs(Map.of(resource, List.of(change)), options)
              .all()
              .get();
          return true;
        });
  }

  private TopicPartitionInfo describePartition() throws ExecutionException, InterruptedException {
    var options = new DescribeTopicsOptions().timeoutMs(ATTEMPT_TIMEOUT_MS);
    return cluster
        .getAdmin()
        .describeTopics(List.of(PARTITION.topic()), options)
        .allTopicNames()
        .get()
        .values()
        .iterator()
        .next()
        .partitions()
        .get(PARTITION.partition());
  }
}
