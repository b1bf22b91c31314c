package io.towline.broker.coordinator;

import static io.towline.broker.coordinator.ListingHistory.MAX_SKEW_MS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ListingSourcesTest {
  private static final int CLIENT_HASH = 7;

  private final ListingSources sources = new ListingSources();

  @Test
  void admitsOnlyTheFirstOfTwoForwardingBrokers() {
    for (long nowMs = 0; nowMs < 3 * MAX_SKEW_MS; nowMs += MAX_SKEW_MS / 2) {
      assertThat(sources.admitForwardedRequest(CLIENT_HASH, 1, nowMs)).isTrue();
      assertThat(sources.admitForwardedRequest(CLIENT_HASH, 2, nowMs)).isFalse();
    }

    assertThat(sources.admitForwardedRequest(CLIENT_HASH + 1, 2, 3 * MAX_SKEW_MS)).isTrue();
    assertThat(sources.admitForwardedRequest(CLIENT_HASH, 2, 4 * MAX_SKEW_MS)).isTrue();
  }

  @Test
  void refusesTheRepeatedRequestOnceTheClientHasAskedItself() {
    assertThat(sources.admitForwardedRequest(CLIENT_HASH, 1, 0)).isTrue();

    sources.recordDirectRequest(CLIENT_HASH, 10);

    assertThat(sources.admitForwardedRequest(CLIENT_HASH, 1, MAX_SKEW_MS / 2)).isFalse();
  }

  @Test
  void reportsADirectRequestAfterTheUnfencingUntilTheMaximumDelay() {
    sources.recordDirectRequest(CLIENT_HASH, 10);
    long expirationMs = 10 + ListingSources.MAX_FORWARD_DELAY_MS;

    assertThat(sources.hasRecentDirectRequest(CLIENT_HASH, 0, expirationMs - 1)).isTrue();
    assertThat(sources.hasRecentDirectRequest(CLIENT_HASH, 0, expirationMs)).isFalse();
    assertThat(sources.hasRecentDirectRequest(CLIENT_HASH, /* unfencingTimeMs= */ 11, 12))
        .isFalse();
    assertThat(sources.hasRecentDirectRequest(CLIENT_HASH + 1, 0, 12)).isFalse();
  }

  @Test
  void reportsNoForwardedRequestAsDirect() {
    assertThat(sources.admitForwardedRequest(CLIENT_HASH, 1, 10)).isTrue();

    assertThat(sources.hasRecentDirectRequest(CLIENT_HASH, 0, 11)).isFalse();
  }
}
