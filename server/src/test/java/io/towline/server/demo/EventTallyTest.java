package io.towline.server.demo;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EventTallyTest {
  @ParameterizedTest
  @CsvSource({
    "a b c, 0, 0",
    "a c, 1, 0",
    "a b, 1, 0",
    "a b b c, 0, 1",
    "b a c, 0, 1",
    "a b c x, 0, 1"
  })
  void countsLostAndUnexpectedEvents(String read, int lostCount, int unexpectedCount) {
    EventTally tally = EventTally.compareEvents(List.of("a", "b", "c"), List.of(read.split(" ")));
    assertThat(tally).isEqualTo(new EventTally(3, 3 - lostCount, lostCount, unexpectedCount));
    assertThat(tally.isSuccess()).isEqualTo(read.equals("a b c"));
  }
}
