package io.towline.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.partition.PartitionId;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.share.AcknowledgedTopic;
import io.towline.protocol.message.share.InitializeShareGroupStateRequest;
import io.towline.protocol.message.share.ShareFetchRequestBuilder;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.record.RecordBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ShareDeliveryTest {
  private static final int RECORD_COUNT = 18;
  private static final int PARTITION_COUNT = 20;

  @Test
  void deliversTheRecordsThatAreOnlyInTheRemoteStore() {
    try (var fixture = new TieredFixture(Map.of())) {
      fixture.produceRecords(RECORD_COUNT);
      fixture.waitUntilTiered(16);
      assertThat(fixture.deleteRecords(2)).isEqualTo(ErrorCode.NONE);
      fixture.callController(new CreateTopicsRequest(ShareClients.listTopics(), 0, false));
      initializeState(fixture, fixture.id, 1, 0);

      assertThat(readAllValues(fixture))
          .isEqualTo(LongStream.range(2, RECORD_COUNT).boxed().toList());
    }
  }

  /** T-140: a consumer that has left its group keeps its session, and the partition loaded. */
  @Test
  void loadsAResetStateWithoutANewRecord() {
    try (var fixture = new TieredFixture(Map.of())) {
      fixture.produceRecords(RECORD_COUNT);
      fixture.callController(new CreateTopicsRequest(ShareClients.listTopics(), 0, false));
      initializeState(fixture, fixture.id, 1, RECORD_COUNT);
      assertThat(fetchValues(fixture, "former-member", fixture.id.topicId(), 1)).isEmpty();

      initializeState(fixture, fixture.id, 2, RECORD_COUNT - 1);

      assertThat(readAllValues(fixture)).containsExactly(RECORD_COUNT - 1L);
    }
  }

  /** T-142: each fetch confirmed all partitions, and delivered only the first. */
  @Test
  void deliversAllPartitionsThatHaveRecordsInOneResponse() {
    try (var fixture = new TieredFixture(Map.of())) {
      fixture.callController(new CreateTopicsRequest(ShareClients.listTopics(), 0, false));
      int[] brokerIds = {fixture.getPartition().leader()};
      List<CreateTopicsRequest.Assignment> assignments =
          IntStream.range(0, PARTITION_COUNT)
              .mapToObj(index -> new CreateTopicsRequest.Assignment(index, brokerIds))
              .toList();
      var topic = new CreateTopicsRequest.Topic("wide", -1, (short) -1, assignments, List.of());
      Uuid topicId =
          fixture
              .callController(new CreateTopicsRequest(List.of(topic), 0, false))
              .topics()
              .getFirst()
              .topicId();
      for (int index = 0; index < PARTITION_COUNT; index++) {
        initializeState(fixture, new PartitionId(topicId, index), 1, 0);
      }
      assertThat(fetchValues(fixture, "member", topicId, PARTITION_COUNT)).isEmpty();
      for (int index = 0; index < PARTITION_COUNT; index++) {
        fixture.produceRecord(new PartitionId(topicId, index), index, 0);
      }

      assertThat(fetchValues(fixture, "member", topicId, PARTITION_COUNT)).hasSize(PARTITION_COUNT);
    }
  }

  private static void initializeState(
      TieredFixture fixture, PartitionId id, int stateEpoch, long startOffset) {
    var topic =
        new InitializeShareGroupStateRequest.Topic(
            id.topicId(),
            List.of(
                new InitializeShareGroupStateRequest.Partition(
                    id.index(), stateEpoch, startOffset)));
    var initialization = new InitializeShareGroupStateRequest("group", List.of(topic));
    fixture.waitUntil(() ->
        fixture.cluster.getBrokerNodes().stream()
            .map(node -> fixture.callNode(node, initialization).results().getFirst())
            .anyMatch(result -> result.partitions().getFirst().errorCode() == 0));
  }

  private static List<Long> readAllValues(TieredFixture fixture) {
    var values = new ArrayList<Long>();
    fixture.waitUntil(() -> {
      values.addAll(fetchValues(fixture, "member", fixture.id.topicId(), 1));
      return values.contains(RECORD_COUNT - 1L);
    });
    return values;
  }

  private static List<Long> fetchValues(
      TieredFixture fixture, String memberId, Uuid topicId, int partitionCount) {
    List<AcknowledgedTopic.Partition> partitions =
        IntStream.range(0, partitionCount)
            .mapToObj(index -> new AcknowledgedTopic.Partition(index, List.of()))
            .toList();
    var request =
        new ShareFetchRequestBuilder()
            .setGroupId("group")
            .setMemberId(memberId)
            .setMaxWaitMs(500)
            .setMaxRecords(5 * partitionCount)
            .setTopics(List.of(new AcknowledgedTopic(topicId, partitions)))
            .build();
    var values = new ArrayList<Long>();
    for (var result : fixture.callLeader(request).responses().getFirst().partitions()) {
      RecordBatch.split(result.records().toBuffer())
          .forEach(batch -> values.add(RecordTracker.readValue(batch)));
    }
    return values;
  }
}
