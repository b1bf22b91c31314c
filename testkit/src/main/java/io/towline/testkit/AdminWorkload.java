package io.towline.testkit;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Keeps changing metadata: each step creates a topic, then configures or deletes it. */
public final class AdminWorkload extends Workload {
  private static final Duration INTERVAL = Duration.ofMillis(200);
  private static final String TOPIC_PREFIX = "change-";
  private static final String CONFIG_KEY = "retention.bytes";

  private final Cluster cluster;
  private final Admin admin;
  private final Set<String> undeterminedTopics = ConcurrentHashMap.newKeySet();
  private final Map<String, String> expectedConfigValues = new ConcurrentHashMap<>();
  private final AtomicLong acknowledgedCount = new AtomicLong();

  private AdminWorkload(Cluster cluster, String user) {
    super(INTERVAL);
    this.cluster = cluster;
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
    applyChange(
        () -> admin.createTopics(List.of(new NewTopic(topic, 1, (short) 1))).all(),
        Set.of(TopicExistsException.class));
    if (index % 2 == 0) {
      var operation =
          new AlterConfigOp(
              new ConfigEntry(CONFIG_KEY, Integer.toString(index)), AlterConfigOp.OpType.SET);
      applyChange(
          () ->
              admin
                  .incrementalAlterConfigs(Map.of(createResource(topic), List.of(operation)))
                  .all(),
          Set.of());
      expectedConfigValues.put(topic, Integer.toString(index));
    } else {
      boolean isConfirmed =
          applyChange(
              () -> admin.deleteTopics(List.of(topic)).all(),
              Set.of(UnknownTopicOrPartitionException.class));
      // A new stock leader looks up topic names before it has replayed its log, so it can call an
      // existing topic unknown. Towline must not.
      if (!isConfirmed && cluster.findLeader().getDistribution().isStock()) {
        undeterminedTopics.add(topic);
      }
    }
  }

  @Override
  void closeClient() {
    admin.close(Duration.ZERO);
  }

  /**
   * Repeats a change while it times out. Clients and brokers also retry by themselves, so {@code
   * duplicateErrors}, which mean that an earlier attempt took effect, count as success.
   *
   * @return false if the change ended with one of {@code duplicateErrors}
   */
  private boolean applyChange(
      Supplier<KafkaFuture<Void>> change, Set<Class<? extends ApiException>> duplicateErrors)
      throws ExecutionException, InterruptedException {
    while (true) {
      try {
        change.get().get();
        acknowledgedCount.incrementAndGet();
        return true;
      } catch (ExecutionException e) {
        if (duplicateErrors.stream().anyMatch(type -> type.isInstance(e.getCause()))) {
          return false;
        }
        if (!(e.getCause() instanceof TimeoutException)) {
          throw e;
        }
      }
    }
  }

  private Map<String, String> readConfigValues() throws ExecutionException, InterruptedException {
    List<ConfigResource> resources =
        admin.listTopics().names().get().stream()
            .filter(name -> name.startsWith(TOPIC_PREFIX) && !undeterminedTopics.contains(name))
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
