package io.towline.testkit;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.jspecify.annotations.Nullable;

/** Blocking calls of stock's admin client for one topic or one key. */
public final class AdminOperations {
  private AdminOperations() {}

  public static List<TopicPartitionInfo> describePartitions(Admin admin, String topic)
      throws ExecutionException, InterruptedException {
    return requireNonNull(admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic))
        .partitions();
  }

  /** Sets {@code key}, or deletes it if {@code value} is null. */
  public static void setConfig(
      Admin admin, ConfigResource resource, String key, @Nullable String value)
      throws ExecutionException, InterruptedException {
    var type = value == null ? AlterConfigOp.OpType.DELETE : AlterConfigOp.OpType.SET;
    var operation = new AlterConfigOp(new ConfigEntry(key, value), type);
    admin.incrementalAlterConfigs(Map.of(resource, List.of(operation))).all().get();
  }

  /** Starts a reassignment, and does not wait for its completion. */
  public static void reassignPartition(
      Admin admin, String topic, int index, List<Integer> replicaIds)
      throws ExecutionException, InterruptedException {
    var target = Optional.of(new NewPartitionReassignment(replicaIds));
    admin.alterPartitionReassignments(Map.of(new TopicPartition(topic, index), target)).all().get();
  }
}
