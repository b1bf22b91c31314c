package io.towline.systemtests.release;

import static io.towline.systemtests.release.ReleasedData.EVENTS;
import static io.towline.systemtests.release.ReleasedData.LEDGER;
import static io.towline.systemtests.release.ReleasedData.RECENT;
import static io.towline.systemtests.release.ReleasedData.TABLE;

import io.towline.testkit.AdminOperations;
import io.towline.testkit.Cluster;
import io.towline.testkit.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Utils;

/** Has the current build write {@link ReleasedData}, kills it, and archives its directories. */
final class ReleasedDataWriter {
  private static final int CHECKPOINT_OFFSET = 20;
  private static final TopicPartition EVENTS_PARTITION = new TopicPartition(EVENTS, 0);

  private final Cluster cluster;
  private final Admin admin;

  private ReleasedDataWriter(Cluster cluster) {
    this.cluster = cluster;
    admin = cluster.getAdmin();
  }

  /** Runs a cluster in {@code directory}, and writes {@code archive}, which must not exist. */
  static void writeArchive(Path directory, Path archive) throws Exception {
    // A node uses towline.witness.dir only if that is on another device than its data.
    Path witnessDirectory = Files.createTempDirectory(Path.of("/dev/shm"), "released-witness-");
    try (Cluster cluster =
        ReleasedData.describeCluster(directory)
            .setProperty("towline.witness.dir", witnessDirectory.toString())
            .setProperty("log.cleaner.backoff.ms", "100")
            .setProperty("metadata.log.max.record.bytes.between.snapshots", "2000")
            .start()) {
      var writer = new ReleasedDataWriter(cluster);
      writer.writeCheckpointedData();
      Node broker = cluster.getBrokers().getFirst();
      broker.terminate();
      broker.start();
      cluster.waitUntilServing();
      writer.writeUnreplayedData();
      KafkaProducer<String, String> producer = writer.startLastTransactions();
      cluster.getNodes().forEach(Node::kill);
      producer.close(Duration.ZERO);
      writer.archiveNodes(archive, witnessDirectory);
    } finally {
      Utils.delete(witnessDirectory.toFile());
    }
  }

  private void writeCheckpointedData() throws Exception {
    createTopic(EVENTS, Map.of("max.message.bytes", "123456"));
    createTopic(
        TABLE,
        Map.of(
            "cleanup.policy",
            "compact",
            "max.compaction.lag.ms",
            "100",
            "delete.retention.ms",
            Long.toString(Long.MAX_VALUE)));
    createTopic("deleted", Map.of());
    sendEvents(0, CHECKPOINT_OFFSET);
    sendRecords("deleted", "a=1");
    sendRecords(TABLE, "a=1", "b=1", "c=1", "a=2", "b");
    cluster.waitUntil("compaction", () -> ReleasedData.readRecords(cluster, TABLE).size() == 3);
    consumeEvents(ReleasedData.GROUP_PROTOCOLS.getFirst(), CHECKPOINT_OFFSET);
    createTopic(LEDGER, Map.of());
    try (var producer = createTransactionalProducer()) {
      startTransaction(producer, "a");
      producer.commitTransaction();
      startTransaction(producer, "b");
      producer.abortTransaction();
    }
    cluster.waitUntil(
        "a metadata snapshot on every node",
        () -> {
          for (Node node : cluster.getNodes()) {
            if (node.listMetadataFiles(".checkpoint").stream()
                .allMatch(file -> Node.parseOffset(file) == 0)) {
              return false;
            }
          }
          return true;
        });
  }

  /** Leaves every type of entry in the write-ahead log. */
  private void writeUnreplayedData() throws Exception {
    sendEvents(CHECKPOINT_OFFSET, ReleasedData.EVENTS_END_OFFSET);
    admin
        .deleteRecords(
            Map.of(
                EVENTS_PARTITION, RecordsToDelete.beforeOffset(ReleasedData.EVENTS_START_OFFSET)))
        .all()
        .get();
    AdminOperations.deleteTopic(admin, "deleted", /* hasStockNode= */ () -> false);
    createTopic(RECENT, Map.of());
    sendRecords(RECENT, "a=1", "b=2");
    for (String protocol : ReleasedData.GROUP_PROTOCOLS) {
      consumeEvents(protocol, ReleasedData.EVENTS_END_OFFSET);
    }
  }

  /** Commits a transaction with an offset, and returns the producer with the next one open. */
  private KafkaProducer<String, String> startLastTransactions() throws Exception {
    KafkaProducer<String, String> producer = createTransactionalProducer();
    startTransaction(producer, "c");
    try (var consumer = ReleasedData.createConsumer(cluster, Map.of("group.id", LEDGER))) {
      producer.sendOffsetsToTransaction(
          Map.of(new TopicPartition(LEDGER, 0), new OffsetAndMetadata(1)),
          consumer.groupMetadata());
    }
    producer.commitTransaction();
    startTransaction(producer, "d");
    return producer;
  }

  private KafkaProducer<String, String> createTransactionalProducer() {
    var producer =
        new KafkaProducer<>(
            Map.of(
                "bootstrap.servers",
                cluster.getBootstrapServers(),
                "transactional.id",
                LEDGER,
                "transaction.timeout.ms",
                "20000"),
            new StringSerializer(),
            new StringSerializer());
    producer.initTransactions();
    return producer;
  }

  private static void startTransaction(KafkaProducer<String, String> producer, String key)
      throws Exception {
    producer.beginTransaction();
    producer.send(new ProducerRecord<>(LEDGER, key, "1")).get();
  }

  private void createTopic(String name, Map<String, String> configs) throws Exception {
    AdminOperations.createTopics(admin, List.of(new NewTopic(name, 1, (short) 1).configs(configs)));
  }

  private void sendEvents(int firstOffset, int endOffset) {
    IntStream.range(firstOffset, endOffset)
        .forEach(offset ->
            cluster.waitUntil(
                "offset " + offset, () -> ReleasedData.sendEvent(cluster, offset) == offset));
  }

  /** Sends each {@code key=value} as one batch. A record without {@code =} is a tombstone. */
  private void sendRecords(String topic, String... records) throws Exception {
    try (var producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", cluster.getBootstrapServers()),
            new StringSerializer(),
            new StringSerializer())) {
      for (String record : records) {
        String[] parts = record.split("=", 2);
        producer
            .send(new ProducerRecord<>(topic, parts[0], parts.length == 1 ? null : parts[1]))
            .get();
      }
    }
  }

  private void consumeEvents(String protocol, int endOffset) {
    try (var consumer =
        ReleasedData.createConsumer(
            cluster, Map.of("group.id", protocol, "group.protocol", protocol))) {
      consumer.subscribe(List.of(EVENTS));
      cluster.waitUntil(
          "the events in group " + protocol,
          () -> {
            consumer.poll(Duration.ofMillis(100));
            return consumer.position(EVENTS_PARTITION) == endOffset;
          });
      consumer.commitSync();
    }
  }

  private void archiveNodes(Path archive, Path witnessDirectory) throws IOException {
    var sourcesByTarget = new TreeMap<Path, Path>();
    for (Node node : cluster.getNodes()) {
      sourcesByTarget.put(node.getDataDirectory(), node.getDataDirectory());
      sourcesByTarget.put(Archives.getWitnessDirectory(node), witnessDirectory);
    }
    Archives.writeArchive(cluster, archive, sourcesByTarget);
  }
}
