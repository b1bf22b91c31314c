package io.towline.systemtests.group;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.Api;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.WireReader;
import io.towline.protocol.WireWriter;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.data.ProduceResponse;
import io.towline.protocol.message.data.ProduceResponseCodec;
import io.towline.protocol.message.transaction.AddPartitionsToTxnRequest;
import io.towline.protocol.message.transaction.AddPartitionsToTxnRequestBuilder;
import io.towline.protocol.message.transaction.EndTxnRequest;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.testkit.AdminOperations;
import io.towline.testkit.Cluster;
import io.towline.testkit.Node;
import io.towline.testkit.WireConnection;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A broker forwards the batches of kafkajs, whose retry after an error loses records. */
class ProduceForwardingTest {
  private static final short VERSION = 7;
  private static final int KAFKAJS_LEADER_EPOCH = 0;

  @TempDir static Path directory;
  private static Cluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        GroupFixture.describeCluster(directory)
            .setProperty(
                "authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer")
            .setProperty("allow.everyone.if.no.acl.found", "true")
            .start();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void storesEachRecordOfKafkajsOnceWhileLeadersMove() throws Exception {
    ClientProgram.KAFKAJS.requireInstalled();
    var topic = GroupFixture.create(cluster, "events");
    Path outputFile = directory.resolve("kafkajs.out");
    Process client =
        ClientProgram.KAFKAJS
            .createStreamingProducer(cluster.getBootstrapServers(), topic.name())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    try {
      // After three moves, a partition is on its first leader again.
      for (int moveCount = 0; moveCount < 4; moveCount++) {
        waitForAcknowledgements(outputFile);
        moveLeader(topic, 0);
        moveLeader(topic, 1);
      }
      // The removed leader can no longer see whether its last batches are committed.
      for (int index = 0; index < GroupFixture.PARTITION_COUNT; index++) {
        List<Integer> replicaIds =
            topic.describePartitions(topic.name()).get(index).replicas().stream()
                .map(replica -> replica.id())
                .toList();
        setReplicas(topic, index, replicaIds.subList(1, 3));
      }
      waitForAcknowledgements(outputFile);
      client.getOutputStream().close();
      cluster.waitUntil("the client's exit", () -> !client.isAlive());
      assertThat(client.exitValue()).as("%s", Files.readString(outputFile)).isZero();
    } finally {
      client.destroyForcibly();
    }
    assertThat(topic.readCommittedRecords().stream().map(ConsumerRecord::value).sorted().toList())
        .isEqualTo(readAcknowledged(outputFile).stream().sorted().toList());
  }

  @Test
  void keepsTheOrderOfPipelinedRequestsAndRefusesOtherClients() throws Exception {
    var topic = GroupFixture.create(cluster, "orders");
    setReplicas(topic, 0, cluster.getBrokers().stream().map(Node::getId).toList());
    List<String> values = IntStream.range(0, 200).mapToObj(Integer::toString).toList();
    Node follower =
        cluster.getNode(topic.describePartitions(topic.name()).getFirst().replicas().get(1).id());
    try (var connection = new WireConnection(follower)) {
      ProduceRequest ofJavaClient = createRequest(topic.name(), -1, "refused");
      cluster.waitUntil(
          "the follower's refusal",
          () ->
              getError(connection.send(ofJavaClient, VERSION)) == ErrorCode.NOT_LEADER_OR_FOLLOWER);

      ProduceRequest ofSarama = createRequest(topic.name(), KAFKAJS_LEADER_EPOCH, "refused");
      RecordBatch.wrap(
              ofSarama.topicData().getFirst().partitionData().getFirst().records().toBuffer())
          .setMaxTimestamp(-1, false);
      assertThat(getError(connection.send(ofSarama, VERSION)))
          .isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER);

      for (String clientId : List.of("sarama", "kafka-python-producer-1")) {
        writeRequest(
            connection, clientId, createRequest(topic.name(), KAFKAJS_LEADER_EPOCH, "refused"));
        assertThat(readError(connection)).isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER);
      }

      for (String value : values) {
        writeRequest(connection, createRequest(topic.name(), KAFKAJS_LEADER_EPOCH, value));
      }
      for (int index = 0; index < values.size(); index++) {
        if (index == 10) {
          moveLeader(topic, 0);
        }
        assertThat(readError(connection)).isEqualTo(ErrorCode.NONE);
      }
    }
    assertThat(topic.readCommittedRecords()).map(ConsumerRecord::value).isEqualTo(values);
  }

  @Test
  void letsABatchThatWaitsDelayNeitherTheNextOneNorOtherClients() throws Exception {
    List<Integer> ids = cluster.getBrokers().stream().map(Node::getId).toList();
    var waiting = GroupFixture.create(cluster, "waiting");
    var healthy = GroupFixture.create(cluster, "healthy");
    setReplicas(waiting, 0, List.of(ids.get(0), ids.get(2)));
    setReplicas(healthy, 0, List.of(ids.get(0), ids.get(1)));
    ProduceRequest toWaiting = createRequest(waiting.name(), KAFKAJS_LEADER_EPOCH, "value");
    ProduceRequest toHealthy = createRequest(healthy.name(), KAFKAJS_LEADER_EPOCH, "value");
    try (var connection = new WireConnection(cluster.getNode(ids.get(1)));
        var other = new WireConnection(cluster.getNode(ids.get(1)))) {
      cluster.waitUntil(
          "a forwarded batch",
          () -> getError(connection.send(toWaiting, VERSION)) == ErrorCode.NONE);
      long offset = getResult(connection.send(toHealthy, VERSION)).baseOffset();
      cluster.getNode(ids.get(2)).pause();
      try {
        writeRequest(connection, toWaiting);
        writeRequest(connection, toHealthy);
        // A gap in the other client's offsets is the second batch.
        while (getResult(other.send(toHealthy, VERSION)).baseOffset() == offset + 1) {
          offset++;
        }
      } finally {
        cluster.getNode(ids.get(2)).resume();
      }
      assertThat(readError(connection)).isEqualTo(ErrorCode.NONE);
      assertThat(readError(connection)).isEqualTo(ErrorCode.NONE);
    }
  }

  @Test
  void addsThePartitionsOfKafkajsThroughEveryBroker() throws Exception {
    var topic = GroupFixture.create(cluster, "billing");
    topic.createTransactionalProducer().close();
    TransactionDescription state =
        cluster
            .getAdmin()
            .describeTransactions(List.of(topic.name()))
            .description(topic.name())
            .get();
    for (int index = 0; index < cluster.getBrokers().size(); index++) {
      var request =
          new AddPartitionsToTxnRequestBuilder()
              .setV3AndBelowTransactionalId(topic.name())
              .setV3AndBelowProducerId(state.producerId())
              .setV3AndBelowProducerEpoch((short) state.producerEpoch())
              .setV3AndBelowTopics(
                  List.of(new AddPartitionsToTxnRequest.Topic(topic.name(), new int[] {index})))
              .build();
      try (var connection = new WireConnection(cluster.getBrokers().get(index))) {
        assertThat(
                connection
                    .send(request, 1)
                    .resultsByTopicV3AndBelow()
                    .getFirst()
                    .resultsByPartition()
                    .getFirst()
                    .partitionErrorCode())
            .isZero();
      }
    }
    assertThat(
            cluster
                .getAdmin()
                .describeTransactions(List.of(topic.name()))
                .description(topic.name())
                .get()
                .topicPartitions())
        .hasSize(3);

    // Expected to fail: journal/bug-T-33-kafkajs-after-leader-move.md.
    var commit =
        new EndTxnRequest(topic.name(), state.producerId(), (short) state.producerEpoch(), true);
    Node other =
        cluster.getBrokers().stream()
            .filter(node -> node.getId() != state.coordinatorId())
            .findFirst()
            .orElseThrow();
    try (var connection = new WireConnection(other)) {
      short errorCode = connection.send(commit, 1).errorCode();
      assertThatThrownBy(() -> assertThat(errorCode).isZero()).isInstanceOf(AssertionError.class);
    }
  }

  @Test
  void appliesTheAclsOfATopicToTheClientIdOfTheForwarder() throws Exception {
    var topic = GroupFixture.create(cluster, "restricted");
    Node leader = cluster.getNode(topic.describePartitions(topic.name()).getFirst().leader().id());
    var denial =
        new AclBinding(
            new ResourcePattern(ResourceType.TOPIC, topic.name(), PatternType.LITERAL),
            new AccessControlEntry("User:*", "*", AclOperation.WRITE, AclPermissionType.DENY));
    cluster.getAdmin().createAcls(List.of(denial)).all().get();
    ProduceRequest request = createRequest(topic.name(), KAFKAJS_LEADER_EPOCH, "value");
    try (var connection = new WireConnection(leader)) {
      cluster.waitUntil(
          "the denial",
          () ->
              getError(connection.send(request, VERSION)) == ErrorCode.TOPIC_AUTHORIZATION_FAILED);
      writeRequest(connection, "towline-produce-forwarder", request);
      assertThat(readError(connection)).isEqualTo(ErrorCode.TOPIC_AUTHORIZATION_FAILED);
    }
  }

  private static void setReplicas(GroupFixture topic, int index, List<Integer> replicaIds)
      throws Exception {
    AdminOperations.reassignPartition(cluster.getAdmin(), topic.name(), index, replicaIds);
    cluster.waitUntil(
        "the replicas " + replicaIds,
        () -> {
          cluster
              .getAdmin()
              .electLeaders(ElectionType.PREFERRED, Set.of(new TopicPartition(topic.name(), index)))
              .partitions()
              .get();
          TopicPartitionInfo partition = topic.describePartitions(topic.name()).get(index);
          return partition.replicas().size() == replicaIds.size()
              && partition.leader().id() == replicaIds.getFirst();
        });
  }

  private static void writeRequest(WireConnection connection, ProduceRequest request)
      throws IOException {
    writeRequest(connection, "test", request);
  }

  private static void writeRequest(
      WireConnection connection, String clientId, ProduceRequest request) throws IOException {
    var writer = new WireWriter();
    Api.forRequest(request).writeRequest(writer, VERSION, 0, clientId, request);
    connection.writeFrame(writer.toBuffer());
  }

  private static ErrorCode readError(WireConnection connection) throws IOException {
    var reader = new WireReader(connection.readFrame());
    // The response header is only the correlation id.
    reader.skipBytes(Integer.BYTES);
    return getError(ProduceResponseCodec.INSTANCE.read(reader, VERSION));
  }

  private static ProduceResponse.Partition getResult(ProduceResponse response) {
    return response.responses().getFirst().partitionResponses().getFirst();
  }

  /** Elects the partition's second replica, and makes its first replica the last. */
  private static void moveLeader(GroupFixture topic, int index) throws Exception {
    TopicPartitionInfo partition = topic.describePartitions(topic.name()).get(index);
    var replicaIds = new ArrayList<Integer>();
    partition.replicas().forEach(replica -> replicaIds.add(replica.id()));
    Collections.rotate(replicaIds, -1);
    setReplicas(topic, index, replicaIds);
  }

  private static void waitForAcknowledgements(Path outputFile) throws IOException {
    int minCount = readAcknowledged(outputFile).size() + 100;
    cluster.waitUntil(minCount + " records", () -> readAcknowledged(outputFile).size() >= minCount);
  }

  private static List<String> readAcknowledged(Path outputFile) throws IOException {
    return Files.readAllLines(outputFile).stream()
        .filter(line -> line.startsWith("value-"))
        .toList();
  }

  private static ProduceRequest createRequest(String topic, int leaderEpoch, String value) {
    var builder = new RecordBatchBuilder().setProducer(-1, (short) 0, 0);
    builder.append(System.currentTimeMillis(), null, ByteBuffer.wrap(value.getBytes(UTF_8)));
    var partition =
        new ProduceRequest.Partition(0, new Records.Memory(builder.build(0, leaderEpoch)));
    return new ProduceRequest(
        null,
        (short) -1,
        30_000,
        List.of(new ProduceRequest.Topic(topic, Uuid.ZERO, List.of(partition))));
  }

  private static ErrorCode getError(ProduceResponse response) {
    return ErrorCode.forCode(getResult(response).errorCode());
  }
}
