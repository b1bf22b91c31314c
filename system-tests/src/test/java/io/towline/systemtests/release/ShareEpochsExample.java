package io.towline.systemtests.release;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.coordinator.record.RecordType;
import io.towline.coordinator.record.ShareUpdateValue;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.ShareLogEpochs;
import io.towline.protocol.message.share.ReadShareGroupStateSummaryRequest;
import io.towline.protocol.message.share.ReadShareGroupStateSummaryResponse;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Node;
import io.towline.testkit.Waits;
import io.towline.testkit.WireConnection;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;

/**
 * The epochs in share state: those of the log in the update of a group that has accepted a record,
 * and the negative leader epoch of a group that was reset.
 */
final class ShareEpochsExample implements FormatExample {
  private static final String STATE_TOPIC = "__share_group_state";
  private static final String READING_GROUP = ReleasedFeatures.JOBS;
  private static final String RESET_GROUP = "reset";
  private static final TopicPartition PARTITION = new TopicPartition(ReleasedFeatures.JOBS, 0);

  @Override
  public ClusterBuilder describeCluster(Path directory) {
    return ReleasedFeatures.describeShareCluster(directory).disableBrokerTimeouts();
  }

  @Override
  public void writeData(Cluster cluster) throws Exception {
    cluster.createTopics(new NewTopic(PARTITION.topic(), 1, (short) 1));
    Node broker = cluster.getNode(101);
    ByteBuffer batch =
        ExampleRecords.buildBatch(ExampleRecords.PRODUCER_ID, ExampleRecords.TIMESTAMP_MS);
    cluster.waitUntil(
        "a record",
        () ->
            ExampleRecords.sendBatch(broker, PARTITION.topic(), 1, batch).getFirst().errorCode()
                == ErrorCode.NONE.code());
    for (String groupId : List.of(READING_GROUP, RESET_GROUP)) {
      Waits.retryUntilSuccess(
          "the reset of group " + groupId,
          () -> {
            cluster.getAdmin().alterShareGroupOffsets(groupId, Map.of(PARTITION, 0L)).all().get();
            return true;
          });
    }
    try (var consumer = ReleasedFeatures.createShareConsumer(cluster)) {
      cluster.waitUntil(
          "the delivery of the record",
          () -> {
            var records = consumer.poll(Duration.ofMillis(100));
            records.forEach(record -> consumer.acknowledge(record));
            return !records.isEmpty();
          });
      assertThat(consumer.commitSync().values()).allMatch(Optional::isEmpty);
    }
    broker.terminate();
  }

  @Override
  public void assertStoredFormat(Cluster cluster) throws Exception {
    Node broker = cluster.getNode(101);
    ShareUpdateValue update =
        StoredData.readCoordinatorValues(broker, STATE_TOPIC, RecordType.SHARE_UPDATE).getLast();
    assertThat(update.stateBatches()).anyMatch(batch -> batch.lastOffset() < 0);
    assertThat(StoredData.readCoordinatorValues(broker, STATE_TOPIC, RecordType.SHARE_SNAPSHOT))
        .anyMatch(snapshot -> snapshot.leaderEpoch() < -1);
  }

  /** The coordinator gives a partition's leader both kinds of epoch. */
  @Override
  public void assertBehavior(Cluster cluster) {
    cluster.getNodes().forEach(Node::start);
    cluster.waitUntilServing();

    var reading = readSummary(cluster, READING_GROUP);
    assertThat(reading.startOffset()).isOne();
    assertThat(ShareLogEpochs.decodeMessage(reading.errorMessage()))
        .isEqualTo(new ShareLogEpochs(List.of(new ShareLogEpochs.EpochStart(0, 0)), 1));
    var reset = readSummary(cluster, RESET_GROUP);
    assertThat(reset.startOffset()).isZero();
    assertThat(reset.leaderEpoch()).isEqualTo(-2);
  }

  private static ReadShareGroupStateSummaryResponse.Partition readSummary(
      Cluster cluster, String groupId) {
    return Waits.retryUntilSuccess(
        "the state of group " + groupId,
        () -> {
          var topicId =
              cluster
                  .getAdmin()
                  .describeTopics(List.of(PARTITION.topic()))
                  .allTopicNames()
                  .get()
                  .get(PARTITION.topic())
                  .topicId();
          var topic =
              new ReadShareGroupStateSummaryRequest.Topic(
                  new Uuid(topicId.getMostSignificantBits(), topicId.getLeastSignificantBits()),
                  List.of(
                      new ReadShareGroupStateSummaryRequest.Partition(
                          0, ShareLogEpochs.QUERY_EPOCH)));
          try (var connection = new WireConnection(cluster.getNode(101))) {
            var request = new ReadShareGroupStateSummaryRequest(groupId, List.of(topic));
            var result = connection.send(request, 1).results().getFirst().partitions().getFirst();
            if (result.errorCode() != ErrorCode.NONE.code()) {
              throw new IOException(result.toString());
            }
            return result;
          }
        });
  }
}
