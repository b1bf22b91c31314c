package io.towline.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownClockBugsTest {
  // journal/bugs/transactions/T-043-wrong-clock-expires-state.md
  @Test
  void expiresNoOffsetByTheFastClockOfANodeThatIsAlsoTheActiveController() {
    var harness = new CoordinatorHarness();
    assertThat(harness.commit("", -1, 0, 7)).isCompleted();
    harness.clockErrorMs = TimeUnit.DAYS.toMillis(8);
    harness.controllerClockErrorMs = harness.clockErrorMs;
    harness.failOver();
    harness.advance(TimeUnit.MINUTES.toMillis(30));
    long offset = harness.fetchOffset().resultNow();

    assertThatThrownBy(() -> assertThat(offset).isEqualTo(7)).isInstanceOf(AssertionError.class);
  }
}
