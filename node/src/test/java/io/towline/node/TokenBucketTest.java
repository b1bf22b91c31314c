package io.towline.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TokenBucketTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  private final TokenBucket bucket = new TokenBucket(100, 2, 0);

  @Test
  void delaysUntilAnOverdraftIsRefilled() {
    bucket.takeTokens(200, 0);
    assertThat(bucket.getDelayMs(0)).isZero();
    bucket.takeTokens(150, 0);
    assertThat(bucket.getDelayMs(0)).isEqualTo(1_500);
    assertThat(bucket.getDelayMs(SECOND_NANOS)).isEqualTo(500);
    assertThat(bucket.isFull(3 * SECOND_NANOS)).isFalse();
    assertThat(bucket.isFull(4 * SECOND_NANOS)).isTrue();
  }

  @Test
  void holdsNoMoreThanItsBurstAfterAnIdlePeriod() {
    bucket.takeTokens(300, 60 * SECOND_NANOS);
    assertThat(bucket.getDelayMs(60 * SECOND_NANOS)).isEqualTo(1_000);
  }

  @Test
  void chargesNoEarlierUseAtALowerRate() {
    bucket.takeTokens(100, 0);
    bucket.setRate(1, 0);
    bucket.takeTokens(3, 0);
    assertThat(bucket.getDelayMs(0)).isEqualTo(1_000);
  }

  @Test
  void endsADelayAtAHigherRate() {
    bucket.takeTokens(300, 0);
    bucket.setRate(150, 0);
    assertThat(bucket.getDelayMs(0)).isZero();
  }

  @Test
  void limitsAgainAfterAnUnlimitedRate() {
    bucket.setRate(Double.MAX_VALUE, 0);
    bucket.setRate(Double.MAX_VALUE, 0);
    bucket.setRate(100, 0);
    bucket.takeTokens(300, 0);
    assertThat(bucket.getDelayMs(0)).isEqualTo(1_000);
  }
}
