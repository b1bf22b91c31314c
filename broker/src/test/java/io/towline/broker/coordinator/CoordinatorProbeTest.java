package io.towline.broker.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.ScriptedLink;
import io.towline.coordinator.GroupCoordinator;
import io.towline.metadata.MetadataImage;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.data.OffsetForLeaderEpochRequest;
import io.towline.protocol.message.data.OffsetForLeaderEpochResponse;
import io.towline.protocol.message.group.DescribeGroupsRequest;
import io.towline.protocol.message.group.DescribeGroupsResponseBuilder;
import io.towline.protocol.metadata.TopicRecord;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CoordinatorProbeTest {
  private final ScriptedLink link = new ScriptedLink();

  @ParameterizedTest
  @CsvSource({"NONE, true", "NOT_COORDINATOR, false"})
  void confirmsABrokerThatDescribesTheKey(ErrorCode error, boolean isExpected) {
    assertThat(probePartition(error)).isCompletedWithValue(isExpected);
  }

  @ParameterizedTest
  @CsvSource({"NONE, true", "NOT_LEADER_OR_FOLLOWER, false"})
  void confirmsABrokerThatDeniesTheKeyOnlyIfItLeads(ErrorCode error, boolean isExpected) {
    CompletableFuture<Boolean> result = probePartition(ErrorCode.GROUP_AUTHORIZATION_FAILED);
    assertThat(result).isNotDone();

    var partition = new OffsetForLeaderEpochResponse.Partition(error.code(), 0, -1, -1);
    link.answerRequest(
        0,
        OffsetForLeaderEpochRequest.class,
        new OffsetForLeaderEpochResponse(
            0,
            List.of(
                new OffsetForLeaderEpochResponse.Topic(
                    GroupCoordinator.TOPIC, List.of(partition)))));

    assertThat(result).isCompletedWithValue(isExpected);
  }

  private CompletableFuture<Boolean> probePartition(ErrorCode describeError) {
    var builder = MetadataImage.EMPTY.toBuilder();
    builder.replay(new TopicRecord(GroupCoordinator.TOPIC, new Uuid(1, 1)));
    var result =
        CoordinatorProbe.checkPartitions(
            link.connect(InetSocketAddress.createUnresolved("localhost", 9092), "probe"),
            builder.build().getTopic(GroupCoordinator.TOPIC),
            List.of(0),
            1_000);
    var group =
        new DescribeGroupsResponseBuilder.Group().setErrorCode(describeError.code()).build();
    link.answerRequest(
        0,
        DescribeGroupsRequest.class,
        new DescribeGroupsResponseBuilder().setGroups(List.of(group)).build());
    return result;
  }
}
