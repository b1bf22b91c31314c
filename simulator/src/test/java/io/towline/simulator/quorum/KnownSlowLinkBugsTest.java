package io.towline.simulator.quorum;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.message.fetch.FetchResponse;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownSlowLinkBugsTest {
  private static final int BROKER_ID = 4;

  // journal/bugs/quorum/Q-644-slow-link-never-catches-up.md
  @Test
  void brokerCatchesUpOverALinkOf3Megabits() {
    assertThat(catchesUpIn60Seconds(8)).isTrue();
    boolean hasCaughtUp = catchesUpIn60Seconds(3);

    assertThatThrownBy(() -> assertThat(hasCaughtUp).isTrue()).isInstanceOf(AssertionError.class);
  }

  private static boolean catchesUpIn60Seconds(int megabitsPerSecond) {
    var quorum =
        new ScriptedQuorum(
            ClusterSpec.create(3)
                .withObservers(List.of(Implementation.TOWLINE))
                .withFetchMaxBytes(1 << 20));
    quorum.waitForConvergence();
    QuorumNode broker = quorum.cluster.getNode(BROKER_ID);
    broker.kill();
    // The backlog has about 1.6 MB.
    for (int count = 0; count < 100; count++) {
      DigestStateMachine.get(quorum.getLeader().getHost()).appendBatch(1_000);
    }
    quorum.runFor(5_000);
    long commitOffset = quorum.getCommitOffset();
    assertThat(commitOffset).isGreaterThan(100_000);

    quorum.network.setExtraDelayUs(message ->
        message.destinationId() == BROKER_ID && message.body() instanceof FetchResponse response
            ? countRecordBytes(response) * Byte.SIZE / megabitsPerSecond
            : 0);
    broker.start();
    quorum.runFor(60_000);
    return broker.getView().log().end().endOffset() >= commitOffset;
  }

  private static long countRecordBytes(FetchResponse response) {
    return response.responses().stream()
        .flatMap(topic -> topic.partitions().stream())
        .map(FetchResponse.Partition::records)
        .filter(Objects::nonNull)
        .mapToLong(records -> records.sizeBytes())
        .sum();
  }
}
