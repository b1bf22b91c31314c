package io.towline.raft.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class YieldBudgetTest {
  private static final long REPLY_NANOS = 25_000;
  private static final int REPLY_COUNT = 400_000;

  private long nowNanos;
  private int yieldCount;

  @Test
  void yieldsAfterEveryReplyWhileNoThreadWaits() {
    sendReplies(500);

    assertThat(yieldCount).isEqualTo(REPLY_COUNT);
  }

  @Test
  void losesAboutOneTwentiethOfItsTimeOnBusyProcessors() {
    long waitNanos = 20_000_000;

    sendReplies(waitNanos);

    assertThat((double) (yieldCount * waitNanos) / (double) nowNanos).isBetween(0.04, 0.06);
  }

  private void sendReplies(long waitNanos) {
    var budget =
        new YieldBudget(
            () -> nowNanos,
            () -> {
              yieldCount++;
              nowNanos += waitNanos;
            });
    for (int count = 0; count < REPLY_COUNT; count++) {
      nowNanos += REPLY_NANOS;
      budget.yieldIfAllowed();
    }
  }
}
