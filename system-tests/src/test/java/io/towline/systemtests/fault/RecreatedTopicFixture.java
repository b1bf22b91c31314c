package io.towline.systemtests.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.coordinator.GroupCoordinator;
import io.towline.coordinator.transaction.TransactionCoordinator;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.protocol.message.data.DescribeProducersRequest;
import io.towline.protocol.message.data.InitProducerIdRequest;
import io.towline.protocol.message.data.InitProducerIdResponse;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.group.OffsetCommitRequest;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.message.topic.DeleteTopicsRequestBuilder;
import io.towline.protocol.message.transaction.AddPartitionsToTxnRequest;
import io.towline.protocol.message.transaction.EndTxnRequest;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Waits;
import io.towline.testkit.WireConnection;
import io.towline.testkit.fault.ProxyNetwork;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Re-creates a topic with an open transaction while the coordinators reach no controller. */
final class RecreatedTopicFixture implements AutoCloseable {
  private static final int COORDINATOR_ID = 101;
  private static final int LEADER_ID = 102;
  private static final int PEER_ID = 103;
  private static final String NAME = "recreated";
  private static final int VERSION = 3;

  final Cluster cluster;
  private final ProxyNetwork network;
  private final ProxyNetwork.Impairment cut;
  private final boolean isLeaderLate;
  private WireConnection coordinator;
  private WireConnection leader;
  private InitProducerIdResponse producer;

  RecreatedTopicFixture(
      Path directory,
      Distribution coordinatorDistribution,
      Distribution leaderDistribution,
      boolean isVerifying)
      throws Exception {
    this(
        directory,
        Distribution.STOCK_4_4,
        coordinatorDistribution,
        leaderDistribution,
        isVerifying,
        false);
  }

  /**
   * If {@code isLeaderLate}, the new topic's broker first registers during the coordinators' lag,
   * and a third broker reports its metadata offset to them.
   */
  RecreatedTopicFixture(
      Path directory,
      Distribution controllerDistribution,
      Distribution coordinatorDistribution,
      Distribution leaderDistribution,
      boolean isVerifying,
      boolean isLeaderLate)
      throws Exception {
    this.isLeaderLate = isLeaderLate;
    cluster =
        new ClusterBuilder(directory)
            .addControllers(1, controllerDistribution)
            .addBrokers(1, coordinatorDistribution)
            .addBrokers(1, leaderDistribution)
            .addBrokers(isLeaderLate ? 1 : 0, coordinatorDistribution)
            .setProperty("auto.create.topics.enable", "false")
            .setProperty("min.insync.replicas", "1")
            .setProperty("offsets.topic.num.partitions", "1")
            .setProperty("transaction.state.log.num.partitions", "1")
            // Otherwise the coordinators' broker adds replicas at a random moment.
            .setProperty("offsets.topic.replication.factor", "1")
            .setProperty("transaction.state.log.replication.factor", "1")
            .setProperty("transaction.partition.verification.enable", String.valueOf(isVerifying))
            .setProperty("broker.session.timeout.ms", "120000")
            .format();
    network = new ProxyNetwork(cluster);
    var link =
        new ProxyNetwork.Link(cluster.getControllers().getFirst(), cluster.getNode(COORDINATOR_ID));
    cut = new ProxyNetwork.Impairment(Set.of(link), Optional.empty());
  }

  /** Needs a stock controller, which reuses a name at once. */
  void recreateOnOtherBroker() throws Exception {
    deleteDuringLag();
    assertThat(createOnOtherBroker(30_000)).isEqualTo(ErrorCode.NONE);
  }

  ErrorCode createOnOtherBroker(int timeoutMs) throws IOException {
    return createTopic(leader, NAME, LEADER_ID, timeoutMs);
  }

  /** Starts the cluster. The deleted topic is on the coordinators' broker. */
  void deleteDuringLag() throws Exception {
    cluster.getControllers().getFirst().start();
    cluster.getNode(COORDINATOR_ID).start();
    cluster.waitUntilServing();
    cluster.getNode(isLeaderLate ? PEER_ID : LEADER_ID).start();
    cluster.waitUntilServing();
    coordinator = new WireConnection(cluster.getNode(COORDINATOR_ID));
    coordinator.send(ApiVersionsRequest.DEFAULT, 0);
    for (String topic : List.of(GroupCoordinator.TOPIC, TransactionCoordinator.TOPIC, NAME)) {
      assertThat(createTopic(coordinator, topic, COORDINATOR_ID, 30_000)).isEqualTo(ErrorCode.NONE);
    }
    cluster.waitUntil("the first commit", () -> commitOffset(10) == ErrorCode.NONE);
    producer = beginTransaction(coordinator);

    network.addImpairment(cut);
    if (isLeaderLate) {
      cluster.getNode(LEADER_ID).start();
    }
    leader = Waits.retryUntilSuccess("the leader's start", this::connectToLeader);
    leader.send(
        new DeleteTopicsRequestBuilder().setTopicNames(List.of(NAME)).setTimeoutMs(30_000).build(),
        VERSION);
  }

  private WireConnection connectToLeader() throws IOException {
    try (var connection = new WireConnection(cluster.getNode(LEADER_ID))) {
      connection.send(ApiVersionsRequest.DEFAULT, 0);
    }
    return new WireConnection(cluster.getNode(LEADER_ID));
  }

  /** Keeps the new topic's broker from reporting its metadata offset to the coordinators. */
  void blockPeerQueries() {
    var link = new ProxyNetwork.Link(cluster.getNode(LEADER_ID), cluster.getNode(COORDINATOR_ID));
    network.addImpairment(new ProxyNetwork.Impairment(Set.of(link), Optional.empty()));
  }

  void reconnectCoordinator() {
    network.removeImpairment(cut);
  }

  /** Repeats the write until the new topic's leader accepts it, or its verification fails. */
  ErrorCode writeUntilDecided() {
    return Waits.retryUntilSuccess(
        "the leader's verification",
        () ->
            Optional.of(writeRecord())
                .filter(error -> error == ErrorCode.NONE || error == ErrorCode.NOT_ENOUGH_REPLICAS)
                .orElseThrow());
  }

  void commitTransaction() throws IOException {
    var commit = new EndTxnRequest(NAME, producer.producerId(), producer.producerEpoch(), true);
    assertThat(coordinator.send(commit, VERSION).errorCode()).isZero();
  }

  void waitForMarkers() {
    initializeProducer(coordinator);
  }

  boolean hasOpenTransaction() throws IOException {
    var request =
        new DescribeProducersRequest(
            List.of(new DescribeProducersRequest.Topic(NAME, new int[] {0})));
    return leader
            .send(request, 0)
            .topics()
            .getFirst()
            .partitions()
            .getFirst()
            .activeProducers()
            .getFirst()
            .currentTxnStartOffset()
        >= 0;
  }

  @Override
  public void close() throws IOException {
    try (cluster;
        network;
        var _ = coordinator;
        var _ = leader) {
      // Closes the resources in reverse order, and skips a null connection.
    }
  }

  private static ErrorCode createTopic(
      WireConnection connection, String name, int brokerId, int timeoutMs) throws IOException {
    var topic =
        new CreateTopicsRequest.Topic(
            name,
            -1,
            (short) -1,
            List.of(new CreateTopicsRequest.Assignment(0, new int[] {brokerId})),
            List.of());
    return ErrorCode.forCode(
        connection
            .send(new CreateTopicsRequest(List.of(topic), timeoutMs, false), VERSION)
            .topics()
            .getFirst()
            .errorCode());
  }

  private static InitProducerIdResponse beginTransaction(WireConnection connection)
      throws IOException {
    InitProducerIdResponse producer = initializeProducer(connection);
    var addition =
        new AddPartitionsToTxnRequest(
            List.of(),
            NAME,
            producer.producerId(),
            producer.producerEpoch(),
            List.of(new AddPartitionsToTxnRequest.Topic(NAME, new int[] {0})));
    assertThat(
            connection
                .send(addition, VERSION)
                .resultsByTopicV3AndBelow()
                .getFirst()
                .resultsByPartition()
                .getFirst()
                .partitionErrorCode())
        .isZero();
    return producer;
  }

  private static InitProducerIdResponse initializeProducer(WireConnection connection) {
    return Waits.retryUntilSuccess(
        "a producer id",
        () ->
            Optional.of(
                    connection.send(
                        new InitProducerIdRequest(NAME, 600_000, -1, (short) -1), VERSION))
                .filter(response -> response.errorCode() == 0)
                .orElseThrow());
  }

  ErrorCode writeRecord() throws IOException {
    ByteBuffer batch =
        new RecordBatchBuilder()
            .setTransactional(true)
            .setProducer(producer.producerId(), producer.producerEpoch(), 0)
            .append(System.currentTimeMillis(), null, UTF_8.encode("value"))
            .build(0, -1);
    var topic =
        new ProduceRequest.Topic(
            NAME, Uuid.ZERO, List.of(new ProduceRequest.Partition(0, new Records.Memory(batch))));
    var response =
        leader.send(new ProduceRequest(NAME, (short) -1, 30_000, List.of(topic)), VERSION);
    return ErrorCode.forCode(
        response.responses().getFirst().partitionResponses().getFirst().errorCode());
  }

  ErrorCode commitOffset(long offset) throws IOException {
    var topic =
        new OffsetCommitRequest.Topic(
            NAME, Uuid.ZERO, List.of(new OffsetCommitRequest.Partition(0, offset, -1, "")));
    var response =
        coordinator.send(new OffsetCommitRequest(NAME, -1, "", null, -1, List.of(topic)), VERSION);
    return ErrorCode.forCode(response.topics().getFirst().partitions().getFirst().errorCode());
  }
}
