package io.towline.bench.fleet;

import io.towline.bench.harness.WorkloadProperties;
import io.towline.testkit.Waits;
import io.towline.testkit.WireConnection;
import io.towline.testkit.WireCredentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Utils;

/** The cluster under test, with the stock clients that reach it. */
final class Target implements AutoCloseable {
  /** Long, so that an overloaded cluster gives a figure instead of a failure. */
  private static final int TIMEOUT_MS = 240_000;

  final WorkloadProperties workload;
  final Admin admin;

  private final Map<String, Object> clientSettings = new HashMap<>();
  private final Optional<WireCredentials> credentials;

  Target(WorkloadProperties workload, String bootstrapServers) throws IOException {
    this.workload = workload;
    Map<String, String> security = loadSecurity(workload.getString("command.config"));
    credentials = WireCredentials.load(security);
    clientSettings.putAll(security);
    clientSettings.put("bootstrap.servers", bootstrapServers);
    clientSettings.put("enable.metrics.push", false);
    admin = createAdmin();
  }

  /** Returns the client settings in {@code configFile}, or none if that name is empty. */
  static Map<String, String> loadSecurity(String configFile) throws IOException {
    return configFile.isEmpty() ? Map.of() : Utils.propsToStringMap(Utils.loadProps(configFile));
  }

  Admin createAdmin() {
    var settings = new HashMap<>(clientSettings);
    settings.put("default.api.timeout.ms", TIMEOUT_MS);
    settings.put("request.timeout.ms", TIMEOUT_MS / 2);
    settings.putAll(workload.getSection("admin.set."));
    return Admin.create(settings);
  }

  KafkaProducer<byte[], byte[]> createProducer(Map<String, String> overrides) {
    var settings = new HashMap<>(clientSettings);
    settings.put("max.block.ms", TIMEOUT_MS);
    settings.put("delivery.timeout.ms", TIMEOUT_MS);
    settings.putAll(overrides);
    return new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
  }

  KafkaConsumer<byte[], byte[]> createConsumer() {
    return new KafkaConsumer<>(
        clientSettings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  WireConnection openConnection(Node broker) throws IOException {
    return openConnection(broker, Waits.TIMEOUT);
  }

  WireConnection openConnection(Node broker, Duration timeout) throws IOException {
    return new WireConnection(
        new InetSocketAddress(broker.host(), broker.port()), timeout, credentials);
  }

  /** Creates those of {@code topics} that an earlier run on this cluster has not created. */
  void createMissingTopics(List<NewTopic> topics) throws ExecutionException, InterruptedException {
    for (var result : admin.createTopics(topics).values().values()) {
      try {
        result.get();
      } catch (ExecutionException e) {
        if (!(e.getCause() instanceof TopicExistsException)) {
          throw e;
        }
      }
    }
  }

  /** Returns the unfenced brokers. */
  List<Node> listBrokers() throws ExecutionException, InterruptedException {
    return List.copyOf(admin.describeCluster().nodes().get());
  }

  /** Returns the unfenced brokers that are not in {@code excluded.broker.ids}. */
  List<Node> listProbedBrokers() throws ExecutionException, InterruptedException {
    List<String> excludedIds = workload.getList("excluded.broker.ids");
    return listBrokers().stream().filter(node -> !excludedIds.contains(node.idString())).toList();
  }

  @Override
  public void close() {
    admin.close();
  }
}
