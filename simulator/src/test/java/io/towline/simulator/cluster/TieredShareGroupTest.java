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

class TieredShareGroupTest {
  private static final int RECORD_COUNT = 18;

  @Test
  void deliversTheRecordsThatAreOnlyInTheRemoteStore() {
    try (var fixture = new TieredFixture(Map.of())) {
      fixture.produceRecords(RECORD_COUNT);
      fixture.waitUntilTiered(16);
      assertThat(fixture.deleteRecords(2)).isEqualTo(ErrorCode.NONE);
      fixture.callController(new CreateTopicsRequest(ShareClients.listTopics(), 0, false));
      var topic =
          new InitializeShareGroupStateRequest.Topic(
              fixture.id.topicId(),
              List.of(new InitializeShareGroupStateRequest.Partition(0, 1, 0)));
      var initialization = new InitializeShareGroupStateRequest("group", List.of(topic));
      fixture.waitUntil(() ->
          fixture.cluster.getBrokerNodes().stream()
              .anyMatch(node ->
                  fixture
                          .callNode(node, initialization)
                          .results()
                          .getFirst()
                          .partitions()
                          .getFirst()
                          .errorCode()
                      == 0));

      var request =
          new ShareFetchRequestBuilder()
              .setGroupId("group")
              .setMemberId("member")
              .setMaxWaitMs(500)
              .setMaxRecords(5)
              .setTopics(
                  List.of(
                      new AcknowledgedTopic(
                          fixture.id.topicId(),
                          List.of(new AcknowledgedTopic.Partition(0, List.of())))))
              .build();
      var values = new ArrayList<Long>();
      fixture.waitUntil(() -> {
        Records records =
            fixture.callLeader(request).responses().getFirst().partitions().getFirst().records();
        RecordBatch.split(records.toBuffer())
            .forEach(batch -> values.add(RecordTracker.readValue(batch)));
        return values.contains(RECORD_COUNT - 1L);
      });

      assertThat(values).isEqualTo(LongStream.range(2, RECORD_COUNT).boxed().toList());
    }
  }
}
