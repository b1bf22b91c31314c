package io.towline.controller.engine;

import static io.towline.controller.ControllerFixture.buildCreation;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.controller.ControllerFixture;
import io.towline.protocol.extension.IncarnationIds;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How many bulk requests are admitted while some Towline brokers apply none of them. */
class TowlineAdmissionTest {
  private static final int BROKER_COUNT = 150;
  private static final int REQUEST_COUNT = 20;

  private final ControllerFixture controller = new ControllerFixture();

  /** A request has 1,000 records. The allowance is 3,000 records. */
  @ParameterizedTest
  @CsvSource({"16, 20", "17, 3", "80, 3"})
  void onlyTheSlowestTenthOfTheBrokersIsIgnored(int slowBrokerCount, int expectedRequestCount) {
    var random = new SplittableRandom(1);
    for (int brokerId = 0; brokerId < BROKER_COUNT; brokerId++) {
      controller.startBroker(
          controller
              .beginRegistration(brokerId)
              .setIncarnationId(IncarnationIds.generate(random))
              .build());
    }
    long previousOffset = controller.getImage().endOffset();
    controller.pause(1);
    controller.call(buildCreation("small", 1, 1));
    controller.pause(300);
    controller.poll();
    for (int brokerId = 0; brokerId < BROKER_COUNT; brokerId++) {
      controller
          .core
          .getEngine()
          .recordAppliedOffset(
              controller.getBroker(brokerId),
              brokerId < slowBrokerCount ? previousOffset : controller.getImage().endOffset());
    }

    assertThat(countAdmittedRequests()).isEqualTo(expectedRequestCount);
  }

  private int countAdmittedRequests() {
    for (int index = 0; index < REQUEST_COUNT; index++) {
      var response = controller.submit(buildCreation("bulk-" + index, 999, 1));
      controller.runUntilIdle();
      if (!response.isDone()) {
        return index;
      }
    }
    return REQUEST_COUNT;
  }
}
