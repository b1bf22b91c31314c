package io.towline.controller.topic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.towline.config.Config;
import io.towline.controller.ControllerFixture;
import io.towline.controller.cluster.BrokerSessions;
import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Instants;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.protocol.Uuid;
import java.lang.management.ManagementFactory;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownStepCostBugsTest {
  private final ControllerFixture controller = new ControllerFixture().startBrokers(1, 2, 3);

  // journal/bugs/quorum/Q-640-tombstone-cleanup-stops-failover.md
  @Test
  void workOfACleanupStepIsIndependentOfTheTombstoneCount() {
    // The first step also initializes classes.
    assertThat(measureCleanupAllocationBytes(1_000)).isPositive();
    long smallBytes = measureCleanupAllocationBytes(1_000);
    long largeBytes = measureCleanupAllocationBytes(50_000);

    assertThatThrownBy(() -> assertThat(largeBytes).isLessThan(3 * smallBytes))
        .isInstanceOf(AssertionError.class);
  }

  // journal/bugs/quorum/Q-640-tombstone-cleanup-stops-failover.md
  @Test
  void fencesASilentBrokerBetweenLongSteps() {
    for (int step = 0; step < 40; step++) {
      controller.pause(800);
      assertThat(controller.call(controller.beginHeartbeat(2).build()).isFenced()).isFalse();
      assertThat(controller.call(controller.beginHeartbeat(3).build()).isFenced()).isFalse();
    }
    boolean isFencedAfter32Seconds = controller.getBroker(1).isFenced();
    controller.runFor(10_000, 2, 3);
    assertThat(controller.getBroker(1).isFenced()).isTrue();

    assertThatThrownBy(() -> assertThat(isFencedAfter32Seconds).isTrue())
        .isInstanceOf(AssertionError.class);
  }

  /** Counts the work of one cleanup step as the bytes that it allocates. */
  private static long measureCleanupAllocationBytes(int tombstoneCount) {
    MetadataImageBuilder builder = new ControllerFixture().getImage().toBuilder();
    for (int index = 0; index < tombstoneCount; index++) {
      builder.replay(
          new TopicTombstone("topic-" + index, new Uuid(1, index) + ":1").createRecord());
    }
    MetadataImage image = builder.build();
    assertThat(TopicTombstone.streamAll(image).count()).isEqualTo(tombstoneCount);
    var barrier = new NameReuseBarrier(new BrokerSessions(new Config("test.properties", Map.of())));
    barrier.activate();
    var changes = new ChangeSet(image, image, new Instants(0, 0), new SplittableRandom(1));
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    var _ = barrier.createCleanupTask().step().test(changes);
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }
}
