package io.towline.controller.suspicion;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownLeaseBugsTest {
  // journal/bug-U-1-lease-of-predecessor.md
  @Test
  void successorOutwaitsTheLeaseOfAControllerThatNeverSuspects() {
    boolean hasLease = LeaseDurationTest.hasLeaseWhenReplaced(0, 600);

    assertThatThrownBy(() -> assertThat(hasLease).isFalse()).isInstanceOf(AssertionError.class);
  }
}
