package io.towline.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.extension.BrokerCondition;
import io.towline.protocol.extension.ClientIds;
import io.towline.protocol.extension.EpochFence;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.extension.LeaseGrant;
import io.towline.protocol.extension.ListingSelectors;
import io.towline.protocol.extension.PeerFeature;
import io.towline.protocol.extension.PeerVersion;
import io.towline.protocol.extension.SuspicionExemption;
import io.towline.protocol.message.cluster.BrokerHeartbeatResponse;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Pins the encodings that release 0.3.0 also uses, and decodes them again. */
class ExtensionTest {
  @ParameterizedTest
  @CsvSource({"true, false, 120, 600", "true, true, 119, 595", "false, false, 120, 0"})
  void encodesALease(boolean isGranted, boolean isExempt, int throttleTimeMs, long durationMs) {
    LeaseGrant grant = LeaseGrant.create(600, isGranted, isExempt);

    var response = grant.encode(new BrokerHeartbeatResponse(0, (short) 0, true, false, false));

    assertThat(response.throttleTimeMs()).isEqualTo(throttleTimeMs);
    assertThat(LeaseGrant.decode(response)).isEqualTo(grant);
    assertThat(grant.getDurationMs()).isEqualTo(durationMs);
  }

  @Test
  void grantsNoLeaseToAFencedBroker() {
    var fenced = new BrokerHeartbeatResponse(0, (short) 0, true, true, false);

    var response = LeaseGrant.create(600, true, false).encode(fenced);

    assertThat(response.isCaughtUp()).isTrue();
    assertThat(LeaseGrant.decode(response).getDurationMs()).isZero();
  }

  @Test
  void encodesListingSelectors() {
    var selectors = new ListingSelectors(List.of(3, 49), 17, true);

    assertThat(selectors.encode())
        .containsExactly(
            "towline-partition-client-17",
            "towline-partition-3",
            "towline-partition-49",
            "towline-partition-returned");
    assertThat(ListingSelectors.decode(selectors.encode())).isEqualTo(selectors);
    for (String forward :
        List.of("towline-partition-forward", "towline-partition-exclusive-forward")) {
      assertThat(ListingSelectors.decode(List.of("towline-partition-3", forward)))
          .isEqualTo(new ListingSelectors(List.of(3), 0, true));
    }
    assertThat(ListingSelectors.removeFrom(List.of("Stable", "towline-partition-3")))
        .containsExactly("Stable");
  }

  @Test
  void encodesReservedDirectories() {
    List<Uuid> ids =
        SuspicionExemption.SENDER.appendTo(BrokerCondition.SLOW_DISK.appendTo(List.of()));

    assertThat(ids).containsExactly(new Uuid(0, 92), new Uuid(0, 93));
    assertThat(BrokerCondition.findIn(ids)).isEqualTo(BrokerCondition.SLOW_DISK);
    assertThat(SuspicionExemption.ANY_BROKER.isReportedIn(ids)).isFalse();
  }

  @Test
  void encodesClientIds() {
    assertThat(EpochFence.parseEpoch(EpochFence.formatClientId(101, 7))).isEqualTo(7);
    assertThat(EpochFence.parseEpoch("101")).isEqualTo(EpochFence.ANY_EPOCH);
    assertThat(ClientIds.parseBrokerId(ClientIds.formatBroker(101))).isEqualTo(101);
    assertThat(ClientIds.parseBrokerId(ClientIds.formatQuorumReplica(101))).isEqualTo(-1);
  }

  @Test
  void decodesThePeerVersion() {
    Uuid towlineId = IncarnationIds.generate(new Random(1));
    var features = PeerFeature.PEER_VERSION.appendTo(List.of());

    assertThat(PeerVersion.decode(towlineId, features)).isEqualTo(PeerVersion.CURRENT);
    assertThat(PeerVersion.decode(towlineId, List.of())).isEqualTo(PeerVersion.RELEASE_0_3);
    assertThat(PeerVersion.decode(new Uuid(1, 2), features))
        .isEqualTo(PeerVersion.STOCK_OR_UNKNOWN);
  }
}
