package io.towline.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MarkingTriggerTest {
  @Test
  void marksAtTheSameOccupancyWhileTheLiveDataIsConstant() {
    assertThat(listTriggeringSizesMib(300, 399, 400, 410, 300, 399, 400, 350, 300, 400))
        .containsExactly(400L, 400L, 400L);
  }

  @Test
  void marksLessOftenAsTheLiveDataGrows() {
    assertThat(listTriggeringSizesMib(LongStream.rangeClosed(0, 310).toArray()))
        .containsExactly(32L, 64L, 96L, 128L, 171L, 228L, 304L);
  }

  private static List<Long> listTriggeringSizesMib(long... usedSizesMib) {
    var trigger = new MarkingTrigger();
    return LongStream.of(usedSizesMib)
        .filter(usedMib -> trigger.recordUsage(usedMib << 20))
        .boxed()
        .toList();
  }
}
