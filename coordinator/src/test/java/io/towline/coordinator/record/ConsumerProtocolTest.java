package io.towline.coordinator.record;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ConsumerProtocolTest {
  @Test
  void refusesMoreElementsThanARequestMayHave() {
    assertThat(ConsumerProtocol.readAssignment(encodeAssignment(10_000))).isPresent();
    assertThat(
            ConsumerProtocol.readAssignment(
                encodeAssignment(ConsumerProtocol.MAX_LIST_ELEMENTS + 1)))
        .isEmpty();
  }

  private static byte[] encodeAssignment(int partitionCount) {
    var topic = new ConsumerAssignment.Topic("events", new int[partitionCount]);
    return ConsumerProtocol.writeAssignment(new ConsumerAssignment(List.of(topic), null));
  }
}
