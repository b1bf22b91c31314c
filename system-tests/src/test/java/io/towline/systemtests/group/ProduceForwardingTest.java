package io.towline.systemtests.group;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.Api;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.WireReader;
import io.towline.protocol.WireWriter;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.data.ProduceResponse;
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
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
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
    cluster = GroupFixture.describeCluster(directory).start();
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
    List<String> values = IntStream.range(0, 200).mapToObj(Integer::toString).toList();
    Node follower =
        cluster.getNode(topic.describePartitions(topic.name()).getFirst().replicas().get(1).id());
    try (var connection = new WireConnection(follower)) {
      ProduceRequest ofJavaClient = createRequest(topic.name(), -1, "refused");
      cluster.waitUntil(
          "the follower's refusal",
          () ->
              getError(connection.send(ofJavaClient, VERSION)) == ErrorCode.NOT_LEADER_OR_FOLLOWER);

      var api = Api.forRequest(ofJavaClient);
      for (String value : values) {
        var writer = new WireWriter();
        api.writeRequest(
            writer, VERSION, 0, "test", createRequest(topic.name(), KAFKAJS_LEADER_EPOCH, value));
        connection.writeFrame(writer.toBuffer());
      }
      for (int index = 0; index < values.size(); index++) {
        if (index == 10) {
          moveLeader(topic, 0);
        }
        ByteBuffer frame = connection.readFrame();
        var reader = new WireReader(frame);
        api.readResponseHeader(reader, VERSION);
        assertThat(getError(api.responseCodec().read(reader, VERSION))).isEqualTo(ErrorCode.NONE);
      }
    }
    assertThat(topic.readCommittedRecords()).map(ConsumerRecord::value).isEqualTo(values);
  }

  /** Elects the partition's second replica, and makes its first replica the last. */
  private static void moveLeader(GroupFixture topic, int index) throws Exception {
    TopicPartitionInfo partition = topic.describePartitions(topic.name()).get(index);
    var replicaIds = new ArrayList<Integer>();
    partition.replicas().forEach(replica -> replicaIds.add(replica.id()));
    Collections.rotate(replicaIds, -1);
    AdminOperations.reassignPartition(cluster.getAdmin(), topic.name(), index, replicaIds);
    cluster.waitUntil(
        "the election of broker " + replicaIds.getFirst(),
        () -> {
          cluster
              .getAdmin()
              .electLeaders(ElectionType.PREFERRED, Set.of(new TopicPartition(topic.name(), index)))
              .partitions()
              .get();
          return topic.describePartitions(topic.name()).get(index).leader().id()
              == replicaIds.getFirst();
        });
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
    return ErrorCode.forCode(
        response.responses().getFirst().partitionResponses().getFirst().errorCode());
  }
}
