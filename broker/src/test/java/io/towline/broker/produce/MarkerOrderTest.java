package io.towline.broker.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.feature.Feature;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.message.transaction.WriteTxnMarkersRequest.Marker;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import io.towline.protocol.metadata.SupportedFeature;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MarkerOrderTest {
  private final MarkerOrder order = new MarkerOrder();

  @Test
  void refusesADelayedMarkerOfAFormerCoordinator() {
    assertThat(admitMarker(1, new MarkerOrder.Arrival(8, 20, 21))).isTrue();
    assertThat(admitMarker(2, new MarkerOrder.Arrival(1, 30, 31))).isTrue();

    assertThat(admitMarker(1, new MarkerOrder.Arrival(7, 10, 40))).isFalse();
  }

  @Test
  void admitsALowerCoordinatorEpochThatWasSentAfterTheLatestMarker() {
    assertThat(admitMarker(2, new MarkerOrder.Arrival(8, 30, 31))).isTrue();

    assertThat(admitMarker(0, new MarkerOrder.Arrival(1, 40, 41))).isTrue();
  }

  @Test
  void refusesTheFirstMarkerOfAConnectionOnlyBesideThePreviousRelease() {
    long previousMs = getFirstMinSendTimeMs(Feature.getSupportedRanges());
    assertThat(admitMarker(1, new MarkerOrder.Arrival(1, previousMs, 31))).isFalse();
    assertThat(admitMarker(1, new MarkerOrder.Arrival(2, 31, 32))).isTrue();

    long currentMs = getFirstMinSendTimeMs(PeerCapabilities.listBrokerFeatures());
    assertThat(admitMarker(1, new MarkerOrder.Arrival(3, currentMs, 33))).isTrue();
  }

  private static long getFirstMinSendTimeMs(List<SupportedFeature> peerFeatures) {
    MetadataImageBuilder image = MetadataImage.EMPTY.toBuilder();
    image.replay(
        new RegisterBrokerRecordBuilder()
            .setIncarnationId(IncarnationIds.generateWithLeases(new SplittableRandom(1)))
            .setFeatures(peerFeatures)
            .build());
    return MarkerOrder.getFirstMinSendTimeMs(30, image);
  }

  private boolean admitMarker(int coordinatorEpoch, MarkerOrder.Arrival arrival) {
    return order.admitMarker(
        new Marker(5, (short) 0, true, List.of(), coordinatorEpoch, (byte) 0), arrival, 0);
  }
}
