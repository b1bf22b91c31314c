package io.towline.systemtests.overload;

import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.group.FindCoordinatorRequest;
import io.towline.protocol.message.share.AcknowledgedTopic;
import io.towline.protocol.message.share.AcknowledgementBatch;
import io.towline.protocol.message.share.ShareAcknowledgeRequest;
import io.towline.protocol.message.share.ShareFetchRequestBuilder;
import io.towline.protocol.record.Compression;
import io.towline.testkit.Cluster;
import io.towline.testkit.Node;
import io.towline.testkit.WireConnection;
import io.towline.testkit.overload.HeavyRequests;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * T-365: every share partition built its batch of dead letters at once, and nothing counted them.
 */
class ManyDeadLettersTest {
  private static final String GROUP_ID = "workers";
  private static final String TOPIC = "jobs";
  private static final TopicPartition DEAD_LETTERS = new TopicPartition("dlq.jobs", 0);
  private static final int PARTITION_COUNT = 1_000;
  private static final int PRODUCE_BATCH_COUNT = 100;
  private static final int VALUE_BYTES = 500_000;

  @Test
  void copiesMoreRejectedRecordsThanTheHeapHolds(@TempDir Path directory) throws Exception {
    try (Cluster cluster = SmallCluster.format(directory)) {
      cluster.getNodes().forEach(Node::start);
      cluster.waitUntilServing();
      Node broker = cluster.getBrokers().getFirst();
      Uuid topicId = createTopics(cluster);
      try (var connection = new WireConnection(broker)) {
        initializeGroup(cluster, connection);
        writeRecords(connection);
        int sessionEpoch = acquireRecords(cluster, connection, topicId);

        var rejection = new AcknowledgementBatch(0, 0, new byte[] {AcknowledgementBatch.REJECT});
        connection.send(
            new ShareAcknowledgeRequest(
                GROUP_ID,
                "member",
                sessionEpoch,
                false,
                listPartitions(topicId, List.of(rejection))),
            2);

        cluster.waitUntil(
            "a dead letter of each record",
            () ->
                cluster
                        .getAdmin()
                        .listOffsets(Map.of(DEAD_LETTERS, OffsetSpec.latest()))
                        .partitionResult(DEAD_LETTERS)
                        .get()
                        .offset()
                    >= PARTITION_COUNT);
      }
      cluster.requireNoCrash();
    }
  }

  private static Uuid createTopics(Cluster cluster) throws Exception {
    cluster.createTopics(
        new NewTopic(TOPIC, PARTITION_COUNT, (short) 1),
        new NewTopic(DEAD_LETTERS.topic(), 1, (short) 1)
            .configs(
                Map.of("errors.deadletterqueue.group.enable", "true", "compression.type", "gzip")));
    List<AlterConfigOp> changes =
        Map.of(
                "errors.deadletterqueue.topic.name", DEAD_LETTERS.topic(),
                "errors.deadletterqueue.copy.record.enable", "true",
                "share.record.lock.duration.ms", "60000")
            .entrySet()
            .stream()
            .map(entry ->
                new AlterConfigOp(
                    new ConfigEntry(entry.getKey(), entry.getValue()), AlterConfigOp.OpType.SET))
            .toList();
    cluster
        .getAdmin()
        .incrementalAlterConfigs(
            Map.of(new ConfigResource(ConfigResource.Type.GROUP, GROUP_ID), changes))
        .all()
        .get();
    cluster.waitUntilBrokersCaughtUp();
    var topicId =
        cluster
            .getAdmin()
            .describeTopics(List.of(TOPIC))
            .allTopicNames()
            .get()
            .get(TOPIC)
            .topicId();
    return new Uuid(topicId.getMostSignificantBits(), topicId.getLeastSignificantBits());
  }

  private static void initializeGroup(Cluster cluster, WireConnection connection) {
    cluster.waitUntil(
        "the share group's state",
        () -> {
          connection.send(new FindCoordinatorRequest("", (byte) 0, List.of(GROUP_ID)), 4);
          return FullState.createShareGroup(connection, GROUP_ID, TOPIC, PARTITION_COUNT) == 0;
        });
  }

  private static void writeRecords(WireConnection connection) {
    var records = new Records.Memory(HeavyRequests.createBatch(Compression.GZIP, VALUE_BYTES));
    for (int firstIndex = 0; firstIndex < PARTITION_COUNT; firstIndex += PRODUCE_BATCH_COUNT) {
      FullState.writeBatches(connection, TOPIC, firstIndex, PRODUCE_BATCH_COUNT, records);
    }
  }

  /** Locks the record of each partition, and returns the session's next epoch. */
  private static int acquireRecords(Cluster cluster, WireConnection connection, Uuid topicId) {
    var sessionEpoch = new AtomicInteger();
    var acquiredIndexes = new HashSet<Integer>();
    cluster.waitUntil(
        "a record of each partition",
        () -> {
          var request =
              new ShareFetchRequestBuilder()
                  .setGroupId(GROUP_ID)
                  .setMemberId("member")
                  .setShareSessionEpoch(sessionEpoch.getAndIncrement())
                  .setMaxWaitMs(500)
                  .setMaxRecords(PARTITION_COUNT)
                  .setTopics(listPartitions(topicId, List.of()))
                  .build();
          connection.send(request, 2).responses().stream()
              .flatMap(topic -> topic.partitions().stream())
              .filter(result -> !result.acquiredRecords().isEmpty())
              .forEach(result -> acquiredIndexes.add(result.partitionIndex()));
          return acquiredIndexes.size() == PARTITION_COUNT;
        });
    return sessionEpoch.get();
  }

  private static List<AcknowledgedTopic> listPartitions(
      Uuid topicId, List<AcknowledgementBatch> batches) {
    return List.of(
        new AcknowledgedTopic(
            topicId,
            IntStream.range(0, PARTITION_COUNT)
                .mapToObj(index -> new AcknowledgedTopic.Partition(index, batches))
                .toList()));
  }
}
