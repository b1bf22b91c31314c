package io.towline.bench.overload;

import static io.towline.testkit.overload.HeavyRequests.TOPIC_NAME_VERSION;
import static io.towline.testkit.overload.HeavyRequests.encodeFrame;

import io.towline.bench.harness.WorkloadProperties;
import io.towline.protocol.record.Compression;
import io.towline.testkit.Cluster;
import io.towline.testkit.Node;
import io.towline.testkit.WireConnection;
import io.towline.testkit.overload.HeavyRequests;
import io.towline.testkit.overload.StalledClients;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;

/** Prepares the loads that workloads/overload-defaults.properties describes. */
final class Loads {
  private static final Map<String, String> TOPIC_CONFIGS =
      Map.of("retention.bytes", "100000000", "segment.bytes", "50000000");
  private static final int PRODUCERS_PER_REQUEST = 100;
  private static final int PARTITIONS_PER_DELETED_TOPIC = 1000;
  private static final int ACLS_PER_REQUEST = 5000;

  private final WorkloadProperties workload;
  private final Cluster cluster;
  private final Node broker;
  private final AtomicLong nextTopicNumber = new AtomicLong();
  private final AtomicLong nextProducerId = new AtomicLong(1L << 40);

  Loads(WorkloadProperties workload, Cluster cluster) {
    this.workload = workload;
    this.cluster = cluster;
    broker = cluster.getBrokers().getFirst();
  }

  /** Creates the topics and the state that the load {@code name} needs. */
  Load prepareLoad(String name) throws Exception {
    return switch (name) {
      case "skewed-sizes" -> prepareSkewedSizes(workload.getInt("skewed.requests.per.second"));
      case "unread-fetches" -> prepareUnreadFetches(20);
      case "many-unread-fetches" -> prepareUnreadFetches(3000);
      case "partial-requests" ->
          prepareStalledClients(600, HeavyRequests.createPartialFrame(1 << 20, 270_000));
      case "expanding-batches" ->
          prepareRepeatedRequest(
              encodeFrame(
                  HeavyRequests.createProduce(
                      createTopic(1),
                      1,
                      Collections.nCopies(
                          200, HeavyRequests.createBatch(Compression.ZSTD, 129 << 20))),
                  TOPIC_NAME_VERSION));
      case "repeated-configs" ->
          prepareRepeatedRequest(
              encodeFrame(HeavyRequests.createRepeatedDescribeConfigs(broker.getId(), 100_000), 4));
      case "overlapping-filters" -> prepareOverlappingFilters();
      case "new-producers" -> prepareNewProducers();
      case "short-lived-clients" -> {
        String topic = createTopic(3);
        yield new Load(
            getInterval("short.lived.clients.per.second"),
            () -> {},
            () -> writeRecords(topic, 3, 3, 100));
      }
      case "topic-churn" ->
          new Load(
              getInterval("churned.topics.per.second"),
              () -> {},
              () ->
                  cluster
                      .getAdmin()
                      .deleteTopics(List.of(writeRecords(createTopic(30), 30, 30, 100)))
                      .all()
                      .get());
      case "topic-deletion" -> prepareTopicDeletion();
      default -> throw new IllegalArgumentException("loads has the unknown name " + name);
    };
  }

  private Duration getInterval(String rateKey) {
    return Duration.ofSeconds(1).dividedBy(workload.getInt(rateKey));
  }

  private Load prepareSkewedSizes(int requestsPerSecond) throws Exception {
    String topic = createTopic(2);
    KafkaProducer<byte[], byte[]> producer = SteadyProducer.createProducer(cluster, 100);
    return new Load(
        Duration.ofSeconds(1).dividedBy(requestsPerSecond),
        producer,
        () -> {
          // The small record lingers until the large one fills a batch, so they share a request.
          Future<?> small = producer.send(new ProducerRecord<>(topic, 0, null, new byte[9000]));
          Future<?> large = producer.send(new ProducerRecord<>(topic, 1, null, new byte[900_000]));
          producer.flush();
          return List.of(small.get(), large.get());
        });
  }

  private Load prepareUnreadFetches(int connectionCount) throws Exception {
    String topic = writeRecords(createTopic(1), 1, 60, 1_000_000);
    return prepareStalledClients(
        connectionCount, encodeFrame(HeavyRequests.createFullFetch(topic), TOPIC_NAME_VERSION));
  }

  private Load prepareStalledClients(int connectionCount, byte[] bytes) {
    var clients = new StalledClients();
    return new Load(
        Load.NO_REPETITION,
        clients::close,
        () -> clients.addConnections(broker.getSocketAddress(), connectionCount, bytes).get());
  }

  private Load prepareRepeatedRequest(byte[] frame) {
    return new Load(
        Duration.ZERO,
        () -> {},
        () -> {
          try (var connection = new WireConnection(broker)) {
            connection.writeBytes(frame);
            return connection.readFrame().remaining();
          } catch (EOFException | SocketException _) {
            return 0; // The broker may refuse the request by closing the connection.
          }
        });
  }

  private Load prepareOverlappingFilters() throws IOException {
    try (var connection = new WireConnection(broker)) {
      for (int firstIndex = 0; firstIndex < 100_000; firstIndex += ACLS_PER_REQUEST) {
        short errorCode =
            connection
                .send(HeavyRequests.createAcls(firstIndex, ACLS_PER_REQUEST), 3)
                .results()
                .getFirst()
                .errorCode();
        if (errorCode != 0) {
          throw new IllegalStateException("CreateAcls failed with errorCode=" + errorCode);
        }
      }
    }
    return prepareRepeatedRequest(encodeFrame(HeavyRequests.createOverlappingDeleteAcls(500), 3));
  }

  private Load prepareNewProducers() throws Exception {
    String topic = writeRecords(createTopic(10), 10, 10, 100);
    var connection = new WireConnection(broker);
    return new Load(
        Duration.ofSeconds(PRODUCERS_PER_REQUEST)
            .dividedBy(workload.getInt("new.producers.per.second")),
        connection::close,
        () ->
            connection.send(
                HeavyRequests.createProduce(
                    topic,
                    10,
                    Stream.generate(
                            () -> HeavyRequests.createFirstBatch(nextProducerId.getAndIncrement()))
                        .limit(PRODUCERS_PER_REQUEST)
                        .toList()),
                TOPIC_NAME_VERSION));
  }

  private Load prepareTopicDeletion() throws Exception {
    var topics = new ArrayList<String>();
    while (topics.size() * PARTITIONS_PER_DELETED_TOPIC
        < workload.getInt("deleted.partition.count")) {
      String topic = "deleted-" + topics.size();
      cluster
          .getAdmin()
          .createTopics(List.of(new NewTopic(topic, PARTITIONS_PER_DELETED_TOPIC, (short) 1)))
          .all()
          .get();
      topics.add(
          writeRecords(topic, PARTITIONS_PER_DELETED_TOPIC, PARTITIONS_PER_DELETED_TOPIC, 40_000));
    }
    Load writes = prepareSkewedSizes(55);
    return new Load(
        Load.NO_REPETITION,
        writes,
        () -> {
          writes.start();
          return cluster.getAdmin().deleteTopics(topics).all().get();
        });
  }

  /** Creates a topic whose partitions the first broker leads, and returns its name. */
  private String createTopic(int partitionCount) throws ExecutionException, InterruptedException {
    String name = "load-" + nextTopicNumber.getAndIncrement();
    List<Integer> replicaIds = cluster.getBrokers().stream().limit(3).map(Node::getId).toList();
    Map<Integer, List<Integer>> assignments =
        IntStream.range(0, partitionCount)
            .boxed()
            .collect(Collectors.toMap(index -> index, _ -> replicaIds));
    cluster
        .getAdmin()
        .createTopics(List.of(new NewTopic(name, assignments).configs(TOPIC_CONFIGS)))
        .all()
        .get();
    return name;
  }

  /** Writes to the partitions in turn from a new producer, and returns {@code topic}. */
  private String writeRecords(String topic, int partitionCount, int recordCount, int recordBytes)
      throws ExecutionException, InterruptedException {
    try (KafkaProducer<byte[], byte[]> producer = SteadyProducer.createProducer(cluster, 0)) {
      var results = new ArrayList<Future<?>>();
      for (int index = 0; index < recordCount; index++) {
        results.add(
            producer.send(
                new ProducerRecord<>(topic, index % partitionCount, null, new byte[recordBytes])));
      }
      for (Future<?> result : results) {
        result.get();
      }
    }
    return topic;
  }
}
