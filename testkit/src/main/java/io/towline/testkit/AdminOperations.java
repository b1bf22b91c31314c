package io.towline.testkit;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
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
    createTopics(admin, topics, () -> false);
  }

  /** See {@link #applyChange(Admin, Supplier, Class, BooleanSupplier)} for {@code hasStockNode}. */
  public static void createTopics(Admin admin, List<NewTopic> topics, BooleanSupplier hasStockNode)
      throws ExecutionException, InterruptedException {
    Set<String> previousNames = listTopicNames(admin);
    for (NewTopic topic : topics) {
      Supplier<KafkaFuture<Void>> creation = () -> admin.createTopics(List.of(topic)).all();
      if (previousNames.contains(topic.name())) {
        applyChange(creation);
      } else {
        applyChange(admin, creation, TopicExistsException.class, hasStockNode);
      }
      Waits.waitUntil("topic " + topic.name(), () -> listTopicNames(admin).contains(topic.name()));
    }
  }

  /** Deletes the topic, and fails if it does not exist. */
  public static void deleteTopic(Admin admin, String name, BooleanSupplier hasStockNode)
      throws ExecutionException, InterruptedException {
    Waits.waitUntil("topic " + name, () -> listTopicNames(admin).contains(name));
    applyChange(
        admin,
        () -> admin.deleteTopics(List.of(name)).all(),
        UnknownTopicOrPartitionException.class,
        hasStockNode);
    Waits.waitUntil("the deletion of topic " + name, () -> !listTopicNames(admin).contains(name));
  }

  public static void unregisterBroker(Admin admin, int brokerId, BooleanSupplier hasStockNode)
      throws ExecutionException, InterruptedException {
    applyChange(
        admin,
        () -> admin.unregisterBroker(brokerId).all(),
        BrokerIdNotRegisteredException.class,
        hasStockNode);
  }

  /** Repeats {@code change} while it times out, for up to {@link Waits#TIMEOUT}. */
  public static void applyChange(Supplier<? extends KafkaFuture<?>> change)
      throws ExecutionException, InterruptedException {
    long deadlineNanos = System.nanoTime() + Waits.TIMEOUT.toNanos();
    while (true) {
      try {
        change.get().get();
        return;
      } catch (ExecutionException e) {
        if (!(e.getCause() instanceof TimeoutException) || System.nanoTime() - deadlineNanos > 0) {
          throw e;
        }
      }
    }
  }

  /**
   * Applies a change whose second execution gets {@code duplicateError}. That error is a success
   * only if the change may have been sent twice: after a timeout, after the client has lost a
   * connection, or beside a stock node, which resends by itself. Otherwise Towline ran it twice.
   *
   * @return false if the change ended with {@code duplicateError}
   */
  public static boolean applyChange(
      Admin admin,
      Supplier<? extends KafkaFuture<?>> change,
      Class<? extends ApiException> duplicateError,
      BooleanSupplier hasStockNode)
      throws ExecutionException, InterruptedException {
    boolean hadStockNode = hasStockNode.getAsBoolean();
    long closedCount = countClosedConnections(admin);
    var attemptCount = new AtomicInteger();
    try {
      applyChange(() -> {
        attemptCount.incrementAndGet();
        return change.get();
      });
      return true;
    } catch (ExecutionException e) {
      boolean mayBeResent =
          attemptCount.get() > 1
              || countClosedConnections(admin) > closedCount
              || hadStockNode
              || hasStockNode.getAsBoolean();
      if (mayBeResent && duplicateError.isInstance(e.getCause())) {
        return false;
      }
      throw e;
    }
  }

  private static long countClosedConnections(Admin admin) {
    return admin.metrics().values().stream()
        .filter(metric -> metric.metricName().name().equals("connection-close-total"))
        .map(metric -> ((Number) metric.metricValue()).longValue())
        .findAny()
        .orElseThrow();
  }

  /** Sets {@code key}, or deletes it if {@code value} is null. */
  public static void setConfig(
      Admin admin, ConfigResource resource, String key, @Nullable String value)
      throws ExecutionException, InterruptedException {
    var type = value == null ? AlterConfigOp.OpType.DELETE : AlterConfigOp.OpType.SET;
    var operation = new AlterConfigOp(new ConfigEntry(key, value), type);
    applyChange(() -> admin.incrementalAlterConfigs(Map.of(resource, List.of(operation))).all());
  }

  /** Starts a reassignment, and does not wait for its completion. */
  public static void reassignPartition(
      Admin admin, String topic, int index, List<Integer> replicaIds)
      throws ExecutionException, InterruptedException {
    var targets =
        Map.of(
            new TopicPartition(topic, index),
            Optional.of(new NewPartitionReassignment(replicaIds)));
    applyChange(() -> admin.alterPartitionReassignments(targets).all());
  }

  private static Set<String> listTopicNames(Admin admin) {
    var options = new ListTopicsOptions().listInternal(true);
    return Waits.retryUntilSuccess(
        "the topic names", () -> admin.listTopics(options).names().get());
  }
}
