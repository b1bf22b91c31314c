package io.towline.systemtests.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.ErrorCode;
import io.towline.testkit.Distribution;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Re-creates a topic on a stock broker while its coordinators' broker reaches no controller. */
@NeedsCompiler
class LaggingCoordinatorTest {
  private static final Duration MIN_QUERY_TIMEOUT = Duration.ofMillis(900);

  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource(names = {"TOWLINE", "STOCK_4_4"})
  void refusesTheRecreationUnderATowlineController(Distribution coordinatorDistribution)
      throws Exception {
    try (var topic =
        new RecreatedTopicFixture(
            directory,
            Distribution.TOWLINE,
            coordinatorDistribution,
            Distribution.STOCK_4_4,
            false,
            false)) {
      topic.deleteDuringLag();
      assertThat(topic.createOnOtherBroker(3_000)).isEqualTo(ErrorCode.REQUEST_TIMED_OUT);

      topic.reconnectCoordinator();
      topic.cluster.waitUntil(
          "the creation", () -> topic.createOnOtherBroker(3_000) == ErrorCode.NONE);
      topic.cluster.waitUntil("the record", () -> topic.writeRecord() == ErrorCode.NONE);
      topic.commitTransaction();
      topic.waitForMarkers();

      assertThat(topic.hasOpenTransaction()).isFalse();
    }
  }

  @Test
  void acknowledgesNothingForTheDeletedTopic() throws Exception {
    try (var topic =
        new RecreatedTopicFixture(directory, Distribution.TOWLINE, Distribution.STOCK_4_4, true)) {
      topic.recreateOnOtherBroker();

      assertThat(topic.writeUntilDecided()).isEqualTo(ErrorCode.NOT_ENOUGH_REPLICAS);
      long startNanos = System.nanoTime();
      if (!topic.commitOffset(15).isRetriable()) {
        // KnownMetadataLagBugsTest: a busy machine delayed the peer's response beyond its timeout.
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
            .isGreaterThan(MIN_QUERY_TIMEOUT);
        topic.cluster.waitUntil("a refused commit", () -> topic.commitOffset(15).isRetriable());
      }
      assertThat(topic.commitOffset(15).isRetriable()).isTrue();

      topic.reconnectCoordinator();
      topic.cluster.waitUntil("the record", () -> topic.writeRecord() == ErrorCode.NONE);
      topic.cluster.waitUntil("the commit", () -> topic.commitOffset(15) == ErrorCode.NONE);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsInTheRecreatedTopicOfAStockLeaderWithoutVerification(boolean isLeaderLate)
      throws Exception {
    try (var topic =
        new RecreatedTopicFixture(
            directory,
            Distribution.STOCK_4_4,
            Distribution.TOWLINE,
            Distribution.STOCK_4_4,
            false,
            isLeaderLate)) {
      topic.recreateOnOtherBroker();
      topic.cluster.waitUntil("the record", () -> topic.writeRecord() == ErrorCode.NONE);
      // A busy machine can delay a peer's response beyond its timeout (KnownMetadataLagBugsTest).
      topic.cluster.waitUntil("a refused commit", () -> topic.commitOffset(15).isRetriable());

      topic.commitTransaction();
      // This refusal takes 1 s, in which a marker would reach the deleted topic.
      assertThat(topic.commitOffset(15).isRetriable()).isTrue();
      topic.reconnectCoordinator();
      topic.waitForMarkers();

      assertThat(topic.hasOpenTransaction()).isFalse();
    }
  }
}
