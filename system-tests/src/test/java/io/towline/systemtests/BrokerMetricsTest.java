package io.towline.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.Security;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.management.MBeanAttributeInfo;
import javax.management.MBeanServerConnection;
import javax.management.ObjectName;
import javax.management.remote.JMXConnector;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares a broker's metrics with its traffic, and its MBeans with a stock broker's. */
class BrokerMetricsTest {
  private static final String TOPIC = "shipments.eu";
  private static final String CLIENT_ID = "scanner,\"1\"=*";
  private static final String TOPICS_BEAN = "kafka.server:type=BrokerTopicMetrics,name=";
  private static final int RECORD_COUNT = 20;

  @TempDir Path directory;

  @Test
  void hasTheNamesAndCountsOfAStockBroker() throws Exception {
    try (Cluster stockCluster = createBuilder("stock", Distribution.STOCK_4_4, 1).start();
        Cluster cluster = createBuilder("towline", Distribution.TOWLINE, 1).start();
        JMXConnector stockConnector = MonitoringTest.connect(stockCluster.getNode(101));
        JMXConnector connector = MonitoringTest.connect(cluster.getNode(101))) {
      MBeanServerConnection stock = stockConnector.getMBeanServerConnection();
      MBeanServerConnection towline = connector.getMBeanServerConnection();
      for (Cluster target : List.of(stockCluster, cluster)) {
        produceRecords(target);
        consumeRecords(target, "classic");
        consumeRecords(target, "consumer");
      }
      var purgatory =
          new ObjectName(
              "kafka.server:type=DelayedOperationPurgatory,name=PurgatorySize,delayedOperation=Fetch");
      cluster.waitUntil(
          "the closed consumers' fetches to end",
          () -> towline.getAttribute(purgatory, "Value").equals(0));
      for (String name :
          List.of(
              "kafka.cluster:type=Partition,name=ReplicasCount",
              "kafka.cluster:type=Partition,name=AtMinIsr",
              "kafka.log:type=Log,name=Size")) {
        var bean = new ObjectName(name + ",topic=" + TOPIC + ",partition=0");
        cluster.waitUntil(
            name + " to equal stock's",
            () -> towline.getAttribute(bean, "Value").equals(stock.getAttribute(bean, "Value")));
      }
      var attributesByBean =
          Map.of(
              TOPICS_BEAN + "MessagesInPerSec,topic=" + TOPIC,
              "Count",
              TOPICS_BEAN + "BytesInPerSec,topic=" + TOPIC,
              "Count",
              TOPICS_BEAN + "BytesOutPerSec,topic=" + TOPIC,
              "Count",
              TOPICS_BEAN + "BytesRejectedPerSec,topic=" + TOPIC,
              "Count",
              "kafka.network:type=RequestMetrics,name=ErrorsPerSec,request=Produce,error=MESSAGE_TOO_LARGE",
              "Count",
              "kafka.coordinator.group:type=GroupMetadataManager,name=NumOffsets",
              "Value");
      for (var bean : attributesByBean.entrySet()) {
        var name = new ObjectName(bean.getKey());
        cluster.waitUntil(
            name + " has stock's value",
            () ->
                towline.isRegistered(name)
                    && towline
                        .getAttribute(name, bean.getValue())
                        .equals(stock.getAttribute(name, bean.getValue())));
      }
      var quota =
          new ObjectName("kafka.server:type=Produce,client-id=" + ObjectName.quote(CLIENT_ID));
      assertThat(towline.isRegistered(quota)).isTrue();
      assertThat(listUnknownAttributes(towline, stock)).isEmpty();
      Node broker = cluster.getNode(101);
      assertThat(broker.readMetric("topic_produced_records_total{topic=\"" + TOPIC + "\"}"))
          .isEqualTo(RECORD_COUNT);
      assertThat(broker.readMetric("request_time_seconds{api=\"PRODUCE\",percentile=\"50\"}"))
          .isPositive();
      assertThat(broker.readMetric("broker_syncs_total")).isGreaterThanOrEqualTo(RECORD_COUNT);
      assertThat(broker.readMetric("quota_throttles_total{quota=\"producer_byte_rate\"}"))
          .isPositive();
      for (String protocol : List.of("classic", "consumer")) {
        waitForMetric(cluster, "groups{protocol=\"" + protocol + "\",state=\"Empty\"}", 1);
      }

      cluster.deleteTopic(TOPIC);
      cluster.waitUntil(
          "the topic's MBeans are gone",
          () -> towline.queryNames(new ObjectName("*:topic=" + TOPIC + ",*"), null).isEmpty());
      assertThat(broker.fetchHttp("/metrics").body()).doesNotContain(TOPIC);
    }
  }

  @Test
  void countsReplicationAndCompactionAndHidesTopicNamesWithAcls() throws Exception {
    try (Cluster cluster =
        createBuilder("secure", Distribution.TOWLINE, 2).enableSecurity().start()) {
      produceRecords(cluster);
      Node leader = cluster.getNode(101);
      Node follower = cluster.getNode(102);
      waitForMetric(cluster, "broker_produced_records_total", RECORD_COUNT);
      double producedBytes = leader.readMetric("broker_produced_bytes_total");
      cluster.waitUntil(
          "the follower has counted the bytes",
          () -> follower.readMetric("broker_replication_received_bytes_total") >= producedBytes);
      assertThat(leader.readMetric("broker_replication_sent_bytes_total")).isPositive();
      assertThat(leader.fetchHttp("/metrics").body()).doesNotContain(TOPIC, "scanner");

      double shrinkCount = leader.readMetric("broker_isr_shrinks_total");
      follower.terminate();
      cluster.waitUntil(
          "the ISR has shrunk", () -> leader.readMetric("broker_isr_shrinks_total") > shrinkCount);
      double expansionCount = leader.readMetric("broker_isr_expansions_total");
      follower.start();
      cluster.waitUntil(
          "the ISR has expanded",
          () -> leader.readMetric("broker_isr_expansions_total") > expansionCount);

      var changes =
          Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "1").entrySet().stream()
              .map(entry ->
                  new AlterConfigOp(
                      new ConfigEntry(entry.getKey(), entry.getValue()), AlterConfigOp.OpType.SET))
              .toList();
      cluster
          .getAdmin()
          .incrementalAlterConfigs(
              Map.of(new ConfigResource(ConfigResource.Type.TOPIC, TOPIC), changes))
          .all()
          .get();
      waitForMetric(cluster, "broker_compactions_total", 1);
    }
  }

  private ClusterBuilder createBuilder(String name, Distribution brokers, int brokerCount)
      throws Exception {
    return new ClusterBuilder(Files.createDirectory(directory.resolve(name)))
        .addControllers(1, Distribution.TOWLINE)
        .addBrokers(brokerCount, brokers)
        .disableBrokerTimeouts()
        .setProperty("offsets.topic.replication.factor", "1")
        .setProperty("offsets.topic.num.partitions", "1")
        .setProperty("group.initial.rebalance.delay.ms", "0")
        .setProperty("log.cleaner.backoff.ms", "200");
  }

  private List<String> listUnknownAttributes(
      MBeanServerConnection towline, MBeanServerConnection stock) throws Exception {
    var unknown = new ArrayList<String>();
    for (ObjectName name : towline.queryNames(new ObjectName("kafka.*:*"), null)) {
      var stockName =
          new ObjectName(
              name.toString()
                  .replace(
                      directory.resolve("towline").toString(),
                      directory.resolve("stock").toString()));
      // Whether a client meets a retriable error depends on timing.
      String error = name.getKeyProperty("error");
      if (error != null && Errors.valueOf(error).exception() instanceof RetriableException) {
        continue;
      }
      List<String> expected =
          stock.isRegistered(stockName) ? listAttributes(stock, stockName) : List.of();
      listAttributes(towline, name).stream()
          .filter(attribute -> !expected.contains(attribute))
          .forEach(attribute -> unknown.add(name + " " + attribute));
    }
    return unknown;
  }

  private static List<String> listAttributes(MBeanServerConnection node, ObjectName name)
      throws Exception {
    return Arrays.stream(node.getMBeanInfo(name).getAttributes())
        .map(MBeanAttributeInfo::getName)
        .toList();
  }

  /** Sends {@link #RECORD_COUNT} batches, and one that exceeds the size limit and the quota. */
  private static void produceRecords(Cluster cluster) throws Exception {
    var quota =
        new ClientQuotaAlteration(
            new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, CLIENT_ID)),
            List.of(new ClientQuotaAlteration.Op("producer_byte_rate", 10_000.0)));
    cluster.getAdmin().alterClientQuotas(List.of(quota)).all().get();
    var topic =
        new NewTopic(TOPIC, Map.of(0, cluster.getBrokers().stream().map(Node::getId).toList()))
            .configs(Map.of("max.message.bytes", "1000", "flush.messages", "1"));
    cluster.createTopics(topic);
    var properties = new HashMap<String, Object>(cluster.buildClientProperties(Security.NODE_USER));
    properties.put("client.id", CLIENT_ID);
    try (var producer =
        new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer())) {
      for (int index = 0; index < RECORD_COUNT; index++) {
        producer.send(new ProducerRecord<>(TOPIC, "key", "value")).get();
      }
      assertThatThrownBy(
              () -> producer.send(new ProducerRecord<>(TOPIC, "key", "x".repeat(110_000))).get())
          .hasCauseInstanceOf(RecordTooLargeException.class);
    }
  }

  private static void consumeRecords(Cluster cluster, String protocol) {
    var properties = new HashMap<String, Object>(cluster.buildClientProperties(Security.NODE_USER));
    properties.putAll(
        Map.of("group.id", protocol, "group.protocol", protocol, "auto.offset.reset", "earliest"));
    try (var consumer =
        new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer())) {
      consumer.subscribe(List.of(TOPIC));
      cluster.waitUntil(
          "the consumer has records", () -> !consumer.poll(Duration.ofMillis(200)).isEmpty());
      consumer.commitSync();
    }
  }

  private static void waitForMetric(Cluster cluster, String series, int expected) {
    cluster.waitUntil(
        series + " is " + expected, () -> cluster.getNode(101).readMetric(series) == expected);
  }
}
