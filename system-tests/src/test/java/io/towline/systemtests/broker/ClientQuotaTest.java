package io.towline.systemtests.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.message.client.MetadataRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.PortBlock;
import io.towline.testkit.Waits;
import io.towline.testkit.WireConnection;
import io.towline.testkit.overload.HeavyRequests;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.MetricName;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each kind of client quota, as the stock Java client observes it. */
final class ClientQuotaTest {
  private static final TopicPartition PARTITION = new TopicPartition("orders", 0);

  @ParameterizedTest
  @ValueSource(strings = {PortBlock.HOST, "localhost"})
  void throttlesOnlyTheClientsThatExceedAQuota(String host, @TempDir Path directory)
      throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(1, Distribution.TOWLINE)
            .setProperty("quota.window.num", "2")
            .start()) {
      cluster.createTopics(new NewTopic(PARTITION.topic(), 1, (short) 1));
      setQuota(cluster, ClientQuotaEntity.CLIENT_ID, "limited", "producer_byte_rate", 400_000);
      setQuota(cluster, ClientQuotaEntity.CLIENT_ID, "limited", "consumer_byte_rate", 400_000);
      assertThat(produceAndGetThrottleMs(cluster, "limited")).isPositive();
      assertThat(produceAndGetThrottleMs(cluster, "other")).isZero();
      assertThat(consumeAndGetThrottleMs(cluster, "limited")).isPositive();
      assertThat(consumeAndGetThrottleMs(cluster, "other")).isZero();

      Node broker = cluster.getBrokers().getFirst();
      setQuota(cluster, ClientQuotaEntity.CLIENT_ID, "testkit", "request_percentage", 0.1);
      try (var connection = new WireConnection(broker)) {
        cluster.waitUntil(
            "a throttled request",
            () ->
                connection
                        .send(new MetadataRequestBuilder().setTopics(null).build(), 12)
                        .throttleTimeMs()
                    > 0);
      }

      setQuota(cluster, ClientQuotaEntity.IP, host, "connection_creation_rate", 1);
      cluster.waitUntil(
          "a rejected connection",
          () -> {
            new WireConnection(broker).close();
            return broker.readLog().contains("the connection creation rate is reached");
          });
    }
  }

  @Test
  void boundsEachFetchByTheQuotaAlsoOnNewConnections(@TempDir Path directory) throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(1, Distribution.TOWLINE)
            .start()) {
      cluster.createTopics(new NewTopic(PARTITION.topic(), 1, (short) 1));
      assertThat(produceAndGetThrottleMs(cluster, "first")).isZero();
      assertThat(produceAndGetThrottleMs(cluster, "second")).isZero();
      setQuota(cluster, ClientQuotaEntity.CLIENT_ID, "testkit", "consumer_byte_rate", 1);

      var responses = new ArrayList<FetchResponse>();
      for (int index = 0; index < 2; index++) {
        try (var connection = new WireConnection(cluster.getBrokers().getFirst())) {
          responses.add(
              connection.send(
                  HeavyRequests.createFullFetch(PARTITION.topic()),
                  HeavyRequests.TOPIC_NAME_VERSION));
        }
      }

      assertThat(responses.getFirst().countRecordBytes())
          .as("one batch")
          .isBetween(500_000, 501_000);
      assertThat(responses.getLast().countRecordBytes()).isZero();
      assertThat(responses).allMatch(response -> response.throttleTimeMs() > 0);
    }
  }

  private static void setQuota(
      Cluster cluster, String entityType, String name, String key, double value) throws Exception {
    cluster
        .getAdmin()
        .alterClientQuotas(
            List.of(
                new ClientQuotaAlteration(
                    new ClientQuotaEntity(Map.of(entityType, name)),
                    List.of(new ClientQuotaAlteration.Op(key, value)))))
        .all()
        .get();
  }

  private static double produceAndGetThrottleMs(Cluster cluster, String clientId) throws Exception {
    try (var producer =
        new KafkaProducer<>(
            createProperties(cluster, clientId),
            new ByteArraySerializer(),
            new ByteArraySerializer())) {
      producer.send(new ProducerRecord<>(PARTITION.topic(), new byte[500_000])).get();
      return getMetric(producer.metrics(), "produce-throttle-time-max");
    }
  }

  private static double consumeAndGetThrottleMs(Cluster cluster, String clientId) {
    try (var consumer =
        new KafkaConsumer<>(
            createProperties(cluster, clientId),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer())) {
      consumer.assign(List.of(PARTITION));
      consumer.seek(PARTITION, 1);
      assertThat(consumer.poll(Waits.TIMEOUT)).hasSize(1);
      return getMetric(consumer.metrics(), "fetch-throttle-time-max");
    }
  }

  private static Map<String, Object> createProperties(Cluster cluster, String clientId) {
    return Map.of("bootstrap.servers", cluster.getBootstrapServers(), "client.id", clientId);
  }

  private static double getMetric(Map<MetricName, ? extends Metric> metrics, String name) {
    return metrics.values().stream()
        .filter(metric -> metric.metricName().name().equals(name))
        .mapToDouble(metric -> (double) metric.metricValue())
        .findFirst()
        .orElseThrow();
  }
}
