package io.towline.testkit;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.topic.DeleteTopicsRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Keeps changing metadata: each step creates a topic, then configures or deletes it. */
public final class AdminWorkload extends Workload {
  private static final Duration INTERVAL = Duration.ofMillis(200);
  private static final String TOPIC_PREFIX = "change-";
  private static final int DELETION_TIMEOUT_MS = 5000;
  private static final String CONFIG_KEY = "retention.bytes";

  private final Cluster cluster;
  private final Admin admin;
  private final StockAuthorizerRefusals refusals;
  private final Optional<WireCredentials> credentials;
  private final Map<String, String> expectedConfigValues = new ConcurrentHashMap<>();
  private final AtomicLong acknowledgedCount = new AtomicLong();

  private AdminWorkload(Cluster cluster, String user) {
    super(INTERVAL);
    this.cluster = cluster;
    refusals = new StockAuthorizerRefusals(cluster);
    credentials = WireCredentials.load(cluster.buildSecurityProperties(user));
    admin = Admin.create(Map.copyOf(cluster.buildClientProperties(user)));
  }

  public static AdminWorkload start(Cluster cluster, String user) {
    var workload = new AdminWorkload(cluster, user);
    workload.startSteps();
    return workload;
  }

  @Override
  public long getAcknowledgedCount() {
    return acknowledgedCount.get();
  }

  /** Stops, and fails unless the topics and their configs are exactly those acknowledged. */
  public void stopAndVerify() throws InterruptedException {
    stopSteps();
    // The broker that answers may be a few records behind the controller.
    Waits.retryUntilSuccess(
        "every acknowledged change",
        () -> {
          Map<String, String> actual = readConfigValues();
          if (!actual.equals(expectedConfigValues)) {
            throw new IllegalStateException(
                "Expected %s, found %s".formatted(new TreeMap<>(expectedConfigValues), actual));
          }
          return actual;
        });
  }

  @Override
  void runStep(int index) throws ExecutionException, InterruptedException {
    String topic = TOPIC_PREFIX + index;
    createTopic(topic);
    if (index % 2 == 0) {
      var operation =
          new AlterConfigOp(
              new ConfigEntry(CONFIG_KEY, Integer.toString(index)), AlterConfigOp.OpType.SET);
      var operations =
          Map.<ConfigResource, Collection<AlterConfigOp>>of(
              createResource(topic), List.of(operation));
      refusals.applyChange(
          topic,
          () -> {
            AdminOperations.applyChange(() -> admin.incrementalAlterConfigs(operations).all());
            return true;
          });
      acknowledgedCount.incrementAndGet();
      expectedConfigValues.put(topic, Integer.toString(index));
    } else {
      deleteTopic(topic);
    }
  }

  @Override
  void closeClient() {
    admin.close(Duration.ZERO);
  }

  private void createTopic(String topic) throws ExecutionException, InterruptedException {
    applyChange(
        topic,
        () -> admin.createTopics(List.of(new NewTopic(topic, 1, (short) 1))).all(),
        TopicExistsException.class);
  }

  /**
   * Deletes a topic that exists. A stock controller looks the name up in whatever it has replayed,
   * so it can call the topic unknown. Towline must not. A forwarded reply does not show which kind
   * gave it, so the request goes directly to the controllers while any of them is stock.
   */
  private void deleteTopic(String topic) throws ExecutionException, InterruptedException {
    if (!hasStockController()) {
      boolean isConfirmed =
          applyChange(
              topic,
              () -> admin.deleteTopics(List.of(topic)).all(),
              UnknownTopicOrPartitionException.class);
      if (isConfirmed || !hasStockController()) {
        return;
      }
      createTopic(topic);
    }
    while (!tryDirectDeletion(topic)) {
      // An attempt may have succeeded without an answer, and only a change is sure to find out.
      createTopic(topic);
      Waits.sleep(INTERVAL);
    }
  }

  /** Returns whether a controller confirmed the deletion, or Towline called the topic unknown. */
  private boolean tryDirectDeletion(String topic) {
    for (Node controller : cluster.getControllers()) {
      ErrorCode error = sendDeletion(controller, topic);
      if (error == ErrorCode.NONE) {
        acknowledgedCount.incrementAndGet();
        return true;
      }
      if (error == ErrorCode.UNKNOWN_TOPIC_OR_PARTITION
          && !controller.getDistribution().isStock()) {
        // The final check requires that the topic is gone.
        return true;
      }
      // Stock answers so while it starts and its authorizer has no ACLs yet (M-990).
      boolean isStockStarting =
          error == ErrorCode.UNKNOWN_SERVER_ERROR && controller.getDistribution().isStock();
      if (!error.isRetriable() && !isStockStarting) {
        throw new AssertionError(controller + " answered the deletion of " + topic + ": " + error);
      }
    }
    return false;
  }

  private ErrorCode sendDeletion(Node controller, String topic) {
    var request = new DeleteTopicsRequest(List.of(), List.of(topic), DELETION_TIMEOUT_MS);
    try (var connection =
        new WireConnection(
            controller.getSocketAddress(), Duration.ofMillis(DELETION_TIMEOUT_MS), credentials)) {
      return ErrorCode.forCode(connection.send(request, 5).responses().getFirst().errorCode());
    } catch (IOException _) {
      return ErrorCode.NETWORK_EXCEPTION;
    }
  }

  private boolean hasStockController() {
    return cluster.getControllers().stream().anyMatch(node -> node.getDistribution().isStock());
  }

  /** Returns false if the change ended with {@code duplicateError}. */
  private boolean applyChange(
      String topic,
      Supplier<KafkaFuture<Void>> change,
      Class<? extends ApiException> duplicateError)
      throws ExecutionException, InterruptedException {
    boolean isConfirmed =
        refusals.applyChange(
            topic,
            () ->
                AdminOperations.applyChange(admin, change, duplicateError, cluster::hasStockNode));
    if (isConfirmed) {
      acknowledgedCount.incrementAndGet();
    }
    return isConfirmed;
  }

  private Map<String, String> readConfigValues() throws ExecutionException, InterruptedException {
    List<ConfigResource> resources =
        admin.listTopics().names().get().stream()
            .filter(name -> name.startsWith(TOPIC_PREFIX))
            .map(AdminWorkload::createResource)
            .toList();
    var values = new TreeMap<String, String>();
    admin
        .describeConfigs(resources)
        .all()
        .get()
        .forEach((resource, config) -> values.put(resource.name(), config.get(CONFIG_KEY).value()));
    return values;
  }

  private static ConfigResource createResource(String topic) {
    return new ConfigResource(ConfigResource.Type.TOPIC, topic);
  }
}
