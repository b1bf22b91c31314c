package io.towline.controller.topic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.controller.ControllerFixture;
import io.towline.protocol.ErrorCode;
import org.junit.jupiter.api.Test;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownTopicBugsTest {
  private final ControllerFixture controller = new ControllerFixture().startBrokers(1, 2, 3);

  // journal/bug-R-18-creation-while-all-fenced.md
  @Test
  void creationGetsNoFinalErrorWhileEveryBrokerIsFenced() {
    assertThat(createTopic("a")).isEqualTo(ErrorCode.NONE);
    controller.killBrokers(1, 2, 3);
    ErrorCode error = createTopic("b");

    assertThatThrownBy(() -> assertThat(error == ErrorCode.NONE || error.isRetriable()).isTrue())
        .isInstanceOf(AssertionError.class);
  }

  private ErrorCode createTopic(String name) {
    return ErrorCode.forCode(
        controller
            .call(ControllerFixture.buildCreation(name, 1, 3))
            .topics()
            .getFirst()
            .errorCode());
  }
}
