package io.towline.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.message.share.AcknowledgedTopic;
import io.towline.protocol.message.share.InitializeShareGroupStateRequest;
import io.towline.protocol.message.share.ShareFetchRequestBuilder;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.record.RecordBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ShareDeliveryTest {
  private static final int RECORD_COUNT = 18;

  @Test
  void deliversTheRecordsThatAreOnlyInTheRemoteStore() {
    try (var fixture = new TieredFixture(Map.of())) {
      fixture.produceRecords(RECORD_COUNT);
      fixture.waitUntilTiered(16);
      assertThat(fixture.deleteRecords(2)).isEqualTo(ErrorCode.NONE);
      fixture.callController(new CreateTopicsRequest(ShareClients.listTopics(), 0, false));
      initializeState(fixture, 1, 0);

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
      initializeState(fixture, 1, RECORD_COUNT);
      assertThat(fetchValues(fixture, "former-member")).isEmpty();

      initializeState(fixture, 2, RECORD_COUNT - 1);

      assertThat(readAllValues(fixture)).containsExactly(RECORD_COUNT - 1L);
    }
  }

  private static void initializeState(TieredFixture fixture, int stateEpoch, long startOffset) {
    var topic =
        new InitializeShareGroupStateRequest.Topic(
            fixture.id.topicId(),
            List.of(new InitializeShareGroupStateRequest.Partition(0, stateEpoch, startOffset)));
    var initialization = new InitializeShareGroupStateRequest("group", List.of(topic));
    fixture.waitUntil(() ->
        fixture.cluster.getBrokerNodes().stream()
            .map(node -> fixture.callNode(node, initialization).results().getFirst())
            .anyMatch(result -> result.partitions().getFirst().errorCode() == 0));
  }

  private static List<Long> readAllValues(TieredFixture fixture) {
    var values = new ArrayList<Long>();
    fixture.waitUntil(() -> {
      values.addAll(fetchValues(fixture, "member"));
      return values.contains(RECORD_COUNT - 1L);
    });
    return values;
  }

  private static List<Long> fetchValues(TieredFixture fixture, String memberId) {
    var request =
        new ShareFetchRequestBuilder()
            .setGroupId("group")
            .setMemberId(memberId)
            .setMaxWaitMs(500)
            .setMaxRecords(5)
            .setTopics(
                List.of(
                    new AcknowledgedTopic(
                        fixture.id.topicId(),
                        List.of(new AcknowledgedTopic.Partition(0, List.of())))))
            .build();
    Records records =
        fixture.callLeader(request).responses().getFirst().partitions().getFirst().records();
    var values = new ArrayList<Long>();
    RecordBatch.split(records.toBuffer())
        .forEach(batch -> values.add(RecordTracker.readValue(batch)));
    return values;
  }
}
