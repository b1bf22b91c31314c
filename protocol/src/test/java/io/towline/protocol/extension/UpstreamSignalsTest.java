package io.towline.protocol.extension;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.extension.RelayClientId.Hop;
import io.towline.protocol.extension.RelayClientId.Lane;
import io.towline.protocol.message.cluster.BrokerHeartbeatResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class UpstreamSignalsTest {
  @ParameterizedTest
  @EnumSource
  void roundTripsAClientIdThatIsAlsoAnEpochFence(Lane lane) {
    var id = new RelayClientId(7, Hop.RELAY, lane);

    assertThat(RelayClientId.decode(id.encode(3), Hop.RELAY)).isEqualTo(id);
    assertThat(RelayClientId.decode(id.encode(3), Hop.CHILD)).isNull();
    assertThat(EpochFence.parseEpoch(id.encode(3))).isEqualTo(7);
  }

  @Test
  void readsAMassFailoverNoticeBesideALeaseAndAPhase() {
    var lease =
        LeaseGrant.create(600, true, true)
            .encode(new BrokerHeartbeatResponse(0, (short) 0, true, false, false));
    for (boolean isInProgress : new boolean[] {false, true}) {
      var notice = new MassFailoverNotice(lease, isInProgress);
      var relayed = new HeartbeatPhase(notice.encode(), 77).encode();

      assertThat(MassFailoverNotice.decode(HeartbeatPhase.decode(relayed).response()))
          .isEqualTo(notice);
    }
  }

  @Test
  void takesNoOtherClientIdForARelay() {
    assertThat(RelayClientId.isRelayed(null)).isFalse();
    assertThat(RelayClientId.isRelayed("3/RELAY-URGENT")).isFalse();
    assertThat(RelayClientId.isRelayed(EpochFence.formatClientId(3, 7))).isFalse();
  }

  @Test
  void roundTripsAPhaseWithoutChangingTheLease() {
    var response = new BrokerHeartbeatResponse(119, (short) 0, true, false, false);
    var phase = new HeartbeatPhase(response, 37);

    assertThat(HeartbeatPhase.decode(phase.encode())).isEqualTo(phase);
    assertThat(HeartbeatPhase.decode(response)).isEqualTo(new HeartbeatPhase(response, 0));
  }
}
