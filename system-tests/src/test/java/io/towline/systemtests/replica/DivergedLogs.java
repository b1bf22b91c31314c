package io.towline.systemtests.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.MatchedEpoch;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.WireConnection;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;

/** Gives three brokers a partition with two uncommitted tails at the same offsets. */
public final class DivergedLogs {
  public static final String TOPIC = "events";
  private static final int COMMITTED_COUNT = 2;
  public static final int FIRST_TAIL_END = 10;
  public static final String SECOND_TAIL = "second tail";

  private DivergedLogs() {}

  public static ClusterBuilder describeCluster(
      Path directory, Distribution secondBroker, Distribution otherBrokers) {
    return new ClusterBuilder(directory)
        .addControllers(1, Distribution.TOWLINE)
        .addBrokers(1, otherBrokers)
        .addBrokers(1, secondBroker)
        .addBrokers(1, otherBrokers)
        .disableBrokerTimeouts()
        .setProperty("replica.lag.time.max.ms", "600000")
        // Otherwise the first leader removes the paused follower, which then cannot succeed it.
        .setProperty("towline.replica.stall.timeout.ms", "0");
  }

  /** Leaves broker 103 as the leader, with a tail of broker 101 that 102 has replaced. */
  public static TopicFixture createTopic(Cluster cluster) throws Exception {
    Node first = cluster.getNode(101);
    Node second = cluster.getNode(102);
    Node third = cluster.getNode(103);
    var topic = TopicFixture.create(cluster, TOPIC);
    topic.sendRecords(COMMITTED_COUNT);
    topic.waitForIsrSize(3);

    second.pause();
    for (int offset = COMMITTED_COUNT; offset < FIRST_TAIL_END; offset++) {
      assertThat(appendRecord(first, "first tail")).isTrue();
    }
    cluster.waitUntil("the tail on " + third, () -> readFirstEpochEnd(third) == FIRST_TAIL_END);
    third.pause();
    first.kill();
    second.resume();

    cluster.waitUntil("an append on " + second, () -> appendRecord(second, SECOND_TAIL));
    assertThat(readFirstEpochEnd(second)).isBetween((long) COMMITTED_COUNT, FIRST_TAIL_END - 1L);
    second.kill();
    third.resume();
    topic.waitForIsrSize(1);
    return topic;
  }

  /** Sends one record with {@code acks=1}, and returns whether the broker has appended it. */
  private static boolean appendRecord(Node broker, String value) throws IOException {
    ByteBuffer batch =
        new RecordBatchBuilder()
            .append(System.currentTimeMillis(), null, UTF_8.encode(value))
            .build(0, -1);
    var partition = new ProduceRequest.Partition(0, new Records.Memory(batch));
    var topic = new ProduceRequest.Topic(TOPIC, Uuid.ZERO, List.of(partition));
    try (var connection = new WireConnection(broker)) {
      var response = connection.send(new ProduceRequest(null, (short) 1, 100, List.of(topic)), 9);
      ErrorCode error =
          ErrorCode.forCode(
              response.responses().getFirst().partitionResponses().getFirst().errorCode());
      return error == ErrorCode.NONE || error == ErrorCode.REQUEST_TIMED_OUT;
    }
  }

  /** Returns where the records of leader epoch 0 end in the log of {@code broker}. */
  private static long readFirstEpochEnd(Node broker) throws IOException {
    return probeLog(broker).divergingEpoch().endOffset();
  }

  public static MatchedEpoch readMatchedEpoch(Node broker) throws IOException {
    return MatchedEpoch.decodeValue(probeLog(broker).lastStableOffset());
  }

  private static FetchResponse.Partition probeLog(Node broker) throws IOException {
    var position =
        new FetchRequestBuilder.Partition()
            .setLastFetchedEpoch(0)
            .setFetchOffset(Long.MAX_VALUE)
            .build();
    var request =
        new FetchRequestBuilder()
            .setReplicaId(FetchRequest.ANY_REPLICA_READER_ID)
            .setTopics(List.of(new FetchRequest.Topic(TOPIC, Uuid.ZERO, List.of(position))))
            .build();
    try (var connection = new WireConnection(broker)) {
      return connection.send(request, 12).responses().getFirst().partitions().getFirst();
    }
  }
}
