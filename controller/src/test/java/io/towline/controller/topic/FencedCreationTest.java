package io.towline.controller.topic;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.controller.ControllerFixture;
import io.towline.protocol.ErrorCode;
import org.junit.jupiter.api.Test;

class FencedCreationTest {
  private final ControllerFixture controller = new ControllerFixture().startBrokers(1, 2, 3);

  @Test
  void creationGetsAFinalErrorOnlyForTooFewRegisteredBrokers() {
    controller.killBrokers(1, 2, 3);
    // librdkafka reports REQUEST_TIMED_OUT as a success if its operation timeout is 0.
    assertThat(createTopic(3))
        .matches(ErrorCode::isRetriable)
        .isNotEqualTo(ErrorCode.REQUEST_TIMED_OUT);
    assertThat(createTopic(4)).isEqualTo(ErrorCode.INVALID_REPLICATION_FACTOR);

    controller.restartBrokerCleanly(1);
    assertThat(createTopic(3)).isEqualTo(ErrorCode.NONE);
  }

  private ErrorCode createTopic(int replicationFactor) {
    return ErrorCode.forCode(
        controller
            .call(ControllerFixture.buildCreation("a", 1, replicationFactor))
            .topics()
            .getFirst()
            .errorCode());
  }
}
