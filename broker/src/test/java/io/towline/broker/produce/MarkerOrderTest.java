package io.towline.broker.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.message.transaction.WriteTxnMarkersRequest.Marker;
import java.util.List;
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

  private boolean admitMarker(int coordinatorEpoch, MarkerOrder.Arrival arrival) {
    return order.admitMarker(
        new Marker(5, (short) 0, true, List.of(), coordinatorEpoch, (byte) 0), arrival, 0);
  }
}
