package io.towline.controller.engine;

import static io.towline.controller.ControllerFixture.buildCreation;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.controller.ControllerFixture;
import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Priority;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.cluster.AllocateProducerIdsRequest;
import io.towline.protocol.metadata.TopicRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The order of small and bulk operations while the controller thread is the limit. */
class BulkPriorityTest {
  private final ControllerFixture controller = new ControllerFixture().startBrokers(1, 2, 3);

  private void submitBulkRequests(int requestCount) {
    for (int index = 0; index < requestCount; index++) {
      var _ = controller.submit(buildCreation("bulk-" + index, 100, 1));
    }
  }

  private List<String> takeCreatedTopicNames() {
    return controller.takeRecords().stream()
        .filter(TopicRecord.class::isInstance)
        .map(record -> ((TopicRecord) record).name())
        .toList();
  }

  @Test
  void smallChangeBehindOneRequestOfEachBrokerWaitsForOneBulkRequestAtMost() {
    controller.pause(100);
    submitBulkRequests(4);
    for (int index = 0; index < 1_000; index++) {
      var _ = controller.submit(new AllocateProducerIdsRequest(1, controller.getBroker(1).epoch()));
    }
    controller.call(buildCreation("small", 1, 1));
    assertThat(takeCreatedTopicNames())
        .containsExactly("bulk-0", "small", "bulk-1", "bulk-2", "bulk-3");
  }

  @Test
  void bulkRequestsProceedWhileSmallChangesTakeTheWholeThread() {
    submitBulkRequests(2);
    controller
        .core
        .getEngine()
        .submit(Task.ofSingleStep("load", Priority.NORMAL, changes -> runSteps(changes, 1_000)));
    controller.runUntilIdle();
    assertThat(takeCreatedTopicNames()).containsExactly("bulk-0", "bulk-1", "end-of-load");
  }

  /** Each step takes a millisecond. */
  private void runSteps(ChangeSet changes, int stepCount) {
    controller.pause(1);
    if (stepCount > 1) {
      changes.continueWith(next -> runSteps(next, stepCount - 1));
    } else {
      changes.append(new TopicRecord("end-of-load", new Uuid(5, 5)));
    }
  }
}
