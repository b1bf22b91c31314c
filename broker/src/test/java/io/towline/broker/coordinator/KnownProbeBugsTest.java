package io.towline.broker.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.broker.ScriptedLink;
import io.towline.coordinator.GroupCoordinator;
import io.towline.metadata.MetadataImage;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.group.DescribeGroupsResponse;
import io.towline.protocol.message.group.DescribeGroupsResponseBuilder;
import io.towline.protocol.metadata.TopicRecord;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownProbeBugsTest {
  // journal/bug-T-7-deposed-coordinator-heartbeat.md and journal/bug-T-22-inexact-listings.md
  @Test
  void denialConfirmsNoCoordinator() {
    assertThat(isConfirmedBy(ErrorCode.NOT_COORDINATOR)).isFalse();
    // A broker authorizes the request before it checks whether it coordinates the key.
    boolean isConfirmed = isConfirmedBy(ErrorCode.GROUP_AUTHORIZATION_FAILED);

    assertThatThrownBy(() -> assertThat(isConfirmed).isFalse()).isInstanceOf(AssertionError.class);
  }

  private static boolean isConfirmedBy(ErrorCode error) {
    var builder = MetadataImage.EMPTY.toBuilder();
    builder.replay(new TopicRecord(GroupCoordinator.TOPIC, new Uuid(1, 1)));
    var link = new ScriptedLink();
    var result =
        CoordinatorProbe.checkPartitions(
            link.connect(InetSocketAddress.createUnresolved("localhost", 9092), "probe"),
            builder.build().getTopic(GroupCoordinator.TOPIC),
            List.of(0),
            1_000);
    DescribeGroupsResponse response =
        new DescribeGroupsResponseBuilder()
            .setGroups(
                List.of(
                    new DescribeGroupsResponseBuilder.Group().setErrorCode(error.code()).build()))
            .build();
    link.takeRequests(0).getFirst().response().complete(response);
    return result.resultNow();
  }
}
