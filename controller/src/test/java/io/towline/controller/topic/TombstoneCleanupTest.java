package io.towline.controller.topic;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.towline.config.Config;
import io.towline.controller.ControllerFixture;
import io.towline.controller.cluster.BrokerSessions;
import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Instants;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.message.topic.DeleteTopicsRequest;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TombstoneCleanupTest {
  private final ControllerFixture controller = new ControllerFixture().startBrokers(1, 2, 3);

  @Test
  void workOfACleanupStepIsIndependentOfTheTombstoneCount() {
    // The first step also initializes classes.
    assertThat(measureCleanupAllocationBytes(1_000)).isPositive();
    long smallBytes = measureCleanupAllocationBytes(1_000);
    long largeBytes = measureCleanupAllocationBytes(50_000);

    assertThat(largeBytes).isLessThan(3 * smallBytes);
  }

  @Test
  void passesOverBlockedTombstonesAndRemovesThemLater() {
    List<String> names = IntStream.range(0, 3_000).mapToObj(index -> "topic-" + index).toList();
    controller.call(
        new CreateTopicsRequest(
            names.stream()
                .flatMap(name -> ControllerFixture.buildCreation(name, 1, 1).topics().stream())
                .toList(),
            0,
            false));
    controller.runFor(1_000, 1, 2, 3);
    controller.pause(100);
    controller.call(new DeleteTopicsRequest(List.of(), names, 0));
    // Broker 1 has the only replica of a third of the topics, and never applies the deletion.
    controller.runFor(30_000, 2, 3);
    assertThat(TopicTombstone.streamNames(controller.getImage()).count()).isBetween(800L, 1_200L);

    controller.runFor(3_000, 1, 2, 3);
    assertThat(TopicTombstone.streamNames(controller.getImage())).isEmpty();
  }

  /** Counts the work of one cleanup step as the bytes that it allocates. */
  private static long measureCleanupAllocationBytes(int tombstoneCount) {
    MetadataImageBuilder builder = new ControllerFixture().startBrokers(1).getImage().toBuilder();
    for (int index = 0; index < tombstoneCount; index++) {
      builder.replay(
          new TopicTombstone("topic-" + index, new Uuid(1, index) + ":1").createRecord());
    }
    // The tombstones have not committed, so none is removed. A removal copies one shard.
    MetadataImage image = builder.build();
    assertThat(TopicTombstone.streamNames(image).count()).isEqualTo(tombstoneCount);
    var sessions = new BrokerSessions(new Config("test.properties", Map.of()));
    sessions.activate(image, 0);
    var barrier = new NameReuseBarrier(sessions);
    barrier.activate();
    var changes =
        new ChangeSet(image, MetadataImage.EMPTY, new Instants(0, 0), new SplittableRandom(1));
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    assertThat(barrier.createCleanupTask().step().test(changes)).isFalse();
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }
}
