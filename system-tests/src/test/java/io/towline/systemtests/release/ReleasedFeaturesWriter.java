package io.towline.systemtests.release;

import static io.towline.systemtests.release.ReleasedFeatures.JOBS;
import static io.towline.systemtests.release.ReleasedFeatures.RECORDS_PER_TRANSACTION;
import static io.towline.systemtests.release.ReleasedFeatures.TIERED;
import static io.towline.systemtests.release.ReleasedFeatures.WORDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.AdminOperations;
import io.towline.testkit.Cluster;
import io.towline.testkit.Node;
import io.towline.testkit.TopicAccess;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.AcknowledgeType;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.kstream.Consumed;

/** Has the current build write {@link ReleasedFeatures}, kills it, and archives its directories. */
final class ReleasedFeaturesWriter {
  private final Cluster cluster;

  private ReleasedFeaturesWriter(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Runs a cluster in {@code directory}, and writes {@code archive}, which must not exist. */
  static void writeArchive(Path directory, Path archive) throws Exception {
    try (Cluster cluster = ReleasedFeatures.describeCluster(directory).start()) {
      var writer = new ReleasedFeaturesWriter(cluster);
      Node broker = cluster.getBrokers().getFirst();
      cluster.createTopics(
          new NewTopic(TIERED, Map.of(0, List.of(broker.getId())))
              .configs(
                  Map.of(
                      "remote.storage.enable",
                      "true",
                      "local.retention.bytes",
                      "1",
                      "internal.segment.bytes",
                      "16000")),
          new NewTopic(JOBS, 1, (short) 1),
          new NewTopic(WORDS, 1, (short) 1));
      writer.writeTieredTransactions(0);
      broker.terminate();
      broker.start();
      cluster.waitUntilServing();
      writer.writeTieredTransactions(2);
      writer.runShareGroup();
      writer.runStreamsGroup();
      cluster.getNodes().forEach(Node::kill);
      ReleasedFeatures.runCommand(cluster, "quorum", "trust");

      var sourcesByTarget = new TreeMap<Path, Path>();
      sourcesByTarget.put(directory.resolve("store"), directory.resolve("store"));
      cluster
          .getNodes()
          .forEach(node -> sourcesByTarget.put(node.getDataDirectory(), node.getDataDirectory()));
      Archives.writeArchive(cluster, archive, sourcesByTarget);
    }
  }

  /** Commits one transaction and aborts the next, whose first record then leaves the broker. */
  private void writeTieredTransactions(int firstTransaction) throws Exception {
    try (var producer = TopicAccess.createTransactionalProducer(cluster, TIERED)) {
      for (int transaction = firstTransaction; transaction < firstTransaction + 2; transaction++) {
        producer.beginTransaction();
        for (int index = 0; index < RECORDS_PER_TRANSACTION; index++) {
          producer
              .send(
                  new ProducerRecord<>(TIERED, ReleasedFeatures.getTieredValue(transaction, index)))
              .get();
        }
        if (transaction == firstTransaction) {
          producer.commitTransaction();
        } else {
          producer.abortTransaction();
        }
      }
    }
    long abortedOffset = (firstTransaction + 1L) * (RECORDS_PER_TRANSACTION + 1);
    cluster.waitUntil(
        "the deletion of local offset " + abortedOffset,
        () ->
            ReleasedFeatures.listTieredOffset(cluster, OffsetSpec.earliestLocal()) > abortedOffset);
  }

  private void runShareGroup() throws Exception {
    AdminOperations.setConfig(
        cluster.getAdmin(),
        new ConfigResource(ConfigResource.Type.GROUP, JOBS),
        "share.auto.offset.reset",
        "earliest");
    cluster.waitUntilBrokersCaughtUp();
    sendValues(JOBS, ReleasedFeatures.JOB_COUNT);
    var offsets = new HashSet<Long>();
    try (var consumer = ReleasedFeatures.createShareConsumer(cluster)) {
      cluster.waitUntil(
          "the delivery of every job",
          () -> {
            for (var record : consumer.poll(Duration.ofMillis(100))) {
              offsets.add(record.offset());
              consumer.acknowledge(
                  record,
                  record.offset() % 2 == 0 ? AcknowledgeType.ACCEPT : AcknowledgeType.RELEASE);
            }
            return offsets.size() == ReleasedFeatures.JOB_COUNT;
          });
      assertThat(consumer.commitSync().values()).allMatch(failure -> failure.isEmpty());
    }
  }

  private void runStreamsGroup() {
    sendValues(WORDS, 1);
    var builder = new StreamsBuilder();
    builder.stream(WORDS, Consumed.with(Serdes.String(), Serdes.String())).foreach((_, _) -> {});
    var config =
        new StreamsConfig(
            Map.of(
                "application.id",
                WORDS,
                "bootstrap.servers",
                cluster.getBootstrapServers(),
                "group.protocol",
                "streams",
                "commit.interval.ms",
                "100",
                "state.dir",
                cluster.getDirectory().resolve("streams").toString()));
    try (var streams = new KafkaStreams(builder.build(), config)) {
      streams.start();
      cluster.waitUntil(
          "the offset of the streams group",
          () ->
              !cluster
                  .getAdmin()
                  .listConsumerGroupOffsets(WORDS)
                  .partitionsToOffsetAndMetadata()
                  .get()
                  .isEmpty());
    }
  }

  /** Sends the values from 0 in one transaction. */
  private void sendValues(String topic, int count) {
    try (var producer = TopicAccess.createTransactionalProducer(cluster, topic)) {
      producer.beginTransaction();
      for (int value = 0; value < count; value++) {
        var _ = producer.send(new ProducerRecord<>(topic, Integer.toString(value)));
      }
      producer.flush();
      producer.commitTransaction();
    }
  }
}
