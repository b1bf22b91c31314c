package io.towline.controller.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.controller.ControllerFixture;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.extension.RelayClientId;
import io.towline.protocol.extension.SuspicionExemption;
import io.towline.protocol.message.cluster.BrokerHeartbeatRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RelayedHeartbeatTest {
  private final ControllerFixture controller = new ControllerFixture().startBrokers(1, 2);

  @Test
  void keepsTheSession() {
    for (int step = 0; step < 20; step++) {
      controller.runFor(1_000, 2);
      assertThat(relayHeartbeat(controller.beginHeartbeat(1).build())).isEqualTo(ErrorCode.NONE);
    }

    assertThat(controller.getBroker(1).isActive()).isTrue();
  }

  @Test
  void neitherUnfencesABrokerThatHasExitedNorDelaysItsRegistration() {
    BrokerHeartbeatRequest delayed = controller.beginHeartbeat(1).build();
    controller.killBrokers(1);

    assertThat(relayHeartbeat(delayed)).isEqualTo(ErrorCode.NOT_CONTROLLER);
    assertThat(controller.getBroker(1).isFenced()).isTrue();
    assertThat(controller.call(controller.beginRegistration(1).build()).errorCode()).isZero();
  }

  @Test
  void changesNoState() {
    controller.takeRecords();
    List<BrokerHeartbeatRequest> requests =
        List.of(
            controller.beginHeartbeat(1).setWantFence(true).build(),
            controller.beginHeartbeat(1).setWantShutDown(true).build(),
            controller.beginHeartbeat(1).setBrokerEpoch(0).build(),
            controller
                .beginHeartbeat(1)
                .setOfflineLogDirs(SuspicionExemption.SENDER.appendTo(List.of()))
                .build(),
            controller
                .beginHeartbeat(1)
                .setCordonedLogDirs(List.of(ControllerFixture.getDirectoryId(1, 0)))
                .build());

    assertThat(requests).extracting(this::relayHeartbeat).containsOnly(ErrorCode.NOT_CONTROLLER);
    assertThat(controller.takeBatches()).isEmpty();
  }

  @Test
  void isRefusedAfterALaterHeartbeat() {
    BrokerHeartbeatRequest delayed = controller.beginHeartbeat(1).build();
    controller.runFor(1_000, 1, 2);

    assertThat(relayHeartbeat(delayed)).isEqualTo(ErrorCode.NOT_CONTROLLER);
  }

  @Test
  void needsADirectHeartbeatInEachTerm() {
    controller.startNewEpoch();
    BrokerHeartbeatRequest heartbeat = controller.beginHeartbeat(1).build();

    assertThat(relayHeartbeat(heartbeat)).isEqualTo(ErrorCode.NOT_CONTROLLER);
    controller.call(heartbeat);
    assertThat(relayHeartbeat(heartbeat)).isEqualTo(ErrorCode.NONE);
  }

  private ErrorCode relayHeartbeat(BrokerHeartbeatRequest request) {
    controller.setClientId(
        new RelayClientId(1, RelayClientId.Hop.RELAY, RelayClientId.Lane.HEARTBEATS).encode(2));
    short errorCode = controller.call(request).errorCode();
    controller.setClientId("test");
    return ErrorCode.forCode(errorCode);
  }
}
