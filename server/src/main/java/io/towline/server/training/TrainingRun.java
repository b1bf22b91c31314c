package io.towline.server.training;

import static java.util.Objects.requireNonNull;

import io.towline.config.ConfigFile;
import io.towline.controller.engine.EngineSettings;
import io.towline.metadata.ConfigResource;
import io.towline.network.NetworkSettings;
import io.towline.node.follower.SnapshotSettings;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.admin.DescribeConfigsRequest;
import io.towline.protocol.message.admin.IncrementalAlterConfigsRequest;
import io.towline.protocol.message.topic.AlterPartitionReassignmentsRequest;
import io.towline.protocol.message.topic.AlterPartitionReassignmentsRequestBuilder;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.server.Node;
import io.towline.server.client.BrokerClient;
import io.towline.server.client.QuorumClient;
import io.towline.server.client.Retry;
import io.towline.server.client.ToolClient;
import io.towline.server.local.ClusterLayout;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import javax.management.MBeanServer;
import javax.management.MBeanServerFactory;

/**
 * Takes a cluster inside this process through start-up, metadata changes, produce, fetch,
 * elections, a restart from a snapshot and the inspection commands, so that the JVM sees the code
 * of each.
 */
final class TrainingRun implements AutoCloseable {
  static final int CLUSTER_SIZE = 3;

  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int TOPIC_COUNT = 8;
  private static final int PARTITION_COUNT = 25;
  private static final int CHANGE_COUNT = 200;

  /** A moved partition with more than its first fetch returns uses the catch-up fetcher. */
  private static final int LARGE_BATCH_COUNT = 3;

  private static final int LARGE_VALUE_BYTES = 20_000;

  private static final Map<String, String> OVERRIDES =
      Map.of(
          SnapshotSettings.MAX_BYTES_BETWEEN_SNAPSHOTS.name(),
          "20000",
          EngineSettings.COMPRESSION.name(),
          "true",
          NetworkSettings.EVENT_LOOP_COUNT.name(),
          "2");

  private final ClusterLayout layout;
  private final CommandRunner commandRunner;
  private final NavigableMap<Integer, Node> nodes = new TreeMap<>();
  private final BrokerClient brokers;
  private final QuorumClient quorum;

  TrainingRun(ClusterLayout layout, CommandRunner commandRunner) {
    this.commandRunner = commandRunner;
    this.layout = layout;
    brokers = new BrokerClient(layout.getAddresses(layout.getBrokerIds()));
    quorum =
        new QuorumClient(
            ToolClient.openPlaintext(), layout.getAddresses(layout.getControllerIds()));
  }

  void execute() throws IOException, InterruptedException {
    Uuid clusterId = Uuid.generate(new SecureRandom());
    layout.formatNodes(clusterId, OVERRIDES);
    for (int nodeId : layout.getNodeIds()) {
      startNode(nodeId);
    }
    for (int index = 0; index < TOPIC_COUNT; index++) {
      String name = getTopicName(index);
      Retry.runUntilSuccess(TIMEOUT, () -> brokers.createTopic(name, PARTITION_COUNT));
      for (int count = 0; count < LARGE_BATCH_COUNT; count++) {
        Retry.runUntilSuccess(
            TIMEOUT,
            () -> brokers.produce(brokers.findLeader(name, 1), createBatch(LARGE_VALUE_BYTES)));
      }
    }
    for (int index = 0; index < CHANGE_COUNT; index++) {
      int changeIndex = index;
      Retry.runUntilSuccess(TIMEOUT, () -> changeTopic(changeIndex));
    }
    new BulkChanges(quorum.getClient(), quorum.describeQuorum().leader().address(), clusterId)
        .execute();
    restartNode(quorum.describeQuorum().leader().id());
    restartNode(layout.getBrokerIds().getFirst());
    Retry.runUntilSuccess(TIMEOUT, () -> changeTopic(0));
    runCommand("status");
    runCommand("status", "--json");
    runCommand("log", "dump");
  }

  private void runCommand(String... words) throws IOException {
    var arguments = new ArrayList<>(List.of(words));
    arguments.add("--config=" + layout.getConfigFile(layout.getControllerIds().getFirst()));
    int exitStatus = commandRunner.runCommand(arguments.toArray(String[]::new));
    if (exitStatus != 0) {
      throw new IOException("towline %s exited with status %d".formatted(arguments, exitStatus));
    }
  }

  /** Stops the brokers first, since their shutdown needs the controllers. */
  @Override
  public void close() throws IOException {
    brokers.close();
    quorum.close();
    for (Node node : nodes.descendingMap().values()) {
      node.close();
    }
  }

  private void startNode(int nodeId) throws IOException, InterruptedException {
    // One node that never restarts uses the platform's server, so that the cache has its classes.
    MBeanServer beanServer =
        nodeId == layout.getBrokerIds().getLast()
            ? ManagementFactory.getPlatformMBeanServer()
            : MBeanServerFactory.newMBeanServer();
    var node = new Node(ConfigFile.load(layout.getConfigFile(nodeId)), () -> beanServer);
    nodes.put(nodeId, node);
    node.start();
  }

  private void restartNode(int nodeId) throws IOException, InterruptedException {
    requireNonNull(nodes.remove(nodeId)).close();
    startNode(nodeId);
  }

  /** Changes a topic's configuration and moves its replicas, then writes and reads one record. */
  private List<RecordBatch> changeTopic(int changeIndex) throws IOException {
    String name = getTopicName(changeIndex % TOPIC_COUNT);
    InetSocketAddress broker = layout.getAddress(layout.getBrokerIds().getLast());
    var operation =
        new IncrementalAlterConfigsRequest.Operation(
            "retention.ms",
            IncrementalAlterConfigsRequest.SET,
            Integer.toString(1_000_000 + changeIndex));
    quorum
        .getClient()
        .send(
            broker,
            new IncrementalAlterConfigsRequest(
                List.of(
                    new IncrementalAlterConfigsRequest.Resource(
                        ConfigResource.TOPIC, name, List.of(operation))),
                false));
    var described =
        new DescribeConfigsRequest.Resource(ConfigResource.TOPIC, name, List.of("retention.ms"));
    quorum.getClient().send(broker, new DescribeConfigsRequest(List.of(described), false, false));
    var replicas = new ArrayList<>(layout.getBrokerIds());
    Collections.rotate(replicas, changeIndex / TOPIC_COUNT);
    List<AlterPartitionReassignmentsRequest.Partition> moves =
        IntStream.range(0, PARTITION_COUNT)
            .mapToObj(index ->
                new AlterPartitionReassignmentsRequest.Partition(
                    index,
                    replicas.stream()
                        .limit(index == 0 ? CLUSTER_SIZE : CLUSTER_SIZE - 1)
                        .mapToInt(Integer::intValue)
                        .toArray()))
            .toList();
    quorum
        .getClient()
        .send(
            broker,
            new AlterPartitionReassignmentsRequestBuilder()
                .setTopics(List.of(new AlterPartitionReassignmentsRequest.Topic(name, moves)))
                .build());
    BrokerClient.PartitionLeader leader = brokers.findLeader(name, 0);
    return brokers.fetch(leader, brokers.produce(leader, createBatch(100)));
  }

  private static ByteBuffer createBatch(int valueBytes) {
    return new RecordBatchBuilder()
        .append(System.currentTimeMillis(), null, ByteBuffer.allocate(valueBytes))
        .build(0, -1);
  }

  private static String getTopicName(int index) {
    return "training-" + index;
  }
}
