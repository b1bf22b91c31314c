package io.towline.bench.dense;

import io.towline.bench.data.BrokerProcesses;
import io.towline.bench.harness.ProcessUsage;
import io.towline.bench.harness.WorkloadProperties;
import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.data.ProduceResponse;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.testkit.Cluster;
import io.towline.testkit.Node;
import io.towline.testkit.Waits;
import io.towline.testkit.WireConnection;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;

/**
 * The {@code dense-broker} command. It exits with 1 if a request fails or returns a wrong batch.
 */
public final class DenseBroker {
  private static final String TOPIC = "dense";
  private static final int MAX_NEW_PARTITION_COUNT = 5_000;
  private static final int FETCH_VERSION = 12;
  private static final int PRODUCE_VERSION = 9;
  private static final int RECORD_BYTES = 1_000;

  private final Cluster cluster;
  private final Node broker;
  private final int replicaCount;
  private final SparseLogs logs;
  private final List<WireConnection> connections = new ArrayList<>();

  private interface Step {
    void run() throws Exception;
  }

  private DenseBroker(WorkloadProperties workload, Cluster cluster) {
    this.cluster = cluster;
    broker = cluster.getBrokers().getFirst();
    replicaCount = workload.getInt("replica.count");
    logs =
        new SparseLogs(workload.getInt("segments.per.replica"), workload.getInt("segment.bytes"));
  }

  public static void main(String[] arguments) throws Exception {
    var workload =
        new WorkloadProperties(
            "dense-broker.properties",
            "towline\\.set\\..+",
            Path.of(arguments[0]),
            List.of(arguments).subList(2, arguments.length));
    Path directory = Files.createDirectories(Path.of(arguments[1]).toAbsolutePath());
    try (var nodes = new BrokerProcesses(workload, "towline", directory)) {
      new DenseBroker(workload, nodes.getCluster()).runSteps(workload);
    }
  }

  private void runSteps(WorkloadProperties workload) throws Exception {
    System.out.println(
        "| Step | Seconds | Live heap afterwards, MiB | Resident, MiB |\n|---|---|---|---|");
    measureStep("Create the replicas", this::createTopic);
    broker.terminate();
    logs.fillLogs(broker.getDataDirectory());
    broker.setLauncher(
        Optional.of(workload.getString("launcher")).filter(text -> !text.isEmpty()).map(Path::of));
    measureStep("Start with the segments", this::startBroker);
    measureStep("Connect", () -> openConnections(workload.getInt("connection.count")));
    measureStep("Read each segment, on all connections", this::readSegments);
    measureStep("Write and read each replica", this::writeReplicas);
    broker.kill();
    for (WireConnection connection : connections) {
      connection.close();
    }
    measureStep("Start after a kill", this::startBroker);
    try (var connection = new WireConnection(broker)) {
      for (int partition = 0; partition < replicaCount; partition++) {
        fetchBatch(connection, partition, logs.getEndOffset());
        fetchBatch(connection, partition, logs.getValidOffset(logs.segmentCount() - 1));
      }
    }
  }

  private void measureStep(String name, Step step) throws Exception {
    long startNanos = System.nanoTime();
    step.run();
    double seconds = (double) (System.nanoTime() - startNanos) / 1e9;
    cluster.requireNoCrash();
    Path histogram =
        broker.getDirectory().resolve("histogram-%s.txt".formatted(name.replaceAll("\\W+", "-")));
    System.out.printf(
        Locale.ROOT,
        "| %s | %.1f | %d | %d |%n",
        name,
        seconds,
        ProcessUsage.measureLiveHeapBytes(broker.getPid(), histogram) >> 20,
        ProcessUsage.getResidentBytes(broker.getPid()) >> 20);
  }

  private void createTopic() throws Exception {
    var topic = new NewTopic(TOPIC, Math.min(replicaCount, MAX_NEW_PARTITION_COUNT), (short) 1);
    cluster.getAdmin().createTopics(List.of(topic)).all().get();
    for (int count = topic.numPartitions(); count < replicaCount; ) {
      count = Math.min(replicaCount, count + MAX_NEW_PARTITION_COUNT);
      cluster
          .getAdmin()
          .createPartitions(Map.of(TOPIC, NewPartitions.increaseTo(count)))
          .all()
          .get();
    }
    waitForLeaderships();
  }

  private void startBroker() {
    broker.start();
    waitForLeaderships();
  }

  private void waitForLeaderships() {
    String series = "towline_broker_leaders %d.0".formatted(replicaCount);
    cluster.waitUntil(series, () -> broker.fetchHttp("/metrics").body().contains(series));
  }

  private void openConnections(int count) throws IOException {
    for (int index = 0; index < count; index++) {
      connections.add(new WireConnection(broker));
    }
  }

  private void readSegments() throws IOException {
    int readCount = Math.max(connections.size(), replicaCount * logs.segmentCount());
    for (int index = 0; index < readCount; index++) {
      fetchBatch(
          connections.get(index % connections.size()),
          index % replicaCount,
          logs.getValidOffset(index / replicaCount % logs.segmentCount()));
    }
  }

  private void writeReplicas() throws IOException {
    for (int partition = 0; partition < replicaCount; partition++) {
      WireConnection connection = connections.get(partition % connections.size());
      ByteBuffer batch =
          new RecordBatchBuilder()
              .append(System.currentTimeMillis(), null, ByteBuffer.allocate(RECORD_BYTES))
              .build(0, -1);
      var data = new ProduceRequest.Partition(partition, new Records.Memory(batch));
      var request =
          new ProduceRequest(
              null,
              (short) -1,
              (int) Waits.TIMEOUT.toMillis(),
              List.of(new ProduceRequest.Topic(TOPIC, Uuid.ZERO, List.of(data))));
      ProduceResponse.Partition result =
          connection
              .send(request, PRODUCE_VERSION)
              .responses()
              .getFirst()
              .partitionResponses()
              .getFirst();
      if (result.baseOffset() != logs.getEndOffset()) {
        throw new IllegalStateException(
            "Expected baseOffset=%d, found %s".formatted(logs.getEndOffset(), result));
      }
      fetchBatch(connection, partition, logs.getEndOffset());
    }
  }

  private static void fetchBatch(WireConnection connection, int partition, long offset)
      throws IOException {
    FetchRequest.Partition position =
        new FetchRequestBuilder.Partition()
            .setPartition(partition)
            .setFetchOffset(offset)
            .setPartitionMaxBytes(1)
            .build();
    FetchRequest request =
        new FetchRequestBuilder()
            .setTopics(List.of(new FetchRequest.Topic(TOPIC, Uuid.ZERO, List.of(position))))
            .build();
    FetchResponse.Partition result =
        connection.send(request, FETCH_VERSION).responses().getFirst().partitions().getFirst();
    List<RecordBatch> batches =
        RecordBatch.split(Objects.requireNonNullElse(result.records(), Records.EMPTY).toBuffer());
    if (batches.isEmpty()
        || batches.getFirst().baseOffset() != offset
        || !batches.getFirst().isValid()) {
      throw new IllegalStateException(
          "Expected a batch at offset=%d, found %s".formatted(offset, result));
    }
  }
}
