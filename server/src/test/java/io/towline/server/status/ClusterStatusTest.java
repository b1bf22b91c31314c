package io.towline.server.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.Uuid;
import io.towline.protocol.message.quorum.DescribeQuorumResponse;
import io.towline.protocol.message.quorum.DescribeQuorumResponseBuilder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterStatusTest {
  @Test
  void requiresARecentFetchFromAMajority() {
    assertThat(hasMajority(60_000)).isTrue();
    assertThat(hasMajority(60_000, 59_500, -1)).isTrue();
    assertThat(hasMajority(60_000, 57_000, -1)).isFalse();
    assertThat(hasMajority(60_000, 59_500, 50_000, 50_000)).isFalse();
  }

  private static boolean hasMajority(long... fetchTimesMs) {
    return ClusterStatus.hasMajority(
        new DescribeQuorumResponseBuilder.Partition()
            .setCurrentVoters(
                IntStream.range(0, fetchTimesMs.length)
                    .mapToObj(id ->
                        new DescribeQuorumResponse.ReplicaState(
                            id, Uuid.ZERO, 0, fetchTimesMs[id], fetchTimesMs[id]))
                    .toList())
            .build());
  }
}
