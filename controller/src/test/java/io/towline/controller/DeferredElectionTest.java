package io.towline.controller;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The condition for which a stopping controller delays its handover. */
class DeferredElectionTest {
  private final ControllerFixture controller = new ControllerFixture().startBrokers(1, 2, 3);

  @Test
  void electionIsDeferredUntilTheCandidatesHeartbeat() {
    deferElectionOfBrokerOne(controller);

    controller.call(controller.beginHeartbeat(1).build());

    assertThat(controller.getPartition("a").leader()).isOne();
    assertThat(controller.core.hasDeferredElections(controller.getImage())).isFalse();
  }

  @Test
  void fencedCandidateIsNotAwaited() {
    deferElectionOfBrokerOne(controller);

    controller.killBrokers(1);

    assertThat(controller.core.hasDeferredElections(controller.getImage())).isFalse();
  }

  /** Takes topic "a" below its minimum ISR before stock broker 1 has applied a failover. */
  static void deferElectionOfBrokerOne(ControllerFixture controller) {
    controller.createTopic("a", 1, 2, 3);
    controller.killBrokers(3);
    controller.startNewEpoch();
    controller.call(controller.beginHeartbeat(1).setCurrentMetadataOffset(0).build());
    controller.killBrokers(2);
    assertThat(controller.core.hasDeferredElections(controller.getImage())).isTrue();
  }
}
