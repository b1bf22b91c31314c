package io.towline.bench.data;

import static java.util.Objects.requireNonNull;

import io.towline.protocol.Api;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.Uuid;
import io.towline.protocol.WireWriter;
import io.towline.protocol.message.admin.DescribeConfigsRequest;
import io.towline.protocol.message.client.DescribeTopicPartitionsRequest;
import io.towline.protocol.message.client.MetadataRequest;
import io.towline.testkit.Cluster;
import io.towline.testkit.Node;
import io.towline.testkit.Waits;
import io.towline.testkit.WireConnection;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Times the metadata path through real brokers, as stock's Admin client and producer see it. */
final class AdminRun implements AutoCloseable {
  private static final int METADATA_VERSION = 12;
  private static final int DESCRIBE_CONFIGS_VERSION = 4;
  private static final int MOVES_PER_REQUEST = 1_000;

  /**
   * A controller accepts 10,000 records in one request, and a topic takes one more than its
   * partitions.
   */
  private static final int MAX_CREATED_PARTITIONS = 5_000;

  private static final Duration POLL_INTERVAL = Duration.ofNanos(200_000);

  /** One timed operation. */
  private interface Step {
    void run() throws Exception;
  }

  private final Workload workload;
  private final Cluster cluster;
  private final Admin admin;
  private final Map<String, Object> properties;
  private final List<WireConnection> connections = new ArrayList<>();
  private final Map<String, List<Double>> samplesMs = new LinkedHashMap<>();

  AdminRun(Workload workload, Cluster cluster) throws IOException {
    this.workload = workload;
    this.cluster = cluster;
    properties = new HashMap<>(workload.getSection("client.set."));
    properties.put("bootstrap.servers", cluster.getBootstrapServers());
    properties.put("retry.backoff.ms", workload.getInt("retry.backoff.ms"));
    // A simulated broker's address belongs to a broker with another id.
    properties.put("metadata.cluster.check.enable", false);
    admin = Admin.create(properties);

    for (Node broker : cluster.getBrokers()) {
      connections.add(new WireConnection(broker));
    }
  }

  /** Returns the median of each figure, in milliseconds. A wrong answer throws. */
  Map<String, Double> measureFigures() throws Exception {
    runSmallChanges("warmup");
    samplesMs.clear();
    for (int round = 0; round < workload.getInt("admin.large.topic.count"); round++) {
      runLargeTopic("large-" + round, round == 0);
    }
    if (workload.getInt("admin.simulated.topic.count") > 0) {
      try (var simulated =
          new SimulatedBrokers(cluster, workload.getInt("admin.simulated.broker.count"))) {
        runLargeCluster(simulated);
      }
    }
    var figures = new LinkedHashMap<String, Double>();
    samplesMs.forEach((name, samples) ->
        figures.put(name + ".ms", samples.stream().sorted().toList().get(samples.size() / 2)));
    return figures;
  }

  @Override
  public void close() throws IOException {
    admin.close(Duration.ZERO);

    for (WireConnection connection : connections) {
      connection.close();
    }
  }

  private void runSmallChanges(String prefix) throws Exception {
    for (int index = 0; index < workload.getInt("admin.small.change.count"); index++) {
      String topic = prefix + "-" + index;
      var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
      var change =
          new AlterConfigOp(new ConfigEntry("retention.ms", "1000000"), AlterConfigOp.OpType.SET);
      createUntilWritable("small", topic, 1);
      measureStep(
          "small.alter.config",
          () -> admin.incrementalAlterConfigs(Map.of(resource, List.of(change))).all().get());
      measureStep(
          "small.describe.config", () -> admin.describeConfigs(List.of(resource)).all().get());
      measureStep(
          "small.describe.topic", () -> admin.describeTopics(List.of(topic)).allTopicNames().get());
      deleteUntilAbsent("small", List.of(topic));
    }
  }

  private void runLargeTopic(String topic, boolean runsSmallChanges) throws Exception {
    int partitionCount = workload.getPartitionCount();
    createUntilWritable("large", topic, partitionCount);
    if (runsSmallChanges) {
      runSmallChanges("small");
    }
    List<Integer> brokerIds = cluster.getBrokers().stream().map(Node::getId).toList();
    var moves = new HashMap<TopicPartition, Optional<NewPartitionReassignment>>();
    for (var partition :
        requireNonNull(admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic))
            .partitions()) {
      var replicas =
          new ArrayList<>(partition.replicas().stream().map(replica -> replica.id()).toList());
      replicas.set(
          0, brokerIds.stream().filter(id -> !replicas.contains(id)).findFirst().orElseThrow());
      moves.put(
          new TopicPartition(topic, partition.partition()),
          Optional.of(new NewPartitionReassignment(replicas)));
    }
    long startNanos = System.nanoTime();
    admin.alterPartitionReassignments(moves).all().get();
    addSample("large.reassign", startNanos);
    waitUntil(() -> admin.listPartitionReassignments().reassignments().get().isEmpty());
    addSample("large.reassign.until.complete", startNanos);
    deleteUntilAbsent("large", List.of(topic));
  }

  private void runLargeCluster(SimulatedBrokers simulated) throws Exception {
    int partitionCount = workload.getInt("partitions.per.topic");
    List<String> names =
        IntStream.range(0, workload.getInt("admin.simulated.topic.count"))
            .mapToObj(index -> "simulated-" + index)
            .toList();
    Map<Integer, List<Integer>> assignment =
        IntStream.range(0, partitionCount)
            .boxed()
            .collect(Collectors.toMap(index -> index, index -> simulated.selectReplicas(index, 3)));
    measureStep(
        "cluster.create.until.visible",
        () -> {
          for (List<String> group :
              splitIntoGroups(names, MAX_CREATED_PARTITIONS / partitionCount)) {
            admin
                .createTopics(group.stream().map(name -> new NewTopic(name, assignment)).toList())
                .all()
                .get();
          }
          waitForMetadata(names.getLast(), partitionCount);
        });
    List<ConfigResource> resources =
        names.stream().map(name -> new ConfigResource(ConfigResource.Type.TOPIC, name)).toList();
    var page =
        new DescribeTopicPartitionsRequest(
            names.stream().sorted().map(DescribeTopicPartitionsRequest.Topic::new).toList(),
            Integer.MAX_VALUE,
            null);
    var configs =
        new DescribeConfigsRequest(
            names.stream()
                .map(name ->
                    new DescribeConfigsRequest.Resource(ConfigResource.Type.TOPIC.id(), name, null))
                .toList(),
            false,
            false);
    for (int round = 0; round < workload.getInt("admin.read.count"); round++) {
      measureResponse(
          "cluster.metadata", new MetadataRequest(null, false, false, false), METADATA_VERSION);
      measureResponse("cluster.describe.topics.page", page, 0);
      measureResponse("cluster.describe.configs", configs, DESCRIBE_CONFIGS_VERSION);
      measureStep(
          "cluster.list.topics",
          () -> requireCount(names.size(), admin.listTopics().names().get().size()));
      measureStep(
          "cluster.describe.topics",
          () ->
              requireCount(
                  names.size() * partitionCount,
                  admin.describeTopics(names).allTopicNames().get().values().stream()
                      .mapToInt(topic -> topic.partitions().size())
                      .sum()));
      measureStep(
          "cluster.describe.configs",
          () -> requireCount(names.size(), admin.describeConfigs(resources).all().get().size()));
    }
    List<TopicPartition> moved =
        names.stream()
            .flatMap(
                name -> assignment.keySet().stream().map(index -> new TopicPartition(name, index)))
            .limit(workload.getInt("admin.simulated.move.count"))
            .toList();
    measureStep(
        "cluster.reassign",
        () -> {
          var responses = new ArrayList<KafkaFuture<Void>>();
          for (List<TopicPartition> group : splitIntoGroups(moved, MOVES_PER_REQUEST)) {
            responses.add(
                admin
                    .alterPartitionReassignments(
                        group.stream()
                            .collect(
                                Collectors.toMap(
                                    partition -> partition,
                                    partition ->
                                        Optional.of(
                                            new NewPartitionReassignment(
                                                simulated.selectReplicas(
                                                    partition.partition() + 1, 3))))))
                    .all());
          }
          for (KafkaFuture<Void> response : responses) {
            response.get();
          }
        });
    measureStep(
        "cluster.list.reassignments",
        () ->
            requireCount(
                moved.size(), admin.listPartitionReassignments().reassignments().get().size()));
    deleteUntilAbsent("cluster", names);
  }

  private void createUntilWritable(String prefix, String topic, int partitionCount)
      throws Exception {
    // A shared producer would keep asking for the deleted topics, and back off.
    try (var producer =
        new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer())) {
      long startNanos = System.nanoTime();
      admin
          .createTopics(
              List.of(
                  new NewTopic(
                      topic, partitionCount, (short) workload.getInt("replication.factor"))))
          .all()
          .get();
      addSample(prefix + ".create", startNanos);
      waitForMetadata(topic, partitionCount);
      addSample(prefix + ".create.until.visible", startNanos);
      for (Future<?> acknowledgement :
          IntStream.range(0, partitionCount)
              .mapToObj(
                  index -> producer.send(new ProducerRecord<>(topic, index, null, new byte[1])))
              .toList()) {
        acknowledgement.get();
      }
      addSample(prefix + ".create.until.written", startNanos);
    }
  }

  private void deleteUntilAbsent(String prefix, List<String> topics) throws Exception {
    long startNanos = System.nanoTime();
    admin.deleteTopics(topics).all().get();
    addSample(prefix + ".delete", startNanos);
    waitForMetadata(topics.getLast(), 0);
    addSample(prefix + ".delete.until.visible", startNanos);
  }

  /** Waits until the Metadata response of every real broker has {@code partitionCount}. */
  private void waitForMetadata(String topic, int partitionCount) throws Exception {
    var request =
        new MetadataRequest(
            List.of(new MetadataRequest.Topic(Uuid.ZERO, topic)), false, false, false);
    for (WireConnection connection : connections) {
      waitUntil(() ->
          connection.send(request, METADATA_VERSION).topics().getFirst().partitions().size()
              == partitionCount);
    }
  }

  /** Polls often enough to time a change that takes a millisecond, unlike {@link Waits}. */
  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    long startNanos = System.nanoTime();
    while (!condition.call()) {
      if (System.nanoTime() - startNanos > Waits.TIMEOUT.toNanos()) {
        throw new TimeoutException("A change did not take effect within " + Waits.TIMEOUT);
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private static <T> List<List<T>> splitIntoGroups(List<T> items, int groupSize) {
    return items.stream().gather(Gatherers.windowFixed(groupSize)).toList();
  }

  private static void requireCount(int expectedCount, int actualCount) {
    if (actualCount != expectedCount) {
      throw new IllegalStateException(
          "A response has %d entries, expected %d".formatted(actualCount, expectedCount));
    }
  }

  private void measureStep(String name, Step step) throws Exception {
    long startNanos = System.nanoTime();
    step.run();
    addSample(name, startNanos);
  }

  /** Times {@code request} until its last byte arrives. The client takes longer to decode it. */
  private <R extends Response> void measureResponse(String name, Request<R> request, int version)
      throws Exception {
    var writer = new WireWriter();
    Api.forRequest(request).writeRequest(writer, (short) version, 0, "bench", request);
    WireConnection connection = connections.getFirst();
    measureStep(
        name + ".response",
        () -> {
          connection.writeFrame(writer.toBuffer());
          connection.readFrame();
        });
  }

  private void addSample(String name, long startNanos) {
    samplesMs
        .computeIfAbsent(name, _ -> new ArrayList<>())
        .add((System.nanoTime() - startNanos) / 1e6);
  }
}
