package io.towline.systemtests.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.ErrorCode;
import io.towline.testkit.Distribution;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
@NeedsCompiler
class KnownMarkerBugsTest {
  @TempDir Path directory;

  // journal/bugs/transactions/T-015-marker-to-deleted-topic.md
  @Test
  void commitsInTheRecreatedTopicUnderALaggingStockCoordinator() throws Exception {
    try (var topic =
        new RecreatedTopicFixture(directory, Distribution.STOCK_4_4, Distribution.TOWLINE, true)) {
      topic.recreateOnOtherBroker();
      topic.cluster.waitUntil("the record", () -> topic.writeRecord() == ErrorCode.NONE);
      topic.commitTransaction();
      topic.waitForMarkers();

      boolean isOpen = topic.hasOpenTransaction();

      assertThatThrownBy(() -> assertThat(isOpen).isFalse()).isInstanceOf(AssertionError.class);
    }
  }

  // journal/bugs/transactions/T-015-marker-to-deleted-topic.md
  @Test
  void commitsInTheRecreatedTopicUnderACoordinatorThatReachesNoOtherNode() throws Exception {
    try (var topic =
        new RecreatedTopicFixture(directory, Distribution.TOWLINE, Distribution.STOCK_4_4, false)) {
      topic.recreateOnOtherBroker();
      topic.blockPeerQueries();
      topic.cluster.waitUntil("the record", () -> topic.writeRecord() == ErrorCode.NONE);
      topic.commitTransaction();
      topic.waitForMarkers();
      boolean isOpen = topic.hasOpenTransaction();

      assertThatThrownBy(() -> assertThat(isOpen).isFalse()).isInstanceOf(AssertionError.class);
    }
  }
}
