package io.towline.systemtests.share;

import io.towline.testkit.AdminOperations;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Security;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListShareGroupOffsetsSpec;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaShareConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** A topic, and a share group of the same name that starts at its first record. */
record ShareFixture(Cluster cluster, String name) {
  static ClusterBuilder describeCluster(
      Path directory, Distribution controllers, int brokerCount, Distribution brokers) {
    String replicaCount = Integer.toString(brokerCount);
    return new ClusterBuilder(directory)
        .addControllers(1, controllers)
        .addBrokers(brokerCount, brokers)
        .setProperty("offsets.topic.num.partitions", replicaCount)
        .setProperty("offsets.topic.replication.factor", replicaCount)
        .setProperty("transaction.state.log.num.partitions", "1")
        .setProperty("share.coordinator.state.topic.num.partitions", replicaCount)
        .setProperty("share.coordinator.state.topic.replication.factor", replicaCount)
        .setProperty(
            "share.coordinator.state.topic.min.isr", Integer.toString(Math.max(1, brokerCount - 1)))
        .setProperty("group.share.min.heartbeat.interval.ms", "200")
        .setProperty("group.share.heartbeat.interval.ms", "200")
        .setProperty("group.share.assignment.interval.ms", "0")
        .setProperty("group.share.assignor.offload.enable", "false");
  }

  /** Each of {@code groupConfigs} is {@code key=value}. */
  static ShareFixture create(
      Cluster cluster, String name, int partitionCount, String... groupConfigs) throws Exception {
    Admin admin = cluster.getAdmin();
    admin
        .createTopics(
            List.of(new NewTopic(name, partitionCount, (short) cluster.getBrokers().size())))
        .all()
        .get();
    var resource = new ConfigResource(ConfigResource.Type.GROUP, name);
    AdminOperations.setConfig(admin, resource, "share.auto.offset.reset", "earliest");
    for (String config : groupConfigs) {
      AdminOperations.setConfig(admin, resource, config.split("=", 2)[0], config.split("=", 2)[1]);
    }
    cluster.waitUntilBrokersCaughtUp();
    return new ShareFixture(cluster, name);
  }

  KafkaShareConsumer<String, String> createConsumer(String user, String... overrides) {
    Map<String, Object> properties = buildProperties(user, overrides);
    properties.put("group.id", name);
    properties.put("share.acknowledgement.mode", "explicit");
    var consumer =
        new KafkaShareConsumer<>(properties, new StringDeserializer(), new StringDeserializer());
    consumer.subscribe(List.of(name));
    return consumer;
  }

  KafkaProducer<String, String> createProducer(String... overrides) {
    return new KafkaProducer<>(
        buildProperties(Security.NODE_USER, overrides),
        new StringSerializer(),
        new StringSerializer());
  }

  void sendValues(int partition, String... values) throws Exception {
    try (var producer = createProducer()) {
      for (String value : values) {
        producer.send(new ProducerRecord<>(name, partition, "key", value)).get();
      }
    }
  }

  /**
   * Returns the start offset and the lag of each partition that has state, as {@code START+LAG}.
   */
  Map<Integer, String> describeOffsets() throws Exception {
    var offsets = new TreeMap<Integer, String>();
    cluster
        .getAdmin()
        .listShareGroupOffsets(Map.of(name, new ListShareGroupOffsetsSpec()))
        .partitionsToOffsetInfo(name)
        .get()
        .forEach((partition, info) ->
            offsets.put(
                partition.partition(),
                info == null ? "none" : info.startOffset() + "+" + info.lag().orElse(-1L)));
    return offsets;
  }

  private Map<String, Object> buildProperties(String user, String... overrides) {
    var properties = new HashMap<String, Object>(cluster.buildClientProperties(user));
    Arrays.stream(overrides)
        .map(override -> override.split("=", 2))
        .forEach(pair -> properties.put(pair[0], pair[1]));
    return properties;
  }
}
