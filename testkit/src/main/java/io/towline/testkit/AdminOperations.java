package io.towline.testkit;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.BrokerIdNotRegisteredException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;

/**
 * Blocking calls of stock's admin client. The changes tolerate an election or a restart, so a test
 * whose subject is the response itself uses the client directly.
 */
public final class AdminOperations {
  private AdminOperations() {}

  public static List<TopicPartitionInfo> describePartitions(Admin admin, String topic)
      throws ExecutionException, InterruptedException {
    return requireNonNull(admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic))
        .partitions();
  }

  /** Creates each of {@code topics}, and fails if one existed before the call. */
  public static void createTopics(Admin admin, List<NewTopic> topics)
      throws ExecutionException, InterruptedException {
    Set<String> previousNames = listTopicNames(admin);
    for (NewTopic topic : topics) {
      applyChange(
          () -> admin.createTopics(List.of(topic)).all(),
          previousNames.contains(topic.name()) ? Set.of() : Set.of(TopicExistsException.class));
      Waits.waitUntil("topic " + topic.name(), () -> listTopicNames(admin).contains(topic.name()));
    }
  }

  /** Deletes the topic, and fails if it does not exist. */
  public static void deleteTopic(Admin admin, String name)
      throws ExecutionException, InterruptedException {
    Waits.waitUntil("topic " + name, () -> listTopicNames(admin).contains(name));
    applyChange(
        () -> admin.deleteTopics(List.of(name)).all(),
        Set.of(UnknownTopicOrPartitionException.class));
    Waits.waitUntil("the deletion of topic " + name, () -> !listTopicNames(admin).contains(name));
  }

  public static void unregisterBroker(Admin admin, int brokerId)
      throws ExecutionException, InterruptedException {
    applyChange(
        () -> admin.unregisterBroker(brokerId).all(), Set.of(BrokerIdNotRegisteredException.class));
  }

  /**
   * Repeats {@code change} while it times out, for up to {@link Waits#TIMEOUT}. A timeout leaves
   * the outcome unknown, and clients and stock brokers also resend by themselves, so {@code
   * duplicateErrors}, which mean that an earlier attempt took effect, count as success.
   *
   * @return false if the change ended with one of {@code duplicateErrors}
   */
  public static boolean applyChange(
      Supplier<? extends KafkaFuture<?>> change, Set<Class<? extends ApiException>> duplicateErrors)
      throws ExecutionException, InterruptedException {
    long deadlineNanos = System.nanoTime() + Waits.TIMEOUT.toNanos();
    while (true) {
      try {
        change.get().get();
        return true;
      } catch (ExecutionException e) {
        if (duplicateErrors.stream().anyMatch(type -> type.isInstance(e.getCause()))) {
          return false;
        }
        if (!(e.getCause() instanceof TimeoutException) || System.nanoTime() - deadlineNanos > 0) {
          throw e;
        }
      }
    }
  }

  /** Sets {@code key}, or deletes it if {@code value} is null. */
  public static void setConfig(
      Admin admin, ConfigResource resource, String key, @Nullable String value)
      throws ExecutionException, InterruptedException {
    var type = value == null ? AlterConfigOp.OpType.DELETE : AlterConfigOp.OpType.SET;
    var operation = new AlterConfigOp(new ConfigEntry(key, value), type);
    applyChange(
        () -> admin.incrementalAlterConfigs(Map.of(resource, List.of(operation))).all(), Set.of());
  }

  /** Starts a reassignment, and does not wait for its completion. */
  public static void reassignPartition(
      Admin admin, String topic, int index, List<Integer> replicaIds)
      throws ExecutionException, InterruptedException {
    var targets =
        Map.of(
            new TopicPartition(topic, index),
            Optional.of(new NewPartitionReassignment(replicaIds)));
    applyChange(() -> admin.alterPartitionReassignments(targets).all(), Set.of());
  }

  private static Set<String> listTopicNames(Admin admin) {
    var options = new ListTopicsOptions().listInternal(true);
    return Waits.retryUntilSuccess(
        "the topic names", () -> admin.listTopics(options).names().get());
  }
}
