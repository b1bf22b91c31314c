package io.towline.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.extension.EpochFence;
import org.junit.jupiter.api.Test;

class EnvelopeOrderTest {
  private final EnvelopeOrder order = new EnvelopeOrder();

  @Test
  void refusesAStockBrokersEarlierConnection() {
    assertThat(order.admitEnvelope("101", 10)).isTrue();
    assertThat(order.admitEnvelope("101", 20)).isTrue();

    assertThat(order.admitEnvelope("101", 10)).isFalse();
    assertThat(order.admitEnvelope("101", 20)).isTrue();
    assertThat(order.admitEnvelope("102", 10)).isTrue();
  }

  @Test
  void refusesAConnectionFromBeforeTheTerm() {
    order.handleLeaderChange(true, 5);
    assertThat(order.admitEnvelope("101", 10)).isTrue();
    order.handleLeaderChange(false, 20);
    assertThat(order.admitEnvelope("101", 10)).as("a standby answers NOT_CONTROLLER").isTrue();

    order.handleLeaderChange(true, 30);

    assertThat(order.admitEnvelope("101", 10)).isFalse();
    assertThat(order.admitEnvelope("101", 30)).isTrue();
  }

  @Test
  void admitsEveryConnectionOfATowlineBroker() {
    String clientId = EpochFence.formatClientId(101, 1);
    order.handleLeaderChange(true, 15);

    assertThat(order.admitEnvelope(clientId, 20)).isTrue();
    assertThat(order.admitEnvelope(clientId, 10)).isTrue();
  }

  @Test
  void refusesASupersededConnectionAfterReachingTheSenderLimit() {
    for (int brokerId = 0; brokerId <= EnvelopeOrder.MAX_SENDER_COUNT; brokerId++) {
      assertThat(order.admitEnvelope(Integer.toString(brokerId), 20)).isTrue();
    }

    assertThat(order.admitEnvelope("0", 10)).isFalse();
    assertThat(order.admitEnvelope("0", 30)).isTrue();
  }
}
