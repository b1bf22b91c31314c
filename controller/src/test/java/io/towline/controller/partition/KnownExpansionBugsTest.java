package io.towline.controller.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.controller.ControllerFixture;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.cluster.AlterPartitionRequest;
import org.junit.jupiter.api.Test;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownExpansionBugsTest {
  //
  @Test
  void refusesADelayedExpansionWhoseRetryAnotherControllerHasRefused() {
    ControllerFixture controller = new ControllerFixture().startBrokers(1, 2, 3);
    controller.createTopic("a", 1, 2, 3);
    controller.alterIsr(controller.buildIsrChange("a", 1, 2));
    AlterPartitionRequest delayed = controller.buildIsrChange("a", 1, 2, 3);
    controller.call(controller.beginHeartbeat(3).setWantFence(true).build());
    // Another controller leads meanwhile and refuses the retry, which leaves no record.
    controller.startNewEpoch();
    controller.call(controller.beginHeartbeat(3).build());

    ErrorCode error = controller.alterIsr(delayed);

    assertThatThrownBy(() -> assertThat(error).isNotEqualTo(ErrorCode.NONE))
        .isInstanceOf(AssertionError.class);
  }
}
