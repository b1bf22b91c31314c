package io.towline.systemtests.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.message.common.ApiVersionsRequestBuilder;
import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.Node;
import io.towline.testkit.WireConnection;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.FeatureUpdate;
import org.apache.kafka.clients.admin.ListTransactionsOptions;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.admin.UpdateFeaturesOptions;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Runs real clients' transactions, with records and offsets, on one cluster. The cases change its
 * feature level, so they run in sequence.
 */
@Execution(ExecutionMode.SAME_THREAD)
@Tag("smoke")
class TransactionTest {
  @TempDir static Path directory;
  private static Cluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = GroupFixture.describeCluster(directory).disableBrokerTimeouts().start();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"0, classic", "1, consumer", "2, classic", "2, consumer"})
  void commitsAbortsAndFencesWithTheJavaClient(short transactionVersion, String groupProtocol)
      throws Exception {
    setTransactionVersion(cluster, transactionVersion);
    var group = GroupFixture.create(cluster, groupProtocol + transactionVersion);
    var partition = new TopicPartition(group.name(), 0);
    try (var producer = group.createTransactionalProducer();
        var consumer =
            group.createConsumer("group.protocol=" + groupProtocol, "enable.auto.commit=false")) {
      consumer.subscribe(List.of(group.name()));
      cluster.waitUntil(
          "an assignment",
          () ->
              consumer.poll(Duration.ofMillis(100)).isEmpty() && !consumer.assignment().isEmpty());
      ConsumerGroupMetadata member = consumer.groupMetadata();
      var expected = new ArrayList<String>();
      for (int index = 0; index < 20; index++) {
        List<String> values = beginTransaction(group, producer, "value" + index);
        producer.sendOffsetsToTransaction(Map.of(partition, new OffsetAndMetadata(index)), member);
        if (index % 2 == 0) {
          producer.commitTransaction();
          expected.addAll(values);
        } else {
          producer.abortTransaction();
        }
        assertThat(consumer.committed(Set.of(partition)).get(partition).offset())
            .isEqualTo(index - index % 2);
      }

      assertThat(describeTransaction(group.name()).producerEpoch())
          .isEqualTo(transactionVersion == 2 ? 20 : 0);

      consumer.unsubscribe();
      cluster.waitUntil("an empty group", () -> group.describeGroup().members().isEmpty());
      beginTransaction(group, producer, "former-member");
      assertThatThrownBy(() ->
              producer.sendOffsetsToTransaction(
                  Map.of(partition, new OffsetAndMetadata(99)), member))
          .isInstanceOf(CommitFailedException.class);
      producer.abortTransaction();

      beginTransaction(group, producer, "fenced");
      assertThat(describeTransaction(group.name()).topicPartitions())
          .hasSize(GroupFixture.PARTITION_COUNT);
      // A client id that has listed before a coordinator's move can get duplicates after it.
      assertThat(listOngoingIds(cluster.getAdmin())).containsOnly(group.name());
      try (Admin lister =
          Admin.create(Map.of("bootstrap.servers", cluster.getBootstrapServers()))) {
        assertThat(listOngoingIds(lister)).containsExactly(group.name());
      }
      try (var successor = group.createTransactionalProducer()) {
        expected.addAll(beginTransaction(group, successor, "successor"));
        assertThatThrownBy(producer::commitTransaction).isInstanceOf(ProducerFencedException.class);
        successor.commitTransaction();
      }
      assertThat(group.readCommittedRecords())
          .map(ConsumerRecord::value)
          .containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  @Test
  void abortsATransactionAtItsTimeout() throws Exception {
    var group = GroupFixture.create(cluster, "timeout");
    try (var producer = group.createTransactionalProducer("transaction.timeout.ms=5000")) {
      beginTransaction(group, producer, "late");
      assertThat(group.readCommittedRecords()).isEmpty();
      assertThatThrownBy(producer::commitTransaction).isInstanceOf(KafkaException.class);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"LIBRDKAFKA", "KAFKA_PYTHON", "KAFKAJS"})
  void commitsAndAbortsWithOtherClients(ClientProgram client) throws Exception {
    client.requireInstalled();
    var group = GroupFixture.create(cluster, client.name());
    ChildProcess.run(
            client.createTransactions(cluster.getBootstrapServers(), group.name(), group.name()),
            directory)
        .requireSuccess();
    assertThat(group.readCommittedRecords())
        .map(ConsumerRecord::value)
        .containsExactlyInAnyOrder("1", "3");
    assertThat(group.readEndOffsets().values().stream().mapToLong(Long::longValue).sum())
        .as("4 records and 4 markers")
        .isEqualTo(8);
    assertThat(group.readCommittedOffsets()).isEqualTo(Map.of(0, 3L));
  }

  private static TransactionDescription describeTransaction(String id) throws Exception {
    return cluster.getAdmin().describeTransactions(List.of(id)).description(id).get();
  }

  private static List<String> listOngoingIds(Admin lister) throws Exception {
    var options = new ListTransactionsOptions().filterStates(List.of(TransactionState.ONGOING));
    return listIds(lister, options);
  }

  @Test
  void listsTheIdsThatMatchAPattern() throws Exception {
    cluster.getAdmin().fenceProducers(List.of("pattern-1", "pattern-x")).all().get();

    var options = new ListTransactionsOptions().filterOnTransactionalIdPattern("pattern-[0-9]");

    assertThat(listIds(cluster.getAdmin(), options)).containsOnly("pattern-1");
  }

  private static List<String> listIds(Admin lister, ListTransactionsOptions options)
      throws Exception {
    return lister.listTransactions(options).all().get().stream()
        .map(TransactionListing::transactionalId)
        .toList();
  }

  static void setTransactionVersion(Cluster target, short level) throws Exception {
    for (FeatureUpdate update :
        List.of(
            new FeatureUpdate((short) 0, FeatureUpdate.UpgradeType.SAFE_DOWNGRADE),
            new FeatureUpdate(
                level,
                level == 0
                    ? FeatureUpdate.UpgradeType.SAFE_DOWNGRADE
                    : FeatureUpdate.UpgradeType.UPGRADE))) {
      target
          .getAdmin()
          .updateFeatures(Map.of("transaction.version", update), new UpdateFeaturesOptions())
          .all()
          .get();
    }
    var request =
        new ApiVersionsRequestBuilder()
            .setClientSoftwareName("test")
            .setClientSoftwareVersion("1")
            .build();
    for (Node broker : target.getBrokers()) {
      try (var connection = new WireConnection(broker)) {
        target.waitUntil(
            "the feature level on " + broker,
            () ->
                connection.send(request, 3).finalizedFeatures().stream()
                        .filter(feature -> feature.name().equals("transaction.version"))
                        .mapToInt(feature -> feature.maxVersionLevel())
                        .sum()
                    == level);
      }
    }
  }

  /** Begins a transaction that has written one value to each partition, and returns the values. */
  static List<String> beginTransaction(
      GroupFixture group, KafkaProducer<String, String> producer, String prefix) throws Exception {
    producer.beginTransaction();
    List<String> values =
        IntStream.range(0, GroupFixture.PARTITION_COUNT)
            .mapToObj(index -> prefix + "-" + index)
            .toList();
    for (Future<?> sent :
        IntStream.range(0, values.size())
            .mapToObj(index ->
                producer.send(new ProducerRecord<>(group.name(), index, null, values.get(index))))
            .toList()) {
      sent.get();
    }
    return values;
  }
}
