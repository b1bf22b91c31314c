package io.towline.broker.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.AttributeMap;
import io.netty.util.DefaultAttributeMap;
import io.towline.broker.ScriptedLink;
import io.towline.coordinator.GroupCoordinator;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.network.Connection;
import io.towline.network.Futures;
import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.PartitionRecordBuilder;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import io.towline.protocol.metadata.TopicRecord;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TopicNameCheckTest {
  private static final long NO_ANSWER = -1;

  private final NameCheckFixture fixture =
      new NameCheckFixture(MetadataImage.EMPTY.withEndOffset(5));
  private final ScriptedLink link = fixture.link;
  private final TopicNameCheck nameCheck = fixture.nameCheck;

  TopicNameCheckTest() {
    fixture.quorumOffset = 8;
  }

  @Test
  void waitsForPeersBeforeACommitIfTheQuorumRefusesTheQuery() {
    fixture.quorumOffset = NO_ANSWER;

    var admission = nameCheck.waitUntilNoTopicIsReplaced();
    link.advanceTime(0);

    assertThat(admission).isNotDone();
  }

  @Test
  void refusesUntilTheImageHasCaughtUp() {
    assertThat(checkImage(5_000)).isCompletedWithValue(false);

    fixture.setImage(MetadataImage.EMPTY.withEndOffset(fixture.quorumOffset));

    assertThat(checkImage(0)).isCompletedWithValue(true);
  }

  @Test
  void waitsOnlyOnceWithoutAQuorum() {
    fixture.quorumOffset = NO_ANSWER;

    assertThat(checkImage(5_000)).isCompletedWithValue(true);
    assertThat(checkImage(0)).isCompletedWithValue(true);
  }

  @Test
  void remembersALagWhileTheQuorumIsSilent() {
    assertThat(checkImage(5_000)).isCompletedWithValue(false);
    fixture.quorumOffset = NO_ANSWER;

    assertThat(checkImage(5_000)).isCompletedWithValue(false);
    assertThat(checkImage(5_000)).isCompletedWithValue(false);
  }

  @Test
  void asksTheQuorumAgainOnceItHasSentMetadata() {
    fixture.quorumOffset = NO_ANSWER;
    assertThat(checkImage(5_000)).isCompletedWithValue(true);
    fixture.setImage(MetadataImage.EMPTY.withEndOffset(6));
    fixture.quorumOffset = 7;
    link.advanceTime(5_000);

    assertThat(checkImage(5_000)).isCompletedWithValue(false);
  }

  @Test
  void detectsTheReturnOfAQuorumThatSendsNoMetadata() {
    fixture.quorumOffset = NO_ANSWER;
    assertThat(checkImage(5_000)).isCompletedWithValue(true);
    fixture.quorumOffset = 7;
    link.advanceTime(5_000);

    assertThat(checkImage(5_000)).isCompletedWithValue(false);
  }

  @Test
  void admitsACommitAtOnceOnlyIfTheLagIsShorterThanARecreation() {
    fixture.quorumOffset = 7;
    var admission = nameCheck.waitUntilNoTopicIsReplaced();
    link.advanceTime(0);
    assertThat(admission).isCompletedWithValue(true);

    fixture.quorumOffset = 8;
    admission = nameCheck.waitUntilNoTopicIsReplaced();
    link.advanceTime(5_000);
    assertThat(admission).isCompletedWithValue(false);
  }

  @Test
  void servesDuringAnOutageThatBeganWithALagOfOneRecord() {
    fixture.quorumOffset = 6;
    assertThat(checkImage(5_000)).isCompletedWithValue(false);
    fixture.quorumOffset = NO_ANSWER;

    assertThat(checkImage(5_000)).isCompletedWithValue(true);
    assertThat(checkImage(0)).isCompletedWithValue(true);
  }

  @Test
  void limitsTheQueryRateOfALargeClusterAndAdmitsInOrder() {
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    var topicId = new Uuid(1, 1);
    builder.replay(new TopicRecord(GroupCoordinator.TOPIC, topicId));
    for (int id = 0; id < 300; id++) {
      builder.replay(new RegisterBrokerRecordBuilder().setBrokerId(id).build());
    }
    for (int index = 0; index < 50; index++) {
      int[] replicas = {index};
      builder.replay(
          new PartitionRecordBuilder()
              .setTopicId(topicId)
              .setPartitionId(index)
              .setReplicas(replicas)
              .setIsr(replicas)
              .setLeader(index)
              .build());
    }
    fixture.setImage(builder.build().withEndOffset(fixture.quorumOffset));
    var admittedIndexes = new ArrayList<Integer>();

    for (int index = 0; index < 1_000; index++) {
      int commitIndex = index;
      Futures.handleResult(
          nameCheck.waitUntilNoTopicIsReplaced(), (_, _) -> admittedIndexes.add(commitIndex));
      link.advanceTime(1);
    }

    assertThat(admittedIndexes).hasSize(1_000).isSorted();
    assertThat(fixture.queryCount).isEqualTo(21);
  }

  @Test
  void sharesASuccessfulCheckOnlyWithTheRequestsThatHadArrived() {
    var attributes = new DefaultAttributeMap();
    assertThat(checkRequest(attributes, 0, 3)).isFalse();
    assertThat(checkRequest(attributes, 1, 2)).isFalse();
    fixture.setImage(MetadataImage.EMPTY.withEndOffset(fixture.quorumOffset));
    assertThat(checkRequest(attributes, 2, 2)).isTrue();
    fixture.quorumOffset = 11;
    fixture.queryCount = 0;

    assertThat(checkRequest(attributes, 3, 5)).isTrue();
    assertThat(checkRequest(attributes, 4, 4)).isTrue();
    assertThat(fixture.queryCount).isZero();
    assertThat(checkRequest(attributes, 5, 3)).isFalse();
  }

  private boolean checkRequest(AttributeMap attributes, long index, int waitingCount) {
    Map<String, Object> results =
        Map.of(
            "attributes",
            attributes,
            "getRequestIndex",
            index,
            "getWaitingRequestCount",
            waitingCount);
    var connection =
        (Connection)
            Proxy.newProxyInstance(
                Connection.class.getClassLoader(),
                new Class<?>[] {Connection.class},
                (_, method, _) -> results.get(method.getName()));
    CompletableFuture<Boolean> admission = nameCheck.waitUntilNoTopicIsReplaced(connection);
    link.advanceTime(5_000);
    return admission.resultNow();
  }

  private CompletableFuture<Boolean> checkImage(long durationMs) {
    CompletableFuture<Boolean> isCurrent = nameCheck.waitUntilCurrent();
    link.advanceTime(durationMs);
    return isCurrent;
  }
}
